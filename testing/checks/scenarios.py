"""What goes wrong while the clients run. Each scenario names the sites of its first nodes, and its round trip."""

import random
import signal
from time import sleep

from clients import plain_crew
from editors import slow_crew
from rig import wait_for

SCENARIOS = {}
CALM = 6  # seconds between faults


def scenario(sites, round_trip_ms=None, false_clocks=False, crew=plain_crew):
    """Without a round trip, each pair of sites has its own, of 40 to 300 ms."""

    def register(faults):
        SCENARIOS[faults.__name__] = (faults, sites, round_trip_ms, false_clocks, crew)

    return register


@scenario([0, 0, 1, 1, 2, 2], 40)
def crashes(rig):
    for site in range(3):
        with rig.down(rig.live(site)):
            sleep(8)
        sleep(CALM)
        with rig.down(rig.live(site)[:1], signal.SIGTERM):
            pass
        sleep(CALM)
        with rig.paused(rig.live(site)):
            sleep(4 + 5 * site)
        sleep(CALM)


@scenario([0, 1, 2, 3, 4])
def cuts(rig):
    for site, seconds in enumerate([25, 12, 6, 12]):
        with rig.cut(site):
            rig.alone([site], seconds)
        sleep(CALM)
    for seconds in [0.5, 1, 2, 4] * 2:
        with rig.cut(4):
            sleep(seconds)
        sleep(seconds)


@scenario([0, 1, 2])
def rolling_cuts(rig):
    """Each site must carry the quorum three seconds after its own return."""
    for site, seconds in zip([0, 1, 2] * 2, [10, 35, 5, 20, 12, 10]):
        with rig.cut(site):
            rig.alone([site], seconds)
        sleep(3)


@scenario([0, 1, 2], 80)
def pairs(rig):
    """Every site still reaches a quorum, so no failure is excused."""
    for links in (["0 1"], ["1 2", "2 1"], ["2 0"], ["0 1", "1 0"], ["2 1"]):
        for link in links:
            rig.wan(f"cut-pair {link}")
        sleep(15)
        for link in links:
            rig.wan(f"heal-pair {link}")
        sleep(CALM)


@scenario([0, 1, 2, 3])
def chokes(rig):
    for site, line in enumerate(["5 2", "2 5", "1 20"]):
        with rig.away(site):
            rig.wan(f"choke {site} {line}")
            sleep(25)
            rig.wan(f"heal {site}")
        sleep(2 * CALM)


@scenario([0, 0, 1, 2], 40)
def two_away(rig):
    with rig.cut(1, 2):
        rig.alone([0, 1, 2], 20)
    sleep(CALM)
    with rig.down(rig.live(1, 2)):
        rig.alone([0], 15)
    sleep(CALM)
    with rig.paused(rig.live(0, 1)):
        rig.alone([2], 15)
    sleep(CALM)
    for _ in range(3):
        with rig.down(rig.live()):
            pass
        sleep(CALM)


@scenario([0, 1, 2, 3], 40, false_clocks=True)
def clocks(rig):
    day = 86400
    for offsets in ([day, 0, 0, 0], [0, -day, 0, 0], [-3, 3, 0, 1], [0, 0, 3650 * day, 0], [0, 0, 0, -3650 * day]):
        rig.note(f"clocks {offsets}")
        for node, offset in zip(rig.nodes, offsets):
            node.set_clock(offset)
        sleep(8)
        with rig.down([rig.nodes[offsets.index(max(offsets, key=abs))]]):
            pass
        sleep(CALM)
        with rig.cut(1):
            sleep(4)
        sleep(CALM)


def forget_beside_a_stale_site(rig, forget):
    """Site 0 misses writes, site 1 forgets them, and only site 2, out of reach, still knows."""
    forgetful = rig.live(1)[0]
    with rig.away(0, 1, 2):
        with rig.cut(0):
            sleep(8)
            rig.wan("cut 2")
            forgetful.kill()
            forget(forgetful)
        forgetful.start()
        sleep(12)
        rig.wan("heal 2")
        rig.recover()
        sleep(CALM)


@scenario([0, 1, 2], 40)
def empty_disks(rig):
    for node in rig.nodes:
        with rig.down([node]):
            node.wipe()
        rig.await_safety(node)
    forget_beside_a_stale_site(rig, lambda node: node.wipe())


@scenario([0, 1, 2], 40)
def old_disks(rig):
    for node in rig.nodes[:2]:
        with rig.paused([node]):
            node.back_up()
        sleep(CALM)
    rig.await_collection()
    with rig.down(rig.nodes[:1]):
        rig.nodes[0].restore()
    rig.await_safety(rig.nodes[0])
    forget_beside_a_stale_site(rig, lambda node: node.restore())


@scenario([0, 1, 2, 3], 40)
def long_absence(rig):
    """A site is away for twelve collection delays, and another leaves soon after it returns."""
    with rig.cut(0):
        rig.alone([0], 60)
    sleep(CALM)
    with rig.cut(1):
        rig.alone([1], 10)
    rig.await_collection()


@scenario([0, 1, 2], 80)
def moves(rig):
    """Two changes overlap, with a cut and a crash in the middle. In the end, no first node is left."""
    first = rig.live()
    added = [rig.add(site) for site in (3, 4, 0)]
    rig.apply(first[1])
    with rig.cut(2):
        rig.tally["partitions moving at the cut"] = first[1].status()["moving_partitions"]
        sleep(8)
    rig.recover()
    for node in added:
        rig.load.start(node.endpoint)
    sleep(CALM)
    leaving = {node.cli("id") for node in first}
    for node_id in leaving:
        added[0].cli("layout", "remove", node_id)
    rig.apply(added[0])
    with rig.down(first[:1]):
        rig.tally["partitions moving at the crash"] = added[0].status()["moving_partitions"]
        sleep(3)
    safe = lambda: leaving <= {node["id"] for node in added[0].status()["nodes"] if node["safe_to_stop"]}
    wait_for("the removed nodes to be safe to stop", safe)
    for node in first:
        rig.retire(node)
    sleep(CALM)


@scenario([0, 1, 2, 3], 80)
def lost_site(rig):
    sleep(15)
    with rig.away(0):
        rig.retire(rig.nodes[0])
        sleep(15)
        rig.nodes[1].cli("layout", "remove", "--zone", "lyon")
        rig.apply(rig.nodes[1])
        rig.finish_move()
    sleep(CALM)
    with rig.down(rig.live(1)):
        sleep(10)


@scenario([0, 1, 2, 3], 40, false_clocks=True)
def mayhem(rig):
    """Overlapping faults during a move, far beyond one zone. Any request may fail, but none may be wrong."""
    rig.add(4)
    with rig.away(*range(5)):
        rig.apply(rig.nodes[0])
        for _ in range(16):
            one, other, third = random.sample(rig.nodes, 3)
            third.set_clock(random.choice([0, -5, 5, -86400, 86400]))
            rig.wan(f"cut-pair {third.site} {one.site}")
            with rig.cut(one.site), random.choice([rig.paused, rig.crashed])([other]):
                sleep(random.uniform(0.3, 4))
            sleep(random.uniform(0, 3))
            rig.wan(f"heal-pair {third.site} {one.site}")
        rig.recover()
        rig.finish_move()
        sleep(CALM)


@scenario([0, 1, 2], 40, false_clocks=True)
def amnesia(rig):
    """One node loses its disk, or gets an old one, again and again, while the others are cut apart and frozen."""
    forgetful = rig.nodes[2]
    with rig.away(0, 1, 2):
        for turn in range(12):
            one, other = random.sample(rig.nodes[:2], 2)
            random.choice(rig.nodes).set_clock(random.choice([0, -5, 5, -3600, 3600]))
            if turn % 4 == 0:
                with rig.paused([forgetful]):
                    forgetful.back_up()
                sleep(3)
            with rig.cut(one.site):
                sleep(random.uniform(1, 4))
                with rig.crashed([forgetful]):
                    random.choice([forgetful.wipe, forgetful.restore])()
                sleep(random.uniform(0, 1))
            with rig.paused([other]):
                sleep(random.uniform(0, 3))
            rig.recover()
            sleep(random.uniform(0, 3))
        sleep(CALM)


@scenario([0, 1, 2, 3, 4], 80, crew=slow_crew)
def churn(rig):
    """Nodes leave the layout and are taken back. One that is outside it freezes, with writes under way, for each move."""
    ids = {node: node.cli("id") for node in rig.nodes}
    stalled, spare, operator = rig.nodes[4], rig.nodes[3], rig.nodes[0]
    for node in (stalled, spare):
        operator.cli("layout", "remove", ids[node])
    rig.apply(operator)
    rig.finish_move()
    for _ in range(6):
        leaving = random.choice([node for node in rig.nodes[1:4] if node is not spare])
        with random.choice([rig.paused([stalled]), rig.cut(stalled.site)]):
            operator.cli("layout", "restore", ids[spare])
            operator.cli("layout", "remove", ids[leaving])
            rig.apply(operator)
            sleep(random.choice([2, 8, 25]))
        spare = leaving
        sleep(random.uniform(0, CALM))
    rig.finish_move()


@scenario([0, 1, 2, 3], 80, crew=slow_crew)
def stalls(rig):
    """Each site in turn stalls for five collection delays, and is then heard before it hears."""
    for site in range(4):
        with rig.away(site):
            inward = [f"{other} {site}" for other in range(4) if other != site]
            for link in inward:
                rig.wan(f"cut-pair {link}")
            sleep(random.uniform(0, 0.3))
            with rig.paused(rig.live(site)):
                sleep(25)
            sleep(random.uniform(0, 2))
            for link in inward:
                rig.wan(f"heal-pair {link}")
        sleep(2 * CALM)
    rig.await_collection()


@scenario([0, 1, 2, 3, 4], false_clocks=True, crew=slow_crew)
def storm(rig):
    """Over long links, layouts change with no pause and amid every fault. Only one node loses disks."""
    ids, forgetful = [node.cli("id") for node in rig.nodes], rig.nodes[2]
    with rig.away(*range(5)):
        for turn in range(20):
            one, other, third, operator = random.sample(rig.nodes, 4)
            third.set_clock(random.choice([0, -0.3, 0.3, -5, 5, -300, 300]))
            if turn % 5 == 0:
                with rig.paused([forgetful]):
                    forgetful.back_up()
            staying = random.sample(ids, random.choice([3, 3, 4]))
            for node_id in sorted(ids, key=lambda node_id: node_id not in staying):
                operator.run("layout", "restore" if node_id in staying else "remove", node_id)
            rig.tally["layouts applied"] += not operator.run("layout", "apply", "--yes").returncode
            rig.layouts += 1
            rig.wan(f"choke {third.site} 5 {random.choice([0, 10, 30])}")
            with rig.cut(one.site), random.choice([rig.paused, rig.crashed])([other]):
                sleep(random.uniform(0.3, 5))
            if random.random() < 0.3:
                with rig.crashed([forgetful]):
                    random.choice([forgetful.wipe, forgetful.restore])()
            sleep(random.uniform(0, 5))
            rig.wan(f"heal {third.site}")
        rig.recover()
        rig.finish_move()
        sleep(CALM)
