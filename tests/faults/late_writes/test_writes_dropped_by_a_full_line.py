"""A write that a full line has dropped undoes no later one."""

import asyncio
import os
import resource
import time
from collections import Counter
from contextlib import closing, nullcontext, suppress

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from support.failed_writes import held
from support.harness import UNSIGNED_PAYLOAD, each, need, slow
from support.machine import restarted_on_a_machine
from support.steps import cut_off, run


def signed_put(node, path, body):
    """Signed beforehand, so that it can follow another request's answer at once."""
    request = AWSRequest("PUT", f"http://127.0.0.1:{node.port}{path}")
    request.context["client_config"] = UNSIGNED_PAYLOAD
    S3SigV4Auth(node.cluster.key, "s3", "us-east-1").add_auth(request)
    headers = {"Host": f"127.0.0.1:{node.port}", "User-Agent": "tests", "Content-Length": len(body), **request.headers}
    lines = [f"PUT {path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items()), "", ""]
    return node.port, "\r\n".join(lines).encode() + body


async def status_of(port, request):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with closing(writer), suppress(OSError):
        writer.write(request)
        return int((await reader.readline())[9:12] or 0)


async def refused_and_written_later(first, second, paths):
    """200 PUTs a second go to one node, and their clients wait. Each that gets 503 is followed by another through the
    second."""

    async def story(number, failing, later):
        await asyncio.sleep(number / 200)
        return await status_of(*failing) == 503 and await status_of(*later) == 200

    bodies = [b"failed" + os.urandom(12_000 * (number % 2)) for number in range(len(paths))]
    puts = [(signed_put(first, path, body), signed_put(second, path, b"later")) for path, body in zip(paths, bodies)]
    outcomes = await asyncio.gather(*(story(number, *both) for number, both in enumerate(puts)))
    return [path for path, is_so in zip(paths, outcomes) if is_so]


@slow
@pytest.mark.parametrize("way", ["fault", "control-right-clock", "control-cut"])
def test_a_put_that_a_full_line_has_refused_undoes_no_later_one(new_cluster, way):
    """lyon's uplink has 5 Mbit/s behind a standing queue of 850 ms, and its clock is 0.28 s ahead. Bursts overfill the
    line. In one control the clock is right. In the other a few PUTs fail for a cut instead, and their errors are
    held."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    lyon, gent, _ = new_cluster(delays_ms=(850, 5, 5)).nodes
    restarted_on_a_machine(lyon).shift_clock(0 if way == "control-right-clock" else 0.28)
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 5mbit quantum 1514",
        "qdisc add dev lo parent 1:2 tbf rate 5mbit burst 8k latency 700ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {lyon.port + 2} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())
    later, is_cut = [], way == "control-cut"
    for burst in range(2):
        time.sleep(10)
        paths = [f"/photos/{burst}-{number}" for number in range(40 if is_cut else 1400)]
        with cut_off(lyon) if is_cut else nullcontext():
            later += asyncio.run(refused_and_written_later(lyon, gent, paths))
    need(later, "some PUTs to be refused")
    run("tc", *"qdisc del dev lo root".split())
    time.sleep(5)

    each(lambda path: held(lyon, path), later, 200)  # This spreads what lyon's own replica holds.
    found = Counter(each(lambda path: str(held(gent, path))[:8], later, 30))
    assert set(found) == {"b'later'"}, f"of {len(later)} acknowledged PUTs, some were undone: {dict(found)}"
