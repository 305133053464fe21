"""Members lock versions while a thief deletes them, through all sites, and one site after another is away.

Each version is contested once. The rule is that its lock and its deletion have one order, which agrees with real time.
"""

import itertools
import math
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

from clients import Client, answer
from rig import Node
from scenarios import CALM, scenario

BUCKET = "locked"
CONTESTS_AT_ONCE = 6
FOR_GOOD = b"<Retention><Mode>COMPLIANCE</Mode><RetainUntilDate>2200-01-01T00:00:00Z</RetainUntilDate></Retention>"
REQUESTS: dict[str, tuple[str, dict[str, str], bytes]] = {
    "hold": ("PUT", {"legal-hold": ""}, b"<LegalHold><Status>ON</Status></LegalHold>"),
    "lift": ("PUT", {"legal-hold": ""}, b"<LegalHold><Status>OFF</Status></LegalHold>"),
    "retain": ("PUT", {"retention": ""}, FOR_GOOD),
    "delete": ("DELETE", {}, b""),
    "read": ("GET", {}, b""),
}


@dataclass
class Attempt:
    """A request about one version. Every success has the status 200."""

    verb: str
    start: float
    end: float
    status: int = 200

    def may_have_worked(self) -> bool:
        return not 400 <= self.status < 500

    def latest_effect(self) -> float:
        return self.end if self.status == 200 else math.inf


def wrong_locks(attempts: list[Attempt]) -> Iterator[tuple[str, str]]:
    """Judges all the requests about one version."""
    locks = [it for it in attempts if it.verb in ("hold", "retain") and it.may_have_worked()]
    lifts = [it for it in attempts if it.verb == "lift" and it.may_have_worked()]
    absences = [it for it in attempts if it.status == 404 or (it.verb, it.status) == ("delete", 200)]

    def may_be_lifted(lock: Attempt, by: float) -> bool:
        return lock.verb == "hold" and any(lock.start <= it.latest_effect() and it.start <= by for it in lifts)

    def must_be_lifted(lock: Attempt, by: float) -> bool:
        return lock.verb == "hold" and any(lock.latest_effect() < it.start and it.latest_effect() < by for it in lifts)

    if gone := min(absences, key=lambda it: it.end, default=None):
        for lock in locks:
            if lock.status == 200 and (lock.start > gone.end or not may_be_lifted(lock, gone.end)):
                yield "a locked version is gone", f"{lock}, and yet {gone}"
    for refusal in (it for it in attempts if (it.verb, it.status) == ("delete", 403)):
        if all(lock.start > refusal.end or must_be_lifted(lock, refusal.start) for lock in locks):
            yield "a version without a lock was kept", str(refusal)


def ask(rig: Any, node: Node, version: tuple[str, str], verbs: list[str], longest_pause: float = 0) -> list[Attempt]:
    def send(client: Client, verb: str) -> Attempt:
        time.sleep(random.uniform(0, longest_pause))
        (method, query, body), (key, name), start = REQUESTS[verb], version, rig.load.now()
        status, _ = answer(lambda: client.send(method, key, query | {"versionId": name}, body))
        client.connection.close()
        return Attempt(verb, start, rig.load.now(), status)

    return list(rig.load.at(node.endpoint, lambda client: [send(client, verb) for verb in verbs], BUCKET).result())


def contests(rig: Any, stopping: threading.Event, folder: int) -> dict[tuple[str, str], list[Attempt]]:
    def store(client: Client) -> tuple[str, str] | None:
        """Half of the versions are old ones."""
        key = f"{folder}/{random.randrange(20)}"
        if answer(lambda: client.send("PUT", key, body=b"backup"))[0] != 200:
            time.sleep(0.2)
            return None
        name = client.headers["x-amz-version-id"]
        if random.random() < 0.5:
            answer(lambda: client.send("DELETE", key))
        return key, name

    found = {}
    while not stopping.is_set():
        if version := rig.load.at(random.choice(rig.nodes).endpoint, store, BUCKET).result():
            owner = random.choice([["retain"], ["hold"], ["hold", "lift"], ["hold", "lift", "hold"]])
            parties = zip(random.sample(rig.nodes, 2), [owner, ["delete", "delete"]], strict=True)
            with ThreadPoolExecutor() as pool:
                asked = [pool.submit(ask, rig, node, version, verbs, 0.4) for node, verbs in parties]
            found[version] = [attempt for party in asked for attempt in party.result()]
    return found


def locks(rig: Any) -> None:
    def create(client: Client) -> None:
        client.send("PUT", "", headers={"x-amz-bucket-object-lock-enabled": "true"})

    rig.load.at(rig.nodes[0].endpoint, create, BUCKET).result()
    absences = [rig.cut, lambda site: rig.down(rig.live(site)), lambda site: rig.paused(rig.live(site))]
    with ThreadPoolExecutor(CONTESTS_AT_ONCE) as pool:
        stopping = threading.Event()
        running = [pool.submit(contests, rig, stopping, folder) for folder in range(CONTESTS_AT_ONCE)]
        try:
            for absence, site in zip(absences * 2, itertools.cycle(range(4))):
                with absence(site):
                    time.sleep(10)
                time.sleep(CALM)
        finally:
            stopping.set()
    for version, attempts in (item for contest in running for item in contest.result().items()):
        [last] = ask(rig, random.choice(rig.nodes), version, ["read"])
        rig.tally[{200: "versions kept", 404: "versions deleted"}.get(last.status, "versions unread")] += 1
        rig.breaches += [(kind, f"{version}: {evidence}") for kind, evidence in wrong_locks([*attempts, last])]
    if rig.tally["versions unread"] or not (rig.tally["versions kept"] and rig.tally["versions deleted"]):
        rig.breaches.append(("the contests were not judged", str(rig.tally)))


scenario([0, 1, 2, 3], 40)(locks)
