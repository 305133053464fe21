"""Disks that rot, fill, fail, empty and go back in time, alone and beside other faults."""

import os
import signal
from time import sleep

from drives import FAULTS, NOTICE, SCRUB, STRUCK, catching_up, light_crew
from history import wrong_answers
from rig import Stuck, wait_for

DISK_SCENARIOS = {}
META, BLOCKS = "meta/**/*", "blocks/**/*"
VALUES, LOG, TABLES = "meta/rows/values/*", "meta/rows/values/*.log", "meta/rows/index/*.sst"
MANIFEST = "meta/rows/index/MANIFEST*"
RESERVE = 128 << 20


def scenario(sites=(0, 1, 2), round_trip_ms=40, false_clocks=False):
    def register(faults):
        DISK_SCENARIOS[faults.__name__] = (faults, sites, round_trip_ms, false_clocks, light_crew)

    return register


def rot(node, how, scale=1):
    node.damage(how, "meta/rows/**/*", 6 * scale)
    node.damage(how, TABLES, scale)
    node.damage(how, BLOCKS, 12 * scale)


@scenario()
def rot_running(rig):
    """Each node in turn, so heavily that blocks would be lost unless each was mended before the next."""
    sleep(8)
    for node, how in zip(rig.nodes, rig.dice.sample(["flip", "sector", "zero"], 3)):
        with rig.mending(node):
            rot(node, how, 3)
            node.damage("flip", BLOCKS, 150)
        sleep(4)


@scenario()
def rot_stopped(rig):
    for turn, how in enumerate(rig.dice.sample(["flip", "sector", "zero"], 3)):
        node = rig.nodes[turn]
        with rig.mending(node), rig.crashed([node], rig.dice.choice([signal.SIGKILL, signal.SIGTERM])):
            rot(node, how, 2)
            node.damage(how, rig.dice.choice([LOG, MANIFEST]), 1)
        sleep(4)


@scenario()
def rot_small_files(rig):
    """A flipped bit in each of the small files of meta/ and blocks/ in turn."""
    node = rig.nodes[1]
    small = {path for pattern in (META, BLOCKS) for path, _, end in node.written(pattern) if not path.name[0].isdigit()}
    for name in sorted(str(path.relative_to(node.dir)).split("-0")[0] for path in small):
        with rig.mending(node, 0):
            node.kill()
            sound = {path: path.read_bytes() for path, _, _ in node.written(f"{name}*")}
            node.damage("flip", name if node.dir / name in sound else f"{name}*", 1)
            try:
                node.start()
            except Stuck as error:
                rig.breach("a flipped bit needs an operator", f"{name}: {error}")
                for path, content in sound.items():
                    path.write_bytes(content)
                node.start()


def beside_a_stale_site(rig, harm, loses_blocks=False):
    """One site misses writes, the second is harmed, and only the third, out of reach, surely has them."""
    stale, harmed, sound = rig.dice.sample(rig.nodes, 3)
    with rig.away(0, 1, 2):
        with rig.cut(stale.site):
            sleep(5)
            rig.wan(f"cut {sound.site}")
            harmed.kill()
            moment = rig.load.now() + 1
            harm(harmed)
        harmed.start()
        sleep(1.5)
        rig.read_newest([stale, harmed], moment, 4)
        rig.wan(f"heal {sound.site}")
        rig.recover()
        if loses_blocks:
            rig.until_all_is_well(sound)
        sleep(3)


@scenario()
def rot_beside_stale(rig):
    for how, pattern in [("flip", VALUES), ("flip", LOG), ("zero", TABLES), ("sector", VALUES)]:
        beside_a_stale_site(rig, lambda node: node.damage(how, pattern, 8))


@scenario()
def rot_at_the_tail(rig):
    """The damage is to what was written last, where it looks most like a write that a crash cut short."""
    for how, count, last in [("flip", 3, 3000), ("zero", 100, 20_000), ("sector", 4, 8000), ("flip", 30, 40_000)]:
        beside_a_stale_site(rig, lambda node: node.damage(how, LOG, count, last))


@scenario()
def rot_in_the_last_write(rig):
    """One bit flips in the very last upload that a node acknowledged before it died. No other client is at work."""
    rig.load.stop()
    for turn, linger in enumerate([0, 0, 0.3, 2]):
        stale, harmed, sound = rig.dice.sample(rig.nodes, 3)
        key, body = f"last/{turn}", os.urandom(5000)
        rig.load.at(harmed.endpoint, lambda client: client.put(key, os.urandom(900))).result()
        sleep(1)
        with rig.away(0, 1, 2):
            with rig.cut(stale.site):
                sleep(2)
                rig.load.at(harmed.endpoint, lambda client: client.put(key, body)).result()
                sleep(linger)
                harmed.kill()
                rig.wan(f"cut {sound.site}")
                for path in harmed.dir.glob(VALUES):
                    if (at := (content := path.read_bytes()).find(body[2000:2032])) >= 0:
                        with open(path, "r+b") as file:
                            os.pwrite(file.fileno(), bytes([content[at] ^ 1]), at)
                        rig.note(f"flip in {key} at {harmed.endpoint.name}: {path.name} byte {at}")
                        rig.tally["damage by flip"] += 1
            harmed.start()
            sleep(3)
            for work in [rig.load.at(node.endpoint, lambda client: client.get(key)) for node in (stale, harmed)]:
                work.result()
            rig.wan(f"heal {sound.site}")
            sleep(3)
            rig.recover()


def rot_together(rig, nodes):
    """Any request may fail, but none may be wrong. `status` must own up, and every key must be writable in the end."""
    rig.past_repair, operator = True, rig.nodes[0]
    sleep(10)
    with rig.away(0, 1, 2):
        for node in nodes:
            rot(node, rig.dice.choice(["flip", "sector"]), 3)
        sleep(SCRUB + 5)
        with rig.crashed(nodes):
            for node in nodes:
                rot(node, rig.dice.choice(["flip", "sector", "zero"]), 2)
        sleep(2 * SCRUB)
        rig.load.stop()
        lost = [key for _, key in rig.load.sweep([node.endpoint for node in rig.nodes], 120) if key != "the listing"]
        rig.tally["keys unreadable"] = len(lost)
        sleep(NOTICE)
        summary = operator.status()["summary"]
        rig.note(f"{summary}\n{operator.run('doctor').stdout}")
        if not lost:
            return
        if summary.startswith("Data is safe"):
            failing = rig.load.at(operator.endpoint, lambda client: [key for key in lost[:5] if not client.get(key)])
            if failing.result():
                rig.breach("status calls unreadable data safe", f"{summary} {failing.result()}")
        if summary.startswith("No data is stored"):
            raise Stuck(f"the cluster has forgotten its layout: {summary}")
        accepted = operator.run("layout", "accept-loss", "--yes")
        rig.note(f"accept-loss: {accepted.stdout}{accepted.stderr}")
        rig.recover()
        sleep(NOTICE)

        def rewrite(client):
            return [key for key in lost[:10] if not (client.put(key, os.urandom(900)) and client.get(key))]

        for key in rig.load.at(operator.endpoint, rewrite).result():
            rig.breach("not writable after the loss was accepted", key)


@scenario()
def rot_on_two(rig):
    rot_together(rig, rig.nodes[1:])


@scenario()
def rot_on_three(rig):
    rot_together(rig, rig.nodes)


@scenario()
def failing_disk(rig):
    """One disk fails reads, writes and syncs, and tears a write in a power cut. Its node is restarted if it exits."""
    node = rig.nodes[2]
    for fault in ("read error", "write error", "sync error", "no space", "flipped write", "torn write"):
        with rig.mending(node, 1):
            node.set_chance(fault, 20_000)
            sleep(5)
            node.set_chance(fault, 0)
            rig.tally[fault] = node.control[STRUCK + FAULTS.index(fault)]
            sleep(1)
            if node.process.poll() is not None:
                rig.tally[f"exits after a {fault}"] += 1
                node.start()
        sleep(2)


def fill_in_turn(rig, free):
    first, *others = rig.nodes
    with rig.away(first.site):
        first.fill(free)
        sleep(NOTICE + 3)
        rig.expect_warning(rig.nodes, "a disk is full")
    with rig.away(0, 1, 2):
        for node in others:
            node.fill(free)
            sleep(NOTICE)
            began = rig.load.now()
            sleep(8)
            rig.expect_warning(rig.nodes, "two disks or more are full")
            rig.must_succeed(("GET", "LIST", "DELETE"), began, rig.load.now(), "on full disks")
            for request in list(rig.load.requests):
                if request.verb == "PUT" and request.start > began and not request.ok and request.status != 507:
                    rig.breaches.append(("no 507 on full disks", str(request)))
        with rig.down(rig.nodes):
            pass
        sleep(NOTICE)
        began = rig.load.now()
        sleep(8)
        rig.must_succeed(("GET", "LIST", "DELETE"), began, rig.load.now(), "on full disks, after a restart")
        for node in rig.nodes:
            node.make_room()
        rig.until_all_is_well(first)
    sleep(6)


@scenario()
def full_to_the_reserve(rig):
    fill_in_turn(rig, RESERVE // 2)


@scenario()
def full_to_the_last_byte(rig):
    fill_in_turn(rig, 0)


@scenario()
def full_beside_a_cut(rig):
    """A full node misses uploads, and must then carry reads with one that has them."""
    full, cut, _ = rig.nodes
    with rig.away(0, 1, 2):
        full.fill(RESERVE // 2)
        sleep(10)
        with rig.cut(cut.site):
            rig.read_newest([full], rig.load.now(), 8)
        with rig.crashed([full]):
            full.fill()
        sleep(8)
        full.make_room()
        rig.until_all_is_well(cut)


@scenario(sites=(0, 1, 2, 3))
def on_its_word(rig):
    """The instant that `status` says that any site can be lost, the next one loses its disk or gets an old one."""
    for node in rig.nodes:
        with rig.paused([node]):
            node.back_up()
        sleep(2.5)
    for node in rig.nodes + rig.nodes[:2]:
        with rig.mending(node, 0), rig.crashed([node]):
            rig.dice.choice([node.wipe, node.restore])()
    with rig.down(rig.nodes[:1]):
        sleep(NOTICE)
        rig.expect_warning(rig.nodes[1:], "a site is down")


@scenario(false_clocks=True)
def copies_beside_stale(rig):
    for node in rig.nodes:
        with rig.paused([node]):
            node.back_up()
        sleep(3)
    for harm in ("restore", "wipe", "restore", "restore"):
        clock = rig.dice.choice([-300, 0, 300])
        beside_a_stale_site(rig, lambda node: (getattr(node, harm)(), node.set_clock(clock)), loses_blocks=True)


@scenario(false_clocks=True)
def bad_month(rig):
    """A layout changes while one disk rots, another is full, a clock is wrong and sites come and go."""
    rotten, full, leaving = rig.nodes
    added = [rig.add(3), rig.add(2)]
    with rig.away(0, 1, 2, 3):
        full.fill(RESERVE // 2)
        leaving.set_clock(rig.dice.choice([-86400, 86400]))
        rot(rotten, "flip")
        added[0].cli("layout", "remove", leaving_id := leaving.cli("id"))
        rig.apply(added[0])
        for _ in range(4):
            one, other = rig.dice.sample(rig.nodes, 2)
            with rig.cut(one.site), rig.dice.choice([rig.paused, rig.crashed])([other]):
                rot(rotten, "flip")  # On ext4, a new file would inherit the bad sectors of an old one's inode.
                sleep(rig.dice.uniform(1, 4))
            sleep(2)
        full.make_room()
        stoppable = lambda: [node for node in added[0].status()["nodes"] if node["safe_to_stop"]]
        with catching_up():
            wait_for("the removed node to be safe to stop", lambda: leaving_id in [node["id"] for node in stoppable()])
        rig.retire(leaving)
        rig.until_all_is_well(full)


@scenario()
def planted_loss(rig):
    """All three disks go back at once, which is beyond the promises. This passes only if the judge objects."""
    rig.past_repair = True
    with rig.away(0, 1, 2):
        with rig.crashed(rig.nodes):
            for node in rig.nodes:
                node.back_up()
        sleep(8)
        with rig.down(rig.nodes):
            for node in rig.nodes:
                node.restore()
        rig.read_newest(rig.nodes, rig.load.now(), 8)
        rig.load.stop()
    caught = [kind for kind, _ in wrong_answers(rig.load.requests)]
    rig.tally.update([f"caught: {kind}" for kind in caught] + ["requests judged"] * len(rig.load.requests))
    rig.load.requests.clear()
    if not caught:
        rig.breach("the judge saw nothing", "though acknowledged writes were undone")
