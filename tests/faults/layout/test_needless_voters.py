"""Nodes that a failed `layout apply` or the last release has left as voters."""

import os

import pytest
from support.absences import kill_and_await_stand_ins, row_of
from support.cuts import settings_fail
from support.harness import eventually, need, slow, with_control
from support.layouts import await_absence, join, stand_ins_after
from support.losses import id_of
from support.steps import FOUR_SITES, kill


@slow
@with_control
def test_buckets_are_made_with_a_site_away_after_a_replacement_that_was_called_off(new_cluster, control):
    """Porto's machine breaks while graz is away. Replacing it fails for want of votes, and is not tried in the control.
    The machine is mended, graz returns, and the spare is put away. Then gent goes away."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, gent, porto, graz = cluster.nodes
    spare = join(cluster, "porto")
    need(lyon.cli("layout", "remove", id_of(porto)), "the removal to be staged")
    kill(porto, graz)
    for node in (porto, graz):
        await_absence(node, lyon)
    need(control or not lyon.cli("layout", "apply", "--yes"), "`layout apply` to fail")
    for node in (porto, graz):
        node.start()
        need(eventually(lambda: row_of(node, lyon).get("up"), 30), f"{node.zone} to return")
    need(eventually(lambda: lyon.cli("layout", "restore", id_of(porto)), 30), "the removal to be taken back")
    need(lyon.cli("layout", "remove", id_of(spare)), "the spare to be left out")
    spare.stop()
    need(eventually(lambda: not settings_fail(lyon, "before"), 30), "settings to work with all four sites")
    need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    need(lyon.status()["layout_version"] == 1, "the first layout to be in force")
    kill(gent)
    await_absence(gent, lyon)
    works = eventually(lambda: not settings_fail(lyon, "after"), 20)
    assert works, f"with only gent away, settings get {settings_fail(lyon, 'after')}; {lyon.headline()}"
    assert lyon.cli("key", "revoke", cluster.key.access_key)


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_a_site_can_go_away_beside_stand_ins_from_before_an_upgrade(new_cluster, monkeypatch, control):
    """Two of porto's three nodes are dead, and the third stands in. All upgrade, or in the control restart."""
    newest = os.environ["COBBLE"]
    monkeypatch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
    zones = ("lyon", "gent", "porto", "porto", "porto")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 5, tuning=stand_ins_after(10))
    lyon, gent, porto, *dead = cluster.nodes
    for node in dead:
        kill_and_await_stand_ins(node, lyon)
    need(eventually(lambda: lyon.status()["safety"] == "safe", 60), "`status` to say that a site can be lost")
    if not control:
        monkeypatch.setenv("COBBLE", newest)
    for node in (lyon, gent, porto):
        node.stop()
        node.start()
        need(eventually(lambda node=node: not settings_fail(node, "before"), 30), f"{node.zone} to restart")
    need(control or eventually(lambda: lyon.cli("upgrade", "finish", "--yes", "--force"), 30), "the upgrade to end")
    eventually(lambda: lyon.status()["safety"] == "safe", 30)
    before = lyon.headline()
    kill(gent)
    await_absence(gent, lyon)
    works = eventually(lambda: not settings_fail(lyon, "after"), 20)
    assert works, f"beside stand-ins and with gent away, settings get {settings_fail(lyon, 'after')}. Before: {before}"
    assert lyon.cli("key", "revoke", cluster.key.access_key)
