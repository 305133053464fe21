"""A node is removed because its data disk has turned read-only."""

import time

import pytest
from support.absences import id_of
from support.data_disks import QUICK_COLLECTION, BadDisk, packed
from support.harness import eventually, need, slow
from support.steps import FOUR_SITES, kill


@pytest.mark.parametrize("control", [False, pytest.param(True, marks=slow)], ids=["fault", "control"])
def test_a_removed_node_with_a_read_only_data_disk_becomes_safe_to_stop(new_cluster, control):
    """In the control the disk answers every call with an error."""
    cluster = new_cluster(zones=FOUR_SITES, tuning=QUICK_COLLECTION)
    lyon, *_, graz = cluster.nodes
    disk = BadDisk(graz, graz.dir / "blocks")
    graz.restart()
    objects = graz.store("photo", 20, 300_000)
    need(eventually(lambda: packed(graz.dir / "blocks") > 5e6, 30), "blocks on graz")
    time.sleep(3)
    disk.set("errors" if control else "read_only")
    need(eventually(lambda: "is set aside" in lyon.cli("status"), 60), "the disk to be noticed")
    need(lyon.cli("layout", "remove", id_of(graz)) and lyon.cli("layout", "apply", "--yes"), "a new layout")
    need(eventually(lambda: lyon.status()["moving_partitions"] == 0, 60), "the move to end")
    is_safe = eventually(lambda: "safe to stop" in lyon.cli("status"), 45)
    assert is_safe, [line for line in lyon.cli("status").splitlines() if "graz" in line]
    kill(graz)
    assert not lyon.wrong_reads(objects)
