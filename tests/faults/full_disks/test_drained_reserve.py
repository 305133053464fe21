"""The floor of a full node's reserve must outlast its restarts."""

import shutil
import time

from support.harness import STRANGER, each, eventually, finish, known_issue, need, slow, with_control
from support.steps import failures, run


@slow
@with_control
def test_reads_and_restarts_leave_a_full_node_room_to_delete(new_cluster, control):
    """porto is full and has missed uploads, and gent is away. The control reads as often, with no restarts."""
    cluster = new_cluster(disk="200m")
    lyon, gent, porto = cluster.nodes
    old = lyon.store("old", 200, 1000)
    time.sleep(3)
    run("fallocate", "-l", shutil.disk_usage(porto.dir).free - (20 << 20), porto.dir / "junk")
    time.sleep(2)
    missed = lyon.store("missed", 5000, 15_000)
    gent.stop()
    lyon.stop()  # It forgets which writes were acknowledged.
    lyon.start()
    need(eventually(lambda: lyon.s3("GET", "/photos/old0").status == 200, 30), "lyon")

    def read_until(until):
        while time.monotonic() < until and missed:
            request = lyon.begin("GET", missed.popitem()[0], 0)
            request.sock.settimeout(1)
            finish(request, b"")

    for _ in range(9):
        until = time.monotonic() + 4
        each(lambda _: read_until(until), range(16))
        print(shutil.disk_usage(porto.dir).free >> 10, "kB free")
        if not control:
            porto.stop()
            porto.start()
            eventually(lambda: porto.s3("GET", "/_cobble/health", key=STRANGER).status == 200, 10)
    time.sleep(3)
    failed = failures(each(lambda path: lyon.s3("DELETE", path), old, 100))
    assert not failed, f"deletions failed with {failed}: {lyon.headline()}"


@slow
@known_issue(773, "reads get .*507")
@with_control
def test_what_a_full_node_has_missed_can_be_read_while_a_site_is_away(new_cluster, control):
    lyon, gent, porto = new_cluster(disk="400m").nodes
    if not control:
        run("fallocate", "-l", shutil.disk_usage(porto.dir).free - (20 << 20), porto.dir / "junk")
    time.sleep(2)
    missed = lyon.store("missed", 3000, 15_000)
    gent.stop()
    lyon.stop()  # It forgets which writes were acknowledged.
    lyon.start()
    need(eventually(lambda: lyon.s3("GET", "/photos/none").status == 404, 30), "lyon")
    assert not (wrong := lyon.wrong_reads(missed)), f"reads get {wrong}"
