"""The blocks of a node that has been removed."""

import time

import pytest
from support.absences import await_stand_ins, row_of
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import join
from support.losses import accept_loss, id_of
from support.operators import holders_of, remove_and_move_the_entries, replace_disks, thin_lines
from support.steps import FOUR_SITES, kill, run


def check_that_all_is_read(node, objects):
    eventually(lambda: not node.wrong_reads(objects), 75)
    wrong, gone = (
        node.wrong_reads(objects),
        [body for body in objects.values() if not holders_of(body, node.cluster.nodes)],
    )
    assert not wrong, f"of {len(objects)} objects {wrong}, and {len(gone)} are on no disk any more. {node.headline()}"


@slow
@pytest.mark.parametrize(
    "off", ["for_a_moment", "all_along", "never"], ids=["fault", "control_off_all_along", "control"]
)
def test_a_removed_node_that_returns_after_accept_loss_keeps_the_last_copies(new_cluster, off):
    """Graz and oslo join over thin lines, and porto is removed. The entries have moved, and the blocks are on their
    way. The disks of lyon and gent die. Porto is off during `accept-loss`. It returns, and the operator takes it back.
    In the controls it was off since before its removal, or never."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("photo", 200, 200_000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    graz, _ = new = [join(cluster, zone) for zone in ("graz", "oslo")]
    with thin_lines(new):
        off == "all_along" and porto.stop()
        remove_and_move_the_entries(porto, lyon, new)
        off == "for_a_moment" and porto.stop()
        replace_disks(lyon, gent)
        accept_loss(graz, *([] if off == "never" else ["--shut-out", id_of(porto)]), "--without-majority")
    eventually(lambda: not graz.status()["moving_partitions"], 60)
    objects = need(
        {path: body for path, body in objects.items() if graz.s3("HEAD", path).status == 200}, "objects that are listed"
    )
    if off != "never":
        need(all(holders_of(body, cluster.nodes) for body in objects.values()), "every block to be on some disk")
        porto.start()
        time.sleep(8)
        need(graz.cli("layout", "restore", id_of(porto)), "porto to be taken back")
    check_that_all_is_read(graz, objects)


@slow
@with_control
@pytest.mark.parametrize("runs", [False, True], ids=["off", "running"])
def test_a_removed_node_that_was_expelled_by_mistake_keeps_the_last_copies(new_cluster, runs, control):
    """Gent has missed the uploads, and catches up over a thin line. Graz takes porto's place. Porto is carried off, or
    runs on, and is expelled, except in the control. Lyon's disk dies. Porto turns up again, and the operator takes it
    back."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    graz = join(cluster, "graz")
    gent.stop()
    objects = lyon.store("photo", 200, 200_000)
    with thin_lines([gent, graz]):
        gent.start()
        remove_and_move_the_entries(porto, lyon, [graz])
        runs or porto.stop()
        control or need(gent.cli("expel", id_of(porto), "--yes"), "the expulsion")
        replace_disks(lyon)
    eventually(lambda: not graz.status()["moving_partitions"], 45)
    need(all(holders_of(body, cluster.nodes) for body in objects.values()), "every block to be on some disk")
    assert not row_of(porto, graz).get("safe_to_stop") or not graz.wrong_reads(objects)
    runs or porto.start()
    time.sleep(8)
    need(graz.cli("layout", "restore", id_of(porto)), "porto to be taken back")
    check_that_all_is_read(graz, objects)


@slow
@with_control
def test_a_removed_node_whose_disk_was_not_mounted_for_a_while_keeps_the_last_copies(new_cluster, request, control):
    """The same with no expulsion. Porto boots with an empty disk in the place of blocks/, except in the control. Its
    operator stops it, mounts the right one and starts it again."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    graz = join(cluster, "graz")
    gent.stop()
    objects = lyon.store("photo", 200, 200_000)
    with thin_lines([gent, graz]):
        gent.start()
        remove_and_move_the_entries(porto, lyon, [graz])
        porto.stop()
        replace_disks(lyon)
        (bare := cluster.root / "bare").mkdir()
        # A node that has seen a disk there does not use the bare folder, so the right disk must be a mount too.
        run("mount", "--bind", porto.dir / "blocks", porto.dir / "blocks")
        request.addfinalizer(lambda: run("umount", "--lazy", porto.dir / "blocks"))
        control or run("mount", "--bind", bare, porto.dir / "blocks")
        for seconds in (2, 4, 6):  # It must be off again when the layout next changes.
            porto.start()
            time.sleep(seconds)
            porto.stop()
            if eventually(lambda: graz.status()["moving_partitions"] < 16, 12):
                break
        control or run("umount", porto.dir / "blocks")
    need(all(holders_of(body, cluster.nodes) for body in objects.values()), "every block to be on some disk")
    porto.start()
    check_that_all_is_read(graz, objects)


@with_control
def test_a_removed_node_becomes_safe_to_stop_beside_stand_ins(new_cluster, control):
    """Oslo is removed, and is off when its partitions have moved. Graz dies and gets stand-ins, but not in the
    control. Oslo starts again."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, tuning='stand_in_after = "6s"')
    lyon, _, _, graz, oslo = cluster.nodes
    lyon.store("photo", 100, 200_000)
    time.sleep(3)
    kill(oslo)
    need(lyon.cli("layout", "remove", oslo.cli("id").strip()) and lyon.cli("layout", "apply", "--yes"), "a layout")
    need(eventually(lambda: not lyon.status()["moving_partitions"], 60), "the move to end")
    if not control:
        kill(graz)
        await_stand_ins(graz, lyon)
    oslo.start()
    need(eventually(lambda: len(lyon.status()["nodes"]) == 5, 30), "oslo to return")
    assert eventually(lambda: row_of(oslo, lyon)["safe_to_stop"], 50), lyon.cli("status")
