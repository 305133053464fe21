"""Nodes restart by themselves, in turn, into a program that is installed in the place of their own."""

import re
import shutil
from datetime import datetime
from itertools import pairwise
from pathlib import Path

import pytest
from harness import COBBLE, run, wait_for
from members import Members
from programs import install

WELL_AFTER = 2
SETTINGS = f'[tuning]\nwell_after = "{WELL_AFTER}s"'


@pytest.fixture(scope="module")
def releases(tmp_path_factory):
    """This program, and a copy that calls itself by another release."""
    folder = tmp_path_factory.mktemp("releases")
    old, new = folder / "old", folder / "new"
    run("strip", "-o", old, COBBLE)
    release = run(old, "--version").stdout.split()[1].encode()
    new.write_bytes(old.read_bytes().replace(release, b"9" + release[1:]))
    new.chmod(0o755)
    assert run(new, "--version").stdout.startswith("cobble 9")
    yield old, new
    shutil.rmtree(folder)


def script(node, formats, serve):
    """A release that answers `--version`, and does `serve` for anything else."""
    file = Path(f"{node.binary}.script")
    file.write_text(f'#!/bin/sh\n[ "$1" != --version ] || exec echo "cobble 9.9.9 (formats {formats})"\n{serve}\n')
    file.chmod(0o755)
    return file


def start(new_cluster, program, zones):
    """Each node has a file of its own, as on separate machines."""
    cluster = new_cluster(partitions=64, settings=SETTINGS).form(zones)
    for node in cluster.nodes:
        node.stop()
        node.binary = Path(f"{node.dir}.program")
        install(node, program)
        node.start()
    cluster.nodes[0].cli("wait")
    return cluster


def runs(node, program):
    return Path(f"/proc/{node.process.pid}/exe").samefile(program)


def restarts(node):
    return [datetime.fromisoformat(it) for it in re.findall(r"^(\S+) .*this node's turn", node.log.read_text(), re.M)]


def findings(node):
    return run(COBBLE, "doctor", "--dir", node.dir, check=False).stdout


@pytest.mark.parametrize(("sites", "each"), [(3, 2), pytest.param(12, 2, marks=pytest.mark.slow)])
def test_nodes_restart_in_turn_and_no_request_fails_at_a_running_one(new_cluster, releases, sites, each):
    old, new = releases
    cluster = start(new_cluster, old, [f"site{site}" for site in range(sites) for _ in range(each)])
    members, halves = Members(cluster), (cluster.nodes[::2], cluster.nodes[1::2])
    for upgraded, serving in (halves, halves[::-1]):

        def upgrade(nodes=upgraded):
            for node in nodes:
                install(node, new)
            for node in nodes:
                run(COBBLE, "wait", "--dir", node.dir, timeout=900)
                assert runs(node, new), "`wait` returned before the node had restarted"

        members.work(serving, steps=5, meanwhile=upgrade)
    times = sorted(time for node in cluster.nodes for time in restarts(node))
    assert len(times) == len(cluster.nodes)
    assert all((later - earlier).total_seconds() >= WELL_AFTER for earlier, later in pairwise(times))
    members.check(cluster.nodes)
    wait_for("the log", lambda: cluster.nodes[0].cli("audit").stdout.count("restart into release 9") >= len(times))


def test_a_release_that_does_not_start_takes_one_node_and_doctor_says_so(new_cluster, releases):
    old, new = releases
    cluster = start(new_cluster, old, ["lyon", "lyon", "gent", "gent", "porto", "porto"])
    first, *others = cluster.nodes
    install(first, script(first, "9 to 99", "exit 1"))
    wait_for("the node to fail", lambda: first.process.poll() == 1)
    for node in others:
        install(node, new)
    wait_for("doctor to tell", lambda: re.search("upgrade has stopped.* has not come back", findings(others[0])))
    assert not any(map(restarts, others))

    install(first, old)
    first.start()
    wait_for("doctor to tell", lambda: re.search(r"upgrade has stopped.* runs \S+ again", findings(others[0])))
    run(COBBLE, "wait", "--dir", first.dir)
    assert not any(map(restarts, others))
    assert first.id[:8] in others[0].cli("upgrade", "resume").stdout
    wait_for("the others to go on", lambda: any(map(restarts, others)))
    assert "resume upgrade" in first.cli("audit").stdout


def test_a_node_stays_on_its_release_while_it_is_needed_or_the_new_one_would_skip_a_release(new_cluster, releases):
    old, new = releases
    lyon, gent, porto = start(new_cluster, old, ["lyon", "gent", "porto"]).nodes
    install(gent, script(gent, "98 to 99", "exit 1"))
    wait_for("doctor to tell", lambda: "release 9.9.9, which cannot read format" in findings(lyon))
    porto.kill()
    install(lyon, new)
    wait_for("doctor to tell", lambda: "installed on 1 node, and does not run yet" in findings(gent))
    assert runs(lyon, old) and runs(gent, old)
    porto.start()
    wait_for("the restart", lambda: runs(lyon, new))
    assert runs(gent, old)
