"""Exports beside members' changes, and restores into what is already there."""

import json
import os
import re
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from exported import CUSTOMER, MIB, answer, cli, describe, fill, put_in_parts, restore, versions_in
from harness import ZONES, http, iam_client, wait_for
from members import listing, read, refusal
from other_store import versions


def test_a_restore_into_the_live_bucket_brings_back_no_setting_that_its_owner_has_removed(cluster, tmp_path):
    (node, *_), s3, name = cluster.nodes, cluster.s3(), cluster.new_bucket()
    anybody = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{name}/*"}
    rule = {"Status": "Enabled", "Filter": {"Prefix": "tmp/"}, "Expiration": {"Days": 1}}
    s3.put_object(Bucket=name, Key="deleted", Body=b"wanted")
    s3.put_bucket_policy(Bucket=name, Policy=json.dumps({"Version": "2012-10-17", "Statement": [anybody]}))
    s3.put_bucket_lifecycle_configuration(Bucket=name, LifecycleConfiguration={"Rules": [rule]})
    cli(node, "export", "--to", tmp_path / "export", name)
    s3.delete_bucket_policy(Bucket=name)
    s3.delete_bucket_lifecycle(Bucket=name)
    s3.delete_object(Bucket=name, Key="deleted")

    cli(node, "import", "buckets", "--from", tmp_path / "export", name)
    assert listing(s3, name) == {"deleted": 6}
    assert http(f"{cluster.endpoint()}/{name}/deleted")[0] == 403
    assert refusal(lambda: s3.get_bucket_lifecycle_configuration(Bucket=name))[0] == 404


def test_a_bucket_that_was_deleted_here_comes_back_only_if_it_is_named(new_cluster, tmp_path):
    cluster, folder = new_cluster(partitions=16).form(), tmp_path / "export"
    (node, *_), s3 = cluster.nodes, cluster.s3()
    for name in ("abuse", "reused"):
        s3.create_bucket(Bucket=name)
        s3.put_object(Bucket=name, Key="old", Body=b"old", ACL="public-read")
    cli(node, "export", "--to", folder)
    for name in ("abuse", "reused"):
        node.cli("bucket", "delete", name, "--yes")
    s3.create_bucket(Bucket="reused")

    refused = cli(node, "import", "buckets", "--from", folder, check=False)
    assert refused.returncode and refused.stdout.count("has been deleted here") == 2
    assert http(f"{cluster.endpoint()}/abuse/old")[0] == 404 and listing(s3, "reused") == {}
    cli(node, "import", "buckets", "--from", folder, "abuse")
    assert listing(s3, "abuse") == {"old": 3}


def test_a_second_restore_closes_what_has_been_closed_since(new_cluster, tmp_path):
    old, new, folder = new_cluster(partitions=16).form(), new_cluster(partitions=16), tmp_path / "export"
    for zone in ZONES:
        new.add(zone)
    new.apply()
    (source, *_), s3, names = old.nodes, old.s3(), ("public", "shared", "suspended", "deleted")
    keys = {name: source.json("key", "create", name, "--account", "tests") for name in ("leaked", "removed")}
    keys |= {name: old.new_key(name) for name in ("guest", "away", "gone")}
    for name in names:
        s3.create_bucket(Bucket=name, ACL="private" if name == "shared" else "public-read")
    source.cli("bucket", "grant", "shared", "guest", "--read")
    cli(source, "export", "--to", folder)
    restore(new.nodes[0], folder)

    def ways_in():
        """Whether each is open in the new cluster."""
        found = {name: "refused" not in answer(new.s3(key=key).list_buckets) for name, key in keys.items()}
        found["shared"] = "refused" not in answer(new.s3(key=keys["guest"]).list_objects, Bucket="shared")
        return found | {name: http(f"{new.endpoint()}/{name}")[0] == 200 for name in names if name != "shared"}

    assert all(ways_in().values())
    for name in "public", "shared":
        s3.put_bucket_acl(Bucket=name, ACL="private")
        s3.put_object(Bucket=name, Key="new", Body=b"secret")
    source.cli("bucket", "suspend", "suspended")
    source.cli("bucket", "delete", "deleted", "--yes")
    source.cli("key", "revoke", keys["leaked"]["access_key_id"])
    iam_client(old.endpoint(), old.key).delete_access_key(AccessKeyId=keys["removed"]["access_key_id"])
    source.cli("account", "suspend", "away")
    source.cli("account", "delete", "gone", "--yes")
    wait_for("the deletions", lambda: not re.search("gone|deleted", source.cli("account", "list").stdout))
    wait_for("the bucket to go", lambda: "deleted" not in str(s3.list_buckets()["Buckets"]))
    cli(source, "export", "--to", folder)
    keys["later"] = new.nodes[0].json("key", "create", "later", "--account", "tests")

    told = restore(new.nodes[0], folder, "--dry-run")
    assert told.count("close account") == 4 and told.count("would close") == 3 and "would suspend" in told
    assert all(ways_in().values())
    restore(new.nodes[0], folder)
    assert [name for name, is_open in ways_in().items() if is_open] == ["guest", "later"]
    assert [listing(new.s3(key=old.key), name) for name in ("public", "shared")] == [{"new": 6}] * 2
    assert not re.search("close|suspended it", restore(new.nodes[0], folder))


def test_accounts_that_are_restored_into_their_own_cluster_stay_as_they_are(new_cluster, tmp_path):
    cluster = new_cluster(partitions=16).form()
    node, key = cluster.nodes[0], cluster.new_key("ada")
    node.cli("account", "suspend", "ada")
    cli(node, "export", "--to", tmp_path / "export")
    node.cli("account", "restore", "ada")
    assert "kept account ada" in restore(node, tmp_path / "export")
    assert cluster.s3(key=key).list_buckets()["Buckets"] == []


@pytest.mark.parametrize("has_versions", [False, True])
def test_objects_are_put_back_only_on_request_and_overwrite_only_with_consent(cluster, tmp_path, has_versions):
    (node, *_), s3, name, folder = cluster.nodes, cluster.s3(), cluster.new_bucket(), tmp_path / "export"
    if has_versions:
        s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    bodies = {key: os.urandom(50_000) for key in ("a/deleted", "a/same", "a/written", "a/written too", "b")}
    for key, body in bodies.items():
        s3.put_object(Bucket=name, Key=key, Body=body, ACL="public-read", ContentType="a/b")
    put_in_parts(s3, {"Bucket": name, "Key": "a/parts"}, {1: bytes(5 * MIB), 2: b"end"})
    etag = s3.head_object(Bucket=name, Key="a/parts")["ETag"]
    cli(node, "export", "--to", folder, name, "--no-accounts")
    again = lambda *flags: cli(node, "import", "buckets", "--from", folder, "--unsigned", name, *flags, check=False)
    assert again().stdout == f"{name}: nothing changed\n"

    for key in "a/deleted", "a/parts", "b":
        s3.delete_object(Bucket=name, Key=key)
    for key in "a/written", "a/written too", "a/new":
        s3.put_object(Bucket=name, Key=key, Body=b"newer")
    before = listing(s3, name)
    assert "a/same" not in again().stdout and listing(s3, name) == before
    node.cli("import", "finish", name, "--yes")
    for flags, complaint in [((), "--replace"), (("--replace", "--only", "a"), "is not in this run")]:
        assert complaint in again(*flags).stderr
    assert "would copy 4" in again("--replace", "--only", "a/", "--dry-run").stdout and listing(s3, name) == before

    chosen = ["--replace", *(f"--only=a/{key}" for key in ("deleted", "parts", "same", "written"))]
    done = again(*chosen)
    assert done.returncode == (0 if has_versions else 1) and read(s3, name, "a/deleted") == bodies["a/deleted"]
    if not has_versions:
        assert "1 object" in done.stderr and read(s3, name, "a/written") == b"newer"
        assert "overwrote 1" in again(*chosen, "--yes").stdout
    assert listing(s3, name) == before | {"a/deleted": 50_000, "a/written": 50_000, "a/parts": 5 * MIB + 3}
    assert read(s3, name, "a/written") == bodies["a/written"]
    second_part = s3.get_object(Bucket=name, Key="a/parts", PartNumber=2)
    assert (second_part["ETag"], second_part["Body"].read()) == (etag, b"end")
    assert http(f"{cluster.endpoint()}/{name}/a/written")[0] == 403
    assert s3.head_object(Bucket=name, Key="a/deleted")["ContentType"] == "a/b"
    assert again(*chosen).stdout == f"{name}: nothing changed\n"
    kept = s3.list_object_versions(Bucket=name, Prefix="a/written")["Versions"]
    assert len(kept) == (5 if has_versions else 2)


def test_a_bucket_under_another_name_has_every_version_and_is_private(new_cluster, tmp_path):
    cluster, folder = new_cluster(partitions=16).form(), tmp_path / "export"
    node, keys = cluster.nodes[0], fill(cluster)
    s3, seen = cluster.s3(key=keys["ada"]), describe(cluster, keys)
    cli(node, "export", "--to", folder, "--no-accounts")
    aside = lambda *words: cli(node, "import", "buckets", "--from", folder, "--unsigned", *words, check=False)
    for name in "plain", "history", "locked":
        assert aside(name, "--as", f"old-{name}").returncode == 0
        assert versions(s3, f"old-{name}") == versions(s3, name)
    assert s3.get_object(Bucket="old-plain", Key="customer's", **CUSTOMER)["Body"].read() == b"only hers"
    assert http(f"{cluster.endpoint()}/old-plain/page")[0] == 403
    assert refusal(lambda: cluster.s3(key=keys["guest"]).get_object(Bucket="old-plain", Key="a"))[0] == 403
    assert refusal(lambda: s3.get_bucket_lifecycle_configuration(Bucket="old-plain"))[0] == 404
    for key, version, *_ in versions(s3, "old-locked"):
        s3.delete_object(Bucket="old-locked", Key=key, VersionId=version)
    assert aside("plain", "--as", "old-plain").stdout == "old-plain: nothing changed\n"
    assert aside("plain", "--as", "some", "--only", "a/", "--only", "abs").returncode == 1
    assert aside("plain", "--as", "some", "--only", "a/", "--only", "CON").returncode == 0
    assert list(listing(s3, "some")) == ["CON", "a/", "a/b"]
    for words, complaint in (
        (["plain", "--as", "empty"], "such a bucket here already"),
        (["plain", "--as", "plain"], "or leave it out"),
        (["plain", "--as", "Bad/Name"], "small letters"),
        (["plain", "empty", "--as", "both"], "exactly one bucket"),
        (["absent", "--as", "other"], "no such bucket"),
    ):
        assert complaint in aside(*words).stderr
    now = describe(cluster, keys)
    assert all(now[name] == seen[name] for name in seen if name not in ("buckets", "account ada"))


def test_a_key_whose_only_version_keeps_being_replaced_is_in_every_run(cluster, tmp_path):
    (node, *_), s3, name, stop = cluster.nodes, cluster.s3(), cluster.new_bucket(), threading.Event()
    s3.put_bucket_versioning(Bucket=name, VersioningConfiguration={"Status": "Enabled"})
    # These hold up the reading of the keys behind them.
    for number in range(10):
        s3.put_object(Bucket=name, Key=f"a{number}", Body=os.urandom(4 << 20))

    def replace(version):
        while not stop.is_set():
            before, version = version, s3.put_object(Bucket=name, Key="z", Body=b"new")["VersionId"]
            s3.delete_object(Bucket=name, Key="z", VersionId=before)

    with ThreadPoolExecutor() as pool:
        writer = pool.submit(replace, s3.put_object(Bucket=name, Key="z", Body=b"first")["VersionId"])
        try:
            for folder in (tmp_path / str(run) for run in range(3)):
                cli(node, "export", "--to", folder, name, "--no-accounts")
                assert "z" in [row["key"] for row in versions_in(folder, name)[1]]
        finally:
            stop.set()
        writer.result()
