"""A returning node's own line drops for some seconds."""

import os
import time

from support.absences import kill_and_await_stand_ins
from support.harness import each, need, slow, with_control
from support.layouts import stand_ins_after
from support.steps import FOUR_SITES, answered, cut_off, done, entries


@slow
@with_control
def test_a_node_whose_line_drops_amid_its_return_keeps_what_has_not_changed(new_cluster, control):
    """A member rewrites a few notes while graz returns. Its line drops for 7 s just after it has got its places back,
    but not in the control."""
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(10, 10, 10, 290), tuning=stand_ins_after(15))
    lyon, _, _, graz = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    write = lambda number: done(answered(lambda: lyon.s3("PUT", f"/notes/{number}", os.urandom(100))))
    each(write, range(6000), 64)
    time.sleep(12)
    before = len(entries(graz))
    kill_and_await_stand_ins(graz, lyon)
    graz.start()
    deadline = time.monotonic() + 90
    while "taking back" not in graz.log.read_text():
        need(time.sleep(0.01) or time.monotonic() < deadline, "graz to ask for its places")
    each(write, range(0, 6000, 400))
    time.sleep(1.9)  # Until the layout is agreed, and graz prunes.
    if not control:
        with cut_off(graz):
            time.sleep(7)
    kept = len(entries(graz))
    assert kept > before // 2, f"graz has kept {kept} of its {before} entries, of which at most 15 have changed"
