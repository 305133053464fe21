"""Data disks that hang, and nodes that are to get rid of a bad one."""

import json
import os
import subprocess
import threading
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from support.absences import id_of, row_of
from support.data_disks import QUICK_COLLECTION, BadDisk, packed
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.processes import exit_code
from support.steps import FOUR_SITES, add_setting, doctors_findings, entries, kill, run


@slow
@with_control
def test_a_site_catches_up_from_the_sound_replica_while_the_third_has_a_hung_disk(new_cluster, control):
    """porto misses 3,000 small photos. When it returns, gent's data disk hangs, or in the control answers with
    errors."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    disk = BadDisk(gent, gent.dir / "blocks")
    gent.restart()
    porto.stop()
    lyon.store("photo", 3000, 17_000)
    time.sleep(5)
    disk.set("errors" if control else "hangs")
    porto.start()
    has = lambda node: packed(node.dir / "blocks") // 20480
    assert eventually(lambda: has(porto) >= 3000, 60), f"after 60 s porto has {has(porto)} of lyon's {has(lyon)} blocks"


def two_data_disks(node, cleanup):
    """All of the node's blocks go to two further disks of one size."""
    folders = []
    for name in ("second", "third"):
        (mount := node.cluster.root / name).mkdir()
        run("mount", "-t", "tmpfs", "-o", "size=300m,mode=700", "disk", mount)
        cleanup.callback(subprocess.run, ["umount", "--recursive", "--lazy", mount])
        (folder := mount / "cobble").mkdir()
        need(node.cli("disk", "add", folder), "a further disk")
        folders.append(folder)
    need(node.cli("disk", "drain", node.dir / "blocks"), "the first disk to take no blocks")
    return folders


def missing(node):
    return sum(entry["blocks_missing"] for entry in entries(node))


def check_safety(cluster, refilling):
    """Whether any node calls the data safe. It must have counted all that is lacking, and both others have that."""
    own = id_of(refilling)
    verdicts = [status for status in (node.status() for node in cluster.nodes) if status.get("safety") == "safe"]
    lacks = missing(refilling)
    for status in verdicts:
        counted = sum(row["behind"]["blocks"] for row in status["nodes"] if row["id"] == own and row["behind"])
        assert counted >= lacks, f"the cluster is called safe with {counted} of {lacks} missing blocks counted"
        assert not any(missing(node) for node in cluster.nodes if node is not refilling), "a last copy is called safe"
    return bool(verdicts)


@slow
@with_control
def test_a_node_refills_after_its_hung_disk_is_let_go_by_force(new_cluster, control):
    """One of gent's two data disks hangs during uploads, or in the control answers with errors."""
    cluster = new_cluster(partitions=64)
    lyon, gent, _ = cluster.nodes
    with ExitStack() as cleanup:
        bad, _ = two_data_disks(gent, cleanup)
        disk = BadDisk(gent, bad)
        gent.restart()
        lyon.store("before", 60, 300_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60) and packed(bad), "blocks on that disk")
        disk.set("errors" if control else "hangs")
        lyon.store("during", 60, 300_000)
        time.sleep(12)
        need(gent.cli("disk", "drain", bad, "--force"), "the disk to be let go")

        def is_refilled():
            check_safety(cluster, gent)
            return cluster.is_whole() and not missing(gent)

        assert eventually(is_refilled, 45), f"45 s later gent lacks {missing(gent)} of 120 blocks. {lyon.headline()}"


@slow
def test_a_disk_that_is_let_go_amid_a_long_round_of_resyncing_counts_at_once(new_cluster):
    cluster = new_cluster(partitions=64)
    lyon, gent, _ = cluster.nodes
    with ExitStack() as cleanup:
        bad, _ = two_data_disks(gent, cleanup)
        lyon.store("before", 60, 300_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60) and packed(bad), "blocks on that disk")
        gent.stop()
        lyon.store("meanwhile", 60, 300_000)
        add_setting(gent, "site_receive_mbit = 2")
        gent.start()
        is_fetching = lambda: (row_of(gent, lyon).get("behind") or {}).get("blocks", 0) > 40 and cluster.is_whole()
        need(eventually(is_fetching, 60), "gent to fetch what it has missed")
        need(gent.cli("disk", "drain", bad, "--force"), "the disk to be let go")
        assert eventually(lambda: check_safety(cluster, gent), 60), lyon.headline()


@slow
@with_control
def test_a_hung_disk_that_is_let_go_by_force_is_refilled(new_cluster, control):
    """Gent keeps its blocks on a second disk, which hangs, except in the control."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    disk = cluster.root / "second"
    disk.mkdir()
    bad = BadDisk(gent, disk)
    gent.restart()
    need(gent.cli("disk", "add", disk) and gent.cli("disk", "drain", gent.dir / "blocks"), "a second disk")
    lyon.store("before", 20, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    if not control:
        bad.set("syncs_hang")
    lyon.store("meanwhile", 20, 200_000)
    time.sleep(12)
    need(gent.cli("disk", "add", gent.dir / "blocks") and gent.cli("disk", "drain", disk, "--force"), "the disk to go")
    lyon.store("after", 20, 200_000)
    lacking = lambda: sum(json.loads(line)["blocks_missing"] for line in gent.cli("inspect", "entries").splitlines())
    assert eventually(lambda: hold_the_same(cluster.nodes), 45), (
        f"gent still lacks {lacking()} of 60 blocks. {lyon.headline()}"
    )


@slow
@with_control
def test_a_sites_contact_is_told_of_a_data_disk_that_hangs(new_cluster, control):
    """In the control it is the disk of meta/ that hangs. The contact's ntfy server runs here."""
    cluster, messages = new_cluster(tuning='contact_after = "8s"'), []
    lyon, gent, _ = cluster.nodes

    class Ntfy(BaseHTTPRequestHandler):
        def do_POST(self):
            messages.append(self.rfile.read(int(self.headers["Content-Length"])))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 8065), Ntfy) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        need(lyon.cli("settings", "set", "site.gent.ntfy=http://127.0.0.1:8065/gent"), "a contact")
        disk = BadDisk(gent, gent.dir / ("meta" if control else "blocks"))
        gent.restart()
        disk.set("syncs_hang")
        upload = lambda: gent.s3("PUT", f"/photos/{time.monotonic()}", os.urandom(200_000))
        need(eventually(lambda: upload() and "unable to" in lyon.headline(), 40), "`status` to notice")
        eventually(lambda: upload() and messages, 35)
        server.shutdown()
    assert messages, f"nobody is told. {lyon.headline()} `doctor` finds {doctors_findings(lyon)}"


@pytest.mark.parametrize(("folder", "state"), [("meta", "hangs"), ("blocks", "read_only")])
def test_status_names_a_disk_that_goes_bad_in_an_idle_cluster_until_it_is_well(new_cluster, folder, state):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    disk = BadDisk(porto, porto.dir / folder)
    porto.restart()
    objects = lyon.store("photo", 5, 200_000)
    is_named = lambda: f"The disk {porto.dir / folder} of" in (lyon.cli("status") or "")
    disk.set(state)
    assert eventually(lambda: is_named() and lyon.status()["safety"] != "safe", 90), lyon.cli("status")
    objects |= porto.store("meanwhile", 5, 200_000)
    disk.set("well")
    assert eventually(lambda: not is_named() and cluster.is_whole(), 120), lyon.cli("status")
    assert not porto.wrong_reads(objects)


@slow
def test_a_frozen_file_system_is_a_hung_disk(new_cluster):
    """Here the kernel itself holds up every change, also through a restart of the node."""
    cluster = new_cluster(partitions=64)
    lyon, gent, porto = cluster.nodes
    image, point = cluster.root / "image", cluster.root / "disk"
    point.mkdir()
    run("mkfs.ext4", image, "1G")
    with ExitStack() as cleanup:
        run("mount", "-o", "loop", image, point)
        cleanup.callback(subprocess.run, ["umount", "--lazy", point])
        cleanup.callback(subprocess.run, ["fsfreeze", "--unfreeze", point])
        need(porto.cli("disk", "add", point) and porto.cli("disk", "drain", porto.dir / "blocks"), "a second disk")
        objects = lyon.store("before", 20, 200_000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        need(porto.cli("disk", "add", porto.dir / "blocks"), "the first disk to take blocks again")
        for restarts in (False, True):
            if restarts:
                porto.stop()
            run("fsfreeze", "--freeze", point)
            if restarts:
                porto.start()
            objects |= lyon.store(f"meanwhile-{restarts}", 20, 200_000)
            assert eventually(lambda: "it has hung" in (lyon.cli("status") or ""), 60), lyon.cli("status")
            assert eventually(lambda: hold_the_same(cluster.nodes), 90), "its other disk does not take the blocks"
            run("fsfreeze", "--unfreeze", point)
            assert eventually(lambda: "it has hung" not in lyon.cli("status"), 60), lyon.cli("status")
        assert eventually(lambda: packed(point, porto.dir / "blocks") < 13e6, 60), "it keeps blocks twice"
        assert hold_the_same(cluster.nodes)
        kill(gent)
        assert eventually(lambda: not porto.wrong_reads(objects), 30)


@slow
@with_control
def test_a_hung_disk_can_be_let_go_after_a_plain_drain_was_tried(new_cluster, control):
    """A data disk hangs. The operator first tries a plain drain, except in the control, and then `--force`."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    old, new = cluster.root / "old", cluster.root / "new"
    old.mkdir()
    new.mkdir()
    disk = BadDisk(gent, old)
    gent.restart()
    need(gent.cli("disk", "add", old), "a second disk")
    lyon.store("photo", 20, 100_000)
    disk.set("syncs_hang")
    if not control:
        exit_code(gent, 5, "disk", "drain", old)
    codes = exit_code(gent, 20, "disk", "drain", old, "--force"), exit_code(gent, 10, "disk", "add", new)
    assert codes == (0, 0), f"`drain --force` and `add` ended with {codes}. {gent.cli('disk', 'list')}"


@slow
@pytest.mark.parametrize("state", ["errors", "hangs", None], ids=["errors", "hangs", "control"])
def test_a_removed_node_with_a_dead_data_disk_becomes_safe_to_stop(new_cluster, state):
    """graz's data disk dies or hangs, except in the control, and the operator removes the node."""
    cluster = new_cluster(zones=FOUR_SITES, tuning=QUICK_COLLECTION)
    lyon, *_, graz = cluster.nodes
    disk = BadDisk(graz, graz.dir / "blocks")
    graz.restart()
    objects = graz.store("photo", 20, 300_000)
    need(eventually(lambda: packed(graz.dir / "blocks") > 5e6, 30), "blocks on graz")
    time.sleep(3)
    if state:
        disk.set(state)
        need(eventually(lambda: lyon.status()["safety"] != "safe", 30), "the disk to be noticed")
    need(lyon.cli("layout", "remove", id_of(graz)) and lyon.cli("layout", "apply", "--yes"), "a new layout")
    need(eventually(lambda: lyon.status()["moving_partitions"] == 0, 60), "the move to end")
    is_safe = eventually(lambda: "safe to stop" in lyon.cli("status"), 30)
    assert is_safe, [line for line in lyon.cli("status").splitlines() if "graz" in line]
    assert ("is set aside" in lyon.cli("status")) == bool(state), "the operator must hear that its disk was not read"
    kill(graz)
    assert not lyon.wrong_reads(objects)
