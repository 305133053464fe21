"""Exports beside members' changes, and restores into what is already there."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from exported import cli, restore, versions_in
from harness import ZONES, http
from members import listing, refusal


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


def test_a_second_restore_names_what_has_been_closed_since_and_copies_nothing_into_it(new_cluster, tmp_path):
    old, new, folder = new_cluster(partitions=16).form(), new_cluster(partitions=16), tmp_path / "export"
    for zone in ZONES:
        new.add(zone)
    new.apply()
    (source, *_), s3, names = old.nodes, old.s3(), ("public", "shared", "suspended")
    leaked = source.json("key", "create", "leaked", "--account", "tests")["access_key_id"]
    old.new_key("guest")
    for name in names:
        s3.create_bucket(Bucket=name, ACL="public-read" if name == "public" else "private")
    source.cli("bucket", "grant", "shared", "guest", "--read")
    cli(source, "export", "--to", folder)
    restore(new.nodes[0], folder)

    for name in names:
        s3.put_bucket_acl(Bucket=name, ACL="private")
        s3.put_object(Bucket=name, Key="new", Body=b"secret")
    source.cli("bucket", "suspend", "suspended")
    source.cli("key", "revoke", leaked)
    source.cli("account", "suspend", "guest")
    cli(source, "export", "--to", folder)
    accounts = cli(new.nodes[0], "import", "accounts", "--from", folder, "--yes", check=False)
    said = accounts.stdout + accounts.stderr
    assert accounts.returncode and f"{leaked} works here" in said and "suspended in the export" in said
    buckets = cli(new.nodes[0], "import", "buckets", "--from", folder, check=False)
    assert buckets.returncode and buckets.stdout.count("open to more people") == len(names)
    assert [listing(new.s3(key=old.key), name) for name in names] == [{}] * len(names)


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
