"""A gateway freezes with writes under way, while another site is away. Those writes must still succeed when it wakes."""

import os
import random
from time import sleep

from clients import plain_crew
from scenarios import CALM, scenario

PAUSES = (3, 6, 12, 24)  # seconds; from 30 on, a write that meets a rival may fail


def write_step(client):
    key = f"hot/{random.randrange(4)}" if random.random() < 0.5 else client.load.new_key()
    client.put(key, os.urandom(random.choice([900, 5000, 30000])))


def writing_crew(number):
    return plain_crew(number) + [write_step] * 8


def is_one_write(request):
    """A multipart upload is several requests, and the later ones are sent while the gateway still counts as away."""
    return request.verb in ("PUT", "DELETE") and "-" not in request.etag


@scenario([0, 1, 2], 80, crew=writing_crew)
def paused_gateways(rig):
    """One gateway is a replica of every key, and the other of none. The pauses are short beside the collection delay."""
    inside, outside = rig.nodes[0], rig.add(3)
    with rig.down(rig.live()):
        for node in rig.live():
            node.use_default_settings()
    rig.load.start(outside.endpoint)
    sleep(CALM)
    freezes = []
    with rig.cut(2):
        for seconds in PAUSES:
            for gateway in (inside, outside):
                sleep(CALM)
                with rig.paused([gateway]):
                    freezes.append((gateway.endpoint.name, rig.load.now()))
                    sleep(seconds)
        sleep(CALM)
    sleep(CALM)
    for request in filter(is_one_write, list(rig.load.requests)):
        if any(request.node == name and request.start < moment < request.end for name, moment in freezes):
            rig.tally["writes that were frozen"] += 1
            if not request.ok:
                rig.breaches.append(("a frozen write failed", str(request)))
