"""A clean-up deletes the tables of a running node's index."""

from support.harness import eventually, need, slow, with_control
from support.losses import try_to_accept
from support.steps import kill


@slow
@with_control
def test_uploads_survive_when_a_running_nodes_tables_were_cleaned_up_before(new_cluster, control):
    """Only gent and lyon get the uploads. Then gent is killed, and lyon loses its disks."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    gent.restart()
    for table in need(list(gent.dir.glob("meta/rows/index/*.sst")), "tables"):
        if not control:
            table.unlink()
    assert eventually(cluster.is_whole, 30), lyon.headline()
    porto.stop()
    objects = lyon.store("note", 20, 2000)
    kill(gent, lyon)
    lyon.wipe("meta", "blocks")
    for node in cluster.nodes:
        node.start()
    if not eventually(cluster.is_whole, 20):
        need(eventually(lambda: try_to_accept(porto) and cluster.is_whole(), 60), "the cluster to go on")
    wrong = gent.wrong_reads(objects)
    assert not wrong, f"later uploads are lost: {wrong}"
