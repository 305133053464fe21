"""A node that has died, or whose disk has, and a site that goes away afterwards."""

import pytest
from support.harness import eventually, need
from support.injector import Disk
from support.steps import kill


@pytest.mark.parametrize("fault", ["killed", "write_error"])
def test_a_dead_node_and_an_absent_site_cost_no_request_and_the_node_returns_by_itself(new_cluster, fault):
    cluster = new_cluster(zones=("lyon", "gent", "porto", "porto"), tuning='stand_in_after = "3s"')
    lyon, gent, porto, _ = cluster.nodes
    disk, own = Disk(porto, seed=0), porto.cli("id").strip()
    porto.restart()
    objects = lyon.store("large", 10, 200_000)
    row = lambda: next(node for node in lyon.status()["nodes"] if node["id"] == own)
    is_at_rest = lambda: lyon.status()["moving_partitions"] == 0 and lyon.status()["safety"] == "safe"
    need(eventually(lambda: row()["partitions_with_stand_ins"] == 0 and is_at_rest(), 60), "three copies")

    if fault == "killed":
        kill(porto)
    else:
        disk.set(fault, 1)
    objects |= lyon.store("small", 20, 100)
    assert eventually(lambda: row()["partitions_with_stand_ins"] == 8 and is_at_rest(), 60), lyon.headline()
    kill(gent)
    assert not lyon.wrong_reads(objects) and not lyon.failed_writes()

    disk.calm()
    gent.start()
    if porto.process.poll() is not None:
        porto.start()
    assert eventually(lambda: row()["partitions_with_stand_ins"] == 0 and is_at_rest(), 90), lyon.headline()
    assert not porto.wrong_reads(objects)
