"""A stand-in leaves while a regular replica is behind."""

import os
import time

from absences import kill_and_await_stand_ins, row_of
from harness import each, eventually, need, slow, with_control
from layouts import await_absence, join, stand_ins_after
from losses import id_of
from steps import add_setting, answered, done, kill


@slow
@with_control
def test_replacing_a_stand_in_leaves_two_readable_copies_of_its_blocks(new_cluster, control):
    """A node in gent is dead, and the other stands in. Porto misses some uploads, and catches up over a thin line. The
    stand-in is replaced by a new machine, except in the control, and keeps running. Then lyon goes away."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), tuning=stand_ins_after(5))
    lyon, stand_in, dead, porto = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    kill_and_await_stand_ins(dead, lyon)
    kill(porto)
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(3000))
    photos = lyon.store("photo", 40, 200_000)
    add_setting(porto, "site_receive_mbit = 2")
    porto.start()
    need(eventually(lambda: row_of(porto, lyon)["up"], 30), "porto to return")
    if not control:
        join(cluster, "gent", tuning=stand_ins_after(5))
        need(lyon.cli("layout", "remove", id_of(stand_in)), "the removal")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a layout")
        eventually(lambda: not lyon.status()["moving_partitions"], 40)
    time.sleep(5)
    before = lyon.cli("status")
    kill(lyon)
    await_absence(lyon, stand_in)
    each(lambda path: done(answered(lambda: stand_in.s3("HEAD", path))), photos)
    wrong = stand_in.wrong_reads(photos) and stand_in.wrong_reads(photos)
    assert not wrong, f"without lyon, reads of 40 photos get {wrong}. Before: {before}"
