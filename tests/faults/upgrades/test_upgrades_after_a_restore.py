"""A node goes back a release by a backup, catches up, and is upgraded again while a site is away."""

import os
import shutil
import time

import pytest
from support.harness import eventually, need, slow
from support.steps import run


@slow
@pytest.mark.parametrize("case", ["by_a_backup", "control_by_the_package", "control_notes_deleted"])
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_node_that_has_caught_up_after_going_back_can_be_upgraded_with_a_site_away(new_cluster, monkeypatch, case):
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects, backup = lyon.store("diary", 20, 1000), cluster.root / "backup"

    def start(release):
        monkeypatch.setenv("COBBLE", release)
        lyon.start()
        need(eventually(lyon.status, 60), "a start")

    lyon.stop()
    run("cp", "-a", lyon.dir, backup)
    start(new)
    need(lyon.cli("wait", "--timeout", "60s"), "the upgrade")
    lyon.stop()
    if case != "control_by_the_package":
        shutil.rmtree(lyon.dir)
        backup.rename(lyon.dir)
        (lyon.dir / "meta/lineage").unlink()
    start(old)
    need(lyon.cli("wait", "--timeout", "60s"), "it to catch up under the last release")
    time.sleep(5)
    porto.stop()
    need(not gent.wrong_reads(objects) and not gent.failed_writes(), "two sites to serve")
    lyon.stop()
    if case == "control_notes_deleted":
        shutil.rmtree(lyon.env["XDG_CACHE_HOME"])
    start(new)
    assert eventually(lambda: not gent.wrong_reads(objects), 30), lyon.headline()
