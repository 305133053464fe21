"""The copies of a bucket's move fill the disk of one replica in three."""

import shutil
import time

from support.harness import eventually, need, slow, with_control
from support.steps import MB, move, stage


@slow
@with_control
def test_a_move_ends_although_one_replica_has_room_for_its_bucket_only_once(new_cluster, control):
    """porto has the smallest disk, except in the control."""
    cluster = new_cluster(disk="1g", partitions=4, tuning='collection_delay = "3s"')
    lyon, _, porto = cluster.nodes
    lyon.store("note", 9000, 16_000)
    time.sleep(10)
    free = lambda: shutil.disk_usage(porto.dir).free // MB
    if not control:
        (porto.dir / "other-files").write_bytes(bytes((free() - 150) * MB))
    need(move(lyon, 4) and eventually(lambda: stage(lyon) == "copying", 60), "a move")
    has_ended = eventually(lambda: stage(lyon) is None, 150)
    assert has_ended, f"the move does not end, and {free()} MB are free. {lyon.headline()}"
