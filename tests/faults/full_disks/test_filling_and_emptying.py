"""Disks fill under load and are emptied again, with no wrong answer and no hand on their files."""

import os
import shutil
import time
from collections import Counter

import pytest
from support.checked_load import Load, make_buckets, wrong_answers
from support.data_disks import QUICK_COLLECTION, megabytes
from support.harness import each, eventually, known_issue, need, slow
from support.steps import MB, failures, kill, run

# The fullest node keeps 50 to 59 MB.
KEEPS_TOO_MUCH = known_issue(2441, r"the nodes keep \{(?=[^}]*: 5\d)('[^']+': [1-5]?\d(, )?)+\} MB", by_chance=True)


@slow
@pytest.mark.parametrize("full", [pytest.param(1, marks=KEEPS_TOO_MUCH), 2, 3])
def test_nodes_are_filled_and_emptied_under_load(new_cluster, full):
    """So many of the three nodes have a small disk. Large objects fill those, and then small ones."""
    cluster = new_cluster(disk="1g", tuning=QUICK_COLLECTION)
    lyon, gent, _ = cluster.nodes
    small_nodes = cluster.nodes[-full:]
    for number, node in enumerate(small_nodes):
        run("mount", "-o", f"remount,size={160 + number}m", node.dir)
    kept, doomed = lyon.store("kept", 20, 100_000), []
    load = Load(cluster.nodes, clients=3, keys=200, buckets=make_buckets(cluster, 1))

    def upload(count, size):
        paths = [f"/photos/doomed{len(doomed) + number}" for number in range(count)]
        doomed.extend(paths)
        refused = failures(each(lambda path: lyon.s3("PUT", path, os.urandom(size)), paths, 4))
        assert set(refused) <= {507}, f"uploads got {refused}"

    try:
        upload(130, MB)
        # Entries leave three quarters of a reserve of 40 MiB. Once two nodes refuse them, the third gets no more.
        while sum(shutil.disk_usage(node.dir).free < 30 << 20 for node in small_nodes) < min(full, 2):
            need(len(doomed) < 6000, "the disks to fill")
            upload(100, 16_000)
        time.sleep(10)
        refused = failures(each(lambda path: lyon.s3("DELETE", path), doomed))
        assert not refused, f"deletions got {refused}"
        has_room = lambda: max(megabytes(cluster).values()) < 50 and cluster.is_whole()
        assert eventually(has_room, 180), f"the nodes keep {megabytes(cluster)} MB. {lyon.headline()}"
        kept |= lyon.store("later", 10, MB)
    finally:
        record = load.stop()

    assert not wrong_answers(record)
    failed = Counter((op.kind, op.status, op.why) for op in record if op.status != 200)
    assert {it[:2] for it in failed} <= ({("PUT", 507)} if full > 1 else set()), f"of {len(record)} requests {failed}"
    assert eventually(lambda: max(megabytes(cluster).values()) < 25 and cluster.is_whole(), 120), megabytes(cluster)
    kill(lyon)
    assert not gent.wrong_reads(kept | dict.fromkeys(doomed))
