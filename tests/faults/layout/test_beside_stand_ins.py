"""Room, copies and changes of layout while others stand in for a dead node."""

import time

from support.absences import id_of, kill_and_await_stand_ins, row_of
from support.data_disks import BadDisk
from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, kill


@slow
@with_control
def test_a_stand_in_copies_blocks_that_have_one_copy_left(new_cluster, control):
    """A node in gent dies, and the other stands in. Porto's data disk dies. A minute later, or ten times the delay for
    stand-ins, lyon is lost. In the control the dead node is removed after porto's disk has died."""
    cluster = new_cluster(zones=("lyon", "gent", "gent", "porto"), tuning='stand_in_after = "6s"')
    lyon, gent, dead, porto = cluster.nodes
    disk = BadDisk(porto, porto.dir / "blocks")
    porto.restart()
    photos = lyon.store("photo", 40, 200_000)
    time.sleep(3)
    kill_and_await_stand_ins(dead, lyon)
    disk.set("errors")
    need(eventually(lambda: lyon.status()["safety"] == "endangered", 30), "the dead disk to be noticed")
    if control:
        need(lyon.cli("layout", "remove", id_of(dead)), "a removal")
        need(lyon.cli("layout", "apply", "--yes"), "a layout")
    eventually(lambda: lyon.status()["safety"] != "endangered", 60)
    headline = lyon.headline()
    kill(lyon)
    time.sleep(5)
    assert not (wrong := gent.wrong_reads(photos)), f"reads of 40 photos get {wrong}, after: {headline}"


@slow
@with_control
def test_a_delay_with_a_capital_m_is_not_taken_for_months(new_cluster, control):
    """`stand_in_after` is "1M", or in the control "1m". A node that refuses to start with it is right too."""
    cluster = new_cluster(zones=FOUR_SITES)
    lyon, *_, graz = cluster.nodes
    for node in cluster.nodes:
        with (node.dir / "cobble.toml").open("a") as settings:
            print(f'stand_in_after = "1{"m" if control else "M"}"', file=settings)
        node.stop()
        node.start()
        need(eventually(lambda: node.process.poll() is not None or cluster.is_whole(), 60), "a restart")
        if node.process.poll() is not None:
            assert not control and "1M" in node.log.read_text()
            return
    kill(graz)
    assert eventually(lambda: row_of(graz, lyon)["partitions_with_stand_ins"], 120), (
        f"no stand-ins. The log: {lyon.log.read_text()}"
    )
