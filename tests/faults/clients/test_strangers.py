"""What one stranger can do to everybody else. Any hostile request may be refused."""

import os
import time
from contextlib import suppress

import pytest
from support.harness import STRANGER, each, finish, need, with_control

MB = 10**6


@with_control
def test_a_strangers_idle_connections_do_not_shut_members_out(lyon, control):
    """300 unsigned requests announce a body and send none. Each names another made-up bucket, except in the control."""
    objects = lyon.store("wedding", 1, 100)
    paths = [f"/nosuch-{0 if control else number}?delete" for number in range(300)]
    idle = [lyon.begin("POST", path, 3 * MB, key=STRANGER) for path in paths]
    time.sleep(2)
    reads, write = lyon.wrong_reads(objects), lyon.s3("PUT", "/photos/new", b"x").status
    assert not reads and write == 200, f"beside {len(idle)} connections, wrong reads {reads}, and PUT got {write}"


def memory_taken(node, count, filler, headers=None):
    """A stranger sends bodies of 3 MB and ends them together. Returns the growth of the node's peak, in MiB."""
    before = node.memory_mib("VmHWM")
    body = b"<CompleteMultipartUpload>" + filler * (3 * MB // len(filler)) + b"</CompleteMultipartUpload>"

    def hold(_):
        connection = node.begin("POST", "/nosuch/k?uploadId=1", len(body), headers, STRANGER)
        with suppress(OSError):
            connection.send(body[:-1])
        return connection

    held = each(hold, range(count), threads=100)
    time.sleep(2)
    each(lambda connection: finish(connection, body[-1:]), held, threads=100)
    return node.memory_mib("VmHWM") - before


@with_control
def test_a_strangers_xml_takes_memory_in_proportion_to_its_size(lyon, control):
    """Ten bodies, 30 MB in all, are full of empty elements. The control's are full of spaces."""
    grown = memory_taken(lyon, 10, b" " if control else b"<Part/>")
    assert grown < 256, f"30 MB of XML took {grown} MiB"


@with_control
def test_a_body_that_claims_to_be_empty_counts_toward_a_crowded_node(lyon, control):
    """A node holds about 120 large bodies at once. 400 arrive that, except in the control, declare a length of 0."""
    grown = memory_taken(lyon, 400, b" ", None if control else {"x-amz-decoded-content-length": "0"})
    assert grown < 1200, f"400 held bodies took {grown} MiB"


@pytest.mark.parametrize("parameter", ["prefix", "marker", "delimiter", "control"])
def test_a_strangers_listing_cannot_fill_the_lines(new_cluster, parameter):
    """A public bucket has 256 shards if it may. A parameter is 20,000 bytes long; the control's prefix is 1,024."""
    cluster = new_cluster(partitions=256)
    lyon, public = cluster.nodes[0], {"x-amz-acl": "public-read"}
    if lyon.s3("PUT", "/wide", headers=public | {"x-cobble-shards": "256"}).status != 200:
        lyon.s3("PUT", "/wide", headers=public)
    need(lyon.s3("GET", "/wide", key=STRANGER).status == 200, "a public listing")
    query = f"prefix={os.urandom(512).hex()}" if parameter == "control" else f"{parameter}={os.urandom(10_000).hex()}"
    before, _ = cluster.traffic()
    for _ in range(5):
        lyon.s3("GET", f"/wide?{query}", key=STRANGER)
    cost = (cluster.traffic()[0] - before) / 5
    assert cost < 3 * MB, f"each request made {cost / MB:.1f} MB of traffic"


@pytest.mark.parametrize("trick", ["private_object", "long_keys", "fat_bucket", "control"])
def test_a_stranger_pays_for_what_a_short_request_fetches(lyon, trick):
    """An address may make a node fetch 256 kB a second, and two seconds' worth at once. The control fetches little."""
    need(lyon.s3("PUT", "/open", headers={"x-amz-acl": "public-read"}).status == 200, "a public bucket")
    if trick == "private_object":
        stored, path, fetched = [lyon.s3("PUT", "/photos/k", os.urandom(16_000))], "/photos/k", 16_000
    elif trick == "fat_bucket":
        policy = f'{{"Id": "{os.urandom(9000).hex()}", "Statement": []}}'
        stored, path, fetched = [lyon.s3("PUT", "/open?policy", policy.encode())], "/open?policy", 36_000
    else:
        count = 1 if trick == "control" else 40
        stored = [lyon.s3("PUT", f"/open/{os.urandom(500).hex()}") for _ in range(count)]
        path, fetched = "/open", 2000 * count
    need(all(reply.status < 300 for reply in stored), "something to fetch")
    start, served = time.monotonic(), 0
    while time.monotonic() < start + 4:
        served += lyon.s3("GET", path, key=STRANGER).status in (200, 403)
    allowed = 256_000 * (2 + time.monotonic() - start) + fetched
    assert 0 < served * fetched <= allowed, f"{served} requests fetched {fetched} bytes each"
