"""A voter whose disk hangs, and a second failure."""

import os
import shutil
import time
from collections import Counter

import pytest
from support.absences import row_of
from support.cuts import new_key, rank_as_voter
from support.data_disks import BadDisk
from support.harness import each, eventually, need, slow, with_control
from support.machine import restarted_on_a_machine
from support.steps import FOUR_SITES, MB, kill, run


@slow
@with_control
@pytest.mark.parametrize("then", ["site", "node"])
def test_keys_are_revoked_after_a_second_failure_long_after_a_voters_disk_hung(new_cluster, then, control):
    """Three sites of two nodes. In the control porto's voter dies instead of its disk."""
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(10,) * 6)
    lyon, gent, porto = (sorted(cluster.nodes[site::3], key=rank_as_voter, reverse=True) for site in range(3))
    machine = restarted_on_a_machine(porto[0])
    keys = each(lambda number: new_key(lyon[0], f"guest{number}"), range(16), 4)
    time.sleep(20)
    kill(porto[0]) if control else machine.hang_disk()
    time.sleep(150)
    version = lyon[0].status()["layout_version"]
    kill(*(gent if then == "site" else gent[:1]))
    time.sleep(70)
    revoked = sum(map(bool, each(lambda key: lyon[0].cli("key", "revoke", key.access_key), keys)))
    made = Counter(each(lambda _: lyon[0].s3("PUT", f"/b{os.urandom(4).hex()}").status, range(16)))
    seen = f"new buckets got {dict(made)}, the layout was {version}: {lyon[0].headline()}"
    assert revoked, f"{revoked} of 16 keys were revoked, {seen}"


@slow
@with_control
def test_a_full_node_whose_disk_dies_gets_stand_ins(new_cluster, control):
    """Gent's disk is full, except in the control. Then its `meta/` hangs."""
    tuning = 'stand_in_after = "6s"\nreplace_node_after = "40s"'
    cluster = new_cluster(zones=FOUR_SITES, tuning=tuning, disk="300m")
    lyon, gent, porto, _ = cluster.nodes
    disk = BadDisk(gent, gent.dir / "meta")
    gent.restart()
    objects = lyon.store("photo", 100, 3000)
    if not control:
        run("fallocate", "-l", shutil.disk_usage(gent.dir).free - 30 * MB, gent.dir / "junk")
        time.sleep(5)
    disk.set("hangs")

    def is_done_without():
        row = row_of(gent, lyon)
        has_no_places = not row or row["partitions_with_stand_ins"] or not row["partitions"]
        return has_no_places and lyon.status()["safety"] == "safe"

    eventually(lambda: is_done_without() and not lyon.status()["moving_partitions"], 100)
    before = lyon.cli("status")
    need(gent.process.poll() is None, "gent to run")
    kill(porto)
    time.sleep(5)
    got = (
        lyon.s3("PUT", "/another").status,
        lyon.wrong_reads(objects),
        bool(lyon.cli("key", "revoke", cluster.key.access_key)),
    )
    assert got == (200, {}, True), f"{got}. Before: {before}"
