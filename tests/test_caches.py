"""The settings that size a node's caches and files."""

import os

from harness import wait_for

MIB = 1 << 20
SMALL_CACHES = '[tuning]\nvalue_cache = "1MiB"\ngateway_cache = "64KiB"\nleast_file_size = "16MiB"'


def test_small_caches_miss_what_they_cannot_hold_and_a_small_store_has_large_logs(new_cluster):
    cluster = new_cluster(settings=SMALL_CACHES, partitions=16).form()
    s3, bucket = cluster.s3(), cluster.new_bucket()
    bodies = {f"k{number}": os.urandom(12_000) for number in range(1000)}
    for key, body in bodies.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)

    def misses_after_reading_all():
        for key, body in bodies.items():
            assert s3.get_object(Bucket=bucket, Key=key)["Body"].read() == body
        return sum(node.gauge("cache_misses") for node in cluster.nodes)

    # Of the 12 MB, each replica keeps the last 4 MiB that were written and 1 MiB that was read.
    first = misses_after_reading_all()
    assert misses_after_reading_all() - first >= 200

    values = cluster.nodes[0].dir / "meta/rows/values"
    wait_for("a log of the least size", lambda: any(log.stat().st_size >= 16 * MIB for log in values.glob("*.log")))
