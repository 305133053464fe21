"""A node's caches, and the settings that size them and its files."""

import os
import re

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


def test_a_node_that_is_killed_comes_back_with_its_cache_and_does_without_a_damaged_one(new_cluster):
    cluster = new_cluster(settings='[tuning]\ngateway_cache = "64KiB"', partitions=16).form()
    bucket, bodies = cluster.new_bucket(), {f"k{number}": os.urandom(300) for number in range(1000)}
    s3 = cluster.s3()
    for key, body in bodies.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)

    def restart(meanwhile=lambda: None):
        for node in cluster.nodes:
            node.kill()
        meanwhile()
        for node in cluster.nodes:
            node.start()
        cluster.wait_ready()

    def read_all():
        s3 = cluster.s3()
        for key, body in bodies.items():
            assert s3.get_object(Bucket=bucket, Key=key)["Body"].read() == body

    def files(pattern):
        return [file for node in cluster.nodes for file in node.dir.glob(f"meta/rows/{pattern}")]

    def values_read_back():
        lines = [re.findall(r"read the saved cache\D*values\D*(\d+)", node.log.read_text()) for node in cluster.nodes]
        return [int(found[-1]) for found in lines if found]

    def damage():
        for file in files("saved-cache"):
            file.write_bytes(file.read_bytes()[:100] + os.urandom(1 << 20))

    # A start empties the cache of what was just written. Once its logs are sorted, the values stay where they are.
    logs = files("values/*.log")
    restart()
    wait_for("the logs to be sorted", lambda: not any(log.exists() for log in logs))
    read_all()
    wait_for("a cache to be saved", lambda: any(file.stat().st_size > 50_000 for file in files("saved-cache")))
    restart()
    wait_for("the cache to be read", lambda: sum(values_read_back()) >= 100)
    read_all()
    restart(damage)
    wait_for("the damaged cache to be read", lambda: set(values_read_back()) == {0})
    read_all()
