"""Scenarios of buckets and access keys, which the clients of objects do not reach."""

import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from clients import answer
from scenarios import CALM, scenario

RACERS = 6
FAILED = (0, 503)  # statuses that decide nothing


def ask_node(rig, node, access_key, method, bucket, key=""):
    """Returns the status and the body or message."""
    body = b"k" * (method == "PUT" and bool(key))
    ask = lambda client: answer(lambda: client.send(method, key, body=body))
    return rig.load.at(node.endpoint, ask, bucket, access_key).result()


def race(rig, keys, name):
    """One bucket's life. Yields (kind, evidence)."""

    def ask(member, method, key="", delay=0):
        sleep(delay)
        return ask_node(rig, random.choice(rig.nodes), keys[member], method, name, key)

    def at_once(*requests):
        with ThreadPoolExecutor() as pool:
            return [status for status, _ in pool.map(lambda request: ask(*request), requests)]

    made = at_once((0, "PUT"), (1, "PUT"))
    if made == [200, 200]:
        yield "a bucket with two owners", name
    if 200 not in made:
        return
    rig.tally["names raced for"] += 1
    owner = made.index(200)
    if (got := ask(owner, "GET"))[0] not in (200, *FAILED):
        yield "a new bucket does not work at once", f"{name}: {got}"
    if (got := ask(1 - owner, "GET"))[0] not in (403, *FAILED):
        yield "a stranger is not refused", f"{name}: {got}"
    put, deleted = at_once((owner, "PUT", "k", random.uniform(0, 0.6)), (owner, "DELETE"))
    rig.tally[f"upload {put} beside deletion {deleted}"] += 1
    if put == deleted == 200:
        yield "a bucket was deleted around an acknowledged upload", name
    elif put == 200 and deleted == 409 and (got := ask(owner, "GET", "k"))[0] not in (200, *FAILED):
        yield "a refused deletion hid an upload", f"{name}: {got}"
    elif deleted == 200 and ask(1 - owner, "PUT")[0] == 200:
        if ask(1 - owner, "GET", "k")[0] == 200:
            yield "a new owner reads the old one's object", name
        if ask(owner, "PUT", "late")[0] == 200:
            yield "an upload was acknowledged in a deleted bucket", name


@scenario([0, 1, 2, 3])
def bucket_races(rig):
    """Two members race for names, and uploads race with their bucket's deletion, while sites are cut off in turn."""
    keys = [json.loads(rig.nodes[member].cli("key", "create", f"member{member}", "--json")) for member in range(2)]
    numbers, end = itertools.count(), rig.load.now() + 70

    def racer():
        while rig.load.now() < end:
            rig.breaches += [*race(rig, keys, f"race-{next(numbers)}")]
            sleep(0.3)

    with ThreadPoolExecutor(RACERS) as pool:
        racers = [pool.submit(racer) for _ in range(RACERS)]
        for site in range(4):
            sleep(CALM)
            with rig.cut(site):
                rig.alone([site], 10)
    for done in racers:
        done.result()


@scenario([0, 1, 2, 3, 4])
def revocations(rig):
    """A key works at once everywhere. Its revocation takes a round trip, and seconds at a site that was cut off."""
    for turn, absent in enumerate(rig.nodes):
        others, bucket = [node for node in rig.nodes if node is not absent], f"revoked-{turn}"
        key = json.loads(others[0].cli("key", "create", bucket, "--json"))

        def expect(status, nodes, method, *path):
            for node in nodes:
                rig.tally["rights tried"] += 1
                if (got := ask_node(rig, node, key, method, bucket, *path))[0] != status:
                    rig.breaches.append(("wrong rights", f"{method} {bucket} at {node.endpoint.name}: {got}"))

        expect(200, [absent], "PUT")
        expect(200, rig.nodes, "PUT", "k")
        with rig.cut(absent.site):
            sleep(CALM)
            random.choice(others).cli("key", "revoke", key["access_key_id"])
            sleep(1)
            expect(403, others, "GET", "k")
        sleep(10)
        expect(403, rig.nodes, "GET", "k")
