"""Deleted data really goes, on real disks."""

import os

from harness import wait_for

MIB = 1 << 20


def block_bytes(node):
    return sum(file.stat().st_blocks * 512 for file in (node.dir / "blocks").glob("*.pack"))


def test_tombstones_and_blocks_go_although_a_site_missed_the_deletes(new_cluster):
    cluster = new_cluster(settings='[tuning]\ncollection_delay = "2s"', partitions=16).form()
    s3, bucket, porto = cluster.s3(), cluster.new_bucket(), cluster.nodes[2]
    keys = [f"k{number}" for number in range(100)]
    for number, key in enumerate(keys):
        s3.put_object(Bucket=bucket, Key=key, Body=os.urandom(MIB if number < 16 else 100))
    wait_for("all copies", lambda: all(block_bytes(node) >= 16 * MIB for node in cluster.nodes))

    porto.kill()
    s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
    porto.start()
    for node in cluster.nodes:
        wait_for("the tombstones to go", lambda: node.entries() == [] and node.gauge("tombstones_purged") >= 100)
        wait_for("the blocks to go", lambda: block_bytes(node) < MIB)
    assert cluster.s3(porto).list_objects_v2(Bucket=bucket)["KeyCount"] == 0
