"""What `status` says of the blocks that a stand-in does without."""

import os
import time

from support.absences import await_stand_ins, row_of
from support.harness import each, eventually, need, slow, with_control
from support.layouts import await_absence
from support.steps import add_setting, answered, done, kill

QUICK_STAND_INS = 'stand_in_after = "5s"'


@slow
@with_control
def test_no_site_is_called_expendable_while_it_has_the_last_copy_of_a_block(new_cluster, control):
    """Gent misses some uploads, and catches up over a thin line, except in the control. One of porto's two nodes dies,
    and the other stands in for it. As soon as `status` says that any site can be lost, lyon is."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=QUICK_STAND_INS)
    lyon, gent, porto, dead = cluster.nodes
    gent.stop()
    photos, settings = {}, (gent.dir / "cobble.toml").read_text()
    for turn in range(6):
        photos |= lyon.store(f"photo{turn}-", 8, 20_000)
        lyon.store(f"note{turn}-", 1000, 3000)
    if not control:
        add_setting(gent, "site_receive_mbit = 1")
    gent.start()
    need(eventually(lambda: row_of(gent, lyon)["up"] and gent.status().get("layout_version"), 30), "gent to return")
    kill(dead)
    await_stand_ins(dead, lyon)
    is_safe = lambda: porto.status()["safety"] == "safe"
    if not eventually(is_safe, 25):
        (gent.dir / "cobble.toml").write_text(settings)
        assert eventually(is_safe, 60), porto.headline()
    said = porto.headline(), row_of(gent, porto)["behind"]
    kill(lyon)
    await_absence(lyon, porto)
    wrong = porto.wrong_reads(photos) and porto.wrong_reads(photos)
    assert not wrong, f"without lyon, of 48 photos {wrong}. Before that: {said}"


@slow
@with_control
def test_a_site_that_status_can_spare_beside_a_stand_in_has_no_last_copy(new_cluster, control):
    """Porto is away while a member uploads notes, and then photos. A node in gent dies. Porto returns over a thin line,
    and gent's other node stands in. If `status` then says that any site can be lost, lyon is lost. In the control the
    dead node is removed instead, so that the other takes its blocks too."""
    zones = ("lyon", "gent", "gent", "porto")
    cluster = new_cluster(zones=zones, tuning="" if control else 'stand_in_after = "6s"')
    lyon, gent, dead, porto = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    kill(porto)
    each(lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(16_000)))), range(5000))
    photos = lyon.store("photo", 40, 200_000)
    kill(dead)
    settings = (porto.dir / "cobble.toml").read_text()
    add_setting(porto, "site_receive_mbit = 5")
    porto.start()
    need(eventually(lambda: porto.s3("GET", "/notes/0").status == 200 or porto.status(), 30), "porto to start")
    if control:
        need(lyon.cli("layout", "remove", dead.cli("id").strip()), "a removal")
        need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a layout")
    else:
        await_stand_ins(dead, lyon)
    is_safe = lambda: all(node.status().get("safety") == "safe" for node in (lyon, gent, porto))
    if not eventually(lambda: is_safe() and (time.sleep(10) or is_safe()), 60):
        (porto.dir / "cobble.toml").write_text(settings)
        assert eventually(is_safe, 120), lyon.headline()
    headline = lyon.cli("status")
    kill(lyon)
    time.sleep(5)
    eventually(lambda: not gent.wrong_reads(photos), 30)
    assert not (wrong := gent.wrong_reads(photos)), f"reads of 40 photos get {wrong}, after: {headline}"


@slow
def test_blocks_that_a_stand_in_does_without_count_as_having_two_copies(new_cluster):
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning=QUICK_STAND_INS)
    lyon, *_, dead = cluster.nodes
    lyon.store("photo", 40, 50_000)
    kill(dead)
    await_stand_ins(dead, lyon)
    time.sleep(5)
    assert eventually(lambda: (lyon.status().get("late_copies") or {}).get("blocks"), 30), "nothing is counted"
