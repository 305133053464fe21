"""Two members race for the names of buckets, and uploads race with their deletion, while sites are cut off in turn."""

import http.client
import itertools
import json
import random
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from clients import Client, Refusal
from scenarios import CALM, scenario

RACERS = 6
FAILED = (0, 503)  # statuses that decide nothing


def race(rig, keys, name):
    """One bucket's life. Yields (kind, evidence)."""

    def ask(member, method, key="", delay=0):
        sleep(delay)
        client = Client(rig.load, random.choice(rig.nodes).endpoint, name, keys[member])
        try:
            return 200, client.send(method, key, body=name.encode() if key and method == "PUT" else b"")[1]
        except Refusal as refusal:
            return refusal.args
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)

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
    if (answer := ask(owner, "GET"))[0] not in (200, *FAILED):
        yield "a new bucket does not work at once", f"{name}: {answer}"
    if (answer := ask(1 - owner, "GET"))[0] not in (403, *FAILED):
        yield "a stranger is not refused", f"{name}: {answer}"
    put, deleted = at_once((owner, "PUT", "k", random.uniform(0, 0.6)), (owner, "DELETE"))
    rig.tally[f"upload {put} beside deletion {deleted}"] += 1
    if put == deleted == 200:
        yield "a bucket was deleted around an acknowledged upload", name
    elif put == 200 and deleted == 409 and (answer := ask(owner, "GET", "k"))[0] not in (200, *FAILED):
        yield "a refused deletion hid an upload", f"{name}: {answer}"
    elif deleted == 200 and ask(1 - owner, "PUT")[0] == 200:
        if ask(1 - owner, "GET", "k")[0] == 200:
            yield "a new owner reads the old one's object", name
        if ask(owner, "PUT", "late")[0] == 200:
            yield "an upload was acknowledged in a deleted bucket", name


@scenario([0, 1, 2, 3])
def bucket_races(rig):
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
