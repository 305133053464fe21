"""Writes that a frozen node held, whose clients still wait, and whose keys nobody else has written."""

import os
import re
import signal
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from itertools import count

import pytest
from support.harness import Node, eventually, finish, known_issue, need, slow, with_control
from support.steps import EVENLY_APART, cut_off, outcome, put


def put_across_a_freeze(lyon, seconds, then=0):
    """The gateway stands still in the middle of the body. With `then`, one more byte follows that much later."""
    (connection := lyon.begin("PUT", "/photos/new", 3 if then else 2)).sock.settimeout(90)
    connection.send(b"a")
    time.sleep(1)
    lyon.process.send_signal(signal.SIGSTOP)
    connection.send(b"b")
    time.sleep(seconds)
    lyon.process.send_signal(signal.SIGCONT)
    time.sleep(then)
    status = finish(connection, b"c" if then else b"").status
    assert status == 200, f"the PUT got {status}"


@slow
def test_a_freeze_of_its_gateway_is_not_held_against_a_body(lyon):
    put_across_a_freeze(lyon, 35)


@slow
@known_issue(59, "the PUT got 503")
@with_control
def test_a_write_that_nobody_overtook_survives_a_freeze_of_its_gateway(new_cluster, control):
    """Tombstones are purged within seconds here, so a key without an entry may have been written. The gateway stands
    still for 35 s, or in the control for 5. The body ends once the watermarks have risen again."""
    put_across_a_freeze(new_cluster(tuning='collection_delay = "5s"').nodes[0], 5 if control else 35, then=20)


@slow
@known_issue(59, "the PUT got 503")
@with_control
def test_so_does_one_whose_key_was_written_just_before(lyon, control):
    """In the control that was 4 s before."""

    def write_promptly():
        began = time.monotonic()
        put(lyon, "/photos/new", b"older")
        return time.monotonic() - began < 0.5

    need(eventually(write_promptly, 120), "a write whose stamp is still new when it is answered")
    time.sleep(4 * control)
    put_across_a_freeze(lyon, 35)


@slow
def test_a_load_of_new_keys_survives_long_freezes_of_its_gateway(new_cluster):
    lyon = new_cluster(delays_ms=EVENLY_APART).nodes[0]
    time.sleep(10)  # The making of the bucket is not to matter.
    is_over = False

    def client(number):
        size, found = (10, 10, 70_000, 1_200_000)[number % 4], Counter()
        for turn in count():
            (connection := lyon.begin("PUT", f"/photos/{number}-{turn}", size)).sock.settimeout(120)
            reply = finish(connection, os.urandom(size))
            if reply.status != 200:
                found[size, reply.status, *re.findall(rb"<Message>([^<]*)", reply.body)] += 1
            if is_over:
                return found

    with ThreadPoolExecutor(40) as pool:
        clients = pool.map(client, range(40))
        for _ in range(2):
            time.sleep(2)
            lyon.process.send_signal(signal.SIGSTOP)
            time.sleep(40)
            lyon.process.send_signal(signal.SIGCONT)
            time.sleep(2)
        is_over = True
    failed = sum(clients, Counter())
    assert not failed, f"the writes got {dict(failed)}"


@slow
@pytest.mark.parametrize("case", ["fault", "control_no_cut", "control_default_delay"])
def test_an_upload_that_has_expired_blames_no_site(new_cluster, case):
    """Lyon stands still amid an upload until the others have freed its blocks, and wakes while porto is cut off."""
    tuning = "" if case == "control_default_delay" else 'collection_delay = "2s"'
    cluster = new_cluster(tuning=tuning)
    porto = cluster.nodes[2]
    gateway = Node(cluster, "graz")
    need(gateway.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    with (gateway.dir / "cobble.toml").open("a") as settings:
        print(f"\n[tuning]\n{tuning}", file=settings)
    gateway.start()
    need(eventually(lambda: gateway.s3("PUT", "/photos/first", b"x").status == 200, 60), "a gateway")
    body = os.urandom(3_000_000)
    upload = gateway.begin("PUT", "/photos/film", len(body))
    upload.sock.settimeout(60)
    upload.send(body[:-1])
    time.sleep(1)
    gateway.process.send_signal(signal.SIGSTOP)
    time.sleep(45)
    with cut_off(porto) if case != "control_no_cut" else nullcontext():
        gateway.process.send_signal(signal.SIGCONT)
        answer = outcome(finish(upload, body[-1:]))
        need(gateway.s3("PUT", "/photos/next", body).status == 200, "a quorum")
    assert "no quorum" not in str(answer), f"it got: {answer}"
