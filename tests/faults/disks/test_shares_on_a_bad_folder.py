"""A disk that fails takes one of the two files that hold a node's share."""

import time

import pytest
from support.absences import row_of
from support.data_disks import BadDisk
from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, kill


@slow
@with_control
@pytest.mark.parametrize("state", ["read_only", "errors"])
def test_a_share_returns_with_a_disk_that_also_held_the_folder(new_cluster, state, control):
    """Porto has `meta/` on an SSD. The disk with the rest of its folder goes bad, in the control only `blocks/`.
    A reboot mends it."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='shrink_after = "5s"')
    lyon, _, porto, _ = cluster.nodes
    lyon.store("photo", 40, 50_000)
    porto.stop()
    (porto.dir / "meta").rename(ssd := cluster.root / "ssd")
    (porto.dir / "meta").symlink_to(ssd)
    disk = BadDisk(porto, porto.dir / "blocks" if control else porto.dir)
    porto.start()
    need(eventually(cluster.is_whole, 60), "porto to restart")
    time.sleep(3)
    disk.set(state)
    share = lambda: row_of(porto, lyon)["partitions"]
    need(eventually(lambda: share() == 0 and not lyon.status()["moving_partitions"], 60), "its share to go")
    kill(porto)
    disk.set("well")
    porto.start()
    assert eventually(lambda: share() == 12, 60), lyon.cli("status")
