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
