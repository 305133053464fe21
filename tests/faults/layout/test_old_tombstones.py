"""A node is put back into the layout, and still holds deletions that failed on it long ago."""

import time

from support.absences import await_stand_ins
from support.harness import each, eventually, need, slow, with_control
from support.layouts import stand_ins_after
from support.losses import id_of
from support.steps import FOUR_SITES, answered, cut_off, done, enable_versioning, entries, failures, kill

NOTES = {f"/notes/note{number}": b"x" for number in range(40)}


def fail_deletions(new_cluster, control, tuning=""):
    """Graz is cut off, and refuses deletions, of which the control sends none. Then it dies."""
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(60, 60, 60, 10), tuning=f'collection_delay = "3s"\n{tuning}')
    lyon, _, _, graz = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    each(lambda path: done(answered(lambda: lyon.s3("PUT", path, NOTES[path]))), NOTES)
    need(not graz.wrong_reads(NOTES), "graz to serve")
    time.sleep(3)  # Only a key that has been quiet is written in one trip, and so reaches graz's own replica.
    with cut_off(graz):
        if not control:
            need(failures(each(lambda path: graz.s3("DELETE", path), NOTES, 40)) == {503: 40}, "the deletions to fail")
            need(any(entry["deleted"] for entry in entries(graz)), "tombstones on graz")
        kill(graz)
    return cluster.nodes


def remove_after_failed_deletions(new_cluster, control):
    lyon, _, _, graz = nodes = fail_deletions(new_cluster, control)
    need(lyon.cli("layout", "remove", id_of(graz)), "the removal")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a layout")
    need(eventually(lambda: not lyon.status()["moving_partitions"], 60), "the move to end")
    time.sleep(18)  # Six collection delays.
    return nodes


def put_back(node, operator, gone):
    need(operator.cli("layout", "restore", id_of(node)) and operator.cli("layout", "apply", "--yes"), "a layout")
    kill(gone)
    node.start()


@slow
@with_control
def test_a_deletion_that_failed_before_versioning_began_destroys_no_version(new_cluster, control):
    lyon, _, porto, graz = remove_after_failed_deletions(new_cluster, control)
    enable_versioning(lyon, "notes")
    count = lambda: done(answered(lambda: lyon.s3("GET", "/notes?versions&prefix=note"))).body.count(b"<Version>")
    need(count() == len(NOTES), "a version of each note")
    put_back(graz, lyon, gone=porto)
    eventually(lambda: 404 in lyon.wrong_reads(NOTES), 10)
    porto.start()
    assert count() == len(NOTES), f"only {count()} of 40 versions are left"


@slow
@with_control
def test_a_node_that_is_put_back_after_failed_deletions_lets_another_site_go(new_cluster, control):
    lyon, _, porto, graz = remove_after_failed_deletions(new_cluster, control)
    put_back(graz, lyon, gone=porto)
    time.sleep(15)
    read = lambda: failures(it for it in each(lambda path: lyon.s3("GET", path), NOTES, 40) if it.status != 404)
    assert eventually(lambda: not read(), 30), f"without porto, reads of 40 notes get {read()}"


@slow
@with_control
def test_a_node_that_returns_beside_a_dead_one_after_failed_deletions_destroys_no_version(new_cluster, control):
    """No operator acts: graz gets its places back so that its stand-ins can move over to porto's."""
    lyon, _, porto, graz = fail_deletions(new_cluster, control, stand_ins_after(5))
    await_stand_ins(graz, lyon)
    time.sleep(18)
    enable_versioning(lyon, "notes")
    need(not lyon.wrong_reads(NOTES), "a version of each note")
    kill(porto)
    graz.start()
    are_gone = eventually(lambda: 404 in lyon.wrong_reads(NOTES), 40)
    assert not are_gone, f"reads of 40 versions get {lyon.wrong_reads(NOTES)}"
