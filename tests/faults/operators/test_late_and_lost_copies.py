"""`status` needs the site that has a block's only copy, and none for a third copy that is merely late."""

import time
from collections import Counter

from support.absences import row_of
from support.checked_load import Load, fill
from support.harness import eventually, need, slow, with_control
from support.layouts import await_absence, join
from support.losses import id_of
from support.operators import holders_of
from support.steps import add_setting, answered, done, kill


@slow
@with_control
def test_no_site_is_called_spare_that_has_the_only_copy_after_a_dead_node_was_replaced(new_cluster, control):
    """Gent was away during an upload, and catches up over a thin line. Porto dies, and a new machine takes its place.
    In the control, gent has caught up by then."""
    cluster = new_cluster(partitions=1)
    lyon, gent, porto = cluster.nodes
    fill(lyon, ["photos"], 6000, 30_000)
    new = join(cluster, "porto")
    new.stop()
    add_setting(new, "site_receive_mbit = 16")
    new.start()
    done(answered(lambda: lyon.s3("PUT", "/notes")))
    time.sleep(12)
    kill(gent)
    fill(lyon, ["notes"], 1000, 16_000)
    (body,) = (photo := lyon.store("photo", 1, 100_000)).values()
    if not control:
        add_setting(gent, "site_receive_mbit = 1")
    gent.start()
    need(eventually(lambda: row_of(gent, lyon)["up"], 30), "gent to return")
    need(not control or eventually(lambda: holders_of(body, [gent]), 60), "gent to catch up")
    kill(porto)
    await_absence(porto, lyon)
    need(lyon.cli("layout", "remove", id_of(porto)), "the removal")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a new layout")
    need(eventually(lambda: lyon.status()["safety"] == "safe", 300), "`status` to say that any site can be lost")
    verdict = lyon.headline()
    kill(lyon)
    await_absence(lyon, new)
    wrong = new.wrong_reads(photo) and new.wrong_reads(photo)
    assert not wrong, f"after `{verdict}` lyon is lost, and the photo gets {wrong}"


@slow
@with_control
def test_late_third_copies_make_no_site_needed(new_cluster, control):
    """Nothing is lost or away. Members upload more than porto's line carries, or in the control it has no cap."""
    cluster = new_cluster(partitions=64, delays_ms=(20, 20, 100))
    lyon, _, porto = cluster.nodes
    if not control:
        add_setting(porto, "site_receive_mbit = 4")
        porto.restart()
    time.sleep(25)
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    load, said = Load([lyon], clients=4, pause=0.2, sizes=(100_000,), keys=10**8, hot=0, mix=(1, 0, 0, 0)), Counter()
    deadline = time.monotonic() + 70
    while time.monotonic() < deadline:
        status = lyon.status()
        need(all(node["up"] for node in status["nodes"]), "all to stay up")
        said[status["safety"]] += 1
        time.sleep(0.2)
    load.stop()
    assert said.keys() == {"safe"}, f"`status` said {dict(said)}"
