"""`upgrade finish` beside a node that is not yet in the layout."""

import os

import pytest
from support.absences import row_of
from support.harness import eventually, need, with_control
from support.layouts import apply_and_wait, join


@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_finishing_an_upgrade_shuts_out_no_node_that_answers(new_cluster, monkeypatch, control):
    """Graz has joined with the last release, and runs. Only in the control has a layout been applied since. The others
    upgrade."""
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster()
        lyon, graz = cluster.nodes[0], join(cluster, "graz")
        if control:
            apply_and_wait(lyon)
    for node in cluster.nodes[:3]:
        node.stop()
        node.start()
        need(node.cli("wait", "--timeout", "60s"), "an upgraded node")
    need(eventually(lambda: row_of(graz, lyon).get("up"), 30), "graz to answer")
    said = eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 10)
    assert not said, (
        f"{said} Graz runs the last release: {eventually(lambda: graz.status().get('format_mismatch'), 15)}"
    )
    graz.stop()
    if control:
        graz.start()
    assert eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 60), "the upgrade cannot end"
