"""A node that went back to the last release, refilled its meta/ there, and is upgraded again."""

import os

import pytest
from support.harness import eventually, need, slow, with_control


@slow
@with_control
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
def test_a_meta_that_was_refilled_after_going_back_is_no_copy_at_the_next_upgrade(new_cluster, monkeypatch, control):
    """In the control, lyon has never run this release before."""
    new, old = os.environ["COBBLE"], os.environ["COBBLE_PREVIOUS"]
    monkeypatch.setenv("COBBLE", old)
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("note", 10, 2000)
    monkeypatch.setenv("COBBLE", old if control else new)
    lyon.restart()
    lyon.stop()
    lyon.wipe("meta")
    monkeypatch.setenv("COBBLE", old)
    lyon.start()
    need(eventually(cluster.is_whole, 60), "lyon to refill")
    porto.stop()
    lyon.stop()
    monkeypatch.setenv("COBBLE", new)
    lyon.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 30), f"it counts as a copy: {gent.headline()}"
