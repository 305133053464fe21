"""Nodes that are full, by their capacity or because something else took their disks."""

import os
import time
from collections import Counter
from contextlib import suppress

import pytest
from support.harness import each, eventually, need, slow, with_control


@with_control
def test_full_nodes_take_deletions_and_start_again(new_cluster, control):
    """Small objects are uploaded until they are refused, which the control stops short of.
    The capacity is less than half of each disk."""
    cluster = new_cluster(disk="512m", capacity="200MB")
    lyon = cluster.nodes[0]
    kept, doomed = lyon.store("kept", 50, 16_000), lyon.store("doomed", 50, 16_000)
    for batch in range(1 if control else 100):
        paths = [f"/photos/fill{batch}-{number}" for number in range(500)]
        if 200 not in each(lambda path: lyon.s3("PUT", path, os.urandom(16_000)).status, paths):
            break
    time.sleep(10)
    deletions = dict(Counter(each(lambda path: lyon.s3("DELETE", path).status, doomed)))
    for node in cluster.nodes:
        node.stop()
        node.start()
    readable = eventually(lambda: not lyon.wrong_reads(kept), 30)
    after = [node.headline() for node in cluster.nodes]
    assert deletions == {204: 50} and readable, f"DELETE gave {deletions}; after a restart: {after}"


def fill(node):
    """Uploads small objects until a whole batch is refused, and returns those that were taken."""
    taken = []
    for batch in range(100):
        paths = [f"/photos/fill{batch}-{number}" for number in range(500)]
        statuses = each(lambda path: node.s3("PUT", path, os.urandom(16_000)).status, paths)
        taken += [path for path, status in zip(paths, statuses) if status == 200]
        if set(statuses) == {507}:
            return taken
    raise AssertionError(f"{len(taken)} uploads were taken, and the last ones got {Counter(statuses)}")


def test_small_objects_stop_at_the_capacity_and_go_on_after_deletions(new_cluster):
    lyon = new_cluster(capacity="40MB").nodes[0]
    taken = fill(lyon)
    assert 25e6 < len(taken) * 16_000 < 45e6
    assert lyon.s3("PUT", "/photos/large", os.urandom(500_000)).status == 507

    assert set(each(lambda path: lyon.s3("DELETE", path).status, taken[1::2])) == {204}
    for size in (16_000, 500_000):
        assert eventually(lambda: lyon.s3("PUT", "/photos/again", os.urandom(size)).status == 200, 60)


def take_all_room(node):
    with open(node.dir / "hog", "ab", buffering=0) as hog:
        for step in (1 << 20, 1):
            with suppress(OSError):
                while hog.write(bytes(step)):
                    pass


@pytest.mark.parametrize("takes_more", [False, pytest.param(True, marks=slow)], ids=["at-once", "as-the-ballast-goes"])
def test_disks_that_something_else_has_filled_still_start_read_and_delete(new_cluster, takes_more):
    cluster = new_cluster(disk="512m")
    lyon, gent, porto = cluster.nodes
    kept = lyon.store("kept", 300, 16_000) | lyon.store("large", 5, 500_000)
    doomed = list(lyon.store("doomed", 100, 16_000) | lyon.store("gone", 5, 500_000))
    time.sleep(3)
    # lyon meets its full disk while it runs, and the others when they start.
    gent.stop()
    porto.stop()
    for node in cluster.nodes:
        take_all_room(node)
        if takes_more and node is lyon:
            deadline = time.monotonic() + 30
            while "using its ballast" not in lyon.log.read_text():
                need(time.monotonic() < deadline, "lyon to give up its ballast")
                time.sleep(0.01)
            take_all_room(lyon)
    gent.start()
    porto.start()

    assert eventually(lambda: not gent.wrong_reads(kept), 60)
    porto.stop()
    assert set(each(lambda path: lyon.s3("DELETE", path).status, doomed)) == {204}
    assert [lyon.s3("PUT", "/photos/new", os.urandom(size)).status for size in (100, 500_000)] == [507, 507]
    lyon.stop()
    lyon.start()
    porto.start()
    assert eventually(lambda: not porto.wrong_reads(kept | dict.fromkeys(doomed)), 60)

    for node in cluster.nodes:
        (node.dir / "hog").unlink()
    for size in (100, 500_000):
        assert eventually(lambda: lyon.s3("PUT", "/photos/new", os.urandom(size)).status == 200, 60)
    assert eventually(lambda: all((node.dir / "meta/ballast").exists() for node in cluster.nodes), 30)
