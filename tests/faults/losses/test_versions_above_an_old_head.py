"""A loss is accepted while the survivor joins, and has archived versions that are newer than their heads."""

import shutil
import time

from support.harness import each, eventually, known_issue, need, slow, with_control
from support.injector import hold_the_same
from support.losses import accept_loss
from support.steps import add_setting, answered, done, enable_versioning, kill, run, versions


def lose_two_amid_a_join(new_cluster, control, change):
    """Porto's folder has each note's first version. In the control its join ends before the loss."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    lyon.store("note", 150, 10)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    run("cp", "-a", porto.dir, copy := cluster.root / "backup")
    shutil.rmtree(porto.dir)
    copy.rename(porto.dir)
    changed = change(lyon)
    porto.start()
    time.sleep(12)
    need(not control or eventually(cluster.is_whole, 120), "the join to end")
    kill(lyon, gent)
    for node in (lyon, gent):
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    accept_loss(porto)
    need(eventually(cluster.is_whole, 90), "a whole cluster")
    return lyon, changed


@slow
@known_issue(961, "are back", by_chance=True)
@with_control
def test_a_version_that_is_deleted_after_an_accepted_loss_stays_deleted(new_cluster, control):
    def replace_twice(node):
        node.store("note", 150, 6000)
        node.store("note", 150, 6000)
        return {key: ids[1] for key, ids in versions(node).items()}

    lyon, second = lose_two_amid_a_join(new_cluster, control, replace_twice)
    among = lambda found: sum(version in found.get(key, []) for key, version in second.items())
    listed = among(versions(lyon))
    each(lambda key: done(answered(lambda: lyon.s3("DELETE", f"/photos/{key}?versionId={second[key]}"))), second)
    need(not among(versions(lyon)), "them to be gone at first")
    lyon.store("note", 150, 10)
    back = among(versions(lyon))
    assert not back, (
        f"of 150 second versions, {listed} were listed after the loss. All were deleted, and {back} are back"
    )
