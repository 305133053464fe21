"""A disk on which another program has used up the inodes."""

import os
import shutil
import time

from support.folders import fill_up, on_a_disk_with_few_inodes
from support.harness import each, eventually, need, slow, with_control
from support.injector import findings
from support.steps import failures, run


@slow
@with_control
def test_no_site_is_called_expendable_beside_a_disk_without_inodes(new_cluster, control):
    """Another program uses up the inodes of gent's disk, or in the control its bytes. Uploads then fill the open
    pack."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    with on_a_disk_with_few_inodes(gent):
        (junk := gent.dir / "junk").mkdir()
        fill_up(junk, with_bytes=control)
        lyon.store("film", 30, 3_000_000)
        time.sleep(15)
        if not eventually(lambda: lyon.status()["safety"] == "safe", 10):
            return
        said = lyon.headline(), [it["name"] for it in findings(lyon)], gent.cli("disk", "list").split()[-6:]
        porto.stop()
        failed = failures(each(lambda number: lyon.s3("PUT", f"/photos/new{number}", os.urandom(300_000)), range(20)))
        assert not failed, f"without porto, of 20 uploads {failed}. Before that: {said}"


def test_a_node_without_inodes_starts_counts_as_full_deletes_and_recovers(new_cluster):
    cluster = new_cluster(disk="512m")
    lyon, gent, porto = cluster.nodes
    kept, doomed = lyon.store("kept", 3, 100_000), lyon.store("doomed", 3, 100_000)
    need(eventually(lambda: (gent.dir / "meta/ballast").exists() and cluster.is_whole(), 60), "a whole cluster")
    gent.stop()
    run("mount", "-o", "remount,nr_inodes=1000", gent.dir)
    (junk := gent.dir / "junk").mkdir()
    fill_up(junk, with_bytes=False)
    gent.start()
    assert eventually(lambda: "gent is full" in lyon.headline(), 60), lyon.headline()

    assert eventually(lambda: not gent.wrong_reads(kept), 60)
    porto.stop()
    assert not failures(each(lambda path: lyon.s3("DELETE", path), doomed))
    shutil.rmtree(junk)
    assert eventually(lambda: lyon.s3("PUT", "/photos/new", os.urandom(300_000)).status == 200, 60)
