"""The end of a connection of HTTP/2 that the node behind the router has handed to another of its site."""

import os
import socket
import subprocess
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from support.harness import need, slow, with_control
from support.steps import PUBLIC, done, run
from support.visitors import give_certificate

SITE, PHOTOS, SIZE = "photos.web.test", 8, 450_000


def connections_to(node):
    lines = Path("/proc/thread-self/net/tcp").read_text().splitlines()[1:]
    return {it[2] for it in map(str.split, lines) if it[1].endswith(f":{node.port:04X}") and it[3] == "01"}


def busy(held, first, second, at_second):
    """Idle connections that lie at one of the two, so that the next few go to the other."""
    with ExitStack() as others:
        for _ in range(8):
            before, connection = connections_to(second), socket.create_connection((first.address, 80), 60)
            time.sleep(0.3)
            (held if bool(connections_to(second) - before) == at_second else others).enter_context(connection)
    time.sleep(3)


def by_curl(address, chain):
    command = ["curl", "-s", "--parallel", "--http2", "--cacert", chain, "--resolve", f"{SITE}:443:{address}"]
    command += ["--noproxy", "*", "-o", "/dev/null", "-w", "%{size_download}\n", f"https://{SITE}/[0-{PHOTOS - 1}].jpg"]
    return [int(it) for it in subprocess.run(command, capture_output=True, text=True, timeout=300).stdout.split()]


@slow
@with_control
def test_a_slow_visitor_whose_connection_was_handed_on_gets_whole_photos(named_cluster, control):
    """His line has 256 kbit/s, and needs 2 minutes. In the control his connection stays where it arrived."""
    first, _, _, second = named_cluster(zones=("lyon", "gent", "porto", "lyon")).nodes
    chain = give_certificate(first)
    give_certificate(second)
    for suffix in (".crt", ".key"):
        second.dir.with_suffix(suffix).write_bytes(first.dir.with_suffix(suffix).read_bytes())
    first.restart()
    second.restart()
    need(first.cli("settings", "set", "website_domains=web.test"), "a domain for websites")
    index = "<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(first.s3("PUT", "/photos?website", index.encode()))
    done(first.s3("PUT", "/photos/index.html", b"<p>", PUBLIC | {"Content-Type": "text/html"}))
    for number in range(PHOTOS):
        done(first.s3("PUT", f"/photos/{number}.jpg", os.urandom(SIZE), PUBLIC))
    run("ip", "link", "set", "lo", "mtu", 1500)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1514",
        "qdisc add dev lo parent 1:2 tbf rate 256kbit burst 4k latency 500ms",
        "filter add dev lo parent 1: protocol ip u32 match ip sport 443 0xffff flowid 1:2",
    ):
        run("tc", *command.split())
    time.sleep(6)
    with ExitStack() as held:
        busy(held, first, second, control)
        sizes = by_curl(first.address, chain)
    assert sizes == [SIZE] * PHOTOS, Counter(sizes)
