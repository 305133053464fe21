"""Data disks that come back after a loss has been accepted."""

import shutil
import time

from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, add_setting, kill, move, stage


@slow
@with_control
def test_a_disk_that_is_mounted_after_accept_loss_keeps_the_blocks_of_objects_that_survived(new_cluster, control):
    """porto misses the uploads, and lyon and gent lose meta/. Some entries survive on graz, while the references to
    their blocks do not. The two data disks are unmounted during `accept-loss`, except in the control."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    need(move(graz, 8) and eventually(lambda: stage(graz) is None, 60), "eight shards")
    porto.stop()
    objects = {path: body for node in (lyon, gent, graz) for path, body in node.store(node.zone, 40, 2_200_000).items()}
    kill(lyon, gent)
    for node in (lyon, gent):
        node.wipe("meta")
        if not control:
            (node.dir / "blocks").rename(node.dir / "unmounted")
    for node in (lyon, gent, porto):
        node.start()
    time.sleep(20)
    need(eventually(lambda: "Accepted" in (graz.cli("layout", "accept-loss", "--yes") or ""), 60), "an accepted loss")
    need(eventually(lambda: all(it.status().get("recovering_partitions") == 0 for it in cluster.nodes), 90), "joins")
    time.sleep(20)
    for node in () if control else (lyon, gent):
        node.stop()
        shutil.rmtree(node.dir / "blocks")
        (node.dir / "unmounted").rename(node.dir / "blocks")
        node.start()
    need(eventually(cluster.is_whole, 120), "the cluster to recover")
    time.sleep(20)
    survivors = need({path: body for path, body in objects.items() if graz.s3("HEAD", path).status == 200}, "survivors")
    wrong = graz.wrong_reads(survivors)
    assert not wrong, f"{sum(wrong.values())} of {len(survivors)} objects cannot be read. {graz.headline()}"


def test_a_disk_without_a_label_is_left_untouched_beside_a_new_one(new_cluster):
    """Gent is given another cluster's disk, with no label as in release 0.3, and a new blocks/."""
    other = new_cluster("other")
    other.nodes[0].store("photo", 20, 200_000)
    disk = other.nodes[0].dir / "blocks"
    need(eventually(lambda: any(pack.stat().st_size for pack in disk.glob("*.pack")), 60), "blocks on the disk")
    other.nodes[0].stop()
    kill(*other.nodes)
    for label in [*disk.glob("cluster-*"), *disk.glob("node-*")]:
        label.unlink()
    files = lambda: {file: file.read_bytes() for file in disk.iterdir() if file.is_file()}
    before = files()
    gent = new_cluster().nodes[1]
    gent.stop()
    add_setting(gent, f'data_disks = ["{disk}"]')
    gent.wipe("blocks")
    gent.start()
    need(eventually(gent.status, 60), "gent to start")
    assert not eventually(lambda: files() != before, 5), "the other cluster's disk was taken over"
