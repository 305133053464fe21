"""A node is killed while the syncs of its busy disk take longer than a waiver lasts."""

import time

import pytest
from support.checked_load import Load
from support.harness import each, eventually, need, slow, with_control
from support.small_machines import restart_on_a_slow_disk, set_disk
from support.steps import kill

SPINNING_MS = 13


def set_sync_time(node, ms):
    set_disk(node, meta=(0, 0, ms), blocks=(0, 0, ms))


def kill_amid_a_stall(node, seconds):
    """Each sync takes this long from now on. The node is killed amid the first commit that the stall has held up."""
    revoked = node.dir / "meta/rows/revoked"
    before, deadline = revoked.read_bytes(), time.monotonic() + 4 * seconds
    set_sync_time(node, int(seconds * 1000))
    while revoked.read_bytes() == before and time.monotonic() < deadline:
        time.sleep(0.02)
    time.sleep(1.5 * seconds)
    kill(node)
    set_sync_time(node, SPINNING_MS)


@slow
@with_control
@pytest.mark.parametrize("sites", ["one, and another is away", "two, and none is away"], ids=["one", "two"])
def test_nodes_that_are_killed_while_their_disks_stall_count_again(new_cluster, sites, control):
    """Syncs take 1.2 s for a moment, or in the control 0.6 s."""
    cluster = new_cluster(tuning='least_file_size = "16MiB"')
    lyon, gent, porto = cluster.nodes
    objects, killed = lyon.store("photo", 20, 5000), [gent] if sites.startswith("one") else [gent, porto]
    for node in killed:
        restart_on_a_slow_disk(node, meta=(0, 0, SPINNING_MS), blocks=(0, 0, SPINNING_MS))
    if porto not in killed:
        porto.stop()
    load = Load([lyon], pause=0.02, sizes=(15_000,), mix=(1, 0, 0, 0), hot=0)
    try:
        have_waived = eventually(lambda: all((node.dir / "meta/rows/revoked").exists() for node in killed), 180)
        need(have_waived, "commits of one sync")
        time.sleep(2)
        each(lambda node: kill_amid_a_stall(node, 0.6 if control else 1.2), killed)
    finally:
        for node in killed:
            if node.process.poll() is not None:
                node.start()
        load.stop()

    eventually(lambda: not lyon.wrong_reads(objects), 40)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"reads get {wrong}; {lyon.headline()}"
