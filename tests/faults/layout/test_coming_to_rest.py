"""Faults strike a cluster in which a node is dead from the start and has stand-ins. It heals by itself."""

import time

import pytest
from support.absences import kill_and_await_stand_ins, row_of
from support.checked_load import Load, summary, wrong_answers
from support.harness import each, eventually, need, slow
from support.layouts import join, stand_ins_after
from support.steps import FOUR_SITES, answered, cut_off, done, kill


@slow
@pytest.mark.parametrize("zones", [FOUR_SITES, ("lyon", "gent", "porto", "porto")], ids=["four_sites", "three_sites"])
def test_a_cluster_with_a_dead_node_comes_to_rest_after_faults_and_nothing_that_was_ended_returns(new_cluster, zones):
    cluster = new_cluster(zones=zones, tuning=stand_ins_after(4))
    lyon, gent, porto, dead = cluster.nodes
    living = [lyon, gent, porto]
    kept, deleted = lyon.store("kept", 10, 200_000), lyon.store("deleted", 10, 200_000)
    key = cluster.new_member("ada")
    need(eventually(lambda: dead.s3("GET", "/", key=key).status == 200, 20), "the key to work")
    load = Load(cluster.nodes[:], clients=2, pause=0.2, keys=50)
    try:
        kill_and_await_stand_ins(dead, lyon)
        for path in deleted:
            done(answered(lambda: lyon.s3("DELETE", path)))
        with cut_off(gent):
            time.sleep(10)
            assert not lyon.wrong_reads(kept)
        kill(*living)
        each(lambda node: node.start(), living)

        assert eventually(lambda: porto.s3("PUT", "/another").status == 200, 60), lyon.headline()
        assert eventually(lambda: lyon.cli("key", "revoke", key.access_key), 30)
        dead.start()
        assert eventually(lambda: (status := dead.s3("GET", "/", key=key).status) in (200, 403) and status, 30) == 403
        assert eventually(lambda: row_of(dead, lyon).get("partitions_with_stand_ins") == 0, 90), lyon.headline()
        join(cluster, "oslo")
        assert eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), lyon.headline()
    finally:
        record = load.stop()
    assert lyon.cli("wait", "--timeout", "90s"), lyon.headline()
    assert not wrong_answers(record), summary(record)
    kill(lyon)
    assert not dead.wrong_reads(kept | dict.fromkeys(deleted))
