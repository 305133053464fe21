"""Nodes that fetch what they lack, beside uploads and slow sources."""

import os
import re
import threading
import time
from collections import Counter
from contextlib import contextmanager
from urllib.request import ProxyHandler, build_opener

import pytest
from support.checked_load import fill, make_buckets
from support.harness import each, eventually, need, slow, with_control
from support.layouts import join
from support.small_machines import limit_uplinks, set_disk, small_cluster  # noqa: F401
from support.steps import answered, entries


@contextmanager
def uploading(nodes, clients, pause):
    stop, statuses = threading.Event(), Counter()

    def run(number):
        while not stop.wait(pause):
            statuses[
                nodes[number % len(nodes)].s3("PUT", f"/photos/{os.urandom(8).hex()}", os.urandom(20_000)).status
            ] += 1

    threads = [threading.Thread(target=run, args=(number,)) for number in range(clients)]
    each(threading.Thread.start, threads)
    try:
        yield statuses
    finally:
        stop.set()
        each(threading.Thread.join, threads)


def recovering(node):
    with build_opener(ProxyHandler({})).open(f"http://127.0.0.1:{node.port + 1}/metrics", timeout=20) as reply:
        return float(re.search(r"^cobble_recovering_partitions\S* (\S+)", reply.read().decode(), re.M)[1])


def with_a_far_site(new_cluster):
    """Porto makes the third copies, and needs over ten seconds to fetch all blocks."""
    cluster = new_cluster(delays_ms=(20, 20, 130), partitions=1)
    lyon = cluster.nodes[0]
    each(lambda number: answered(lambda: lyon.s3("PUT", f"/photos/old{number}", os.urandom(20_000))), range(2500), 40)
    return cluster


@slow
@with_control
def test_a_refill_ends_while_members_keep_uploading(new_cluster, control):
    """There are up to 40 small uploads a second, or in the control one in three seconds."""
    cluster = with_a_far_site(new_cluster)
    lyon, gent, porto = cluster.nodes
    with uploading([lyon, gent], *((1, 3) if control else (6, 0.08))) as statuses:
        porto.stop()
        porto.wipe("meta", "blocks")
        porto.start()
        time.sleep(5)
        need(eventually(cluster.is_whole, 90), "porto to have all its blocks again")
        has_ended = eventually(lambda: recovering(porto) == 0, 45)
    afterwards = eventually(lambda: recovering(porto) == 0, 20)
    assert has_ended, (
        f"porto is recovering 45 s after all was safe. Uploads: {dict(statuses)}. It ends after them: {afterwards}"
    )


@slow
@pytest.mark.parametrize("third", ["slow", "choked", "sound", "dead"], ids=["disk", "line", "control", "control-dead"])
def test_a_site_that_returns_catches_up_from_the_sound_replica_beside_a_slow_one(small_cluster, third):  # noqa: F811
    """porto has missed 20,000 small objects. lyon has them all, and is sound and idle. Each read of gent's disk takes
    200 ms, or its uplink carries 0.5 Mbit/s. In the controls gent is sound too, or is switched off."""
    cluster = small_cluster(delays_ms=(40, 20, 20), partitions=256)
    lyon, gent, porto = cluster.nodes
    buckets = make_buckets(cluster, 64)
    porto.stop()
    fill(lyon, buckets, 20_000, 1000)
    gent.stop()
    if third != "dead":
        gent.start()  # With empty caches.
        need(eventually(lambda: gent.s3("GET", "/photos/none").status == 404, 30), "gent to restart")
    time.sleep(8)
    set_disk(gent, meta=(200 if third == "slow" else 0, 0, 0))
    limit_uplinks(cluster, ["gent"] if third == "choked" else [], 0.5)
    porto.start()
    need(eventually(porto.status, 30), "porto to start")
    seen = []
    while len(seen) < 18 and seen[-1:] != [20_000]:
        time.sleep(10)
        seen.append(len(entries(porto)))
    assert seen[-1] == 20_000, f"of 20,000 objects porto had, every 10 s: {seen}. {lyon.headline()}"


@slow
@with_control
def test_a_new_node_fills_from_the_two_sound_replicas_beside_a_choked_one(small_cluster, control):  # noqa: F811
    """The operator adds a node in graz to three sites with 20,000 small objects. gent is nearest to it, and has an
    uplink of 0.5 Mbit/s. In the control gent is as choked, but is the farthest."""
    cluster = small_cluster(delays_ms=(40, 80 if control else 20, 40), partitions=256)
    lyon = cluster.nodes[0]
    fill(lyon, make_buckets(cluster, 64), 20_000, 1000)
    need(eventually(lambda: all(len(entries(node)) == 20_000 for node in cluster.nodes), 60), "three copies")
    graz = join(cluster, "graz", delay_ms=20)
    limit_uplinks(cluster, ["gent"], 0.5)
    time.sleep(5)
    need(lyon.cli("layout", "apply", "--yes"), "the new layout")
    seen = []
    while len(seen) < 15 and (moving := lyon.status()["moving_partitions"]):
        time.sleep(10)
        seen.append(len(entries(graz)))
    assert not moving, f"{moving} partitions still move. Of about 15,000 objects graz had, every 10 s: {seen}"
