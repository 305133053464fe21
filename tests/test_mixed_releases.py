"""Keys, grants, quotas and versions work while some nodes run the last release, and what is new waits for them."""

import os

from harness import COBBLE, wait_for
from stored_data import switch_format
from test_accounts import buckets, everywhere
from test_versions import put, set_versioning, versions
from wire import read, refused

HELD_BACK = "newest_format = 0"


def test_rights_and_versions_hold_at_every_step_of_a_rolling_upgrade(new_cluster):
    """Without COBBLE_PREVIOUS this release stands in, held to its oldest format."""
    previous = os.environ.get("COBBLE_PREVIOUS")
    settings = "" if previous else f"[tuning]\n{HELD_BACK}"
    cluster = new_cluster(partitions=16, settings=settings, binary=previous or COBBLE).form()
    lyon, _, porto = cluster.nodes
    ada, guest = cluster.new_key("ada"), cluster.new_key("guest")
    cluster.s3(key=ada).create_bucket(Bucket="of-ada")
    put(cluster.s3(key=ada), "of-ada", "k", b"hers")
    lyon.cli("bucket", "grant", "of-ada", guest["access_key_id"], "--read")
    lyon.cli("key", "quota", ada["access_key_id"], "--objects", 1)
    bucket = set_versioning(cluster.s3(), cluster.new_bucket())
    written = []

    def check():
        for node in cluster.nodes:
            assert buckets(cluster.s3(node, ada)) == ["of-ada"]
            assert read(cluster.s3(node, guest), "of-ada", "k") == b"hers"
            with refused("AccessDenied"):
                put(cluster.s3(node, guest), "of-ada", "k")
            written.insert(0, ("k", put(cluster.s3(node), bucket, "k", node.zone.encode())))
            assert all(versions(cluster.s3(other), bucket) == written for other in cluster.nodes)

            doomed = node.json("key", "create", f"doomed-{len(written)}")
            assert everywhere(cluster, doomed) == {True}
            node.cli("key", "revoke", doomed["access_key_id"])
            assert everywhere(cluster, doomed) == {False}
            with refused("QuotaExceeded"):
                put(cluster.s3(node, ada), "of-ada", "more")

    wait_for("it to be counted", lambda: lyon.json("account", "show", "ada")["usage"]["objects"] == 1)
    for node in cluster.nodes:
        node.stop()
        file, node.binary = node.dir / "cobble.toml", COBBLE
        file.write_text(file.read_text().replace(HELD_BACK, ""))
        node.start()
        cluster.wait_ready()
        check()
        with refused("NotImplemented"):
            put(cluster.s3(node), bucket, "cold", StorageClass="STANDARD_IA")

    switch_format(cluster)
    check()
    put(cluster.s3(), bucket, "cold", StorageClass="STANDARD_IA")
    assert cluster.s3(porto).head_object(Bucket=bucket, Key="cold")["StorageClass"] == "STANDARD_IA"
