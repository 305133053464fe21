"""A removed node is switched off while it is still needed."""

import time

from support.harness import eventually, need, slow, with_control
from support.injector import findings
from support.layouts import join
from support.losses import id_of
from support.operators import holders_of, remove_and_move_the_entries, replace_disks, thin_lines


@slow
@with_control
def test_a_removed_node_that_is_off_is_named_while_it_has_the_last_copies(new_cluster, control):
    """Gent has missed the uploads, and catches up over a thin line. Graz takes porto's place, except in the control.
    Porto goes off, and lyon's disk dies."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    graz = join(cluster, "graz")
    gent.stop()
    objects = lyon.store("photo", 200, 200_000)
    with thin_lines([gent, graz]):
        gent.start()
        if not control:
            remove_and_move_the_entries(porto, lyon, [graz])
        need(eventually(lambda: "photo199" in (gent.cli("inspect", "entries") or ""), 60), "gent's entries")
        porto.stop()
        replace_disks(lyon)
    time.sleep(20)
    last = need(sum(holders_of(body, cluster.nodes) == ["porto"] for body in objects.values()), "last copies")
    said = gent.cli("status")
    assert id_of(porto)[:8] in said, f"porto has the only copy of {last} objects, and nothing names it: {said}"
    assert eventually(lambda: any("porto" in it["problem"] for it in findings(gent)), 30), findings(gent)
    porto.start()
    assert eventually(lambda: not gent.wrong_reads(objects), 90)
