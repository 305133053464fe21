"""Something takes away a strained disk's last commit, which has had no receipt."""

import os
import signal
import time

import pytest
from support.checked_load import Load
from support.folders import copy, only_what_differs
from support.harness import eventually, need, slow
from support.injector import PAGE, hold_the_same
from support.steps import kill, put, strain_disks


def zero(node, body, *pages):
    """Of the log, counted from the one that has the middle of the body."""
    for path, offset in node.find(body):
        with path.open("r+b") as file:
            for page in pages:
                os.pwrite(file.fileno(), bytes(PAGE), offset - offset % PAGE + page * PAGE)


def has_waived(node):
    return (node.dir / "meta/rows/revoked").exists()


@slow
@pytest.mark.parametrize("mishap", ["none", "backup", "one page", "two pages", "whole frame"])
def test_no_read_is_stale_afterwards(new_cluster, mishap):
    """porto misses an overwrite, and then the others are killed. The mishap is gent's, and lyon stays off."""
    cluster = new_cluster(tuning='least_file_size = "16MiB"')
    lyon, gent, porto = cluster.nodes
    put(lyon, "/photos/note", os.urandom(5000))
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    strain_disks([gent])
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    kill(porto)
    load = Load([lyon], pause=0.02, sizes=(15_000,), mix=(1, 0, 0, 0), hot=0)
    is_strained = eventually(lambda: has_waived(gent), 180)
    time.sleep(3)
    load.stop()
    need(is_strained, "gent to waive receipts")
    if mishap == "backup":
        gent.process.send_signal(signal.SIGSTOP)
        copy(gent.dir / "meta", backup := cluster.root / "backup")
        gent.process.send_signal(signal.SIGCONT)
    put(lyon, "/photos/note", body := os.urandom(5000))
    kill(lyon, gent)
    if mishap == "backup":
        time.sleep(1.5)
        only_what_differs(backup, gent.dir / "meta")
    elif mishap != "none":
        zero(gent, body, *{"one page": [0], "two pages": [0, 1], "whole frame": range(-2, 3)}[mishap])
    gent.start()
    porto.start()
    need(eventually(lambda: gent.status() and porto.status(), 60), "both to start")
    eventually(lambda: porto.s3("GET", "/photos/note").status != 503, 30 if mishap == "none" else 10)
    status, found = porto.s3("GET", "/photos/note")
    assert (status, found) == (200, body) or (status == 503 and mishap != "none"), f"the read got {status}"
