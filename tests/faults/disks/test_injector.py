"""Random faults of the disk under real nodes and under load.

For a sweep, COBBLE_SEEDS=100-399 names the seeds, and COBBLE_SWEEP a file that gets a line of JSON for each.
A seed draws the faults. It does not replay the run, since the nodes are real.
"""

import json
import os
import random
import signal
import threading
import time
from collections import Counter

import pytest
from support.harness import each, eventually, need
from support.injector import PAGE, Client, Disk, findings, hold_the_same

FIRST, LAST = map(int, os.environ.get("COBBLE_SEEDS", "0-3").split("-"))
STEPS, STEP_SECONDS = 24, 0.5
# The chances for one system call, from which each burst draws one.
HARMLESS = {
    "read_error": (0.01, 0.2, 1),
    "write_error": (0.01, 0.2, 1),
    "sync_error": (0.02, 0.3, 1),
    "no_space": (0.1, 1),
    "torn_write": (0.02, 0.2),
}
DESTRUCTIVE = {"flipped_write": (0.005, 0.03), "flipped_bit": (), "bad_sector": ()}
# How many nodes suffer, from what, and whether a site may be cut off as well.
PLANS = {
    "errors_on_all": (3, HARMLESS, True),
    "anything_on_one": (1, HARMLESS | DESTRUCTIVE, True),
    "anything_on_all": (3, HARMLESS | DESTRUCTIVE, True),
    "lost_writes_on_one": (1, {"lost_write": (0.02, 0.3, 1), "torn_write": (0.02,)}, False),
}
TUNING = 'row_scrub_interval = "4s"\nblock_scrub_interval = "4s"\ncollection_delay = "5s"'


class Supervisor(threading.Thread):
    """Starts a node again when it has ended, as systemd does."""

    def __init__(self, nodes):
        super().__init__(daemon=True)
        self.nodes, self.done, self.crashes = nodes, threading.Event(), []

    def run(self):
        while not self.done.wait(0.3):
            for node in filter(lambda node: node.process.poll() is not None, self.nodes):
                if node.process.returncode not in (1, -signal.SIGKILL):
                    self.crashes.append(f"{node.zone} ended with {node.process.returncode}")
                node.process.stdin.close()
                node.start()


def inject(disks, plan, dice):
    """A restart is among the faults, since it empties the caches that hide damage."""
    sufferers, faults, may_cut = PLANS[plan]
    victims, cut = dice.sample(disks, sufferers), dice.choice(disks)
    cut_steps = range(*sorted(dice.sample(range(STEPS), 2))) if may_cut else ()
    for step in range(STEPS):
        for disk in disks:
            if dice.random() < 0.5:
                disk.calm()
            disk.cut_off_from([it.node for it in disks if step in cut_steps and (it is cut) != (disk is cut)])
        disk, fault = dice.choice(victims), dice.choice([*faults, "restart"])
        if fault == "restart":
            how = disk.node.process.kill()
        elif faults[fault]:
            disk.set(fault, how := dice.choice(faults[fault]))
        else:
            how = disk.spoil(fault, dice)
        print(f"{time.strftime('%X')} {disk.node.zone}: {fault} {how}", f"({cut.node.zone} is cut off)" * (step in cut_steps))
        time.sleep(STEP_SECONDS)
    for disk in disks:
        disk.calm()


def has_lost_ranges(node):
    return any(sign in node.log.read_text() for sign in ("could not be read, and are", "some commits are lost"))


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_a_failing_disk_gives_no_wrong_answer_and_is_mended(new_cluster, seed):
    dice, plan = random.Random(seed), list(PLANS)[seed % len(PLANS)]
    cluster = new_cluster(tuning=TUNING, partitions=8)
    nodes, disks = cluster.nodes, [Disk(node, dice.getrandbits(62)) for node in cluster.nodes]
    clients, supervisor = [Client(nodes, f"c{n}", dice.random()) for n in range(4)], Supervisor(nodes)
    for client in clients:
        client.is_any_cut = lambda: any(port for disk in disks for port in disk.control.cut_ports)
    each(lambda client: [client.put(nodes[0], key) for key in client.current], clients)
    for node in nodes:
        node.stop()
        node.start()
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    is_mended = lambda: cluster.is_whole() and hold_the_same(nodes) and not any(each(Client.unreadable, clients))
    wrong = lambda: [answer for client in clients for answer in client.wrong]
    outcome, rolled_back, destroyed = "failed", 0, []
    try:
        for thread in (supervisor, *clients):
            thread.start()
        inject(disks, plan, dice)
        for client in clients:
            client.done.set()
        each(Client.join, clients)
        # Damage that the caches still hide must come to light too.
        dice.choice([disk.node for disk in disks if disk.struck()] or nodes).process.kill()
        time.sleep(6)

        # Two indexes may have lost the same rows, or their own bookkeeping. Nothing else excuses a command.
        may_need_command = lambda: plan == "anything_on_all" and sum(map(has_lost_ranges, nodes)) >= 2
        asks_for_it = lambda: any("accept-loss" in finding["advice"] for finding in findings(nodes[0]))
        if not (mended := eventually(is_mended, 30)):
            # A write has only two copies while a site is cut off. If both were hit, only its owner can mend it.
            destroyed = [(client, key) for client in clients for key in client.destroyed(disks)]
            for client, key in destroyed:
                print(f"both copies of {key} were destroyed")
                eventually(lambda: client.put(nodes[0], key), 10)
            mended = eventually(is_mended, (30 if destroyed else 0) if may_need_command() else 90)
        assert not wrong(), plan
        if mended:
            outcome = "mended"
        else:
            assert may_need_command() and asks_for_it(), f"{plan} was not mended: {findings(nodes[0])}"
            accept = lambda: nodes[0].cli("layout", "accept-loss", "--yes") and eventually(is_mended, 20)
            assert eventually(accept, 90), f"accept-loss did not help: {findings(nodes[0])}"
            assert all("an earlier value" in answer for answer in wrong())
            outcome, rolled_back = "accepted", len(wrong())
        assert not supervisor.crashes
    except BaseException:
        outcome = "failed"
        print(*wrong()[:20], *supervisor.crashes, sep="\n")
        raise
    finally:
        supervisor.done.set()
        supervisor.join()
        counts = sum([disk.struck() for disk in disks] + [client.answers for client in clients], Counter())
        counts["destroyed"] = len(destroyed)
        counts["salvages"] = sum(node.log.read_text().count("salvaged ") for node in nodes)
        with open(os.environ.get("COBBLE_SWEEP", os.devnull), "a") as sweep:
            print(json.dumps(dict(seed=seed, plan=plan, outcome=outcome, rolled_back=rolled_back, **counts)), file=sweep)
    need(counts["answered"] > 400 and any(disk.struck() for disk in disks), "answers, and faults that struck")


def packs_with(node, body):
    return [path for path in node.dir.glob("blocks/*.pack") if body in path.read_bytes()]


def test_the_last_copy_of_a_block_is_fetched_although_its_header_is_damaged(new_cluster):
    cluster, body = new_cluster(tuning=TUNING, partitions=8), os.urandom(200_000)
    lyon, gent, porto = cluster.nodes
    porto.stop()
    need(eventually(lambda: lyon.s3("PUT", "/photos/k", body).status == 200, 60), "an upload")
    lyon.stop()
    lyon.wipe("blocks")
    for path in need(packs_with(gent, body), "the block in gent"):
        name = path.read_bytes().find(body) // PAGE * PAGE
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, name)[0] ^ 1]), name)
    lyon.start()
    porto.start()
    assert eventually(lambda: all(packs_with(node, body) for node in cluster.nodes), 120), findings(gent)
