"""A node that went back to the last release, lost its rows there and refilled them, and is upgraded again."""

import os
import time

import pytest
from support.harness import eventually, known_issue, need, slow, with_control


@slow
@known_issue(2613, "it counts as a copy")
@with_control
@pytest.mark.parametrize("lost", ["meta/rows", "meta/rows/index"], ids=["rows", "index"])
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_rows_that_were_refilled_after_going_back_are_no_copy(new_cluster, monkeypatch, lost, control):
    """In the control, porto has never run this release before."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    monkeypatch.setenv("COBBLE", old if control else new)
    porto.restart()
    objects = lyon.store("note", 20, 1000)
    monkeypatch.setenv("COBBLE", old)
    porto.stop()
    porto.wipe(lost)
    porto.start()
    time.sleep(3)
    need(eventually(cluster.is_whole, 90), "porto to refill")
    porto.restart()
    gent.stop()
    porto.stop()
    monkeypatch.setenv("COBBLE", new)
    porto.start()
    assert eventually(lambda: not lyon.wrong_reads(objects), 30), f"it counts as a copy: {lyon.headline()}"
