"""A site that hangs, or has only a spare node, beside a node that is dead."""

import time

import pytest
from support.absences import id_of, kill_and_await_stand_ins, row_of
from support.data_disks import BadDisk
from support.harness import eventually, need, slow, with_control
from support.layouts import apply_and_wait, join
from support.steps import FOUR_SITES, kill


@slow
@with_control
def test_a_hung_site_is_not_replaced_while_another_is_away(new_cluster, control):
    """Porto is off, and stays so. Lyon's only node hangs for a while, or in the control is off for as long."""
    tuning = 'stand_in_after = "5s"\nreplace_node_after = "15s"\nreplace_site_after = "10m"'
    cluster = new_cluster(zones=FOUR_SITES, tuning=tuning)
    lyon, gent, porto, _ = cluster.nodes
    disk = BadDisk(lyon, lyon.dir / "meta")
    lyon.restart()
    gent.store("photo", 40, 50_000)
    kill_and_await_stand_ins(porto, gent)
    need(eventually(lambda: gent.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    kill(lyon) if control else disk.set("hangs")
    time.sleep(50)
    lyon.start() if control else disk.set("well")
    is_safe = eventually(lambda: gent.status()["safety"] == "safe", 60)
    assert is_safe and row_of(lyon, gent)["in_layout"], gent.cli("status")


@slow
@pytest.mark.parametrize("spare", ["joined", "removed", "control"])
def test_status_blames_no_path_for_a_dead_node_beside_a_spare_one(new_cluster, spare):
    """Porto's node dies. Its site has another that runs and is not in the layout, except in the control."""
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto")[: 4 if spare == "removed" else 3])
    lyon, _, porto, *_ = cluster.nodes
    if spare == "removed":
        need(lyon.cli("layout", "remove", id_of(cluster.nodes[3])), "a removal")
        apply_and_wait(lyon)
    kill(porto)
    if spare == "joined":
        join(cluster, "porto")
    said = set()
    for _ in range(20):
        time.sleep(3)
        said |= {(node.zone, node.headline()) for node in cluster.nodes if node is not porto}
    assert not [it for it in said if "packets" in it[1]], sorted(said)
