"""Restarts and upgrades on real processes. `./run test` names the last release's binary in COBBLE_PREVIOUS."""

import os
import sys

import pytest
from harness import COBBLE, ROOT, run, wait_for
from internet import NEEDS_ROOT
from members import Members

CHECK = ROOT / "testing/checks/upgrades.py"


@NEEDS_ROOT
@pytest.mark.parametrize("scenario", ["rolling_upgrade", "planned_restarts"])
def test_under_load_with_every_answer_checked(scenario, tmp_path):
    previous = ["--previous", os.environ["COBBLE_PREVIOUS"]] if os.environ.get("COBBLE_PREVIOUS") else []
    command = [sys.executable, CHECK, scenario, "--binaries", COBBLE.parent, "--out", tmp_path / "out", *previous]
    done = run(*command, check=False, timeout=900)
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_format_switches_by_itself_and_wait_names_an_absent_site(new_cluster):
    held_back = "newest_format = 0"
    cluster = new_cluster(partitions=64, settings=f'[tuning]\nswitch_format_after = "1s"\n{held_back}').form()
    (lyon, gent, porto), members = cluster.nodes, Members(cluster, count=2)
    members.work(cluster.nodes, steps=5)
    before = lyon.status()["format"]

    def upgrade(node):
        settings = node.dir / "cobble.toml"
        settings.write_text(settings.read_text().replace(held_back, ""))
        node.start()

    porto.kill()
    for node in (lyon, gent):
        node.stop()
        upgrade(node)
    refused = gent.cli("wait", check=False)
    assert refused.returncode and "porto is away" in refused.stderr and "the quorum of up to 64" in refused.stderr
    assert "2 of 3 nodes can read format" in lyon.cli("status").stdout and lyon.status()["format"] == before

    upgrade(porto)
    wait_for("the switch", lambda: all(node.status()["format"] > before for node in cluster.nodes))
    cluster.wait_ready()
    members.check(cluster.nodes)
