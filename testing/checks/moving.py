"""The bucket that the clients use changes its home and its number of shards, while sites and disks fail."""

import json
import os
import random
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from time import sleep

import bodies
from bodies import calm_crew
from buckets import ask_node
from clients import BUCKET, Client, tags
from disks import rot
from drives import CATCHING_UP
from editors import Editor
from releases import ALL_VERBS
from rig import ZONES, wait_for
from scenarios import CALM

BUCKET_SCENARIOS = {}
FIVE = (0, 1, 2, 3, 4)
scenario = partial(bodies.scenario, among=BUCKET_SCENARIOS)


def straddling_step(client):
    """A multipart upload that begins before a step of a move, and is completed after it."""
    if not CATCHING_UP.is_set():
        client.connection.close()
        client.put_in_parts(key := client.load.new_key(), [os.urandom(30_000)], random.uniform(2, 15))
        client.get(key)
    sleep(0.5)


def moving_crew(number):
    rare = [Editor.rule_step] * (number == 1) + [straddling_step] * 2
    return [Client.small_step] * 2 + [Editor.edit_step] * 2 + calm_crew(number)[-2:] + rare


def shown(node, bucket=BUCKET):
    said = json.loads(node.cli("bucket", "show", bucket, "--json"))
    return {"home": said["home"], "shards": said["shards"]["count"], "moving": said["shards"]["moving"]}


def begin(rig, node, *flags, bucket=None):
    rig.layouts += 1
    for name in [bucket] if bucket else rig.load.buckets:
        rig.note(f"move {name} {' '.join(flags)} at {node.endpoint.name}")
        node.cli("bucket", "move", name, *flags)


def finish(rig, node, **expected):
    wait_for("the bucket's move", lambda: not any(shown(node, bucket)["moving"] for bucket in rig.load.buckets))
    rig.note("moved")
    rig.tally["moves ended"] += 1
    if (found := {name: shown(node)[name] for name in expected}) != expected:
        rig.breach("a bucket did not move as it was told", f"{found}, not {expected}")


@scenario(FIVE, moving_crew)
def bucket_moves(rig):
    """With no site away, the bucket narrows, splits by itself under its load, and changes its home."""
    operator = rig.nodes[2]
    begin(rig, operator, "--shards", "1")
    finish(rig, operator, shards=1)
    begin(rig, operator, "--shards", "0")
    wait_for("a busy shard to split", lambda: shown(operator)["shards"] > 1)
    finish(rig, operator, shards=16)
    begin(rig, operator, "--home", ZONES[3], "--shards", "4")
    finish(rig, operator, shards=4, home=ZONES[3])
    rig.load.stop()
    held = [(zone, entry["key"]) for zone, _, entry in rig.converge() if not entry["deleted"]]
    if len(at_home := {key for zone, key in held if zone == ZONES[3]}) < 0.9 * len(keys := {key for _, key in held}):
        rig.breach("a bucket is not kept at its new home", f"{len(at_home)} of {len(keys)} keys")


@scenario(FIVE, moving_crew)
def bucket_moves_amid_faults(rig):
    """One site after another is cut off, killed or frozen, at every step of two moves."""
    for home, shards in ((3, 4), (1, 32)):
        begin(rig, rig.nodes[0], "--home", ZONES[home], "--shards", str(shards))
        for node in rig.dice.sample(rig.nodes, 5):
            with rig.dice.choice([rig.cut(node.site), rig.down([node]), rig.paused([node])]):
                sleep(rig.dice.uniform(1, 6))
            sleep(rig.dice.uniform(3, 6))
        finish(rig, rig.nodes[0], shards=shards, home=ZONES[home])


@scenario(FIVE, moving_crew)
def bucket_mover_dies(rig):
    """The node that began a move freezes until another has taken over, and then wakes. The next one is killed."""
    for mover, fault, shards in ((rig.nodes[4], rig.paused, 2), (rig.nodes[0], rig.down, 8)):
        begin(rig, mover, "--home", ZONES[shards // 4 + 1], "--shards", str(shards))
        sleep(rig.dice.uniform(20, 23))
        with fault([mover]):
            sleep(40)
        finish(rig, rig.nodes[1], shards=shards)


@scenario((0, 1, 2, 3), moving_crew)
def bucket_moves_on_bad_disks(rig):
    """During moves one disk is emptied and one rots. After them, disks come back from before and from the middle."""
    operator = rig.nodes[3]

    def back_up(node):
        with rig.paused([node]):
            node.back_up()
        sleep(3)

    def harm(node, how):
        with rig.mending(node, 0 if how is not rot else 22), rig.crashed([node]):
            rot(node, "flip") if how is rot else how()
        sleep(3)

    back_up(rig.nodes[0])
    begin(rig, operator, "--home", ZONES[2], "--shards", "2")
    sleep(rig.dice.uniform(5, 15))
    back_up(rig.nodes[1])
    harm(rig.nodes[2], rig.nodes[2].wipe)
    finish(rig, operator, shards=2)
    harm(rig.nodes[0], rig.nodes[0].restore)
    begin(rig, operator, "--home", ZONES[0], "--shards", "16")
    sleep(rig.dice.uniform(15, 22))
    harm(rig.nodes[1], rig.nodes[1].restore)
    harm(operator, rot)
    finish(rig, operator, shards=16)


@scenario((0, 1, 2, 3), moving_crew, 40, false_clocks=True)
def bucket_mayhem(rig):
    """Operators order moves against each other, while the layout changes amid every fault. No answer may be wrong."""
    rig.add(4)
    rig.layouts += 1
    with rig.away(*FIVE), ThreadPoolExecutor() as pool:
        for turn in range(24):
            one, other, third, operator = rig.dice.sample(rig.nodes, 4)
            if turn == 5:
                rig.apply(operator)
            flags = ["--home", rig.dice.choice(ZONES[:4]), "--shards", rig.dice.choice(["1", "3", "16", "64"])]
            for bucket in rig.load.buckets:
                pool.submit(operator.run, "bucket", "move", bucket, *flags)
            third.set_clock(rig.dice.choice([0, -5, 5, -300, 300]))
            victims = rig.nodes if turn % 8 == 7 else [other]
            with rig.cut(one.site), rig.dice.choice([rig.paused, rig.crashed])(victims):
                sleep(rig.dice.uniform(0.3, 3))
            sleep(rig.dice.uniform(1, 4))
        rig.recover()
        rig.finish_move()
        finish(rig, rig.nodes[0])
        sleep(CALM)


@scenario((0, 1, 2, 3), calm_crew)
def bucket_deletions(rig):
    """At every step of its move, a bucket that holds an object cannot be deleted, and one that is deleted takes none."""

    def life(number):
        name, operator = f"moving-{number}", rig.nodes[number % 4]

        def ask(method, key="", delay=0):
            sleep(delay)
            return ask_node(rig, random.choice(rig.nodes), rig.load.key, method, name, key)

        def expect(status, *request):
            if (got := ask(*request))[0] != status:
                rig.breach("wrong answer about a moving bucket", f"{request} in {name}: {got}, not {status}")
            return got[1]

        expect(200, "PUT")
        expect(200, "PUT", "old")
        begin(rig, operator, "--home", ZONES[(number + 2) % 4], "--shards", str(1 + number % 3), bucket=name)
        sleep(1.5 * number)
        expect(409, "DELETE")
        expect(200, "GET", "old")
        expect(200, "DELETE", "old")
        with ThreadPoolExecutor() as pool:
            racers = [("PUT", "new", random.uniform(0, 0.6)), ("DELETE",)]
            put, deleted = [status for status, _ in pool.map(lambda request: ask(*request), racers)]
        rig.tally[f"upload {put} beside deletion {deleted}"] += 1
        if put == deleted == 200:
            rig.breach("a bucket was deleted around an acknowledged upload", name)
        if deleted == 200:
            expect(200, "PUT")
        sleep(30)
        keys = tags("Key", str(expect(200, "GET")))
        if "old" in keys or (put == 200 and "new" not in keys) or (deleted == 200 and keys):
            rig.breach("wrong keys after a move", f"{name}: {keys}, after upload {put} and deletion {deleted}")

    with ThreadPoolExecutor(24) as pool:
        list(pool.map(life, range(24)))


@scenario(range(7), lambda number: calm_crew(number)[2:], None)
def neighbours_together(rig):
    """Two sites are said to fail together. Losing both, for a time and then for good, must be like losing one."""
    operator, pair = rig.nodes[2], [rig.nodes[0], rig.nodes[1]]
    operator.cli("layout", "together", *ZONES[:2])
    rig.apply(operator)
    rig.finish_move()
    rig.until_all_is_well(operator)
    began = rig.load.now()
    with rig.cut(0, 1):
        sleep(12)
    sleep(CALM)
    with rig.away(0, 1):
        with rig.crashed(pair):
            for node in pair:
                node.wipe()
        rig.until_all_is_well(operator)
    rig.must_succeed(ALL_VERBS, began, rig.load.now(), "without two neighbours", ZONES[2:])
