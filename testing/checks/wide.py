"""Scenarios of 36 nodes or more in twelve sites, 40 to 300 ms apart. Their clients also edit, copy and delete in batches."""

import contextlib
import itertools
import random
from time import sleep

from editors import wide_crew
from rig import wait_for
from scenarios import CALM, scenario

SITES = range(12)
DAY = 86400


def wide(false_clocks=False):
    return scenario([site for site in SITES for _ in range(3)], None, false_clocks, wide_crew)


@contextlib.contextmanager
def severed(rig, links):
    links = [f"{source} {target}" for source, target in links if source != target]
    for link in links:
        rig.wan(f"cut-pair {link}")
    yield
    for link in links:
        rig.wan(f"heal-pair {link}")


@wide()
def wide_links(rig):
    """One site at a time is cut off, mute, deaf, flapping or choked. Then single pairs are, which excuses nothing."""
    for site, seconds in ((0, 25), (9, 10)):
        with rig.cut(site):
            rig.alone([site], seconds)
        sleep(CALM)
    for site, links in ((2, [(2, other) for other in SITES]), (5, [(other, 5) for other in SITES])):
        with rig.away(site), severed(rig, links):
            rig.alone([site], 12)
        sleep(CALM)
    for seconds in [0.5, 1, 2, 4]:
        with rig.cut(3):
            sleep(seconds)
        sleep(seconds)
    sleep(CALM)
    with rig.away(1):
        rig.wan("choke 1 2 10")
        sleep(20)
        rig.wan("heal 1")
    sleep(2 * CALM)
    for links in ([(0, 1)], [(2, 7), (7, 2)], [(4, 3), (3, 4)]):
        with severed(rig, links):
            sleep(12)
        sleep(CALM)


@wide(false_clocks=True)
def wide_disks(rig):
    """Whole sites crash, freeze, lose their disks and get old ones back, while every third clock is wrong."""
    for node in rig.nodes[::3]:
        node.set_clock(random.choice([-DAY, -60, -3, 3, 60, DAY]))
    with rig.paused(rig.live(4)):
        for node in rig.live(4):
            node.back_up()
        sleep(8)
    sleep(CALM)
    with rig.down(rig.live(0)):
        sleep(10)
    sleep(CALM)
    with rig.down(rig.live(1)):
        for node in rig.live(1):
            node.wipe()
    rig.await_safety(rig.live(1)[0])
    rig.await_collection()
    with rig.down(rig.live(4)):
        for node in rig.live(4):
            node.restore()
    rig.await_safety(rig.live(4)[0])
    with rig.cut(2):
        rig.alone([2], 10)


@wide()
def wide_quorums(rig):
    """Several sites are away at once, so that some keys have a quorum and some have none."""
    for sites in ([0, 1], [2, 3, 4, 5], [1, 3, 5, 7, 9, 11]):
        with rig.cut(*sites):
            rig.alone(sites, 15)
        sleep(2 * CALM)
    across = [(a, b) for a, b in itertools.product(SITES, SITES) if (a < 6) != (b < 6)]
    with rig.away(*SITES), severed(rig, across):
        sleep(20)
    sleep(2 * CALM)
    with rig.down(rig.live()):
        pass


@wide()
def wide_moves(rig):
    """Twenty nodes join while a site is cut off. One site then leaves in good order, and another is destroyed."""
    added = rig.add_all([site % 10 for site in range(20)])
    with rig.cut(11):
        rig.apply(rig.nodes[0])
        rig.alone([11], 15)
    rig.recover()
    for node in added[::2]:
        rig.load.start(node.endpoint)
    sleep(CALM)
    leaving, operator = {node.cli("id") for node in rig.live(0)}, rig.live(1)[0]
    operator.cli("layout", "remove", "--zone", "lyon")
    rig.apply(operator)
    with rig.down(rig.live(2)):
        sleep(5)
    safe = lambda: leaving <= {node["id"] for node in operator.status()["nodes"] if node["safe_to_stop"]}
    wait_for("the removed nodes to be safe to stop", safe)
    for node in rig.live(0):
        rig.retire(node)
    sleep(CALM)
    with rig.away(3):
        for node in rig.live(3):
            rig.retire(node)
        operator.cli("layout", "remove", "--zone", "graz")
        rig.apply(operator)
        rig.finish_move()


@wide(false_clocks=True)
def wide_mayhem(rig):
    """Three changes of layout under overlapping faults. Only one site loses disks, so nothing may be lost."""
    forgetful = rig.live(6)
    with rig.away(*SITES):
        with rig.paused(forgetful):
            for node in forgetful:
                node.back_up()
        for change in range(3):
            rig.add_all(random.sample([site for site in SITES if site != 6], 3))
            rig.nodes[0].cli("layout", "remove", rig.live(7 + change)[0].cli("id"))
            rig.apply(rig.nodes[0])
            for _ in range(5):
                for node in random.sample(rig.nodes, 6):
                    node.set_clock(random.choice([0, 0, -5, 5, -DAY, DAY]))
                links = random.sample(list(itertools.permutations(SITES, 2)), 25)
                victims = random.sample([node for node in rig.nodes if node not in forgetful], 8)
                with severed(rig, links), rig.cut(*random.sample(SITES, 2)), rig.paused(victims[:4]):
                    with rig.crashed([*victims[4:], loser := random.choice(forgetful)]):
                        random.choice([loser.wipe, loser.restore])()
                        sleep(random.uniform(0.3, 4))
                sleep(random.uniform(0, 3))
            sleep(CALM)
        rig.recover()
        rig.finish_move()
        sleep(CALM)
