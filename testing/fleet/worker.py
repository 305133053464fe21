"""The steps of a run, as each machine with nodes takes them. All wait for each other after each."""

import collections
import itertools
import json
import re
import time
from pathlib import Path

from clock import Clock
from machine import Machine
from meeting import Meeting
from plan import Node

# Twelve homes of ten nodes then have about two thousand in hand, which a flood needs at these distances.
ACCOUNTS_AT_ONCE = 16
MOST_TRIES = 10
# The stage `warm` reads five times as fast as the load, which no router could carry.
WARMING_SHARE = 1 / 6
LEAD_S = 12
SETTLING_S = 300
GAUGES = (
    *('late_copies{kind="entries"}', 'late_copies{kind="blocks"}', "late_copy_seconds", "cache_misses"),
    *("moving_partitions", "moving_partitions_here", "planned_moves", "partitions_changing_hands"),
)


def say(news: str) -> None:
    print(time.strftime("%T"), news, flush=True)


def renewed(earlier: str, later: str, buckets: list[str]) -> str:
    r"""An earlier inspection, in which those buckets have their live entries from a later one.

    After a change of layout some buckets move to new shards, and leave a tombstone for each key in the old ones. A
    replica that has missed a write or a deletion still shows, as a key with one or two live copies.

    >>> line = '{{"bucket":"{}","deleted":{},"key":"{}"}}\n'.format
    >>> later = line("b-1", "true", "old") + line("b-1", "false", "new") + line("b-12", "false", "unasked")
    >>> print(renewed(line("b-1", "false", "old") + line("b-12", "true", "kept"), later, ["b-1"]), end="")
    {"bucket":"b-12","deleted":true,"key":"kept"}
    {"bucket":"b-1","deleted":false,"key":"new"}
    """
    is_named = re.compile('"bucket":"({})"'.format("|".join(buckets))).search
    live = (line for line in later.splitlines(True) if is_named(line) and '"deleted":false' in line)
    return "".join([*itertools.filterfalse(is_named, earlier.splitlines(True)), *live])


class Worker:
    def __init__(self, machine: Machine, everywhere: list[Node], meeting: Meeting, clock: Clock) -> None:
        self.machine, self.everywhere, self.meeting, self.clock = machine, everywhere, meeting, clock
        self.plan, self.founder = machine.plan, everywhere[0]
        self.first = [node for node in machine.nodes if node.added_at is None]
        self.has_founder = self.founder in machine.nodes
        self.way_in = ""
        self.owners: list[object] = []

    def run(self) -> None:
        for step in (self.form, self.make_accounts, self.make_buckets, self.fill, self.warm):
            began = self.machine.time.now()
            step()
            self.meeting.gather(step.__name__)
            say(f"{step.__name__} took {self.machine.time.now() - began:.0f} s")
        ended = self.send_traffic()
        self.settle("ended")
        again: list[str] = []
        for attempt in itertools.count():
            self.inspect(attempt, self.machine.time.now() - ended, again)
            if not (again := self.meeting.wait(f"to-inspect-again-{attempt}", [0])[0]):
                break
        # Only now, since these reads would mend what repair has missed.
        self.load("sweep")
        self.send("*.sweep")
        say("every key has been read again")

    def load(self, stage: str, **changes: object) -> None:
        self.machine.finish(self.machine.start_load(stage, self.plan_with_owners(**changes), self.everywhere))

    def plan_with_owners(self, **changes: object) -> Path:
        return self.plan.save(self.machine.scratch / "plan.json", owners=self.owners, **changes)

    def send(self, pattern: str) -> None:
        for path in self.machine.scratch.glob(pattern):
            self.meeting.send(path)

    def form(self) -> None:
        machine = self.machine
        if self.has_founder:
            machine.start_node(self.founder, f"--partitions {self.plan.scenario['partitions']}")
            machine.wait_for("the first node", lambda: machine.known_nodes(self.founder) > 0)
            self.meeting.post("token", machine.output(self.founder, f"invite --uses {len(self.everywhere)}").strip())
        self.way_in = "--join " + self.meeting.wait("token", [self.founder.machine])[0]
        for node in self.first:
            if node != self.founder:
                machine.start_node(node, self.way_in)
        if self.has_founder:
            self.apply(self.plan.scenario["nodes"])
        self.settle("formed")

    def apply(self, nodes: int) -> None:
        self.machine.wait_for("every node to join", lambda: self.machine.known_nodes(self.founder) >= nodes)
        self.machine.output(self.founder, "layout apply --yes")
        say(f"the layout has {nodes} nodes")

    def settle(self, name: str) -> None:
        """Until no node has had anything to catch up on twice in a row. The judge finds what takes too long."""
        deadline, calm = time.monotonic() + SETTLING_S, 0
        for turn in itertools.count():
            ours = [
                node.name
                for node in self.machine.nodes
                if node.name in self.machine.lasting and not self.machine.is_settled(node)
            ]
            told = self.meeting.gather(f"{name}-{turn}", (ours, time.monotonic() > deadline))
            busy = [name for names, _ in told for name in names]
            calm = 0 if busy else calm + 1
            if busy and turn % 10 == 9:
                say(f"{len(busy)} nodes have not settled, such as {' '.join(busy[:4])}")
            if calm == 2 or any(is_late for _, is_late in told):
                return
            time.sleep(2)

    def make_accounts(self) -> None:
        """One for each bucket, with a key and the default quota."""
        load, nodes = self.plan.scenario["load"], self.everywhere[: self.plan.scenario["nodes"]]
        if self.has_founder:
            self.machine.output(self.founder, f"account default-quota --size {load['quota']}")
        self.meeting.gather("default-quota")

        def make(node: Node, number: int) -> tuple[int, int, dict[str, str]]:
            for refusals in range(MOST_TRIES):
                # A refused one may have been made all the same, and its name be taken.
                if made := self.machine.ask(node, "/v1/accounts", {"name": f"member-{number}-{refusals}"}):
                    return number, refusals, {key: json.loads(made)[key] for key in self.plan.fields["credentials"]}
                time.sleep(1)
            raise RuntimeError(f"{node.name} makes no account")

        numbers = [number for number in range(load["buckets"]) if nodes[number % len(nodes)] in self.first]
        with self.machine.threads(ACCOUNTS_AT_ONCE * len(self.first)) as inside:
            ours = []
            for made in inside.map(make, [nodes[number % len(nodes)] for number in numbers], numbers):
                ours.append(made)
                if len(ours) % 200 == 0:
                    say(f"{len(ours)} of this machine's {len(numbers)} accounts")
        every = sorted(itertools.chain(*self.meeting.gather("accounts", ours)))
        self.owners = [key for _, _, key in every]
        say(f"{len(every)} accounts, with {sum(refusals for _, refusals, _ in every)} refusals")

    def make_buckets(self) -> None:
        self.load("buckets")

    def fill(self) -> None:
        self.load("fill")
        self.meeting.gather("written")
        say("the store is written")
        self.settle("filled")

    def warm(self) -> None:
        scenario = self.plan.scenario
        slower = scenario["load"] | {"gets_per_s": scenario["load"]["gets_per_s"] * WARMING_SHARE}
        self.load("warm", scenario=scenario | {"load": slower})

    def send_traffic(self) -> float:
        """Returns when the phases ended. Routers and desktops inflict the faults, but for adding nodes."""
        machine, start = self.machine, max(self.meeting.gather("start", int(self.machine.time.now()) + LEAD_S))
        self.plan.start_at(start)
        self.plan.save(machine.timetable)
        traffic = machine.start_load("traffic", self.plan_with_owners(), self.everywhere)
        applies = [second for second, _ in self.plan.faults("apply") if self.has_founder]
        for phase, span in self.plan.spans():
            for second in span:
                machine.wait_for("the next second", lambda: machine.time.now() >= start + second)
                if second == span.start:
                    say(f"phase {phase['name']}")
                    self.meeting.post(f"second-{second}")
                for node in machine.nodes:
                    if node.added_at == second:
                        machine.start_node(node, self.way_in)
                if second in applies:
                    self.apply(sum((node.added_at or 0) <= second for node in self.everywhere))
        machine.finish(traffic)
        machine.wait_for("the last counts", lambda: machine.time.now() >= start + span.stop + 2)
        self.save_gauges(start)
        for pattern in ("*.traffic", "*.disk", "*.router"):
            self.send(pattern)
        seconds = [it._replace(at=machine.time.at(it.at) - start) for it in self.clock.seconds]
        self.meeting.post("traffic", [it for it in seconds if it.at >= 0])
        return float(start + span.stop)

    def save_gauges(self, start: int) -> None:
        """The nodes' late copies and moves in each second, since what the desktops print is too large to keep."""
        with (self.machine.out / f"gauges-{self.meeting.number}.tsv").open("w") as table:
            print("second", "node", *GAUGES, sep="\t", file=table)
            for node in self.machine.nodes:
                for seen in map(json.loads, (self.machine.scratch / f"{node.name}.disk").read_text().split("\n")[:-1]):
                    if metrics := seen["metrics"]:
                        gauges = (round(metrics.get(name, 0)) for name in GAUGES)
                        print(seen["at"]["secs_since_epoch"] - start, node.name, *gauges, sep="\t", file=table)

    def inspect(self, attempt: int, after: float, again: list[str]) -> None:
        say(f"inspecting, {after:.0f} s after the load")
        machine, inspections = self.machine, {}
        for node in machine.nodes:
            command, entries = machine.cobble(node, "inspect entries"), machine.scratch / f"{node.name}.inspected"
            inspections[f"the inspection of {node.name}"] = machine.start(command, entries, f"load-{node.name}")
        machine.finish(inspections)
        for fresh in list(machine.scratch.glob("*.inspected")):
            entries = fresh.with_suffix(".entries")
            entries.write_text(renewed(entries.read_text(), fresh.read_text(), again) if again else fresh.read_text())
            fresh.unlink()
        self.send("*.entries")
        # By the top folder of their keys, which tells the fill's from the load's.
        replicas: collections.Counter[str] = collections.Counter()
        buckets = collections.defaultdict(set)
        for path in machine.scratch.glob("*.entries"):
            for bucket, folder in re.findall(r'"bucket":"([^"]*)".*"key":"(\w+)', path.read_text()):
                replicas[folder] += 1
                buckets[folder].add(bucket)
        held = {"after": after, "replicas": replicas, "buckets": {key: list(names) for key, names in buckets.items()}}
        self.meeting.post(f"inspected-{attempt}", held)
