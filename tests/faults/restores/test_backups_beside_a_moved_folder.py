"""Two restored folders, beside a third that is no backup but looks like one."""

from support.harness import Node, each, eventually, need, slow, with_control
from support.losses import move_folder
from support.snapshots import store_and_restore


@slow
@with_control
def test_two_restored_folders_lose_no_write_in_silence_beside_a_moved_one(new_cluster, control):
    """porto misses the uploads. Its folder is only moved, but for the control."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = store_and_restore(lyon, gent)
    if not control:
        move_folder(porto)
    each(Node.start, cluster.nodes)
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")
    assert not eventually(lambda: 404 in porto.wrong_reads(objects), 20), "acknowledged objects read as absent"
