"""A stand-in leaves while a regular replica is behind."""

import os
import time

from support.absences import kill_and_await_stand_ins, row_of
from support.harness import each, eventually, need, slow, with_control
from support.layouts import await_absence, join, stand_ins_after
from support.losses import id_of
from support.steps import add_setting, answered, done, entries, kill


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


def only_on(node, others, objects):
    def held_by(nodes):
        packs = b"".join(pack.read_bytes() for it in nodes for pack in (it.dir / "blocks").glob("*.pack"))
        return {path for path, body in objects.items() if body[1000:1032] in packs}

    return len(held_by([node]) - held_by(others))


@slow
@with_control
def test_a_stand_in_is_dismissed_only_once_a_late_replica_has_its_blocks(new_cluster, control):
    """A node in gent is dead, and the other stands in. Porto misses some uploads. Meanwhile the stand-in is replaced by
    a new machine, except in the control, and keeps running. Porto catches up over a thin line. Then lyon goes away."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), tuning=stand_ins_after(5))
    lyon, stand_in, dead, porto = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    kill_and_await_stand_ins(dead, lyon)
    new = join(cluster, "gent", tuning=stand_ins_after(5))
    kill(porto)
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(150))
    photos = lyon.store("photo", 100, 500_000)
    if not control:
        need(lyon.cli("layout", "remove", id_of(stand_in)), "the removal")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a layout")
        need(eventually(lambda: len(entries(new)) == 250, 60), "the entries to move")
    time.sleep(15)
    add_setting(porto, "site_receive_mbit = 2")
    porto.start()
    need(eventually(lambda: row_of(porto, lyon)["up"], 30), "porto to return")
    eventually(lambda: len(entries(porto)) == 250, 45)
    time.sleep(25)
    before = lyon.headline()
    kill(lyon)
    await_absence(lyon, new)
    each(lambda path: done(answered(lambda: new.s3("HEAD", path))), photos)
    fails = lambda path: all(new.s3("GET", path, headers={"Range": "bytes=0-0"}).status != 206 for _ in range(2))
    unread = sum(each(fails, photos, 50))
    assert not unread, (
        f"without lyon, {unread} of 100 photos cannot be read. "
        f"Only the running stand-in has {only_on(stand_in, [porto, new], photos)}. Before: {before}"
    )
