"""What a slow judgement, a count of connections and a host name must not cost others."""

import base64
import hashlib
import json
import socket
import threading
import time
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection

from support import harness
import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from support.harness import Node, each, eventually, finish, need, with_control
from support.steps import EVENLY_APART, PUBLIC, outcome, texts, timed

COSTLY = {"Effect": "Deny", "Principal": "*", "Action": "s3:*", "Resource": "*",
          "Condition": {"StringLike": {"aws:Referer": "*" + "a" * 508 + "b"}}}


def tag(node, bucket, value, key=None):
    body = f"<Tagging><TagSet><Tag><Key>a</Key><Value>{value}</Value></Tag></TagSet></Tagging>"
    return node.s3("PUT", f"/{bucket}?tagging", body.encode(), key=key).status


def batch_of(keys):
    return ("<Delete>" + "".join(f"<Object><Key>{k}</Key></Object>" for k in keys) + "</Delete>").encode()


@with_control
def test_a_batch_that_waits_for_its_policy_does_not_outlast_its_key(lyon, control):
    """A thief gives the bucket a costly policy, sends one batch deletion, and changes the bucket's tags, so that the batch is
    judged again at its commit. The key ends during that second judgement, or in the control during the first."""
    gent, objects = lyon.cluster.nodes[1], lyon.store("w", 1000, 10)
    need(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": COSTLY}).encode()).status == 204, "a policy")
    time.sleep(2)
    batch = batch_of(f"w{n}" for n in range(1000))
    headers = {"Referer": "b" * 1024, "Content-MD5": base64.b64encode(hashlib.md5(batch).digest()).decode()}
    (held := lyon.begin("POST", "/photos?delete", len(batch), headers)).sock.settimeout(60)
    held.send(batch)
    time.sleep(1)
    need(tag(gent, "photos", 1) == 200, "tags")
    time.sleep(2 if control else 12)
    (new,) = json.loads(need(lyon.cli("key", "rotate", "--account", "photos", "--json"), "a rotation"))
    need(lyon.s3("GET", "/photos/w0").status == 403, "the stolen key to be refused")
    lyon.cluster.key = Credentials(new["access_key_id"], new["secret_access_key"])
    before = set(texts(gent.s3("GET", "/photos?list-type=2"), "Key"))
    reply, seconds = timed(lambda: finish(held, b""))
    lost = before - set(texts(gent.s3("GET", "/photos?list-type=2"), "Key"))
    assert not lost, f"{seconds} s after its key had ended, the batch got {reply.status}, and had deleted {len(lost)} of {len(before)} objects"


@with_control
def test_a_batch_under_an_ordinary_policy_succeeds_while_the_buckets_tags_change(new_cluster, control):
    """In the control another bucket's tags change."""
    cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon, gent, _ = cluster.nodes
    need(lyon.s3("PUT", "/other").status == 200, "a bucket")
    allow = [{"Sid": f"Public{n}", "Effect": "Allow", "Principal": "*", "Action": ["s3:GetObject"], "Resource": f"arn:aws:s3:::photos/public{n}/*"} for n in range(5)]
    need(lyon.s3("PUT", "/photos?policy", json.dumps({"Version": "2012-10-17", "Statement": allow}, indent=2).encode()).status == 204, "a policy")
    out = []
    for n in range(6):
        (t := threading.Thread(target=lambda: [tag(gent, "other" if control else "photos", f"{n}-{i}") for i in range(3)])).start()
        time.sleep(0.15 + n * .04)
        r, s = timed(lambda: lyon.s3("POST", "/photos?delete", batch_of(f"k{n}-{i}" for i in range(1000))))
        out.append((outcome(r), s))
        t.join()
        time.sleep(1)
    assert {status for status, _ in out} == {200}, f"the batches got {out}"


@with_control
def test_idle_strangers_do_not_close_the_new_connections_of_an_address_that_has_visited(lyon, control):
    """A member's home has fetched a public page 100 times, each on a connection of its own; in the control another home has.
    50 addresses then hold 45 idle connections each. Ten more arrive each second."""
    need(lyon.s3("PUT", "/photos/page", b"hello", PUBLIC).status == 200, "a public object")
    def connect(address):
        return socket.create_connection(("127.0.0.1", lyon.port), source_address=(address, 0))
    for _ in range(100):
        with closing(HTTPConnection("127.0.0.1", lyon.port, source_address=("127.0.2.2" if control else "127.0.2.1", 0))) as visit:
            visit.request("GET", "/photos/page")
            need(visit.getresponse().read() == b"hello", "a visit")
    with ExitStack() as held:
        for number in range(2250):
            held.enter_context(connect(f"127.0.1.{number % 50 + 1}"))
            time.sleep(0.001)
        time.sleep(1)
        def read_from_afar(number):
            request = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}/photos/page")
            S3SigV4Auth(lyon.cluster.key, "s3", "us-east-1").add_auth(request)
            (connection := HTTPConnection("127.0.0.1", lyon.port, timeout=20, source_address=("127.0.2.1", 0))).connect()
            for step in range(3):
                time.sleep(0.1)
                held.enter_context(connect(f"127.0.1.{3 * number + step + 1}"))
            with suppress(OSError):
                connection.request("GET", "/photos/page", headers=dict(request.headers))
            return finish(connection, b"").status
        statuses = each(read_from_afar, range(10), threads=1)
    assert statuses == [200] * 10, f"the member's reads got {statuses}, where 0 is a closed connection"


@pytest.mark.parametrize("zones", [("Åre", "Øre", "sofia"), ("Åre", "ruse", "sofia")], ids=["fault", "control"])
def test_a_sites_setting_holds_under_its_name(named_cluster, zones):
    cluster = named_cluster(zones=zones)
    first = cluster.nodes[0]
    def answers():
        return set().union(*(node.look_up("s3.example.org")[1] for node in cluster.nodes * 3))
    eventually(lambda: first.address in answers(), 15)
    if first.cli("settings", "set", "site.Åre.line_mbit=0"):
        assert eventually(lambda: first.address not in answers(), 15), f"a site that is never to be offered is among {answers()}"


def test_a_501_is_logged_under_its_request_id(lyon):
    c = lyon.begin("PUT", "/photos/k?append", 0)
    (r := c.getresponse()).read()
    need(r.status == 501, "a 501")
    assert eventually(lambda: r.headers["x-amz-request-id"] in lyon.log.read_text(), 10)


@with_control
def test_the_host_that_a_node_advertises_is_not_given_to_a_member(new_cluster, monkeypatch, control):
    class Named(Node):
        def init(self, *flags):
            return super().init("--advertise", f"{self.zone}.dyn.example.net:{self.port + 2}", "--advertise", f"127.0.0.1:{self.port + 2}", *flags)
    monkeypatch.setattr(harness, "Node", Named)
    lyon = new_cluster().nodes[0]
    mallory, (path,) = lyon.cluster.new_member("mallory"), lyon.store("wedding", 1, 100)
    site = "<WebsiteConfiguration><RedirectAllRequestsTo><HostName>evil.example</HostName></RedirectAllRequestsTo></WebsiteConfiguration>"
    need(lyon.s3("PUT", "/mallory?website", site.encode(), key=mallory).status == 200, "a website")
    lyon.cli("bucket", "domain", "mallory", "www.mallory.example" if control else "lyon.dyn.example.net")
    host = {"Host": f"lyon.dyn.example.net:{lyon.port}"}
    got = lyon.s3("GET", path, headers=host).status, lyon.s3("PUT", path, b"x", host).status
    assert got == (200, 200), f"another member's GET and PUT got {got}"
