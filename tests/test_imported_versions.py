"""Finding a version by the id that another store gave it."""

import statistics
from timeit import timeit

import pytest
from other_store import import_buckets
from programs import with_control


@pytest.mark.slow
@pytest.mark.known_issue(2336, "a HEAD of the oldest takes", by_chance=True)
@with_control
def test_an_old_imported_version_is_found_as_quickly_as_any(new_cluster, minio, control):
    """A key has 3,000 versions, which were imported, or in the control made here. Deleting all, the oldest first, takes
    as many such steps."""
    cluster = new_cluster(partitions=16).form()
    s3, it = cluster.s3(), {"Bucket": "history", "Key": "log"}
    (store := s3 if control else minio.s3).create_bucket(Bucket="history")
    store.put_bucket_versioning(Bucket="history", VersioningConfiguration={"Status": "Enabled"})
    ids = [store.put_object(**it, Body=b"x")["VersionId"] for _ in range(3000)]
    control or import_buckets(cluster.nodes[0], minio.url, "--owner", "tests", "history")

    def median_ms(**version):
        return round(
            1000 * statistics.median(timeit(lambda: s3.head_object(**it, **version), number=1) for _ in range(50)), 1
        )

    oldest, current = median_ms(VersionId=ids[0]), median_ms()
    assert oldest < 3 * current, f"a HEAD of the oldest takes {oldest} ms, and of the current one {current} ms"
