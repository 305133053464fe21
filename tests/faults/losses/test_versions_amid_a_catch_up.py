"""Old versions, after two disks are lost while the third replica catches up."""

import time

from support.harness import each, eventually, known_issue, need, slow, with_control
from support.injector import hold_the_same
from support.losses import accept_loss
from support.steps import (
    add_setting,
    answered,
    done,
    enable_versioning,
    kill,
    listing,
    run,
    settle_versioning,
    versions,
)


def lose(survivor, *others):
    kill(*others)
    for node in others:
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    accept_loss(survivor)
    need(eventually(survivor.cluster.is_whole, 120), "a whole cluster")


def listed_versions(node):
    """The key, id and size of each."""
    found = (it for it in listing(node, "versions") if it.tag == "Version")
    return [(it.findtext("Key"), it.findtext("VersionId"), int(it.findtext("Size"))) for it in found]


@slow
@known_issue(2311, "versions have ids that nobody was given", by_chance=True)
@with_control
def test_a_null_version_keeps_its_id_through_an_accepted_loss(new_cluster, control):
    """While porto is off, 400 keys get a null version and then a numbered one. The other two disks are lost while it
    catches up, or in the control afterwards."""
    cluster = new_cluster(partitions=1)
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    settle_versioning(lyon, "Suspended")
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    lyon.store("note", 400, 12_001)
    settle_versioning(lyon, "Enabled")
    lyon.store("note", 400, 12_002)
    made = set(listed_versions(lyon))
    porto.start()
    need(eventually(lambda: hold_the_same(cluster.nodes), 240), "three copies") if control else time.sleep(10)
    lose(porto, lyon, gent)
    need(found := set(listed_versions(lyon)), "some versions to survive")
    key, version, _ = min(found - made, default=("", "", 0))
    assert found <= made, (
        f"{len(found - made)} of {len(found)} versions have ids that nobody was given, as {key} has {version}. "
        f"Its null version gets {lyon.s3('GET', f'/photos/{key}?versionId=null').status}"
    )


@slow
@known_issue(2312, "keys have their deleted version again", by_chance=True)
@with_control
def test_a_loss_amid_a_join_brings_back_no_version_beneath_a_head_that_it_has_pulled(new_cluster, control):
    """Each key's first version is replaced, deleted and purged. porto then comes back from a backup that has it. The
    other two disks are lost while it joins, or in the control afterwards. Keys whose newer version porto had not
    fetched are not judged."""
    cluster = new_cluster(tuning='collection_delay = "4s"')
    lyon, gent, porto = cluster.nodes
    enable_versioning(lyon)
    lyon.store("note", 150, 10)
    first = {key: ids[0] for key, ids in versions(lyon).items()}
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    porto.stop()
    run("cp", "-a", porto.dir / "meta", backup := cluster.root / "backup")
    porto.start()
    need(eventually(cluster.is_whole, 60), "porto to restart")
    lyon.store("note", 150, 11)
    each(lambda key: done(answered(lambda: lyon.s3("DELETE", f"/photos/{key}?versionId={first[key]}"))), first)
    lyon.store("note", 150, 12)
    lyon.store("note", 150, 12_000)
    time.sleep(45)
    add_setting(porto, "site_receive_mbit = 1")
    porto.stop()
    porto.wipe("meta")
    backup.rename(porto.dir / "meta")
    porto.start()
    need(eventually(cluster.is_whole, 180), "the join to end") if control else time.sleep(12)
    lose(porto, lyon, gent)
    now = versions(lyon)
    need(pulled := [key for key, ids in now.items() if ids[0] != first[key]], "porto to have fetched something")
    back = [key for key in pulled if first[key] in now[key]]
    assert not back, f"{len(back)} of {len(pulled)} keys have their deleted version again"
