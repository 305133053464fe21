"""Very many deletions, on disks that another program has filled."""

import os
import shutil
import time

from support.harness import each, eventually, need, slow, with_control
from support.steps import MB, done, failures


@slow
@with_control
def test_deleting_a_large_bucket_leaves_full_nodes_room_to_delete(new_cluster, control):
    """Its objects are tiny and have long names, so their tombstones outweigh them. The control keeps the bucket."""
    cluster = new_cluster(disk="600m")
    lyon, neighbour = cluster.nodes[0], cluster.new_member("notes")
    notes = [f"/notes/{number}" for number in range(100)]
    each(lambda path: done(lyon.s3("PUT", path, b"x", key=neighbour)), notes)
    lyon.store(os.urandom(300).hex(), 40_000, 5)
    time.sleep(5)
    for node in cluster.nodes:
        with open(node.dir / "hog", "wb") as hog:
            os.posix_fallocate(hog.fileno(), 0, shutil.disk_usage(node.dir).free - 5 * MB)
    time.sleep(6)
    need(control or lyon.cli("bucket", "delete", "photos", "--yes", "--no-wait"), "the bucket's deletion to begin")
    time.sleep(60)

    failed = failures(each(lambda path: lyon.s3("DELETE", path, key=neighbour), notes))
    free = [shutil.disk_usage(node.dir).free for node in cluster.nodes]
    assert not failed, f"deletions failed with {failed}, and {free} bytes are free"
    for node in cluster.nodes:
        (node.dir / "hog").unlink()
    assert control or eventually(lambda: lyon.s3("HEAD", "/photos").status == 404, 300), "the bucket is still there"
