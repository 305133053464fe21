"""What one member or a few strangers can take from everybody else. Any hostile request may be refused."""

import json
import os
import socket
import struct
import threading
import time
from collections import Counter, deque
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection

import pytest
from botocore.auth import S3SigV4Auth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from support.harness import STRANGER, each, finish, need, with_control
from support.steps import PUBLIC, iam, timed


@with_control
def test_one_members_policy_and_batch_deletions_do_not_stop_other_members(new_cluster, control):
    """A member sends eight batch deletions of 70 kB to each of two nodes. Her bucket's policy is within the limits, and
    in the control she has none. Another member reads through the third node all the while."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    mallory, (path,) = cluster.new_member("mallory"), lyon.store("wedding", 1, 100)
    condition = {"StringLike": {"aws:Referer": "*" + "a" * 508 + "b"}}
    deny = {"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "*", "Condition": condition}
    if not control:
        lyon.s3("PUT", "/mallory?policy", json.dumps({"Statement": deny}).encode(), key=mallory)
    targets = (f"<Object><Key>{n}</Key><VersionId>null</VersionId><Size>1</Size></Object>" for n in range(1000))
    batch = f"<Delete>{''.join(targets)}</Delete>".encode()

    def delete(node):
        return node.s3("POST", "/mallory?delete", batch, {"Referer": "a" * 1024}, mallory)

    attack = threading.Thread(target=each, args=(delete, [gent, porto] * 8))
    attack.start()
    reads = []
    while attack.is_alive():
        reads.append(timed(lambda: lyon.s3("GET", path).status))
        time.sleep(0.1)
    statuses, slowest = Counter(status for status, _ in reads), max(seconds for _, seconds in reads)
    assert set(statuses) == {200} and slowest < 2, f"the other's reads got {dict(statuses)}, and took up to {slowest} s"


def test_a_website_whose_index_is_longer_than_a_key_looks_for_no_such_object(lyon):
    """A policy would be matched against all of that name, for each visitor."""
    site = f"<WebsiteConfiguration><IndexDocument><Suffix>{'a' * 20_000}</Suffix></IndexDocument></WebsiteConfiguration>"
    need(lyon.s3("PUT", "/photos?website", site.encode()).status == 200, "a website")
    need(lyon.cli("bucket", "domain", "photos", "www.ada.example"), "its domain")
    with closing(HTTPConnection("127.0.0.1", lyon.port, timeout=20)) as visit:
        visit.request("GET", "/", headers={"Host": "www.ada.example"})
        assert visit.getresponse().status == 404, "a stranger who may read nothing gets 403 for an object that was sought"


@pytest.mark.parametrize("addresses", [40, 1], ids=["fault", "control"])
def test_strangers_at_a_few_addresses_do_not_close_a_members_new_connections(lyon, addresses):
    """They open 5,000 idle connections a second, from each address in turn. A member's first request follows its
    connection after 0.9 s, as after a TLS handshake over a round trip of 300 ms. The control has one address."""
    (path,), stop, opened = lyon.store("wedding", 1, 100), threading.Event(), deque()

    def churn():
        began = time.monotonic()
        for number in range(60_000):
            if stop.wait(max(0, began + number / 5000 - time.monotonic())):
                break
            opened.append(idle := socket.socket())
            idle.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            idle.bind((f"127.0.1.{number % addresses + 1}", 0))
            idle.connect(("127.0.0.1", lyon.port))
            if len(opened) > 2400:
                opened.popleft().close()

    def read_from_afar(_):
        request = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}{path}")
        S3SigV4Auth(lyon.cluster.key, "s3", "us-east-1").add_auth(request)
        (connection := HTTPConnection("127.0.0.1", lyon.port, timeout=20)).connect()
        time.sleep(0.9)
        with suppress(OSError):
            connection.request("GET", path, headers=dict(request.headers))
        return finish(connection, b"").status

    (flood := threading.Thread(target=churn)).start()
    time.sleep(2)
    statuses = each(read_from_afar, range(5), threads=1)
    stop.set()
    flood.join()
    each(socket.socket.close, opened)
    assert statuses == [200] * 5, f"the member's reads got {statuses}, where 0 is a closed connection"


@pytest.mark.parametrize("addresses", [14, 1], ids=["fault", "control"])
def test_a_few_strangers_leave_room_for_visitors_and_for_members_calls_to_iam(lyon, addresses):
    """Each address in turn begins requests and sends no body, half as many as the one before. The control has one."""
    need(lyon.s3("PUT", "/photos/page", b"hello", PUBLIC).status == 200, "a public object")
    form = {"Content-Type": "multipart/form-data; boundary=x", "Content-Length": 999}
    to_iam = {"Authorization": "/iam/aws4_request", "Content-Length": 999}
    with ExitStack() as held:
        for number in range(addresses):
            for headers in [form] * (700 >> number) + [to_iam] * 4:
                connection = HTTPConnection("127.0.0.1", lyon.port, source_address=(f"127.0.1.{number + 1}", 0))
                held.enter_context(closing(connection)).request("POST", "/photos", headers=headers)
                time.sleep(0.002)
            time.sleep(0.3)
        time.sleep(3)
        visit, call = lyon.s3("GET", "/photos/page", key=STRANGER), iam(lyon, lyon.cluster.key, "ListAccessKeys")
    assert (visit.status, call.status) == (200, 200), f"a visitor got {visit.status}, a member's call {call.status}"


@with_control
def test_whoever_is_sent_a_link_cannot_stop_its_owners_transfers(lyon, control):
    """A stranger opens a presigned link to a film 140 times, and reads nothing. In the control the film is public, and
    the link has no signature."""
    need(lyon.s3("PUT", "/photos/film", os.urandom(3 << 20), PUBLIC).status == 200, "an object")
    link = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}/photos/film")
    if not control:
        S3SigV4QueryAuth(lyon.cluster.key, "s3", "us-east-1").add_auth(link)
    head = f"GET /{link.url.split('/', 3)[3]} HTTP/1.1\r\nHost: 127.0.0.1:{lyon.port}\r\n\r\n".encode()
    with ExitStack() as held:
        for _ in range(140):
            deaf = held.enter_context(socket.socket())
            deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            deaf.bind(("127.0.0.2", 0))
            deaf.connect(("127.0.0.1", lyon.port))
            deaf.sendall(head)
            time.sleep(0.02)
        time.sleep(5)
        upload, download = lyon.s3("PUT", "/photos/backup", os.urandom(3 << 20)), lyon.s3("GET", "/photos/film")
    assert (upload.status, download.status) == (200, 200), f"owner's PUT: {upload.status}, GET: {download.status}"


@with_control
def test_a_stranger_cannot_fill_the_log(lyon, control):
    """50 unsigned requests in 5 s have a parameter that is not supported. Its name has 60 kB, or in the control 1."""
    before = lyon.log.stat().st_size
    for _ in range(50):
        lyon.s3("PUT", "/nosuch/k?" + "'" * (1 if control else 60_000), key=STRANGER)
        time.sleep(0.1)
    grown = lyon.log.stat().st_size - before
    assert grown < 100_000, f"the log grew by {grown / 1e6:.1f} MB"


@with_control
def test_a_members_former_policies_do_not_stay_in_memory(new_cluster, control):
    """One bucket gets a policy of 20 kB 150 times, with a read after each. In the control it is always the same one."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    (path,), before = lyon.store("wedding", 1, 100), lyon.memory_mib()
    condition = {"StringLike": {"aws:Referer": ["a"] * 5000}}
    deny = {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "*", "Condition": condition}
    for number in range(150):
        policy = json.dumps({"Id": str(0 if control else number), "Statement": deny}, separators=",:")
        cluster.nodes[number % 3].s3("PUT", "/photos?policy", policy.encode())
        lyon.s3("GET", path)
    grown = lyon.memory_mib() - before
    assert grown < 32, f"lyon grew by {grown} MiB"


@pytest.mark.parametrize(
    "host", ["www.ada.example", "s3.example.org", "www.mallory.example"], ids=["members", "clusters", "control"]
)
def test_a_host_that_is_in_use_is_not_given_to_another_member(lyon, host):
    """A member asks an operator to serve her website at another member's host, or at the cluster's S3 address."""
    lyon.cluster.new_member("mallory")
    need(lyon.cli("settings", "set", "s3_domains=s3.example.org"), "an S3 domain")
    need(lyon.cli("bucket", "domain", "photos", "www.ada.example"), "the first member's domain")
    said = lyon.cli("bucket", "domain", "mallory", host)
    assert bool(said) == (host == "www.mallory.example"), f"the command said: {said}"
