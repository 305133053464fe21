"""What the first machine does. It has no nodes, so it can judge while the others go on."""

import json
import math
import statistics
import subprocess
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from clock import Second
from meeting import Meeting
from plan import Node, Plan
from worker import say

MOST_INSPECTIONS = 3


@dataclass
class Judge:
    plan: Plan
    nodes: list[Node]
    meeting: Meeting
    lab: Path
    # What the others send.
    received: Path
    out: Path

    def run(self) -> bool:
        """Whether every gate holds. `load` reports before the last checks have ended, and `whole` after them."""
        self.plan.start_at(max(self.meeting.wait("start", self.meeting.workers)))
        self.plan.save(self.out / "plan.json")
        # All phases together may take longer than one wait does.
        for phase, span in self.plan.spans():
            self.meeting.wait(f"second-{span.start}", self.meeting.workers)
            say(f"phase {phase['name']}")
        clocks = [[Second(*it) for it in seconds] for seconds in self.meeting.wait("traffic", self.meeting.workers)]
        self.describe_machines(clocks)
        error = math.ceil(2 * max(abs(it.offset_ms) + it.trip_ms / 2 for seconds in clocks for it in seconds))
        say(f"judging the load, with clocks that differ by {error} ms at most")
        evidence = [f"--clock-error-ms={error}", *self.of_nodes("disk", "--disk="), *self.files("traffic")]
        evidence += [f"--router={path}" for path in self.files("router")]
        with ThreadPoolExecutor(1) as beside:
            first = beside.submit(self.judge, "load", evidence)
            entries = self.compare_replicas()
            self.meeting.wait("done", self.meeting.workers)
            say("the other machines have finished, and can be switched off")
            first.result()
        with tarfile.open(self.out / "logs.tar.gz", "w:gz") as logs:
            for path in [*self.files("log"), *self.files("tsv"), *self.files("router")]:
                logs.add(path, Path(path).name)
        return self.judge("whole", [*evidence, *entries, *self.files("sweep")])

    def files(self, kind: str) -> list[str]:
        return sorted(map(str, self.received.glob(f"*.{kind}")))

    def of_nodes(self, kind: str, option: str) -> list[str]:
        """In the nodes' order, since the lab needs the disks of added nodes last."""
        return [f"{option.format(site=node.site)}{self.received}/{node.name}.{kind}" for node in self.nodes]

    def judge(self, name: str, evidence: list[str]) -> bool:
        began = time.monotonic()
        command = [str(self.lab), "judge", f"--plan={self.out}/plan.json", f"--out={self.out}/{name}", *evidence]
        judged = subprocess.run(command, capture_output=True, text=True)
        if not judged.stdout:
            raise RuntimeError(f"the judge failed with {judged.returncode}: {judged.stderr}")
        say(f"{self.out}/{name} took {time.monotonic() - began:.0f} s")
        return judged.returncode == 0

    def compare_replicas(self) -> list[str]:
        for attempt in range(MOST_INSPECTIONS):
            held = self.meeting.wait(f"inspected-{attempt}", self.meeting.workers)
            entries = self.of_nodes("entries", "--entries={site}=")
            entries.append(f"--inspected-after={max(it['after'] for it in held)}")
            self.describe_holdings(held)
            self.judge("replicas", [*entries, "/dev/null"])
            found = json.loads((self.out / "replicas/report.json").read_text())["convergence"]
            say(f"the replicas: {found}")
            again = found["buckets"] if attempt + 1 < MOST_INSPECTIONS else []
            self.meeting.post(f"to-inspect-again-{attempt}", again)
            if not again:
                break
        return entries

    def site_of(self, machine: int) -> str:
        return next(self.plan.sites[node.site] for node in self.nodes if node.machine == machine)

    def describe_machines(self, clocks: list[list[Second]]) -> None:
        with (self.out / "machines.tsv").open("w") as table:
            print("phase", "machine", "site", "busy_percent", "stolen_percent", "worst_offset_ms", sep="\t", file=table)
            for phase, span in self.plan.spans():
                for machine, seconds in zip(self.meeting.workers, clocks):
                    if within := [it for it in seconds if int(it.at) in span]:
                        busy = statistics.mean(it.busy_percent for it in within)
                        stolen = statistics.mean(it.stolen_percent for it in within)
                        figures = (f"{it:.1f}" for it in (busy, stolen, max(abs(it.offset_ms) for it in within)))
                        print(phase["name"], machine, self.site_of(machine), *figures, sep="\t", file=table)

    def describe_holdings(self, held: list[dict[str, Any]]) -> None:
        """For each top folder: how many buckets have it, and each site's share of its replicas."""
        folders = sorted({folder for it in held for folder in it["replicas"]})
        totals = [sum(it["replicas"].get(folder, 0) for it in held) for folder in folders]
        buckets = [len({name for it in held for name in it["buckets"].get(folder, [])}) for folder in folders]
        rows: list[list[object]] = [["", "nodes", *folders], ["buckets", "", *buckets]]
        rows.append(["replicas", len(self.nodes), *totals])
        for site, name in enumerate(self.plan.sites):
            ours = [it["replicas"] for machine, it in zip(self.meeting.workers, held) if self.site_of(machine) == name]
            shares = [sum(node.site == site for node in self.nodes) / len(self.nodes)]
            shares += [sum(it.get(folder, 0) for it in ours) / total for folder, total in zip(folders, totals)]
            rows.append([name, *(f"{share:.1%}" for share in shares)])
        (self.out / "holdings.tsv").write_text("".join("\t".join(map(str, row)) + "\n" for row in rows))
