"""What an operator is told amid an upgrade, and after a loss."""

import os
import time

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.layouts import join
from support.losses import accept_loss, is_up, remove, try_to_accept
from support.steps import entries, kill

with_the_last_release = pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="no earlier release is named")


@slow
@with_the_last_release
@with_control
def test_a_refused_loss_shuts_nobody_out_beside_a_newcomer_of_the_last_release(new_cluster, monkeypatch, control):
    """Faro has joined with the last release. Only in the control is it upgraded with the others."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster()
        lyon, gent, porto = cluster.nodes
        faro = join(cluster, "faro")
    for node in (lyon, gent, porto, *[faro] * control):
        node.restart()
    kill(gent, porto)
    need(eventually(lambda: not is_up(gent, lyon) and not is_up(porto, lyon), 30), "them to be missed")
    join(cluster, "rome")
    said = try_to_accept(lyon, *remove(lyon, gent, porto))
    assert "Accepted" in said.stdout or lyon.status()["layout_version"] == 1, f"it has stopped halfway: {said.stderr}"


@slow
@with_the_last_release
@with_control
def test_going_back_and_upgrading_again_raises_no_alarm(new_cluster, monkeypatch, control):
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    lyon, _, porto = new_cluster().nodes
    for release in (new, new if control else old, new):
        monkeypatch.setenv("COBBLE", release)
        porto.stop()
        porto.start()
        need(eventually(porto.status, 30), "a start")
        lyon.store("note", 40, 300)
        time.sleep(2)
    assert "something has deleted" not in porto.log.read_text(), "a false alarm"


def lose_blocks(new_cluster, control):
    """One node of two in each site gets a new disk. In the control that of porto does not, so no block is lost."""
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(0,) * 6)
    lyon, lost = cluster.nodes[0], cluster.nodes[3 : 5 if control else 6]
    objects = lyon.store("photo", 60, 100_000)
    time.sleep(4)
    kill(*lost)
    for node in lost:
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(8)
    accept_loss(lyon)
    return cluster, objects


@slow
@with_control
def test_wait_does_not_call_data_safe_before_lost_blocks_are_counted(new_cluster, control):
    cluster, objects = lose_blocks(new_cluster, control)
    lyon = cluster.nodes[0]
    said, began = lyon.cli("wait", "--timeout", "30s"), time.monotonic()
    at_risk = eventually(lambda: "at risk" in lyon.headline(), 25)
    after = time.monotonic() - began
    assert not (said and at_risk), f"{said.strip()} {after:.0f} s later: {lyon.headline()} {lyon.wrong_reads(objects)}"


@slow
@with_control
def test_inspect_names_the_objects_whose_blocks_were_lost(new_cluster, control):
    cluster, objects = lose_blocks(new_cluster, control)
    time.sleep(30)
    statuses = each(lambda path: cluster.nodes[0].s3("GET", path).status, objects, 60)
    answers = zip(objects, statuses, strict=True)
    broken = {path.removeprefix("/photos/") for path, status in answers if status not in (200, 404)}
    named = {entry["key"] for node in cluster.nodes for entry in entries(node) if entry.get("blocks_missing")}
    assert broken <= named, f"{len(broken)} cannot be read, and {len(named)} are named"
