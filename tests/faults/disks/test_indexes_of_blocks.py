"""The index of a disk's blocks is damaged, or only fails a write."""

import os
import time
from pathlib import Path

from support.folders import spoil
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.small_machines import restart_on_a_slow_disk, set_disk
from support.steps import put

REBUILT = "is made again"


def sizes_of_packs(node):
    return {pack.name: pack.stat().st_size for pack in node.dir.glob("blocks/*.pack")}


def uploads(node):
    return node.s3("PUT", "/photos/new", os.urandom(100_000)).status == 200


@slow
@with_control
def test_a_damaged_index_keeps_no_node_from_starting(new_cluster, control):
    """gent would need ten minutes to read all its blocks. porto is away."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    photos = lyon.store("photo", 300, 70_000)
    put(lyon, "/photos/note", b"small")
    need(eventually(lambda: hold_the_same(cluster.nodes), 120), "three copies")
    restart_on_a_slow_disk(gent)
    porto.stop()
    gent.stop()
    before = sizes_of_packs(gent)
    if not control:
        spoil(gent, max(gent.dir.glob("blocks/index/MANIFEST-*")), 20, "flipped_bit")
    set_disk(gent, blocks=(0 if control else 1000, 0, 0))
    gent.start()

    assert eventually(lambda: gent.status() and lyon.s3("GET", "/photos/note").status == 200, 60), lyon.headline()
    assert eventually(lambda: uploads(lyon), 60), lyon.headline()
    need(control or REBUILT in gent.log.read_text(), "the damage to be found")
    time.sleep(10)
    set_disk(gent)
    porto.start()
    assert eventually(cluster.is_whole, 120), lyon.headline()
    now = sizes_of_packs(gent)
    assert now.items() >= before.items() and sum(now.values()) - sum(before.values()) < 2e6, "blocks were fetched again"
    lyon.stop()
    assert not gent.wrong_reads(photos)


@with_control
def test_two_failed_writes_cost_no_index(new_cluster, control):
    """porto is away. One write to gent's index fails, and later another. The control has only the first."""
    lyon, gent, porto = new_cluster().nodes
    photos, trigger = lyon.store("photo", 20, 70_000), gent.dir.with_suffix(".fail")
    gent.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('one_error.so')}"
    gent.env["FAIL_ONCE"] = trigger
    gent.restart()
    porto.stop()
    for _ in range(1 if control else 2):
        need(eventually(lambda: uploads(lyon), 60), "an upload")
        trigger.touch()
        need(eventually(lambda: (uploads(lyon), not trigger.exists())[1], 30), "a write to fail")

    assert eventually(lambda: uploads(lyon), 60), lyon.headline()
    assert REBUILT not in gent.log.read_text()
    assert not gent.wrong_reads(photos)
