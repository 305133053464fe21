"""Containers that lose files, or are changed by commands."""

import os
import shutil
import time
from contextlib import closing

import pytest
from containers import launch, launch_all
from exported import answer
from harness import ROOT, ZONES, Cluster, run, wait_for
from programs import eventually, said, with_control


def compose(new_cluster):
    """The three sites of packaging/compose.yaml. Also returns each node's variables."""
    cluster = new_cluster()
    for zone in ZONES:
        cluster.blank(zone)
    launch_all(cluster)
    cluster.nodes[0].cli("wait")
    shared = {"JOIN_FILE": cluster.dir / "token"}
    return cluster, [shared | {"FIRST_NODES": 3, "PARTITIONS": 64}, shared, shared]


def library(folder, name):
    """Compiles one of those that stage faults."""
    source = ROOT / f"tests/faults/support/{name}.c"
    run("cc", "-O2", "-shared", "-fPIC", "-pthread", "-o", folder / "preloaded.so", source, "-ldl")
    return str(folder / "preloaded.so")


@pytest.mark.slow
@pytest.mark.known_issue(2252, "(?s)gent-1 exited:.*cannot read .*peers")
@with_control
def test_a_container_starts_with_a_bad_sector_in_its_list_of_peers(new_cluster, tmp_path, control):
    """The control starts the same folder, with the same bad sector, by `cobble serve`."""
    cluster, variables = compose(new_cluster)
    gent = cluster.nodes[1]
    gent.stop()
    os.link(gent.dir / "peers", cluster.dir / "bad-sector")  # No later file may get the same inode.
    fault = {"LD_PRELOAD": library(tmp_path, "bad_file"), "BAD_INODE": str((gent.dir / "peers").stat().st_ino)}
    if control:
        gent.start(["env", *(f"{name}={value}" for name, value in fault.items())])
    else:
        launch(gent, fault, **variables[1])
    gent.wait_ready()


@pytest.mark.slow
@pytest.mark.known_issue(2257, "used up")
@with_control
def test_a_container_takes_a_new_token_from_cobble_join(new_cluster, control):
    """Its first token is used up. In the control the node was made by `cobble init`."""
    cluster = new_cluster(partitions=16).form()
    invite = lambda: cluster.nodes[0].cli("invite").stdout.strip()
    token, oslo, riga = invite(), cluster.blank("oslo"), cluster.blank("riga")
    launch(oslo, JOIN=token)
    wait_for("the token to be used", lambda: len(cluster.nodes[0].status()["nodes"]) == 4)
    if control:
        riga.init("--join", token)
        riga.start()
    else:
        launch(riga, JOIN=token)
    wait_for("the refusal", lambda: "used up" in said(riga, "status"))
    advice, answer = said(riga, "status"), said(riga, "join", invite())
    names_the_variable = "COBBLE_JOIN" in advice and "COBBLE_JOIN" in answer
    assert names_the_variable or len(cluster.nodes[0].status()["nodes"]) == 5, answer


@pytest.mark.slow
@pytest.mark.known_issue(2257, "the capacity is changed back")
@with_control
def test_a_container_keeps_the_capacity_that_a_disk_command_gave_it(new_cluster, control):
    """In the control the node is started again by `cobble serve`."""
    cluster, variables = compose(new_cluster)
    gent = cluster.nodes[1]
    (second := cluster.dir / "second").mkdir()
    answer = said(gent, "disk", "add", second, "--capacity", "200GB")
    gent.cli("layout", "apply", "--yes")
    gent.stop()
    gent.start() if control else launch(gent, **variables[1])
    gent.wait_ready()
    time.sleep(3)
    assert "COBBLE_CAPACITY" in answer or "nothing to apply" in said(gent, "layout", "show"), (
        f"the capacity is changed back: {said(gent, 'layout', 'show')}"
    )


@pytest.mark.slow
@pytest.mark.known_issue(2258, "it has tried to found a cluster", by_chance=True)
@with_control
def test_the_first_container_founds_nothing_when_it_refills(new_cluster, tmp_path, control):
    """It has lost `meta/`, and is 140 ms from the others. In the control COBBLE_FIRST_NODES has been unset."""
    cluster, variables = compose(new_cluster)
    lyon, gent, _ = cluster.nodes
    acts = lambda: [line for line in said(gent, "audit").splitlines() if "invite" in line or "apply layout" in line]
    before = wait_for("the first two acts", lambda: len(acts()) == 2 and acts())
    lyon.kill()
    shutil.rmtree(lyon.dir / "meta")
    far = {"LD_PRELOAD": library(tmp_path, "shim"), "SHIM_DELAY_MS": "140"}
    launch(lyon, far, **variables[1 if control else 0])
    lyon.wait_ready()
    assert not eventually(lambda: len(acts()) > len(before), 10), f"it has tried to found a cluster: {acts()}"


@pytest.mark.slow
@pytest.mark.known_issue(2333, "it has founded a cluster")
@with_control
def test_a_first_container_that_has_lost_its_volume_founds_no_second_cluster(tmp_path, control):
    """It starts with the same variables. In the control it is the second container."""
    with closing(Cluster(tmp_path)) as cluster:
        for zone in ZONES:
            cluster.blank(zone)
        launch_all(cluster)
        cluster.key, node = cluster.new_key("me"), cluster.nodes[control]
        wait_for("the used token to go", lambda: not (tmp_path / "token").exists())
        node.kill()
        shutil.rmtree(node.dir)
        launch(node, JOIN_FILE=tmp_path / "token", **{} if control else {"FIRST_NODES": 3, "PARTITIONS": 64})
        time.sleep(10)
        has_founded = (tmp_path / "token").exists()
        assert not has_founded, f"it has founded a cluster, and members get {answer(cluster.s3(node).list_buckets)}"
