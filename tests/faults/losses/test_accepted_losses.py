"""`accept-loss` keeps what is left, and does only what the operator has agreed to."""

import os
import pty
import subprocess
import time
from contextlib import contextmanager
from pathlib import Path

from support.harness import Node, each, eventually, known_issue, need, slow
from support.injector import hold_the_same
from support.layouts import join
from support.losses import accept_loss, id_of, is_up, move_folder, remove, try_to_accept
from support.steps import FOUR_SITES, kill, move, run, stage


def move_to_a_slow_disk(node):
    node.stop()
    move_folder(node)
    library = Path(os.environ["COBBLE_SHIM"]).with_name("slow_syncs.so")
    node.env |= {"LD_PRELOAD": f"{node.env['LD_PRELOAD']} {library}", "SYNC_MS": "280"}
    node.start()
    need(eventually(node.status, 60), f"{node.zone} to start")


def await_the_notice_of_the_copy(node):
    need(eventually(lambda: "this folder was copied" in node.log.read_text(), 60), "the copy to be noticed")
    time.sleep(3)


def replace_disks(*nodes):
    kill(*nodes)
    for node in nodes:
        node.wipe("meta", "blocks")
        node.start()


def store_everywhere(cluster):
    objects = cluster.nodes[0].store("note", 200, 2000) | cluster.nodes[0].store("photo", 20, 100_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    return objects


def test_a_moved_survivor_of_two_lost_sites_keeps_every_object(new_cluster):
    """Three new nodes join. The one beside the survivor takes half of its partitions."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = store_everywhere(cluster)
    kill(gent, porto)
    move_to_a_slow_disk(lyon)
    new = [join(cluster, zone, delay_ms=20) for zone in ("gent", "porto", "lyon")]
    await_the_notice_of_the_copy(lyon)
    accept_loss(lyon, *remove(lyon, gent, porto))
    need(eventually(lambda: lyon.cli("wait", "--timeout", "60s"), 180), "`wait` to return")
    assert eventually(lambda: not new[0].wrong_reads(objects), 20), new[0].wrong_reads(objects)


def test_no_object_of_a_moved_survivor_reads_as_absent_just_after_the_loss(new_cluster):
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = store_everywhere(cluster)
    kill(gent, porto)
    move_to_a_slow_disk(lyon)
    replace_disks(gent, porto)
    await_the_notice_of_the_copy(lyon)
    need(eventually(lambda: all(node.status().get("layout_version") for node in (gent, porto)), 60), "a layout")
    accept_loss(lyon)
    assert 404 not in gent.wrong_reads(objects)
    assert eventually(lambda: not gent.wrong_reads(objects), 60)


def test_the_writes_that_only_a_moved_folder_holds_are_kept(new_cluster):
    """Only porto is gone, and lyon has missed the writes. A new node joins in porto, and one beside gent."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    lyon.stop()
    objects = gent.store("note", 200, 2000)
    kill(porto)
    move_to_a_slow_disk(gent)
    lyon.start()
    join(cluster, "porto")
    join(cluster, "gent")
    await_the_notice_of_the_copy(gent)
    accept_loss(lyon, *remove(lyon, porto))
    need(eventually(lambda: lyon.cli("wait", "--timeout", "60s"), 180), "`wait` to return")
    assert eventually(lambda: not lyon.wrong_reads(objects), 20), lyon.wrong_reads(objects)


def test_an_accepted_loss_outlasts_a_restart(new_cluster):
    cluster = new_cluster(delays_ms=(100,) * 3, partitions=256)
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("photo", 100, 1000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    replace_disks(lyon, gent)
    time.sleep(10)
    accept_loss(porto)
    kill(lyon, gent)
    each(Node.start, [lyon, gent])
    assert eventually(cluster.is_whole, 90), porto.headline()
    assert not porto.wrong_reads(objects)


@contextmanager
def split(some, others):
    def ports(nodes):
        return "{ " + ", ".join(str(node.port + 2) for node in nodes) + " }"

    rules = "".join(f"udp sport {ports(a)} udp dport {ports(b)} drop; " for a, b in ((some, others), (others, some)))
    run("nft", f"table inet line {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")
    yield
    run("nft", "delete table inet line")


def test_neither_side_of_a_cut_shuts_the_other_out_by_a_mere_yes(new_cluster):
    """Three sites of seven are cut off. An operator on each side takes the other for lost."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo", "bern", "cork"), delays_ms=(0,) * 7)
    small, large = cluster.nodes[:3], cluster.nodes[3:]
    need(move(small[0], 16) and eventually(lambda: stage(small[0]) is None, 90), "16 shards")
    with split(small, large):
        time.sleep(12)
        flags = remove(small[0], *large)
        remove(large[0], *small)
        for node, others in ((small[0], large), (large[0], small)):
            said = try_to_accept(node)
            assert "Accepted" not in said.stdout
            assert "no loss" in said.stdout or all(id_of(other)[:8] in said.stderr for other in others), said
        assert "--shut-out" in try_to_accept(small[0], "--shut-out", id_of(large[0]), flags[2]).stderr
        assert "is not the id" in try_to_accept(small[0], *flags, "--shut-out", id_of(small[1])).stderr
        assert "no majority" in try_to_accept(small[0], *flags[:2]).stderr
        paths = [(node, f"/photos/{node.zone}{number}") for node in (small[0], large[0]) for number in range(30)]
        statuses = each(lambda it: it[0].s3("PUT", it[1], b"saved").status, paths, 60)
        saved = {path: b"saved" for (_, path), status in zip(paths, statuses, strict=True) if status == 200}
    for node in (small[0], large[0]):
        assert saved
        assert eventually(lambda node=node: not node.wrong_reads(saved), 60), node.wrong_reads(saved)


@slow
@known_issue(309, "the sides disagree")
def test_an_operator_who_falsely_vouches_for_a_loss_splits_no_cluster(new_cluster):
    """Three sites of seven are cut off. There he names the other four as gone for good."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo", "bern", "cork"), delays_ms=(0,) * 7)
    small, large = cluster.nodes[:3], cluster.nodes[3:]
    need(move(small[0], 16) and eventually(lambda: stage(small[0]) is None, 90), "16 shards")
    with split(small, large):
        time.sleep(12)
        try_to_accept(small[0], *remove(small[0], *large))
        paths = [f"/photos/note{number}" for number in range(60)]
        statuses = each(lambda path: large[0].s3("PUT", path, b"saved").status, paths, 60)
        saved = need({path: b"saved" for path, status in zip(paths, statuses, strict=True) if status == 200}, "uploads")
    assert eventually(lambda: not small[0].wrong_reads(saved), 60), f"the sides disagree: {small[0].wrong_reads(saved)}"


def test_a_node_that_falls_silent_after_the_question_is_not_passed_over(new_cluster):
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, partitions=1)
    cluster.nodes[0].store("note", 1, 10)
    holders = lambda: [node for node in cluster.nodes if "note0" in (node.cli("inspect", "entries") or "")]
    need(eventually(lambda: len(holders()) == 3, 60), "three copies")
    survivor, *lost = replicas = holders()
    other = next(node for node in cluster.nodes if node not in replicas)
    replace_disks(*lost)
    need(eventually(lambda: all(node.status().get("layout_version") for node in lost), 60), "a layout")
    need(eventually(lambda: all(is_up(node, survivor) for node in lost), 60), "both to be back")
    keyboard, terminal = pty.openpty()
    command = [os.environ["COBBLE"], "layout", "accept-loss", "--dir", survivor.dir]
    with subprocess.Popen(command, stdin=terminal, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as asking:
        try:
            need("Two replicas are gone" in asking.stdout.readline(), "the question")
            kill(other)
        finally:
            os.write(keyboard, b"y\n")
        assert "no longer the one that was shown" in asking.communicate(timeout=120)[1]
    each(os.close, (keyboard, terminal))
    assert survivor.s3("GET", "/photos/note0").status not in (200, 404)
    assert f"what only they know is lost: {id_of(other)[:8]}" in try_to_accept(survivor).stdout


def test_a_bucket_that_only_a_stopped_node_knows_of_is_not_replaced(new_cluster):
    """Two sites of six miss its making. Of the other four, three lose their disks and one is off."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo", "bern"), delays_ms=(0,) * 6, partitions=1)
    cluster.nodes[0].store("note", 1, 10)
    holders = lambda: [node for node in cluster.nodes if "note0" in (node.cli("inspect", "entries") or "")]
    need(eventually(lambda: len(holders()) == 3, 60), "three copies")
    survivor, *lost = replicas = holders()
    stopped, unaware, third = (node for node in cluster.nodes if node not in replicas)
    lost.append(third)
    kill(survivor, unaware)
    need(eventually(lambda: stopped.s3("PUT", "/letters").status == 200, 25), "a bucket")
    kill(stopped, *lost)
    for node in lost:
        node.wipe("meta", "blocks")
    for node in (survivor, unaware, *lost):
        node.start()
    need(eventually(lambda: all(node.status().get("layout_version") for node in lost), 60), "a layout")
    need(eventually(lambda: all(is_up(node, survivor) for node in (*lost, unaware)), 60), "them to be back")
    said = try_to_accept(survivor)
    assert "the last record of a bucket" in said.stderr and id_of(stopped)[:8] in said.stderr, said
    stopped.start()
    accept_loss(survivor)
    assert eventually(lambda: survivor.s3("HEAD", "/letters").status == 200, 30)
