"""Requests whose clients have left, or whose rights have ended, by the time that they are committed."""

import json
import os
import random
import socket
import ssl
import subprocess
import threading
import time

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from support.harness import STRANGER, eventually, finish, need, slow
from support.machine import restarted_on_a_machine
from support.raw_requests import connect, done, frozen, status_of, upload_of, wire
from support.steps import EVENLY_APART, MB, add_setting, iam, run


def tags(value):
    return f"<Tagging><TagSet><Tag><Key>a</Key><Value>{value}</Value></Tag></TagSet></Tagging>".encode()


def form(key):
    fields = {'name="key"': key, 'name="file"; filename="a"': "first"}
    parts = (f"--edge\r\nContent-Disposition: form-data; {name}\r\n\r\n{value}\r\n" for name, value in fields.items())
    return ("".join(parts) + "--edge--\r\n").encode(), {"Content-Type": "multipart/form-data; boundary=edge"}


@pytest.mark.parametrize("is_versioned", [False, True])
def test_no_kind_of_change_is_made_once_its_client_has_hung_up(new_cluster, is_versioned):
    """The client only shuts its own half, so that it can tell when the node has dealt with the request."""
    lyon, gent, _ = new_cluster().nodes
    if is_versioned:
        done(gent, "PUT", "/photos?versioning", b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
    done(gent, "PUT", "/photos?acl", b"", {"x-amz-acl": "public-read-write"})
    done(gent, "PUT", "/photos/k", b"second")
    done(gent, "PUT", "/photos/source", b"first")
    done(gent, "PUT", "/empty")
    upload, completion = upload_of(gent, "/photos/k")
    need(eventually(lambda: lyon.s3("GET", "/photos", key=STRANGER).status == 200, 30), "lyon to know the bucket")
    requests = {
        "put": ("PUT", "/photos/k", b"first"),
        "put of one block": ("PUT", "/photos/k", bytes(20_000)),
        "conditional put": ("PUT", "/photos/k", b"first", {"If-Match": "*"}),
        "delete": ("DELETE", "/photos/k"),
        "batch": ("POST", "/photos?delete", b"<Delete><Object><Key>k</Key></Object></Delete>"),
        "tags": ("PUT", "/photos/k?tagging", tags("first")),
        "copy": ("PUT", "/photos/k", b"", {"x-amz-copy-source": "photos/source"}),
        "copy onto itself": ("PUT", "/photos/k", b"", {"x-amz-copy-source": "photos/k", "x-amz-tagging-directive": "REPLACE", "x-amz-tagging": "a=b"}),
        "part": ("PUT", f"{upload}&partNumber=1", b"another part"),
        "completion": ("POST", upload, completion),
        "abort": ("DELETE", upload),
        "form": ("POST", "/photos", *form("k")),
        "settings": ("PUT", "/photos?tagging", tags("first")),
        "new bucket": ("PUT", "/another"),
        "end of a bucket": ("DELETE", "/empty"),
    }  # fmt: skip
    paths = ["/", "/photos?versions", "/photos/k", "/photos/k?tagging", upload]
    state = lambda: [done(gent, "GET", path) for path in paths] + [gent.s3("GET", "/photos?tagging").status]
    before, connections = state(), {}
    with frozen(lyon):
        for name, request in requests.items():
            connections[name] = connect(lyon)
            connections[name].sendall(wire(lyon, *request))
            connections[name].shutdown(socket.SHUT_WR)
    assert {name: status_of(it) for name, it in connections.items()} == dict.fromkeys(requests, 503)
    assert state() == before


@pytest.mark.parametrize("hangs_up", [True, False])
def test_the_same_holds_over_tls_and_for_iam(lyon, tmp_path, hangs_up):
    chain, key = tmp_path / "chain.pem", tmp_path / "key.pem"
    subject = ["-subj", "/CN=lyon", "-addext", "subjectAltName=IP:127.0.0.1"]
    run("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", key, "-out", chain, *subject)
    with (lyon.dir / "cobble.toml").open("a") as settings:
        print(f'\n[[s3.certificates]]\nchain = "{chain}"\nkey = "{key}"', file=settings)
    lyon.restart()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    requests = [wire(lyon, "PUT", "/photos/k", b"first"), wire(lyon, "POST", "/", b"Action=CreateAccessKey", service="iam")]
    connections = [context.wrap_socket(connect(lyon)) for _ in requests]
    with frozen(lyon):
        for connection, request in zip(connections, requests):
            connection.sendall(request)
            if hangs_up:
                socket.socket.shutdown(connection, socket.SHUT_WR)  # Its own method would also end the decryption.
    assert [status_of(connection) for connection in connections] == [503 if hangs_up else 200] * 2
    assert lyon.s3("GET", "/photos/k").status == (404 if hangs_up else 200)
    assert iam(lyon, lyon.cluster.key, "ListAccessKeys").body.count(b"<member>") == (1 if hangs_up else 2)


def test_an_old_request_replaces_a_newer_write_only_if_its_client_is_known_to_wait(new_cluster):
    """Each waits in a frozen node, or is held back on its way. No end of a connection gets through."""
    lyon, gent, _ = new_cluster().nodes
    names = ["vanished", "waiting", "late", "late and alone"]
    connections = {name: connect(lyon) for name in names}
    paths = {name: "/photos/" + name.replace(" ", "-") for name in names}
    for connection in connections.values():
        connection.sendall(wire(lyon, "HEAD", "/photos"))
        need(b" 200 " in connection.recv(65536), "the connection to be accepted")
    began, requests = time.monotonic(), {name: wire(lyon, "PUT", paths[name], b"first") for name in names}
    with frozen(lyon):
        for name in names[:2]:
            connections[name].sendall(requests[name])
        for name in names[:3]:
            need(eventually(lambda: gent.s3("PUT", paths[name], b"second").status == 200, 30), "a newer write")
        port = connections["vanished"].getsockname()[1]
        rules = f"type filter hook input priority 0; tcp sport {port} drop; tcp dport {port} drop;"
        subprocess.run(["nft", f"table inet line {{ chain cut {{ {rules} }}; }}"], check=True)
        time.sleep(12)
    waiting = status_of(connections["waiting"])
    assert waiting == 200 or time.monotonic() > began + 29, f"{waiting}, and the exit code is {lyon.process.poll()}"
    time.sleep(max(0, began + 33 - time.monotonic()))
    for name in names[2:]:
        connections[name].sendall(requests[name])
    assert [status_of(connections[name]) for name in names[2:]] == [503, 200]
    held = [gent.s3("GET", paths[name]).body for name in names]
    assert held == [b"second", b"first" if waiting == 200 else b"second", b"second", b"first"]


@pytest.mark.parametrize("minutes", [-14, 14])
def test_a_client_whose_clock_is_off_replaces_what_was_just_written(lyon, minutes):
    for body in (b"one", b"two"):
        done(lyon, "PUT", "/photos/k", b"other")
        with connect(lyon) as connection:
            connection.sendall(wire(lyon, "PUT", "/photos/k", body, clock=60 * minutes))
            assert status_of(connection) == 200
        assert lyon.s3("GET", "/photos/k").body == body


@pytest.mark.parametrize("ending", ["policy", "acl", "block", "account", "bucket", "control"])
def test_an_upload_does_not_outlast_its_right(lyon, ending):
    """The node has judged the request by the time that it asks for the body."""
    done(lyon, "PUT", "/photos?acl", b"", {"x-amz-acl": "public-read-write"})
    headers = {"Expect": "100-continue"} | ({"x-amz-acl": "public-read"} if ending == "block" else {})
    upload = lyon.begin("PUT", "/photos/k", 4, headers, key=STRANGER if ending == "acl" else None)
    need(upload.sock.recv(100).startswith(b"HTTP/1.1 100"), "to be asked for the body")
    deny = {"Effect": "Deny", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::photos/*"}
    block = b"<PublicAccessBlockConfiguration><BlockPublicAcls>true</BlockPublicAcls></PublicAccessBlockConfiguration>"
    if ending in ("account", "bucket"):
        need(lyon.cli(ending, "suspend", "photos", *["--reason", "a test"] * (ending == "bucket")), "a suspension")
    else:
        change = {
            "policy": ("/photos?policy", json.dumps({"Statement": deny}).encode()),
            "block": ("/photos?publicAccessBlock", block),
        }
        done(lyon, "PUT", *change.get(ending, ("/photos?acl", b"", {"x-amz-acl": "private"})))
    assert finish(upload, b"body").status == (200 if ending == "control" else 403)
    if ending in ("account", "bucket"):
        need(lyon.cli(ending, "restore", "photos"), "the suspension to end")
    assert lyon.s3("GET", "/photos/k").status == (200 if ending == "control" else 404)


@pytest.mark.parametrize("by", ["acl", "policy"])
def test_nobody_gives_himself_a_right_back_while_it_is_taken_away(new_cluster, by):
    """Mallory keeps putting what gives her the right to put it, so some of her requests are always under way."""
    cluster = new_cluster(delays_ms=EVENLY_APART)
    lyon, mallory, has_ended = cluster.nodes[0], cluster.new_member("mallory"), threading.Event()
    allow = {"Effect": "Allow", "Principal": {"AWS": mallory.access_key}, "Action": "s3:*", "Resource": "arn:aws:s3:::photos"}
    grant, revocation = {
        "acl": (("PUT", "/photos?acl", b"", {"x-amz-grant-full-control": f"id={mallory.access_key}"}), ("PUT", "/photos?acl", b"", {"x-amz-acl": "private"})),
        "policy": (("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()), ("DELETE", "/photos?policy")),
    }[by]  # fmt: skip

    def insist(statuses):
        while not has_ended.wait(random.random() / 4):
            statuses.append(lyon.s3(*grant, key=mallory).status)

    for _ in range(4):
        need(eventually(lambda: lyon.s3(*grant).status in (200, 204), 60), "a grant")
        has_ended.clear()
        statuses = []
        threads = [threading.Thread(target=insist, args=[statuses]) for _ in range(12)]
        try:
            for thread in threads:
                thread.start()
            need(eventually(lambda: sum(200 <= status < 300 for status in statuses) > 12, 60), "Mallory to have the right")
            need(eventually(lambda: lyon.s3(*revocation).status in (200, 204), 60), "a revocation")
        finally:
            has_ended.set()
            for thread in threads:
                thread.join()
        assert lyon.s3(*grant, key=mallory).status not in (200, 204)


def test_an_upload_outlasts_its_presigned_url(lyon):
    request = AWSRequest("PUT", f"http://127.0.0.1:{lyon.port}/photos/k")
    S3SigV4QueryAuth(lyon.cluster.key, "s3", "us-east-1", expires=10).add_auth(request)
    path = request.url.split(str(lyon.port), 1)[1]
    upload = lyon.begin("PUT", path, 4, {"Expect": "100-continue"}, key=STRANGER)
    need(upload.sock.recv(100).startswith(b"HTTP/1.1 100"), "to be asked for the body")
    time.sleep(11)
    assert lyon.s3("PUT", path, key=STRANGER).status == 403
    assert finish(upload, b"body").status == 200


@slow
def test_an_upload_on_a_slow_line_wins_if_its_client_waits(new_cluster):
    """Its last blocks leave over half a minute after its last byte has come."""
    lyon, gent, _ = new_cluster().nodes
    add_setting(lyon, "site_send_mbit = 2")
    lyon.restart()
    body = os.urandom(9 * MB)
    upload = lyon.begin("PUT", "/photos/film", len(body))
    upload.sock.settimeout(300)
    upload.send(body)
    done(gent, "PUT", "/photos/film", b"between")
    assert finish(upload, b"").status == 200
    assert gent.s3("GET", "/photos/film").body == body


def test_a_clock_that_is_set_ahead_makes_no_request_overdue(lyon):
    machine = restarted_on_a_machine(lyon)
    done(lyon, "PUT", "/photos/note", b"before")
    upload = lyon.begin("PUT", "/photos/note", 5)
    time.sleep(1)
    machine.shift_clock(120)
    assert (reply := finish(upload, b"after")).status == 200, reply
