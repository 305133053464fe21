"""While a bucket is open to imports, each deletion leaves a trace. A quota bounds those, but lets members delete."""

import pytest
from exported import answer
from harness import wait_for
from moving import Move, outcome_of


@pytest.mark.parametrize("way", ["made-up keys", "stored first", "control"])
def test_deletions_take_no_room_beyond_a_quota(new_cluster, minio, way):
    """Her quota is 10 kB. In the control the import is finished. Tombstones last for seconds."""
    cluster = new_cluster(partitions=16, settings='[tuning]\ncollection_delay = "4s"').form()
    move, writer = Move(cluster, minio, "--no-grants"), cluster.s3(cluster.nodes[2])
    move.make("real")
    move.run()
    move.node.cli("account", "quota", "tests", "--size", "10kB")
    if way == "control":
        move.node.cli("import", "finish", move.name, "--yes")
    before, deleted = move.node.gauge("entries"), []
    for batch in range(20):
        keys = [{"Key": f"{batch}-{number}"} for number in range(25)]
        if way == "stored first":
            keys = [it for it in keys if outcome_of(writer.put_object, **move.it, **it) == "done"]
        said = answer(move.new.delete_objects, **move.it, Delete={"Objects": keys}) if keys else {}
        refusals = {it["Code"] for it in said.get("Errors", [])} | {said.get("refused")} - {None}
        assert refusals <= ({"QuotaExceeded"} if way == "made-up keys" else set())
        deleted += [it["Key"] for it in said.get("Deleted", [])]
    move.new.delete_object(**move.it, Key="real")
    assert len(deleted) > 100
    wait_for("all but a quota's worth of entries to go", lambda: move.node.gauge("entries") < before + 300)

    if way != "control":
        for key in [deleted[0], deleted[-1], "later"]:
            move.put(key)
        move.run()
        assert [it["Key"] for it in move.new.list_objects_v2(**move.it)["Contents"]] == ["later"]


@pytest.mark.slow
@pytest.mark.known_issue(2652, "more deletions pass")
@pytest.mark.parametrize("way", ["another node", "a restart", "control"])
def test_a_used_up_allowance_of_deletions_is_not_renewed(new_cluster, minio, way):
    cluster = new_cluster(partitions=16).form()
    move, node = Move(cluster, minio, "--no-grants"), cluster.nodes[1]
    move.make()
    move.run()
    node.cli("account", "quota", "tests", "--size", "10kB")

    def passing(node, name):
        s3 = cluster.s3(node)
        return sum(outcome_of(s3.delete_object, **move.it, Key=f"{name}-{it}") == "done" for it in range(300))

    assert 0 < passing(node, "first") < 300
    if way == "a restart":
        node.stop()
        node.start()
        cluster.wait_ready()
    more = passing(cluster.nodes[2] if way == "another node" else node, "second")
    assert more == 0, f"{more} more deletions pass"
