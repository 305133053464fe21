"""A node's share follows its disks, whatever becomes of its `meta/`."""

import time

import pytest
from support.absences import row_of
from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, kill, run


@slow
@with_control
@pytest.mark.parametrize("order", ["shrinks_first", "together"])
def test_a_share_follows_its_disks_although_meta_is_new(new_cluster, order, control):
    """Porto loses most of its room, and except in the control its `meta/` too."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='shrink_after = "3s"', capacity="900TB")
    lyon, _, porto, _ = cluster.nodes
    (disk := cluster.root / "disk").mkdir()
    run("mount", "-t", "tmpfs", "-o", "size=1000T", "tmpfs", disk)
    share = lambda: row_of(porto, lyon)["partitions"]

    def restart():
        porto.stop()
        if not control:
            porto.wipe("meta")
        run("mount", "-o", "remount,size=1G", disk)
        porto.start()

    try:
        need(porto.cli("disk", "add", disk), "a second disk")
        time.sleep(4)
        if order == "together":
            restart()
            assert eventually(lambda: share() == 0, 40), "it keeps the share of 900 TB"
            return
        run("mount", "-o", "remount,size=1G", disk)
        need(eventually(lambda: share() == 0 and not lyon.status()["moving_partitions"], 60), "a smaller share")
        restart()
        time.sleep(8)
        plan = lyon.cli("layout", "show")
        run("mount", "-o", "remount,size=1000T", disk)
        assert (bool(eventually(lambda: share() == 12, 40)), "nothing to apply" in plan) == (True, True), plan
    finally:
        kill(porto)
        run("umount", "--lazy", disk)
