"""A node that returns to partitions in which others have stood in for it."""

import os
import random
import secrets
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import pytest
from support.absences import await_stand_ins, kill_and_await_stand_ins, row_of
from support.harness import Node, each, eventually, finish, need, slow, with_control
from support.losses import id_of
from support.steps import FOUR_SITES, MB, add_setting, answered, change_setting, cut_off, done, kill, run


@contextmanager
def site_cut_off(cluster, zone):
    ports = "{" + ", ".join(str(node.port + 2) for node in cluster.nodes if node.zone == zone) + "}"
    rules = f"type filter hook input priority 0; udp dport {ports} drop; udp sport {ports} drop;"
    run("nft", f"table inet line {{ chain cut {{ {rules} }}; }}")
    yield
    run("nft", "delete table inet line")


def delete(node, bucket, keys):
    objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys)
    request = lambda: node.s3("POST", f"/{bucket}?delete", f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())
    need(eventually(lambda: (reply := request()).status == 200 and b"<Error>" not in reply.body, 90), "its deletions")


@slow
@with_control
def test_a_returning_node_keeps_its_votes_when_the_cluster_replaces_another(new_cluster, monkeypatch, control):
    """Nobody gives a command. Porto has had stand-ins, and catches up over a thin line. A node in graz is dead, and the
    cluster replaces it, which gives porto its places back. Gent is cut off at once, and a member uploads. Once
    partitions have moved, gent returns, and lyon is cut off. The long names make some partitions slow to mirror. The
    small nodes keep gent from getting stand-ins, and graz from losing its vote. In the control porto has not begun to
    catch up."""
    init, capacities = Node.init, iter(["9TB", "9TB", "9GB", "90TB", "20GB", "20GB", "90TB"])
    monkeypatch.setattr(Node, "init", lambda node, flag, _, *rest: init(node, flag, next(capacities), *rest))
    zones, tuning = (
        ("lyon", "gent", "gent", "porto", "graz", "graz", "graz"),
        'stand_in_after = "6s"\nreplace_node_after = "80s"',
    )
    cluster = new_cluster(zones=zones, delays_ms=(5, 60, 60, 240, 30, 30, 60), partitions=4096, tuning=tuning)
    lyon, gent, _, porto, graz, _, dead = cluster.nodes
    lengths = range(120, 1001, 80)
    for bucket, shards in (("missed", 1), ("notes", 64), *((f"long{length}", 1) for length in lengths)):
        done(answered(lambda: lyon.s3("PUT", f"/{bucket}", headers={"x-cobble-shards": str(shards)})))
    kill_and_await_stand_ins(porto, lyon)
    kill_and_await_stand_ins(dead, lyon)
    each(
        lambda number: done(answered(lambda: lyon.s3("PUT", f"/missed/{number}", os.urandom(16_000)))), range(2500), 100
    )
    add_setting(porto, "site_receive_mbit = 3")
    if control:
        change_setting(porto, '"6s"', '"15m"')
    porto.start()
    need(
        eventually(lambda: porto.status() if control else '"missed"' in (porto.cli("inspect", "entries") or ""), 60),
        "porto to return",
    )
    batches = [("notes", range(at, at + 500)) for at in range(0, 70_500, 500)]
    names = lambda length: [secrets.token_urlsafe(length)[:length] for _ in range(random.randrange(520, 575))]
    batches += [(f"long{length}", names(length)) for length in lengths for _ in range(2)]
    each(lambda batch: delete(lyon, *batch), batches, 8)

    saved, have_moved = {}, threading.Event()
    was_replaced = lambda: any("replacing nodes" in node.log.read_text() for node in cluster.nodes)
    layouts = lambda: {(node.dir / "meta/layout-spare").read_bytes() for node in (lyon, porto, graz)}

    def write():
        while not have_moved.wait(0.1):
            connection = lyon.begin("PUT", path := f"/notes/{os.urandom(8).hex()}", 5)
            connection.sock.settimeout(1)  # Not all partitions have a quorum yet.
            if finish(connection, b"saved").status == 200:
                saved[path] = b"saved"

    def await_next_layout(what):
        count, deadline = len(seen), time.monotonic() + 90
        while seen.update(layouts()) or len(seen) == count:
            need(time.sleep(0.02) or time.monotonic() < deadline, what)

    # No node is replaced while a site is cut off and another has stand-ins, so the cut comes just afterwards.
    need(not was_replaced(), "the deletions to end before the dead node is replaced")
    need(row_of(porto, lyon)["partitions_with_stand_ins"], "porto to be catching up")
    deadline = time.monotonic() + 120
    while not was_replaced():
        need(time.sleep(0.02) or time.monotonic() < deadline, "the cluster to replace the dead node")
    with ThreadPoolExecutor(64 + 5) as pool:
        with site_cut_off(cluster, "gent"), ExitStack() as cleanup:
            cleanup.callback(have_moved.set)
            seen = layouts()
            for at in range(0, 2500, 500):
                pool.submit(delete, lyon, "missed", range(at, at + 500))
            for _ in range(64):
                pool.submit(write)
            need(eventually(lambda: len(saved) > 500, 120), "porto to vote")
            time.sleep(4)  # A move ends 4 s after its join at the soonest.
            seen |= layouts()
            await_next_layout("those partitions to move")
        with site_cut_off(cluster, "lyon"):
            uploads = dict(saved)
            eventually(lambda: not gent.wrong_reads(dict.fromkeys(f"/notes/none{number}" for number in range(100))), 40)
            wrong = gent.wrong_reads(uploads)
            later = wrong and (time.sleep(15) or gent.wrong_reads(uploads))
    assert 404 not in wrong, f"{len(uploads)} uploads got 200, and reads of them get {wrong}, and 15 s later {later}"


@slow
@pytest.mark.parametrize(
    "size", [380, 400, 420, 440, 460, None], ids=lambda size: f"fault{size}" if size else "control"
)
def test_a_returning_node_keeps_the_writes_for_which_it_has_voted(new_cluster, size):
    """Porto has had stand-ins, and catches up over 10 Mbit/s. Gent is cut off. Graz is removed, so porto gets its
    places back in the middle of a pass, and votes for uploads. Once the first partitions have moved, gent returns, and
    lyon is cut off. Then its disk dies. It fails by chance: the size of some objects sets the timing. In the control
    porto has not begun to catch up."""
    cluster = new_cluster(
        zones=FOUR_SITES, delays_ms=(130, 160, 140, 130), partitions=4096, tuning='stand_in_after = "6s"'
    )
    lyon, gent, porto, graz = cluster.nodes
    store = lambda path, length: done(answered(lambda: lyon.s3("PUT", path, os.urandom(length))))
    for bucket, shards in (("missed", 1), ("busy", 4), ("notes", 6)):
        done(answered(lambda: porto.s3("PUT", f"/{bucket}", headers={"x-cobble-shards": str(shards)})))
    kill_and_await_stand_ins(porto, lyon)
    each(lambda number: store(f"/missed/{number}", 16_000), range(3500), 100)
    need(lyon.cli("layout", "remove", id_of(graz)), "the removal")
    add_setting(porto, "site_receive_mbit = 10")
    if not size:
        change_setting(porto, '"6s"', '"15m"')
    porto.start()
    need(
        eventually(lambda: '"missed"' in (porto.cli("inspect", "entries") or "") if size else porto.status(), 60),
        "porto to return",
    )
    each(lambda first: delete(lyon, "notes", range(first, first + 1000)), range(0, 9000, 1000), 3)
    each(lambda number: store(f"/busy/{number}", size or 400), range(4600), 150)

    saved, have_moved = {}, threading.Event()
    layouts = lambda: {(node.dir / "meta/layout-spare").read_bytes() for node in (lyon, porto, graz)}

    def write():
        while not have_moved.is_set():
            if lyon.s3("PUT", path := f"/notes/{os.urandom(8).hex()}", b"saved").status == 200:
                saved[path] = b"saved"

    with ThreadPoolExecutor(12) as pool:
        with cut_off(gent), ExitStack() as cleanup:
            cleanup.callback(have_moved.set)
            time.sleep(7)
            seen, deadline, _ = layouts(), time.monotonic() + 60, [pool.submit(write) for _ in range(12)]
            if not lyon.cli("layout", "apply", "--yes"):  # A version of the cluster's own may have come first.
                need(eventually(lambda: len(now := layouts()) == 1 and now != seen, 10), "the cluster's own version")
                seen = layouts()
                need(lyon.cli("layout", "apply", "--yes"), "a new layout")
            while len(seen := seen | layouts()) < 3:
                need(time.sleep(0.02) or time.monotonic() < deadline, "partitions to move")
        with cut_off(lyon):
            saved = dict(saved)
            eventually(lambda: set(porto.wrong_reads(dict(saved))) <= {404}, 40)
            at_first = porto.wrong_reads(dict(saved))
            kill(lyon)
    if 404 in at_first:
        lyon.wipe("meta", "blocks")
        lyon.start()
        change_setting(porto, "site_receive_mbit = 10\n", "")
        eventually(lambda: gent.status().get("safety") == "safe" and not gent.status()["moving_partitions"], 240)
    assert 404 not in at_first, (
        f"of {len(saved)} uploads {at_first}, and in the end {gent.wrong_reads(saved)}. {gent.headline()}"
    )


def narrow_the_downlink(node, mbit):
    """What other nodes send to it passes a queue of 300 ms."""
    run(*"tc qdisc add dev lo root handle 1: htb".split())
    run(*f"tc class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit quantum 1514".split())
    run(*f"tc qdisc add dev lo parent 1:1 tbf rate {mbit}mbit burst 8k latency 300ms".split())
    matches = f"match ip protocol 17 0xff match ip dport {node.port + 2} 0xffff"
    run(*f"tc filter add dev lo parent 1: protocol ip u32 {matches} flowid 1:1".split())


@slow
@with_control
@pytest.mark.parametrize("trouble", ["a_site_goes_away", "a_disk_refills"])
def test_a_node_that_returns_over_a_thin_line_takes_no_quorum_away(new_cluster, trouble, control, writers=40):
    """Porto has had stand-ins, and returns over 20 Mbit/s while members upload. Either gent is cut off just as porto
    asks for its places, or gent is refilling a new disk and no node is away. In the control porto stays off."""
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(20, 40, 30, 20), tuning='stand_in_after = "60s"')
    lyon, gent, porto, _ = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/busy", headers={"x-cobble-shards": "16"})))
    upload = lambda _=None: lyon.s3("PUT", f"/busy/{os.urandom(8).hex()}", os.urandom(16_000)).status
    notes = {f"/busy/note{number}": b"note" for number in range(30)}
    each(lambda path: done(answered(lambda: lyon.s3("PUT", path, notes[path]))), notes)
    each(upload, range(2000), 100)
    time.sleep(12)  # Until porto has them all.
    kill_and_await_stand_ins(porto, lyon)
    each(upload, range(800), 100)
    if trouble == "a_disk_refills":
        kill(gent)
        gent.wipe("meta", "blocks")
        add_setting(gent, "site_receive_mbit = 1")  # So that 24 MB take minutes.
        gent.start()
    narrow_the_downlink(porto, 20)
    control or porto.start()
    time.sleep(15)
    need(not lyon.wrong_reads(notes), "reads to succeed with the stand-ins")

    stop, uploads, failed, last = threading.Event(), [], Counter(), 0

    def keep_uploading():
        while not stop.wait(0.3):
            uploads.append(upload())

    with ThreadPoolExecutor(writers) as pool, ExitStack() as cleanup:
        cleanup.callback(stop.set)
        for _ in range(writers):
            pool.submit(keep_uploading)
        eventually(lambda: lyon.status()["moving_partitions"], 20 if control else 150)
        if trouble == "a_site_goes_away":
            cleanup.enter_context(site_cut_off(cluster, "gent"))
        began = time.monotonic()
        while (sent := round(time.monotonic() - began)) < 50:
            wrong = lyon.wrong_reads(notes)
            failed, last = failed + Counter(wrong), sent if wrong else last
            time.sleep(1)
        headline = lyon.headline()
    assert not failed, (
        f"reads got {dict(failed)}, the last after {last} s, and uploads {dict(Counter(uploads))}. {headline}"
    )


@slow
@with_control
def test_a_node_that_returns_beside_a_dead_one_is_used_again(new_cluster, control):
    """Graz is off and has stand-ins. Porto dies for good, and graz returns. Three sound sites run, so all must get
    three copies. Then gent is lost. In the control graz has its places back just before porto dies."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='stand_in_after = "6s"')
    lyon, gent, porto, graz = cluster.nodes
    objects = lyon.store("note", 200, 1000)
    kill(graz)
    await_stand_ins(graz, lyon)
    if control:
        graz.start()
        is_back = lambda: not row_of(graz, lyon)["partitions_with_stand_ins"] and not lyon.status()["moving_partitions"]
        need(eventually(is_back, 60), "graz to return")
    kill(porto)
    time.sleep(5)
    control or graz.start()
    eventually(lambda: lyon.status()["partitions"]["whole"] == 16 and not lyon.status()["moving_partitions"], 75)
    stand_ins = {node.zone: row_of(node, lyon)["partitions_with_stand_ins"] for node in (porto, graz)}
    partitions = lyon.status()["partitions"]
    kill(gent)
    time.sleep(5)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"reads got {wrong}. Before, partitions were {partitions}, with stand-ins for {stand_ins}"


@slow
@with_control
def test_a_node_that_restarts_amid_its_return_copies_only_what_it_missed(new_cluster, control):
    """Graz has missed nothing. It is restarted just after it has asked for its places, but not in the control."""
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(10, 10, 10, 100), tuning='stand_in_after = "10s"')
    lyon, _, _, graz = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "16"})))
    each(lambda at: done(answered(lambda: lyon.s3("PUT", f"/notes/{at}", os.urandom(16_000)))), range(1500), 64)
    time.sleep(12)
    kill(graz)
    await_stand_ins(graz, lyon)
    before, deadline = cluster.traffic()[0], time.monotonic() + 40
    graz.start()
    while row_of(graz, lyon)["partitions_with_stand_ins"]:
        need(time.sleep(0.02) or time.monotonic() < deadline, "graz to ask for its places")
    if not control:
        kill(graz)
        graz.start()
    need(eventually(lambda: not lyon.status()["moving_partitions"], 70), "graz to return")
    assert (sent := (cluster.traffic()[0] - before) // MB) < 6, f"{sent} MB were sent"
