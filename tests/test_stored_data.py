"""What earlier programs stored opens whole. stored_data.py tells what that is, and how the archives are made."""

import fcntl
import os
import time
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import pytest
from harness import COBBLE, run, wait_for
from members import read, refusal
from stored_data import ARCHIVES, contents, finish_upload, start, store, switch_format, unpack


def check(cluster, stored, are_unpacked=False):
    start(cluster, COBBLE, are_unpacked)
    keys, first = stored["keys"], cluster.nodes[0]
    cluster.key = keys["owner"]

    def check_reads(nodes):
        for node in nodes:
            assert contents(cluster.s3(node), stored["has_versions"]) == stored["contents"]
            guest = cluster.s3(node, keys["guest"])
            assert read(guest, "plain", "empty") == b""
            assert refusal(lambda guest=guest: guest.put_object(Bucket="plain", Key="empty"))[0] == 403
            assert refusal(cluster.s3(node, keys["revoked"]).list_buckets)[0] == 403
            for version in stored.get("locked", []):
                assert refusal(partial(cluster.s3(node).delete_object, **version))[0] == 403

    check_reads(cluster.nodes)
    wait_for("the partitions to move", lambda: first.status()["moving_partitions"] == 0)
    wait_for("the bucket to move", lambda: not first.json("bucket", "show", "moving")["shards"]["moving"])
    switch_format(cluster)
    check_reads(cluster.nodes[1:2])
    assert "quota" in refusal(lambda: cluster.s3(key=keys["limited"]).put_object(Bucket="limited", Key="more"))[1]

    s3 = cluster.s3()
    for upload in stored["uploads"]:
        bucket, body = upload["Bucket"], finish_upload(s3, upload)
        assert read(s3, bucket, upload["Key"]) == body
        key = "swapped" if stored["has_versions"] else "small"
        condition = {"Bucket": bucket, "Key": key, "IfMatch": stored["contents"][f"{bucket}/{key}"][1]}
        s3.put_object(**condition, Body=b"next")
        assert refusal(lambda condition=condition: s3.put_object(**condition, Body=b"late"))[0] == 412
        assert read(s3, bucket, key) == b"next"

    s3.put_bucket_versioning(Bucket="plain", VersioningConfiguration={"Status": "Enabled"})
    old = read(s3, "plain", "blocks")
    s3.delete_object(Bucket="plain", Key="blocks")
    assert s3.get_object(Bucket="plain", Key="blocks", VersionId="null")["Body"].read() == old
    if not stored["has_versions"]:
        namesake = keys["guest"]["access_key_id"]
        assert namesake in first.cli("account", "quota", "ada", "--objects", 9, check=False).stderr
        first.cli("account", "rename", namesake, "the other ada")
        assert first.json("account", "show", "the other ada")["buckets"] == []
    if link := keys.get("link"):
        assert read(cluster.s3(key=keys["maker"]), "plain", "empty") == b""
        if time.time() + 3600 < link["until"]:  # No link lasts longer than a year.
            assert read(cluster.s3(key=link), "plain", "empty") == b""
        first.cli("key", "revoke", keys["maker"]["access_key_id"])
        assert refusal(lambda: cluster.s3(key=link).get_object(Bucket="plain", Key="empty"))[0] == 403
    rotated = first.json("key", "rotate", keys["limited"]["access_key_id"])
    assert read(cluster.s3(key=rotated), "limited", "only") == b"one"


@contextmanager
def unpacked(cluster, name):
    stored = unpack(cluster, ARCHIVES / f"{name}.tar.xz")
    # The folders name their ports, so two runs on one machine take turns.
    with open(Path("/tmp") / f"cobble-{name.split('-')[0]}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        try:
            yield stored
        finally:
            for node in cluster.nodes:
                node.kill()


@pytest.mark.parametrize(
    "name", [*(f"{it}-by-way-of-0.5.0" for it in ("0.2.0", "6f2fd36", "0.3.0", "0.4.0")), "0.5.0", "e78254a"]
)
def test_folders_that_an_earlier_program_wrote_open_whole(new_cluster, name):
    with unpacked(cluster := new_cluster(), name) as stored:
        check(cluster, stored, are_unpacked=True)


def test_folders_of_0_4_are_refused_even_without_a_label_and_then_open_by_way_of_0_5(new_cluster):
    with unpacked(cluster := new_cluster(), "0.4.0") as stored:
        (cluster.nodes[0].dir / "meta/label.toml").unlink()
        for node in cluster.nodes * 2:
            refused = run(COBBLE, "serve", "--dir", node.dir, check=False)
            assert refused.returncode and "has format 8" in refused.stderr and "up to 0.5" in refused.stderr
        start(cluster, os.environ.get("COBBLE_PREVIOUS") or pytest.skip("COBBLE_PREVIOUS names no release"), True)
        switch_format(cluster)
        for node in cluster.nodes:
            node.stop()
        check(cluster, stored)


def test_nodes_that_the_last_release_has_only_begun_form_a_cluster(new_cluster):
    """Without a layout they have the oldest format of their release."""
    cluster = new_cluster(partitions=16, binary=os.environ.get("COBBLE_PREVIOUS") or COBBLE)
    for node in [cluster.add(zone) for zone in ("lyon", "gent", "porto")]:
        node.stop()
    for node in cluster.nodes:
        node.binary = COBBLE
        node.start()
    wait_for("the layout", lambda: not cluster.nodes[0].cli("layout", "apply", "--yes", check=False).returncode)
    cluster.wait_ready()


def test_folders_that_the_last_release_has_just_written_open_in_place(new_cluster):
    """Unpacked folders count as copies, which start otherwise. Without COBBLE_PREVIOUS this release stands in."""
    cluster = new_cluster(partitions=16, binary=os.environ.get("COBBLE_PREVIOUS") or COBBLE)
    check(cluster, store(cluster))
