"""The lab's plan, and which machine runs which of its nodes. Every machine works out the same."""

import json
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FIRST_PORT = 7000
PORTS_PER_NODE = 4


@dataclass(frozen=True)
class Node:
    name: str
    site: int
    # Within its site.
    number: int
    machine: int
    address: str
    # The second of the plan at which it starts, unless it is there from the beginning.
    added_at: int | None

    def port(self, offset: int) -> int:
        return FIRST_PORT + PORTS_PER_NODE * self.number + offset

    @property
    def listen(self) -> str:
        return f"{self.address}:{self.port(0)}"

    @property
    def s3(self) -> str:
        return f"{self.address}:{self.port(1)}"

    @property
    def admin(self) -> str:
        return f"{self.address}:{self.port(2)}"


def deal(count: int, weights: list[float], lead: float) -> list[int]:
    """One for each weight, and each further one where the most are missing.

    >>> deal(31, [14, 3, 14], lead=0.5), deal(9, [16, 4, 15], lead=0)
    ([14, 3, 14], [4, 1, 4])
    """
    dealt = [1] * len(weights)
    for _ in range(count - len(weights)):
        dealt[min(range(len(weights)), key=lambda at: (dealt[at] + lead) / weights[at])] += 1
    return dealt


class Plan:
    def __init__(self, text: str) -> None:
        self.fields: dict[str, Any] = json.loads(text)
        self.scenario: dict[str, Any] = self.fields["scenario"]
        self.sites: list[str] = self.fields["topology"]["names"]

    def spans(self) -> Iterator[tuple[dict[str, Any], range]]:
        start = 0
        for phase in self.scenario["phase"]:
            yield phase, range(start, start := start + phase["seconds"])

    def faults(self, kind: str) -> Iterator[tuple[int, list[str]]]:
        """When each strikes, and its arguments."""
        for phase, span in self.spans():
            for words in map(str.split, phase["faults"]):
                delay = int(words.pop(0)) if words[0].startswith("+") else 0
                if words[0] == kind:
                    yield span.start + delay, words[1:]

    def nodes(self, workers: int) -> list[Node]:
        """The first founds the cluster, and the added ones come last. Machines count from 1."""
        first = deal(self.scenario["nodes"], self.fields["topology"]["sizes"], lead=0.5)
        added: list[list[int]] = [[] for _ in self.sites]
        for second, (site_name, count) in self.faults("add"):
            added[self.sites.index(site_name)] += [second] * int(count)
        machines = deal(workers, [float(count + len(later)) for count, later in zip(first, added)], lead=0)
        if workers < len(self.sites) or any(some > count for some, count in zip(machines, first)):
            raise ValueError(f"this plan needs the judge's machine, and {len(self.sites)} to {sum(first)} more")
        nodes = []
        for site, name in enumerate(self.sites):
            # A site's first machine also carries its line, so it gets the fewest.
            places = sorted(-turn % machines[site] for turn in range(1, first[site] + 1))
            places += [-turn % machines[site] for turn in range(first[site] + 1, first[site] + len(added[site]) + 1)]
            starts: list[int | None] = [None] * first[site]
            for number, (place, start) in enumerate(zip(places, [*starts, *added[site]])):
                machine, address = 1 + sum(machines[:site]) + place, f"10.{site + 1}.{place}.1"
                nodes.append(Node(f"{name}-{number}", site, number, machine, address, start))
        return sorted(nodes, key=lambda node: node.added_at or 0)

    def settings(self) -> str:
        """What follows each node's own."""
        tuning = "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.scenario["tuning"].items())
        return f"\n{self.scenario['settings']}\n[tuning]\n{tuning}"

    def start_at(self, second: int) -> None:
        self.fields["start"]["secs_since_epoch"] = second

    def save(self, path: Path, **changes: object) -> Path:
        """At once, since routers and desktops read it every second."""
        draft = path.with_suffix(".draft")
        draft.write_text(json.dumps(self.fields | changes))
        return draft.replace(path)
