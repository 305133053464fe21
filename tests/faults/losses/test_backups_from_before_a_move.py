"""All three disks are lost, and one node's backup is older than a bucket's move."""

import shutil

from support.folders import copy
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.layouts import join
from support.losses import accept_loss
from support.steps import kill, move, stage


@slow
@with_control
def test_accept_loss_keeps_what_a_backup_holds_of_a_bucket_that_has_moved_since(new_cluster, control):
    """The objects never change. graz holds no partition, and remembers the bucket as it is now. In the control the
    bucket does not move."""
    cluster = new_cluster(tuning='collection_delay = "2s"')
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("note", 50, 2000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    porto.stop()
    copy(porto.dir, backup := cluster.root / "backup")
    porto.start()
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    join(cluster, "graz")
    need(control or (move(lyon, 2) and eventually(lambda: stage(lyon) is None, 180)), "a move")
    kill(lyon, gent, porto)
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
    shutil.rmtree(porto.dir)
    backup.rename(porto.dir)
    for node in (lyon, gent, porto):
        node.start()
    accept_loss(porto)
    eventually(lambda: not lyon.wrong_reads(objects), 15)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"of 50 objects that the backup holds, reads got {wrong}. {lyon.headline()}"
