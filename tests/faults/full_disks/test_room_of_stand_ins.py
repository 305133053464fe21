"""A stand-in keeps a tenth of its room for new blocks, since their quorums need it while a second replica is out."""

import os
import shutil
import time

from support.absences import kill_and_await_stand_ins
from support.data_disks import BadDisk, held_by
from support.harness import each, eventually, need, slow, with_control
from support.steps import MB, failures, kill, run

RESERVE = 128 << 20


@slow
@with_control
def test_a_stand_in_that_restarts_keeps_room_for_new_blocks(new_cluster, control):
    """A node in gent dies, and the other stands in, and is 92% full. Then porto's data disk dies.
    Except in the control, the stand-in is then restarted."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), tuning='stand_in_after = "6s"', disk="1g")
    lyon, gent, dead, porto = cluster.nodes
    disk = BadDisk(porto, porto.dir / "blocks")
    porto.restart()
    lyon.store("old", 200, MB)
    time.sleep(3)
    kill_and_await_stand_ins(dead, lyon)
    lyon.store("new", 340, MB)
    time.sleep(3)
    size = shutil.disk_usage(gent.dir).used + RESERVE + 38 * MB
    run("mount", "-o", f"remount,size={size}", gent.dir)
    time.sleep(3)
    disk.set("errors")
    time.sleep(20)

    def uploads(name):
        return failures(each(lambda at: lyon.s3("PUT", f"/photos/{name}{at}", os.urandom(200_000)), range(20)))

    need(not uploads("before"), "uploads to succeed before the restart")
    if not control:
        gent.stop()
        gent.start()
    time.sleep(15)
    assert not (failed := uploads("after")), f"20 uploads got {failed}"


@slow
@with_control
def test_a_reboot_of_a_replica_sets_off_no_copying(new_cluster, control):
    """Porto has two nodes. Except in the control, one of them is off while the stand-in restarts."""
    zones = ("lyon", "gent", "gent", "porto", "porto")
    lyon, gent, dead, _, porto = new_cluster(zones=zones, delays_ms=(10,) * 5, tuning='stand_in_after = "30s"').nodes
    lyon.store("old", 1500, 50_000)
    time.sleep(2)
    kill_and_await_stand_ins(dead, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 30), "rest")
    before = held_by(gent)
    gent.stop()
    if not control:
        kill(porto)
    gent.start()
    time.sleep(15)
    assert (copied := (held_by(gent) - before) // MB) < 2, f"it has copied {copied} MB"
