"""Visitors who stall or are slow, and what a shared link shows them."""

import json
import os
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import ExitStack, closing, suppress
from http.client import HTTPConnection

from botocore.credentials import Credentials
from support.harness import STRANGER, need, slow, with_control
from support.iam_calls import call, fields, key_in, presigned
from support.steps import MB, PUBLIC, done
from support.visitors import give_certificate, shared_film


def stall_downloads(held, node, path):
    """From one address, it begins downloads until the node refuses one, and reads none. Returns how many it holds."""
    request = f"GET {path} HTTP/1.1\r\nHost: 127.0.0.1:{node.port}\r\n\r\n".encode()
    for number in range(300):
        connection = held.enter_context(socket.socket())
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        connection.bind(("127.0.0.3", 0))
        connection.settimeout(20)
        connection.connect(("127.0.0.1", node.port))
        connection.sendall(request)
        if connection.recv(12) != b"HTTP/1.1 200":
            break
    return number


@with_control
def test_a_visitor_with_links_of_ten_members_takes_no_room_from_the_others(lyon, control):
    """Each link is to one file. He stalls downloads of them, from one address. In the control the files are public
    instead."""
    own, buckets = lyon.store("holiday", 3, 3 * MB), [f"other{number}" for number in range(10)]
    films = [shared_film(lyon, bucket, lyon.cluster.new_member(bucket), control) for bucket in buckets]
    with ExitStack() as held:
        stalled = [stall_downloads(held, lyon, film) for film in films]
        need(sum(stalled) > 10, "stalled downloads")
        reads, write = lyon.wrong_reads(own), lyon.s3("PUT", "/photos/new", bytes(3 * MB)).status
    assert (reads, write) == ({}, 200), f"he holds {stalled}; another member's failed GETs: {reads}; her PUT: {write}"


@slow
@with_control
def test_the_holder_of_a_shared_link_takes_none_of_the_members_room(lyon, control):
    """He stalls downloads of the one file that was shared with him. The member then downloads other files as her page
    does. In the control his link is another member's."""
    own, key = lyon.store("holiday", 5, 3 * MB), lyon.cluster.key
    film = shared_film(lyon, "other", lyon.cluster.new_member("other")) if control else shared_film(lyon, "photos", key)
    day = time.strftime("%F", time.gmtime(time.time() + 36 * 3600))
    page = key_in(call(lyon, key, "CreateAccessKey", UserName=f"name=members-page,until={day}"))
    with ExitStack() as held:
        need(stalled := stall_downloads(held, lyon, film), "stalled downloads")
        urls = [presigned(lyon, signer, path) for signer in (page, key) for path in own]
        statuses = [lyon.s3("GET", url, key=STRANGER).status for url in urls]
    assert set(statuses) == {200}, f"he holds {stalled} downloads, and those of her page get {statuses}"


def test_a_presigned_url_need_not_wait_for_the_holder_of_a_link_to_give_way(lyon):
    """They share an address, as behind a proxy, so his stalled downloads keep their room for 8 s."""
    [path], key = lyon.store("holiday", 1, 3 * MB), lyon.cluster.key
    with ExitStack() as held:
        need(stalled := stall_downloads(held, lyon, shared_film(lyon, "photos", key)), "stalled downloads")
        hers = held.enter_context(closing(HTTPConnection("127.0.0.1", lyon.port, 60, ("127.0.0.3", 0))))
        hers.request("GET", presigned(lyon, key, path))
        status = hers.getresponse().status
    assert status == 200, f"he holds {stalled} downloads, and her URL gets {status}"


@slow
@with_control
def test_stalled_downloads_leave_room_for_other_visitors(lyon, control):
    """Up to 60 visitors each begin six downloads of a public film, and read no more. In the control there are five."""
    done(lyon.s3("PUT", "/photos/film", os.urandom(30 * MB), PUBLIC))
    done(lyon.s3("PUT", "/photos/photo", os.urandom(3 * MB), PUBLIC))
    done(lyon.s3("PUT", "/photos/page", b"hello", PUBLIC))
    visit = lambda name: lyon.s3("GET", f"/photos/{name}", key=STRANGER).status
    request = f"GET /photos/film HTTP/1.1\r\nHost: 127.0.0.1:{lyon.port}\r\n\r\n".encode()
    with ExitStack() as stalled:
        for visitors in range(1, 6 if control else 61):
            for _ in range(6):
                connection = stalled.enter_context(socket.socket())
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
                connection.bind((f"127.0.1.{visitors}", 0))
                connection.connect(("127.0.0.1", lyon.port))
                connection.sendall(request)
            time.sleep(0.5)
            if visit("photo") != 200:
                break
        photos = [(time.sleep(3), visit("photo"))[1] for _ in range(10)]
        members = lyon.s3("GET", "/photos/film").status
        others = f"a page {visit('page')}, the film {visit('film')}, and a member's film {members}"
    assert set(photos) == {200}, f"beside {visitors} visitors, a photo got {photos}, {others}"


@with_control
def test_a_shared_link_does_not_show_the_name_of_its_account(lyon, control):
    """The name is the operators' label, and often an e-mail address. In the control the folder is public instead."""
    name = "ada.lovelace@example.org"
    made = json.loads(need(lyon.cli("account", "create", name, "--json"), "an account"))
    ada = Credentials(made["access_key_id"], made["secret_access_key"])
    done(lyon.s3("PUT", "/leaflets", headers=PUBLIC if control else {}, key=ada))
    done(lyon.s3("PUT", "/leaflets/may/1.pdf", b"x", key=ada))
    visitor = (
        STRANGER if control else key_in(call(lyon, ada, "CreateLink", Bucket="leaflets", Path="may/", Seconds=3600))
    )
    listing, buckets = done(lyon.s3("GET", "/leaflets?prefix=may%2F", key=visitor)), lyon.s3("GET", "/", key=visitor)
    need(fields(listing, "Key") == ["may/1.pdf"], "the folder's listing")
    shown = {"ListObjects": fields(listing, "DisplayName"), "ListBuckets": fields(buckets, "DisplayName")}
    assert name not in str(shown), f"the visitor is shown {shown}"


BYTES_A_SECOND = 45_000


def slow_line(port):
    """A port that leads to `port`. All its connections share one line, which never pauses."""
    listener, line = socket.create_server(("127.0.0.1", 0)), threading.Lock()
    free_at = [0.0]

    def carry(source, sink, is_slow):
        with suppress(OSError):
            while piece := source.recv(4096):
                if is_slow:
                    with line:
                        due = free_at[0] = max(free_at[0], time.monotonic()) + len(piece) / BYTES_A_SECOND
                    time.sleep(max(0, due - time.monotonic()))
                sink.sendall(piece)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_WR)

    def accept():
        while True:
            visitor, node = listener.accept()[0], socket.socket()
            node.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            node.connect(("127.0.0.1", port))
            for way in ((visitor, node, False), (node, visitor, True)):
                threading.Thread(target=carry, args=way, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return listener.getsockname()[1]


@slow
@with_control
def test_a_slow_visitor_who_keeps_reading_gets_a_whole_gallery(lyon, control):
    """The line needs 356 s. The control is six connections of HTTP/1.1."""
    chain = give_certificate(lyon)
    lyon.restart()
    need(lyon.cli("settings", "set", "website_domains=web.test"), "a domain for websites")
    index = "<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos?website", index.encode()))
    for number in range(16):
        done(lyon.s3("PUT", f"/photos/{number}.jpg", os.urandom(1_000_000), PUBLIC))

    site = f"photos.web.test:{slow_line(lyon.port)}"
    manner = ["--http1.1", "--parallel-max", "6"] if control else ["--http2"]
    command = ["curl", "--silent", "--parallel", *manner, "--cacert", chain, "--resolve", f"{site}:127.0.0.1"]
    command += ["--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code} %{size_download}\n"]
    began = time.monotonic()
    visit = subprocess.run([*command, f"https://{site}/[0-15].jpg"], capture_output=True, text=True, timeout=450)

    got = Counter(visit.stdout.splitlines())
    assert got == {"200 1000000": 16}, f"the photos that came in {time.monotonic() - began:.0f} s: {got}"
