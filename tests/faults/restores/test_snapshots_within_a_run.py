"""A node's disk goes back to an earlier moment of the same run, so that no start or stop lies between."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

import pytest
from support.checked_load import Load
from support.folders import copy, only_what_differs
from support.harness import each, eventually, need, slow, with_control
from support.injector import PAGE, hold_the_same
from support.snapshots import move_to_image, roll_back, take_snapshot
from support.steps import kill, put, run, strain_disks

ENDS = ["crash", "crash_and_reboot", "stop_with_read_only_notes", "crash_without_systemd", "control"]


@slow
@pytest.mark.parametrize("end", ENDS)
def test_a_disk_alone_that_is_rolled_back_undoes_nothing(new_cluster, end):
    """porto's disk has a snapshot taken while it runs. With gent away, objects are deleted and uploaded. porto ends, in
    the control by a plain stop. Its disk is put back, and gent returns as lyon leaves. This needs real root."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    with ExitStack() as cleanup:
        node_id = porto.status()["node_id"]
        move_to_image(porto)
        cleanup.callback(subprocess.run, ["umount", porto.dir])
        if end in ("stop_with_read_only_notes", "crash_without_systemd"):
            (cache := cluster.root / "read-only").mkdir()
            run("mount", "-t", "tmpfs", "-o", "ro", "none", cache)
            cleanup.callback(subprocess.run, ["umount", cache])
            porto.env["XDG_CACHE_HOME"] = cache
        cleanup.callback(kill, porto)
        if end == "crash_without_systemd":
            porto.env["RUNTIME_DIRECTORY"] = ""
            cleanup.callback(Path(f"/dev/shm/cobble-{os.geteuid()}", node_id).unlink, missing_ok=True)
        porto.start()
        need(eventually(cluster.is_whole, 60), "porto to count on its new disk")
        doomed = lyon.store("doomed", 30, 1000)
        need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
        gent.stop()
        take_snapshot(porto)
        need(set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}, "its deletions")
        saved = lyon.store("saved", 30, 1000)
        time.sleep(10 if end == "crash_and_reboot" else 0)
        kill(porto) if end.startswith("crash") else porto.stop()
        lyon.stop()
        if end == "crash_and_reboot":
            porto.lose_memory()
        roll_back(porto)
        each(lambda node: node.start(), (gent, porto))
        need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
        time.sleep(8)
        wrong = gent.wrong_reads(dict.fromkeys(doomed)), gent.wrong_reads(saved)
        assert all(it.keys() <= {503} for it in wrong), f"deleted objects get {wrong[0]}, and saved ones {wrong[1]}"

        lyon.start()
        assert eventually(cluster.is_whole, 90), gent.headline()
        assert not porto.wrong_reads(dict.fromkeys(doomed) | saved)


@pytest.mark.parametrize("reboots", [False, True], ids=["kill", "reboot"])
def test_a_plain_crash_beside_an_absent_site_needs_nobody(new_cluster, reboots):
    lyon, gent, porto = new_cluster().nodes
    gent.stop()
    objects = lyon.store("photo", 20, 1000)
    load = Load([lyon], pause=0.01, sizes=(1000,), mix=(1, 0, 0, 0), hot=0)
    try:
        for _ in range(3):
            time.sleep(1)
            kill(porto)
            if reboots:
                porto.lose_memory()
            porto.start()
            assert eventually(lambda: not lyon.wrong_reads(objects), 60), lyon.headline()
    finally:
        load.stop()
    assert "with which this node last ran" not in porto.log.read_text()


def test_rows_that_were_put_back_after_a_crash_are_exposed_by_their_count(new_cluster):
    """A backup stands in for a snapshot, which needs real root. The marks expose it too, so the log is asked."""
    lyon, gent, porto = new_cluster().nodes
    gent.stop()
    porto.process.send_signal(signal.SIGSTOP)
    copy(porto.dir / "meta", backup := porto.cluster.root / "backup")
    porto.process.send_signal(signal.SIGCONT)
    need(eventually(lambda: lyon.s3("PUT", "/photos/later", b"later").status == 200, 60), "an upload")
    kill(porto, lyon)
    only_what_differs(backup, porto.dir / "meta")
    porto.start()
    need(eventually(porto.status, 60), "a start")
    assert "is not the one with which this node last ran" in porto.log.read_text()


@slow
@with_control
def test_a_last_commit_that_is_taken_back_at_once_is_noticed(new_cluster, control):
    """porto misses an overwrite, and the others are killed. gent's log gets its earlier bytes back within a second, as
    if its disk had dropped that write. lyon stays off. In the control gent's disk is fast, so commits have receipts."""
    cluster = new_cluster(tuning='least_file_size = "16MiB"')
    lyon, gent, porto = cluster.nodes
    put(lyon, "/photos/note", os.urandom(5000))
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    if not control:
        strain_disks([gent])
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    kill(porto)
    load = Load([lyon], pause=0.02, sizes=(15_000,), mix=(1, 0, 0, 0), hot=0)
    is_strained = control or eventually((gent.dir / "meta/rows/revoked").exists, 180)
    time.sleep(3)
    load.stop()
    need(is_strained, "gent to waive receipts")
    for _ in range(5):
        began = time.monotonic()
        put(lyon, "/photos/other", b"so that a waiver stands")
    logs = {log: log.read_bytes() for log in sorted(gent.dir.glob("meta/rows/values/*.log"))[-2:]}
    put(lyon, "/photos/note", body := os.urandom(5000))
    kill(lyon, gent)
    for log, before in logs.items():
        now = log.read_bytes()
        with log.open("r+b") as file:
            for at in range(0, len(before), PAGE):
                if now[at : at + PAGE] != before[at : at + PAGE]:
                    os.pwrite(file.fileno(), before[at : at + PAGE], at)
    need(control or time.monotonic() - began < 1, "all of that within a second")
    need(not any(body[:32] in log.read_bytes() for log in gent.dir.glob("meta/rows/values/*.log")), "it to be gone")
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    eventually(lambda: porto.s3("GET", "/photos/note").status != 503, 10)
    status, found = porto.s3("GET", "/photos/note")
    assert status == 503 or (status, found) == (200, body), f"the read got {status}; {porto.headline()}"
