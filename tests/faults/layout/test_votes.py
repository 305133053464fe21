"""A site is away and a node is dead, where sites have one or two nodes."""

import time

import pytest
from support.absences import kill_and_await_stand_ins
from support.harness import each, eventually, need, slow
from support.layouts import await_absence
from support.processes import until_done
from support.steps import FOUR_SITES, kill


@slow
@pytest.mark.parametrize("turn", [0, 1])
def test_objects_with_a_quorum_are_read_whichever_node_dies_while_a_site_is_away(new_cluster, turn):
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(0,) * 6)
    lyon, gent, porto = (cluster.nodes[site::3] for site in range(3))
    members = {f"member-{number}": cluster.new_member(f"member-{number}") for number in range(12)}
    objects = [(f"/{bucket}/{number}", key) for bucket, key in members.items() for number in range(8)]
    for path, key in objects:
        need(eventually(lambda: lyon[0].s3("PUT", path, b"photo", key=key).status == 200, 30), "an upload")
    until_done(lyon[0], "GET", "/photos")
    kill(*gent)
    eventually(lambda: lyon[0].status().get("layout_version", 1) > 1, 90)
    kill(porto[turn])
    time.sleep(10)
    served = list(each(lambda it: lyon[0].s3("GET", it[0], key=it[1]).status, objects, 96)).count(200)
    print(f"{served} of {len(objects)} were served")
    assert served > len(objects) // 4, "about half have a quorum"


@slow
@pytest.mark.parametrize("pair", [(1, 2), (3, 1)], ids=["gent_is_dead", "gent_goes_away"])
def test_requests_work_beside_a_dead_site_with_stand_ins_and_one_away(new_cluster, pair):
    """Gent is the first by name, and so breaks a tie."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='stand_in_after = "15s"\nstand_in_for_site_after = "15s"')
    lyon, (dead, away) = cluster.nodes[0], (cluster.nodes[index] for index in pair)
    kill_and_await_stand_ins(dead, lyon)
    kill(away)
    await_absence(away, lyon)
    assert eventually(lambda: lyon.s3("PUT", "/another").status == 200, 20)
    assert lyon.failed_writes() == {}
    assert lyon.cli("key", "revoke", cluster.key.access_key)
