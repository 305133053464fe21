"""Deleted objects that an accepted loss brings back, after their bytes were freed."""

import os
import shutil
import subprocess
import time

from harness import each, eventually, need, slow
from steps import FOUR_SITES, answered, done, kill, move, stage, texts


def stored_bytes(cluster):
    return sum(pack.stat().st_blocks * 512 for node in cluster.nodes for pack in (node.dir / "blocks").glob("*.pack"))


@slow
def test_an_object_that_accept_loss_leaves_without_bytes_is_reported_and_can_be_deleted(new_cluster):
    """lyon and gent lose meta/, and porto's comes from a backup that is older than some deletions. So the partitions
    of the blocks have lost references too."""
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
    need(eventually(lambda: stored_bytes(cluster) < 1_000_000, 120), "the blocks to be freed")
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
    shown = [path for path in paths if graz.s3("HEAD", path).status == 200]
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
