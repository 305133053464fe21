"""While a restore is not finished, neither an export nor another import loses what it has not brought."""

import json

import pytest
from backups import attempt, blank_cluster, export, nightly, said
from exported import FOR_LONG, answer, cli, restore, versions_in
from harness import http
from members import read
from moving import Move, allow, both_ways
from other_store import versions


@pytest.mark.parametrize("exports_early", [True, False], ids=["trigger", "control"])
def test_a_nightly_export_after_the_parts_of_a_restore_keeps_the_policy_and_rules(new_cluster, tmp_path, exports_early):
    old, it = new_cluster(partitions=16).form(), {"Bucket": "site"}
    s3 = old.s3()
    s3.create_bucket(**it)
    for key in "first", "second":
        s3.put_object(**it, Key=key, Body=b"page")
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::site/*"}
    s3.put_bucket_policy(**it, Policy=json.dumps({"Version": "2012-10-17", "Statement": [allow]}))
    rule = {"ID": "logs", "Status": "Enabled", "Filter": {"Prefix": "logs/"}, "Expiration": {"Days": 30}}
    s3.put_bucket_lifecycle_configuration(**it, LifecycleConfiguration={"Rules": [rule]})
    settings = lambda s3: [answer(s3.get_bucket_policy, **it), answer(s3.get_bucket_lifecycle_configuration, **it)]
    before = settings(s3)
    export(old, tmp_path)
    old.close()
    new, command = blank_cluster(new_cluster), ("import", "buckets", "--from", tmp_path)
    node = new.nodes[0]
    cli(node, "import", "accounts", "--from", tmp_path, "--yes")
    # Each of these leaves the settings to a run of the whole bucket, as two parts that overlap do.
    for key in "first", "second":
        cli(node, *command, "site", "--only", key)
    if exports_early:
        assert "not been restored in full" in nightly(node, tmp_path, "--adopt").stdout
    last = cli(node, *command)
    assert settings(new.s3(key=old.key)) == before, said(last)
    assert nightly(node, tmp_path, "--adopt").returncode == 0


@pytest.mark.parametrize("act", ["delete_object", "put_object", None], ids=["marker", "new_version", "control"])
def test_locked_versions_of_a_key_that_is_written_amid_a_restore_stay_somewhere(new_cluster, tmp_path, act):
    old, it = new_cluster(partitions=16).form(), {"Bucket": "minutes"}
    old.s3().create_bucket(**it, ObjectLockEnabledForBucket=True)
    lock = {"ObjectLockMode": "COMPLIANCE", "ObjectLockRetainUntilDate": FOR_LONG}
    locked = {old.s3().put_object(**it, Key=key, Body=key, **lock)["VersionId"] for key in "abbb"}
    export(old, tmp_path)
    old.close()
    new = blank_cluster(new_cluster)
    node, s3 = new.nodes[0], new.s3(key=old.key)
    cli(node, "import", "accounts", "--from", tmp_path, "--yes")
    # It stands for a long restore that has not reached `b` yet.
    cli(node, "import", "buckets", "--from", tmp_path, "minutes", "--only", "a")
    if act:
        getattr(s3, act)(**it, Key="b")
    restored = attempt(node, "import", "buckets", "--from", tmp_path)
    done = nightly(node, tmp_path, "--adopt")
    assert locked <= {row["id"] for row in versions_in(tmp_path, "minutes")[1]}, said(done)
    is_whole = locked <= {version[1] for version in versions(s3, "minutes")}
    assert is_whole or restored.returncode == 1, said(restored)
    assert act or (is_whole and restored.returncode == done.returncode == 0), said(done)


@pytest.mark.parametrize("deletes_by_id", [True, False], ids=["deleted_by_id", "hidden_before_it_came"])
def test_only_a_deletion_by_id_lets_a_version_go(new_cluster, tmp_path, deletes_by_id):
    """The key's oldest version is from before the bucket kept any."""
    old, it = new_cluster(partitions=16).form(), {"Bucket": "minutes"}
    old.s3().create_bucket(**it)
    old.s3().put_object(**it, Key="b", Body=b"first")
    old.s3().put_bucket_versioning(**it, VersioningConfiguration={"Status": "Enabled"})
    ids = [old.s3().put_object(**it, Key="a", Body=b"x")["VersionId"] for _ in range(2)]
    export(old, tmp_path)
    old.close()
    new = blank_cluster(new_cluster)
    node, s3 = new.nodes[0], new.s3(key=old.key)
    cli(node, "import", "accounts", "--from", tmp_path, "--yes")
    cli(node, "import", "buckets", "--from", tmp_path, "minutes", *([] if deletes_by_id else ["--only", "a"]))
    s3.delete_object(**it, Key="a", VersionId=ids[0])
    s3.delete_object(**it, Key="b", **({"VersionId": "null"} if deletes_by_id else {}))
    for done in attempt(node, "import", "buckets", "--from", tmp_path), nightly(node, tmp_path, "--adopt"):
        assert done.returncode == (0 if deletes_by_id else 1), said(done)
    assert len(versions_in(tmp_path, "minutes")[1]) == (1 if deletes_by_id else 3)


@both_ways
def test_an_import_into_a_restored_bucket_undoes_nothing_that_a_member_did(new_cluster, minio, tmp_path, trigger):
    cluster = new_cluster(partitions=16).form()
    move, key = Move(cluster, minio), cluster.key
    move.make("page", "withdrawn", "edited")
    move.set_policy(allow("GetObject", f"{move.arn}/*"))
    move.run()
    move.new.delete_object(**move.it, Key="withdrawn")
    move.new.put_object(**move.it, Key="edited", Body=b"hers")
    move.put("edited")
    export(cluster, tmp_path)
    if trigger:
        cluster.close()
        cluster = blank_cluster(new_cluster)
        restore(cluster.nodes[0], tmp_path)
    done, s3 = attempt(cluster.nodes[0], "import", "buckets", "--from", minio.url, move.name), cluster.s3(key=key)
    found = (
        answer(s3.head_object, **move.it, Key="withdrawn").get("refused"),
        http(f"{cluster.endpoint()}/{move.name}/withdrawn", method="HEAD")[0] == 200,
        read(s3, move.name, "edited"),
    )
    assert found == ("404", False, b"hers"), said(done)
    assert ("was restored from an export" in said(done)) == trigger, said(done)
