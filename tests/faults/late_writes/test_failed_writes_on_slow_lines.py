"""A write that got an error, or no answer, undoes no later one where slow lines keep the sites' clocks apart."""

import os
import shutil
import time
from collections import Counter
from pathlib import Path

import pytest
from support.failed_writes import undone_after_the_return_of
from support.harness import Node, each, eventually, known_issue, need, slow, with_control
from support.machine import restarted_on_a_machine
from support.steps import MB, cut_off, done, kill, put, run


def restart_behind_a_full_downlink(node, milliseconds):
    """After a power cut, which puts the stamps ahead of the date. The line is full while the returned file exists."""
    cluster, library = node.cluster, Path(os.environ["COBBLE_SHIM"]).with_name("downlink.so")
    full = cluster.root / "full"
    for other in cluster.nodes:
        other.env |= {"LD_PRELOAD": f"{library} {other.env['LD_PRELOAD']}"}
        other.env |= {"FULL_PORT": str(node.port + 2), "FULL_MS": str(milliseconds), "FULL_FILE": full}
    kill(*cluster.nodes)
    each(Node.start, cluster.nodes)
    need(eventually(cluster.is_whole, 60), "a restart")
    time.sleep(10)
    node.stop()
    full.touch()
    node.start()
    need(eventually(lambda: node.s3("PUT", "/photos/probe", b"x").status == 200, 60), "the node to serve")
    time.sleep(12)
    return full


def answered_with(wanted, first, second, paths, pause):
    """The paths for which the two requests, one at once after the other, got these statuses."""

    def story(number):
        time.sleep(number * pause)
        return first(paths[number]).status, second(paths[number]).status

    outcomes = each(story, range(len(paths)), len(paths))
    found = [path for path, statuses in zip(paths, outcomes, strict=True) if statuses == wanted]
    return need(found, f"the answers {wanted}, and got {Counter(outcomes)}")


@slow
def test_a_write_that_failed_undoes_no_later_one_through_a_site_with_a_full_downlink(new_cluster):
    lyon, gent, porto = new_cluster().nodes
    full, paths = restart_behind_a_full_downlink(porto, 2500), [f"/photos/k{number}" for number in range(70)]
    with cut_off(lyon):
        writes = (lambda path: lyon.s3("PUT", path, b"failed")), (lambda path: porto.s3("PUT", path, b"later"))
        paths = answered_with((503, 200), *writes, paths, 0.1)
    full.unlink()
    wrong = undone_after_the_return_of(lyon, gent, dict.fromkeys(paths, b"later"))
    assert not wrong, f"later writes were undone: {wrong}"


@slow
def test_a_put_that_full_disks_refused_undoes_no_later_deletion_through_such_a_site(new_cluster):
    cluster = new_cluster(delays_ms=(100, 20, 20), disk="160m")
    (lyon, gent, porto), paths = cluster.nodes, [f"/photos/k{number}" for number in range(30)]
    each(lambda path: put(gent, path, b"older"), paths)
    graz = Node(cluster, "graz", 20)
    need(graz.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    graz.start()
    need(eventually(lambda: graz.s3("GET", "/photos/none").status == 404, 30), "graz to serve")
    full = restart_behind_a_full_downlink(graz, 1000)
    for node in (gent, porto):
        run("fallocate", "-l", shutil.disk_usage(node.dir).free - 20 * MB, node.dir / "hog")
    writes = (lambda path: lyon.s3("PUT", path, b"failed")), (lambda path: graz.s3("DELETE", path))
    paths = answered_with((507, 204), *writes, paths, 0.2)
    for file in (full, gent.dir / "hog", porto.dir / "hog"):
        file.unlink()
    time.sleep(8)
    wrong = undone_after_the_return_of(lyon, gent, dict.fromkeys(paths, 404))
    assert not wrong, f"deleted objects are back: {wrong}"


def check_unanswered_writes(cluster, clock_ahead, end):
    """PUTs at lyon get no answer, since their client hangs up or the node is killed. 20 ms later gent gets the next."""
    lyon, gent, porto = cluster.nodes
    restarted_on_a_machine(lyon).shift_clock(clock_ahead)
    paths = [f"/photos/k{number}" for number in range(20)]
    each(lambda path: put(gent, path, b"first"), paths)
    time.sleep(10)
    connections = [lyon.begin("PUT", path, 8) for path in paths]
    for connection in connections:
        connection.send(b"given up")
    time.sleep(0.06)
    if end == "crash":
        kill(lyon)
    for connection in connections:
        connection.close()
    time.sleep(0.02)
    each(lambda path: done(gent.s3("PUT", path, b"later")), paths, 20)
    if end == "crash":
        lyon.start()
    time.sleep(2)
    wrong = undone_after_the_return_of(lyon, porto, dict.fromkeys(paths, b"later"))
    assert not wrong, f"later writes were undone: {wrong}"


SLOW_UPLINK = (290, 5, 5)  # Round trips to lyon take 300 ms, nearly all on its uplink.


@pytest.mark.parametrize("end", ["hang_up", "crash"])
def test_a_write_without_an_answer_undoes_no_later_one_if_its_nodes_clock_is_a_second_ahead(new_cluster, end):
    check_unanswered_writes(new_cluster(delays_ms=SLOW_UPLINK), 1, end)


@slow
@known_issue(310, "later writes were undone", by_chance=True)
@with_control
def test_nor_if_that_clock_is_ahead_by_less_than_a_round_trip(new_cluster, control):
    check_unanswered_writes(new_cluster(delays_ms=SLOW_UPLINK), 0 if control else 0.28, "hang_up")
