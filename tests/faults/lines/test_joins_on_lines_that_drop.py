"""A node joins with an old folder, over a line that drops now and then."""

import shutil
import time

from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.steps import MB, add_setting, cut_off, enable_versioning, move, run, stage


@slow
@with_control
def test_a_join_ends_although_its_line_drops_every_half_minute(new_cluster, control):
    """Every object was replaced since porto's backup. In the control the bucket keeps no versions."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    need(move(lyon, 1) and eventually(lambda: stage(lyon) is None, 90), "one shard")
    if not control:
        enable_versioning(lyon)
    lyon.store("note", 600, 10)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    add_setting(porto, "site_receive_mbit = 2")
    porto.stop()
    run("cp", "-a", porto.dir, copy := cluster.root / "backup")
    shutil.rmtree(porto.dir)
    copy.rename(porto.dir)
    lyon.store("note", 600, 16_000)
    porto.start()
    before = cluster.traffic()[0]
    for _ in range(6):
        if has_ended := eventually(lambda: hold_the_same(cluster.nodes) and cluster.is_whole(), 25):
            break
        with cut_off(porto):
            time.sleep(10)
    assert has_ended, (
        f"10 MB were missing, and {(cluster.traffic()[0] - before) // MB} MB have travelled. {lyon.headline()}"
    )
