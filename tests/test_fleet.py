"""`testing/fleet` runs a scenario on several machines. Here one machine plays them all."""

import json
import os
import socket
import subprocess
import sys

import pytest
from harness import COBBLE, ROOT

FLEET = ROOT / "testing/fleet"


def free_host():
    with socket.socket() as listener:
        listener.bind(("127.0.0.1", 0))
        return f"127.0.0.1:{listener.getsockname()[1]}"


def test_the_examples_in_the_fleets_comments_hold():
    subprocess.run([sys.executable, "-B", "-m", "doctest", "plan.py", "worker.py"], cwd=FLEET, check=True)


@pytest.mark.slow
@pytest.mark.skipif(os.geteuid() != 0, reason="old desktops need root")
def test_a_fleet_gives_right_answers_and_converges_after_a_death_and_a_move(tmp_path):
    """Whether requests fail depends on the machine, and is not asserted."""
    hosts = [free_host() for _ in range(4)]
    command = [sys.executable, "-B", FLEET / "fleet.py", "run", *hosts, "--scenario", FLEET / "trial.toml"]
    command += ["--programs", COBBLE.parent, "--scratch", tmp_path]
    machines = [subprocess.Popen([*command, f"--number={at}", f"--out={tmp_path}/{at}"]) for at in range(len(hosts))]
    try:
        assert [machine.wait(900) for machine in machines][1:] == [0, 0, 0]
    finally:
        for machine in machines:
            machine.kill()
    report = json.loads((tmp_path / "0/whole/report.json").read_text())
    assert report["requests"] > 10_000 and report["wrong_answers"] == 0
    assert report["convergence"]["keys"] > 1800 and report["convergence"]["unsettled"] == 0
    phases = {phase["name"]: phase for phase in report["phases"]}
    assert phases["dead"]["moves"]["most"] > 0, "the dead node got no stand-ins"
    assert len(phases["growing"]["disks"]["each"]) == 7
    assert not list(tmp_path.glob("fleet-*/*.platter"))
