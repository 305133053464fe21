"""Bodies that take a short cut, since they fit in one block or leave over a thin line, and an index that has parity."""

import os
import random
from signal import SIGKILL, SIGTERM
from time import sleep

from clients import MIB, Client, once_key
from disks import MANIFEST, TABLES, beside_a_stale_site
from drives import CATCHING_UP, NOTICE, SCRUB, middle_step, unhurried_step
from scenarios import CALM

CHANGE_SCENARIOS = {}
PARITY = "meta/rows/index/parity/*"
ONE_BLOCK = (16385, 20_000, 40_000, 65_537, 130_000, 260_000)
# Many keys hold these, so that a block is uploaded again while its last user is being deleted.
COMMON_BODIES = [os.urandom(size) for size in ONE_BLOCK * 4]
THIN_MBIT = 3


def scenario(sites, crew, round_trip_ms=80, false_clocks=False, among=CHANGE_SCENARIOS):
    def register(faults):
        among[faults.__name__] = (faults, sites, round_trip_ms, false_clocks, crew)

    return register


def reconnecting(step):
    """For a client that rests while its node restarts, and would afterwards find its connection dead."""

    def with_a_new_connection(client):
        client.connection.close()
        step(client)

    return with_a_new_connection


def calm_crew(_):
    return [Client.small_step] * 4 + [reconnecting(middle_step), reconnecting(unhurried_step)]


def one_block_step(client):
    draw, hot = random.random(), f"hot/{random.randrange(4)}"
    size = random.choice([MIB - 1, MIB]) if random.random() < 0.03 else random.choice(ONE_BLOCK)
    if CATCHING_UP.is_set():
        client.get(once_key(random.choice(client.load.once)))
    elif draw < 0.3:
        client.put(hot, os.urandom(size))
    elif draw < 0.5:
        client.put(key := client.load.new_key(), random.choice(COMMON_BODIES))
        client.get(key)
        if int(key[-1]) % 2 == 0:
            client.delete(key)
    elif draw < 0.7:
        client.put(client.load.new_key(), os.urandom(size))
    else:
        client.get(random.choice([hot, once_key(random.choice(client.load.once[-10:]))]))
    sleep(0.25)


def one_block_crew(_):
    return [Client.small_step] * 2 + [one_block_step] * 3


@scenario((0, 1, 2, 3, 4), one_block_crew, None)
def one_block_faults(rig):
    """Each site in turn is cut off, killed or frozen, while the others upload."""
    for site, fault in enumerate([rig.down, rig.paused, None, rig.down, None]):
        with fault(rig.live(site)) if fault else rig.cut(site):
            sleep(rig.dice.uniform(3, 12))
        sleep(CALM)


@scenario((0, 1, 2, 3), one_block_crew)
def one_block_losses(rig):
    """A site loses its disk amid its uploads, when another has just missed some, or hears nothing from it."""
    for turn, node in enumerate(rig.nodes):
        other = rig.nodes[(turn + 1) % 4]
        with rig.mending(node, 0), rig.away(other.site):
            rig.wan(f"cut-pair {node.site} {other.site}" if turn % 2 else f"cut {other.site}")
            sleep(rig.dice.uniform(0.3, 4))
            with rig.crashed([node]):
                node.wipe()
            rig.wan(f"heal-pair {node.site} {other.site}" if turn % 2 else f"heal {other.site}")
        sleep(CALM)


def flood(rig, node, seconds):
    """Offers a thin line more small bodies than it can send three times each."""
    end = rig.load.now() + seconds

    def upload(client):
        while rig.load.now() < end:
            key = random.choice([f"warm/{random.randrange(100)}", rig.load.new_key()])
            client.put(key, os.urandom(random.choice([3000, 8000, 16384, 16384, 30_000])))
            sleep(random.uniform(0, 0.2))

    return [rig.load.at(node.endpoint, upload) for _ in range(10)]


@scenario((0, 1, 2), calm_crew)
def thin_line(rig):
    """A gateway that holds nothing has a full line, while each replica that might pass its bodies on fails in turn."""
    thin, replicas = rig.add(3), rig.nodes[:3]
    rig.load.start(thin.endpoint)
    with rig.away(thin.site):
        rig.wan(f"choke {thin.site} {THIN_MBIT} 0")
        uploads = flood(rig, thin, 85)
        sleep(12)
        for node, fault in zip(replicas * 2, [rig.down, rig.paused, None, None, rig.down, rig.paused]):
            began, onward = rig.load.now(), rig.nodes[(node.site + 1) % 3]
            with fault([node]) if fault else rig.cut(node.site):
                sleep(rig.dice.uniform(1, 5))
            others = [other.endpoint.zone for other in replicas if other is not node]
            sleep(3)
            rig.must_succeed(("PUT", "GET", "DELETE", "LIST"), began, rig.load.now(), "beside a thin line", others)
            with rig.away(node.site, onward.site):
                rig.wan(f"cut-pair {node.site} {onward.site}")
                sleep(2)
                rig.wan(f"heal-pair {node.site} {onward.site}")
            sleep(3)
        for work in uploads:
            work.result()
        rig.wan(f"heal {thin.site}")
    taken = [r for r in list(rig.load.requests) if r.verb == "PUT" and r.ok and r.node == thin.endpoint.name]
    rig.tally["uploads over the thin line"] = len(taken)
    rig.tally["their kB"], rig.tally["kB sent there"] = sum(r.size for r in taken) // 1000, thin.bytes_sent() // 1000


@scenario((0, 1, 2), calm_crew)
def thin_replica(rig):
    """The thin site is a replica too. What it acknowledged must survive the loss of its own disk, or of another's."""
    thin = rig.nodes[0]
    for lost in rig.nodes:
        with rig.mending(lost, 0), rig.away(thin.site):
            rig.wan(f"choke {thin.site} {THIN_MBIT} 0")
            uploads = flood(rig, thin, 15)
            sleep(13)
            with rig.crashed([lost]):
                lost.wipe()
                rig.wan(f"heal {thin.site}")
            for work in uploads:
                work.result()
        sleep(3)


@scenario((0, 1, 2), calm_crew, 40)
def parity_on_three(rig):
    """Every node's index is damaged a little at once. Parity must mend that, with no loss and no command."""
    for how, pattern, stop in [("flip", TABLES, SIGTERM), ("zero", TABLES, SIGKILL), ("flip", MANIFEST, SIGTERM)]:
        with rig.away(0, 1, 2):
            with rig.crashed(rig.nodes, stop):
                for node in rig.nodes:
                    node.damage(how, pattern, 2)
            sleep(SCRUB + NOTICE)
            rig.until_all_is_well(rig.nodes[0])
        sleep(CALM)
    with rig.away(0, 1, 2):
        for node in rig.nodes:
            node.damage("sector", TABLES, 2)
        sleep(2 * SCRUB + 2)
        rig.until_all_is_well(rig.nodes[0])


@scenario((0, 1, 2), calm_crew, 40)
def parity_that_lies(rig):
    """Beside a stale site, an index is damaged, and its parity is damaged too, is missing, or is another file's."""

    def swap(files):
        contents = [path.read_bytes() for path in files]
        for path, content in zip(files, contents[1:] + contents[:1]):
            path.write_bytes(content)

    for spoil in (
        lambda node: node.damage("flip", PARITY, 40),
        lambda node: swap(sorted(node.dir.glob(PARITY))),
        lambda node: [path.unlink() for path in node.dir.glob(PARITY)],
    ):
        beside_a_stale_site(rig, lambda node: (spoil(node), node.damage("flip", TABLES, 4)))
