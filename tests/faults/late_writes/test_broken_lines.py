"""A request that was given up on a broken line undoes no later write, whatever its bucket and the clocks do."""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.broken_lines import (
    STORIES,
    arrive_late,
    break_lines,
    check_that_nothing_is_undone,
    drop,
    given_up,
    move_to_the_end,
    presigned,
    write_later,
)
from support.failed_writes import held
from support.harness import Node, each, eventually, known_issue, need, slow, with_control
from support.layouts import join
from support.machine import Machine
from support.raw_requests import connect, frozen, status_of, wire
from support.steps import (
    FAR_APART,
    FOUR_SITES,
    answered,
    done,
    enable_versioning,
    entries,
    kill,
    move,
    outcome,
    run,
    stage,
)


def check_late_requests(node, other, seconds, meanwhile=lambda: None, sign=wire, lines=None):
    """Requests lie on a broken line for as long as their clients wait. One more is as late, but its client is there."""
    lines, waiting = lines or [connect(node) for _ in STORIES], connect(node)
    requests, awaited = given_up(node, sign), sign(node, "PUT", "/photos/waits", b"waited")
    began = time.monotonic()
    time.sleep(seconds)
    write_later(other)
    meanwhile()
    arrive_late(lines, requests)
    waiting.sendall(awaited)
    status = status_of(waiting)
    assert status == 200 or (status == 503 and time.monotonic() > began + 28), f"a client that waits got {status}"
    check_that_nothing_is_undone(other)
    assert held(other, "/photos/waits") == (b"waited" if status == 200 else 404)


@pytest.mark.parametrize("sign", [wire, presigned], ids=["signed", "presigned"])
@pytest.mark.parametrize("seconds", [1, 5])
def test_a_request_that_was_given_up_after_a_few_seconds_undoes_no_later_write(new_cluster, seconds, sign):
    lyon, gent, _ = new_cluster().nodes
    check_late_requests(lyon, gent, seconds, sign=sign)


@slow
@known_issue(310, "later writes were undone", by_chance=True)
@with_control
def test_nor_does_one_that_was_given_up_at_once(new_cluster, control):
    """It shows only if the later write ends within half a second. In the control the client waits for a second."""
    lyon, gent, _ = new_cluster().nodes
    paths = [f"/photos/k{number}" for number in range(10)]
    for path in paths:
        line, request = connect(lyon), wire(lyon, "PUT", path, b"given up")
        time.sleep(control)
        done(gent.s3("PUT", path, b"later"))
        arrive_late([line], [request])
    assert not eventually(lambda: b"given up" in [held(gent, path) for path in paths], 6), "later writes were undone"


@pytest.mark.parametrize("when", ["has_begun", pytest.param("has_ended", marks=slow)])
def test_a_request_that_was_given_up_undoes_no_later_write_after_a_move(new_cluster, when):
    lyon, gent, _ = new_cluster().nodes

    def move_the_bucket():
        need(move(gent, 4), "a move to begin")
        need(eventually(lambda: stage(lyon) not in (None, "preparing"), 30), "writes to go to the new shards")
        need(when == "has_begun" or eventually(lambda: stage(lyon) is None, 70), "the move to end")

    check_late_requests(lyon, gent, 15, move_the_bucket)


@slow
@pytest.mark.parametrize("holds", ["new_shards", "nothing"])
def test_nor_does_one_that_waited_in_a_frozen_node_without_the_old_shards(new_cluster, holds):
    """A move ends beside a frozen node only if that holds none of the new shards. Otherwise it waits for its copies."""
    cluster = new_cluster(zones=FOUR_SITES)
    nodes = cluster.nodes
    move_to_the_end(nodes[0], 1)
    done(nodes[0].s3("PUT", "/photos/probe", b"x"))
    time.sleep(1)
    if holds == "nothing":
        gateway = join(cluster, "lyon")
        done(answered(lambda: gateway.s3("PUT", "/photos/probe", b"x")))
    else:
        gateway = need([node for node in nodes if not entries(node)], "a node without the bucket's one shard")[0]
    other = next(node for node in nodes if node is not gateway)
    with frozen(gateway):
        arrive_late([connect(gateway) for _ in STORIES], given_up(gateway))
        time.sleep(15)
        write_later(other)
        if holds == "nothing":
            move_to_the_end(other, 2)
        else:
            need(eventually(lambda: move(other, 2), 20), "a move to begin")
            need(eventually(lambda: stage(other) in ("copying", "clearing", None), 80), "the old shard to be frozen")
            time.sleep(12)
    done(answered(lambda: gateway.s3("PUT", "/photos/probe", b"x")))
    check_that_nothing_is_undone(other)
    need(eventually(lambda: stage(other) is None, 80), "the move to end")
    check_that_nothing_is_undone(other)


@slow
def test_a_release_that_was_given_up_lifts_no_later_legal_hold_after_a_move(new_cluster):
    def hold(status):
        return "PUT", "/vault/k?legal-hold", f"<LegalHold><Status>{status}</Status></LegalHold>".encode()

    lyon, gent, _ = new_cluster().nodes
    done(lyon.s3("PUT", "/vault", headers={"x-amz-bucket-object-lock-enabled": "true"}))
    done(lyon.s3("PUT", "/vault/k", b"evidence", {"x-amz-object-lock-legal-hold": "ON"}))
    line, request = connect(lyon), wire(lyon, *hold("OFF"))
    time.sleep(15)
    done(gent.s3(*hold("OFF")))
    done(gent.s3(*hold("ON")))
    move_to_the_end(gent, 4, "vault")
    arrive_late([line], [request])
    assert not eventually(lambda: b">ON<" not in held(gent, "/vault/k?legal-hold"), 7), "the later hold is lifted"


def test_a_request_that_was_given_up_undoes_no_write_that_is_under_way_when_it_wakes(new_cluster):
    """PUTs lie in a frozen node. Each key is written again elsewhere, and the node wakes amid those writes."""
    lyon, gent, porto = new_cluster(delays_ms=FAR_APART).nodes
    paths = [f"/photos/k{number}" for number in range(400)]
    lines = [connect(lyon) for _ in paths]

    def write(number):
        time.sleep(number / 250)
        return answered(lambda: porto.s3("PUT", paths[number], b"later"))

    with ThreadPoolExecutor(len(paths)) as pool, frozen(lyon):
        for line, path in zip(lines, paths, strict=True):
            line.sendall(wire(lyon, "PUT", path, b"given up"))
        break_lines(lines)
        time.sleep(15)
        each(lambda line: line.close(), lines)
        time.sleep(1)
        writes = pool.map(write, range(len(paths)))
    assert set(map(outcome, writes)) == {200}
    time.sleep(6)
    assert Counter(each(lambda path: held(gent, path), paths)) == {b"later": len(paths)}


@pytest.mark.parametrize("change", ["made_again", "given_versioning"])
def test_a_put_that_was_given_up_brings_no_deleted_object_back_in_a_bucket_that_starts_afresh(new_cluster, change):
    lyon, gent, _ = new_cluster().nodes
    with frozen(lyon):
        (line := connect(lyon)).sendall(wire(lyon, "PUT", "/photos/k", b"given up"))
        time.sleep(15)
        arrive_late([line], [b""])
        done(answered(lambda: gent.s3("PUT", "/photos/k", b"the retry")))
        done(answered(lambda: gent.s3("DELETE", "/photos/k")))
        if change == "made_again":
            done(answered(lambda: gent.s3("DELETE", "/photos")))
            done(answered(lambda: gent.s3("PUT", "/photos")))
        else:
            enable_versioning(gent)
    assert not eventually(lambda: gent.s3("GET", "/photos/k").status == 200, 10), "the deleted object is back"
    done(answered(lambda: lyon.s3("PUT", "/photos/k", b"last")))


def test_a_put_that_stood_still_for_30_seconds_is_refused_in_a_bucket_that_was_made_again(new_cluster):
    """Its client waits, or is behind a proxy that does not make itself known."""
    lyon, gent, _ = new_cluster().nodes
    line, request = connect(lyon), wire(lyon, "PUT", "/photos/k", b"given up")
    time.sleep(33)
    for method, path in [("PUT", "/photos/k"), ("DELETE", "/photos/k"), ("DELETE", "/photos"), ("PUT", "/photos")]:
        done(gent.s3(method, path))
    line.sendall(request)
    assert (status_of(line), held(gent, "/photos/k")) == (503, 404)


@slow
def test_a_put_that_was_given_up_brings_no_deleted_object_back_if_collection_delays_differ(new_cluster):
    lyon, *_, graz = new_cluster(zones=FOUR_SITES, tuning='collection_delay = "2s"').nodes
    settings = graz.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace('collection_delay = "2s"', ""))
    graz.restart()
    paths = [f"/photos/k{number}" for number in range(40)]
    lines, requests = [connect(graz) for _ in paths], [wire(graz, "PUT", path, b"given up") for path in paths]
    time.sleep(15)
    for path in paths:
        done(lyon.s3("PUT", path, b"the retry"))
        done(lyon.s3("DELETE", path))
    time.sleep(25)
    arrive_late(lines, requests)
    time.sleep(7)
    assert Counter(held(lyon, path) for path in paths) == {404: len(paths)}


def test_a_request_that_was_given_up_undoes_no_later_write_on_a_connection_that_was_slow_to_open(new_cluster):
    """Its first request is 7 s late, so that the client's clock seems to be behind."""
    lyon, gent, _ = new_cluster().nodes

    def open_slowly(path):
        request, line = wire(lyon, "PUT", path, b"first"), connect(lyon)
        line.sendall(request)
        need(status_of(line) == 200, "the first request to succeed")
        return line

    with ThreadPoolExecutor(len(STORIES)) as pool:
        drop("first", f"tcp dport {lyon.port} drop;")
        opened = pool.map(open_slowly, STORIES)
        time.sleep(6.5)
        run("nft", "delete table ip first")
    check_late_requests(lyon, gent, 15, lines=list(opened))


def test_nor_does_one_that_was_sent_ahead_of_the_last_answer(new_cluster):
    lyon, gent, _ = new_cluster().nodes
    lines = [connect(lyon) for _ in STORIES]
    requests = [wire(lyon, "HEAD", "/photos") + request for request in given_up(lyon, presigned)]
    time.sleep(2)
    write_later(gent)
    arrive_late(lines, requests)
    check_that_nothing_is_undone(gent)


def test_nor_on_a_line_that_broke_before_the_last_packet_of_its_handshake(new_cluster):
    """To the node the connection is new when the request comes, which has no date."""
    lyon, gent, _ = new_cluster().nodes
    drop("first", f"tcp dport {lyon.port} tcp flags & syn == 0 drop;")
    lines = [connect(lyon) for _ in STORIES]
    time.sleep(12)
    write_later(gent)
    break_lines(lines)
    run("nft", "delete table ip first")
    arrive_late(lines, given_up(lyon, presigned))
    check_that_nothing_is_undone(gent)


@pytest.mark.parametrize("sign", [lambda *it: wire(*it, clock=600), presigned], ids=["signed", "presigned"])
def test_a_request_that_was_given_up_undoes_no_later_write_when_the_clocks_are_set_right(new_cluster, sign):
    """After a power cut the nodes' clocks are ten minutes behind. They are corrected just after the later writes."""
    cluster = new_cluster()
    (lyon, gent, _), machines = cluster.nodes, [Machine(node) for node in cluster.nodes]
    kill(*cluster.nodes)
    each(Node.start, cluster.nodes)
    need(eventually(cluster.is_whole, 60), "a restart")

    def set_right():
        each(lambda machine: machine.shift_clock(600), machines)
        time.sleep(4)

    check_late_requests(lyon, gent, 15, set_right, sign)
