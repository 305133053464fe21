"""Deleted objects that an accepted loss brings back, after their bytes were freed."""

import os
import shutil
import subprocess
import time

from support.harness import Node, each, eventually, known_issue, need, slow
from support.losses import accept_loss
from support.steps import FOUR_SITES, MB, answered, done, kill, move, stage, texts


def stored_bytes(nodes):
    return sum(pack.stat().st_blocks * 512 for node in nodes for pack in (node.dir / "blocks").glob("*.pack"))


def accept_the_loss_of_deletions(new_cluster):
    """lyon and gent lose meta/, and porto's comes from a backup that is older than some deletions. So the partitions
    of the blocks have lost references too. Returns graz, the deleted objects, and those of them that are back."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='collection_delay = "3s"')
    lyon, gent, porto, graz = cluster.nodes
    need(move(graz, 12) and eventually(lambda: stage(graz) is None, 90), "twelve shards")
    paths = list(graz.store("photo", 60, 200_000))
    time.sleep(6)
    porto.stop()
    backup = shutil.copytree(porto.dir / "meta", cluster.root / "backup")
    porto.start()
    need(eventually(cluster.is_whole, 60), "porto to return")
    each(lambda path: done(answered(lambda: lyon.s3("DELETE", path))), paths)
    need(eventually(lambda: stored_bytes(cluster.nodes) < 200_000, 120), "the blocks to be freed")
    kill(lyon, gent, porto)
    for node in (lyon, gent, porto):
        node.wipe("meta")
    backup.rename(porto.dir / "meta")
    for node in (lyon, gent, porto):
        node.start()
    time.sleep(15)
    assert 200 not in each(lambda path: graz.s3("HEAD", path).status, paths), "an object is back unasked"
    need(eventually(lambda: "Accepted" in (graz.cli("layout", "accept-loss", "--yes") or ""), 60), "an accepted loss")
    need(eventually(lambda: all(it.status().get("recovering_partitions") == 0 for it in cluster.nodes), 90), "joins")
    time.sleep(30)
    return graz, paths, [path for path in paths if graz.s3("HEAD", path).status == 200]


@slow
@known_issue(120, "are back and cannot be read")
def test_accept_loss_leaves_no_object_whose_bytes_were_freed(new_cluster):
    graz, _, shown = accept_the_loss_of_deletions(new_cluster)
    unreadable = sum(each(lambda path: graz.s3("GET", path).status not in (200, 404), shown))
    assert not unreadable, f"{unreadable} of 60 deleted objects are back and cannot be read"


@slow
def test_an_object_that_accept_loss_leaves_without_bytes_is_reported_and_can_be_deleted(new_cluster):
    graz, paths, shown = accept_the_loss_of_deletions(new_cluster)
    cluster = graz.cluster
    statuses = each(lambda path: graz.s3("GET", path).status, need(shown, "revived objects"))
    assert set(statuses) == {503}
    assert sorted(f"/photos/{key}" for key in texts(done(graz.s3("GET", "/photos?list-type=2")), "Key")) == sorted(
        shown
    )
    assert not cluster.is_whole(), "status hides the unreadable objects"
    doctor = subprocess.run(
        [os.environ["COBBLE"], "doctor", "--dir", graz.dir], capture_output=True, text=True, check=False
    )
    assert any(path[1:] in doctor.stdout for path in shown), doctor.stdout
    each(lambda path: done(answered(lambda: graz.s3("DELETE", path))), shown)
    assert eventually(cluster.is_whole, 180), f"deleting them did not end the alarm: {graz.headline()}"
    assert all(graz.s3("HEAD", path).status == 404 for path in paths)


def bucket_apart_from_its_blocks(new_cluster):
    """Returns the bucket's replicas, the other nodes, and the objects whose blocks those hold."""
    tuning = 'collection_delay = "3s"'
    cluster = new_cluster(zones=FOUR_SITES[:3] * 2, delays_ms=(100,) * 6, partitions=2, tuning=tuning)
    lyon = cluster.nodes[0]
    need(move(lyon, 1) and eventually(lambda: stage(lyon) is None, 90), "one shard")
    objects = {f"/photos/photo{number}": os.urandom(70_000) for number in range(600)}
    each(lambda path: done(answered(lambda: lyon.s3("PUT", path, objects[path]))), objects, 40)
    time.sleep(8)
    replicas = [node for node in cluster.nodes if "photo0" in (node.cli("inspect", "entries") or "")]
    others = [node for node in cluster.nodes if node not in replicas]
    need(len(replicas) == 3, "three replicas")
    packs = b"".join(pack.read_bytes() for pack in (others[0].dir / "blocks").glob("*.pack"))
    apart = [path for path, body in objects.items() if body[1000:1032] in packs]
    return replicas, others, need(apart, "blocks elsewhere")


def delete_and_free(holders, paths):
    each(lambda path: done(answered(lambda: holders[0].s3("DELETE", path))), paths, 40)
    need(eventually(lambda: stored_bytes(holders) < MB, 120), "the blocks to be freed")


def listed(node):
    return {f"/photos/{key}" for key in texts(answered(lambda: node.s3("GET", "/photos?list-type=2")), "Key")}


@slow
def test_an_object_that_a_backup_revives_without_bytes_is_deleted_again(new_cluster):
    """Two replicas of a bucket lose meta/, and the third's comes from a backup that is older than some deletions.
    The blocks of those objects lay on three other nodes, which have lost nothing, and have freed them."""
    replicas, others, deleted = bucket_apart_from_its_blocks(new_cluster)
    cluster, third = others[0].cluster, replicas[2]
    third.stop()
    backup = shutil.copytree(third.dir / "meta", cluster.root / "backup")
    third.start()
    need(eventually(cluster.is_whole, 60), "a restart")
    delete_and_free(others, deleted)
    kept = listed(others[0])
    kill(*replicas)
    for node in replicas:
        node.wipe("meta")
    backup.rename(third.dir / "meta")
    each(Node.start, replicas)
    time.sleep(15)
    accept_loss(others[0])
    kill(*replicas)
    each(Node.start, replicas)
    assert eventually(lambda: listed(others[0]) == kept, 120), f"{len(listed(others[0]))} are listed, not {len(kept)}"
    assert set(each(lambda path: others[0].s3("GET", path).status, kept)) == {200}
