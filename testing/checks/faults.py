#!/usr/bin/env python3
"""Runs scenarios side by side on this machine, each on its own emulated WAN. Needs root, and libfaketime."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path

import access  # noqa: F401  (adds its scenarios)
import buckets  # noqa: F401  (adds its scenarios)
import dates  # noqa: F401  (adds its scenarios)
import expiries  # noqa: F401  (adds its scenarios)
import large  # noqa: F401  (adds its scenarios)
import locks  # noqa: F401  (adds its scenarios)
import pauses  # noqa: F401  (adds its scenarios)
import retries  # noqa: F401  (adds its scenarios)
import rights  # noqa: F401  (adds its scenarios)
import wide  # noqa: F401  (adds its scenarios)
from editors import editing_crew
from edits import doomed
from history import ABSENT, differences, report, widen_windows, wrong_outcomes
from rig import ZONES, Rig, Stuck
from scenarios import CALM, SCENARIOS
from swappers import SWITCHED, VERSIONED, wrong_anywhere

FEWEST_SITES = 5  # Some scenarios add sites.
WITH_EDITS, WITH_SWAPS = "+edits", "+swaps"


def plain(name):
    return name.split("+")[0]


def judge_the_end(rig):
    """Compares the replicas, and then reads every key. Returns the zones that hold each."""
    breaches, homes = rig.breaches, defaultdict(set)
    entries = rig.converge()
    breaches += [("replicas differ", evidence) for evidence in differences(entries)]
    for zone, _, entry in entries:
        homes[entry["key"]].add(zone)
    swept = len(rig.load.requests)
    breaches += rig.load.sweep([node.endpoint for node in rig.live()])
    read = {r.key for r in rig.load.requests[swept:] if r.verb == "GET" and r.ok and r.etag != ABSENT}
    held = {entry["key"] for _, _, entry in entries if not entry["deleted"]}
    may_expire = {request.key for request in rig.load.requests if doomed(request)}
    differing = (read - held) | (held - read - may_expire)
    breaches += [("replicas and reads disagree", key) for key in differing if not key.startswith((VERSIONED, SWITCHED))]
    return homes


def play(name, cobble, out, rig_class=Rig, scenarios=SCENARIOS):
    faults, sites, _, false_clocks, crew = scenarios[plain(name)]
    shutil.rmtree(out, ignore_errors=True)
    out.mkdir(parents=True)
    rig, homes = rig_class(cobble, out, false_clocks), None
    breaches = rig.breaches
    rig.form(sites, editing_crew if name.endswith(WITH_EDITS) else crew)
    try:
        if name.endswith(WITH_SWAPS):
            rig.begin_swaps()
        time.sleep(CALM)
        faults(rig)
        time.sleep(CALM)
        rig.load.stop()
        homes = None if rig.past_repair else judge_the_end(rig)
    except (Stuck, subprocess.TimeoutExpired) as error:
        breaches.append(("stuck", f"at {rig.load.now():.0f} s: {error}"))
    finally:
        rig.load.stop()
    breaches += [("a node exited", node.endpoint.name) for node in rig.live() if node.process.poll() is not None]
    for node in rig.live():
        node.kill()
    rig.load.save(out / "requests.jsonl")
    (out / "troubles.json").write_text(json.dumps([vars(trouble) for trouble in rig.troubles]))
    widen_windows(rig.load.requests, rig.troubles, len(set(sites)), false_clocks)
    breaches += wrong_anywhere(rig.load.requests, rig.tally)
    breaches += wrong_outcomes(rig.load.requests, rig.troubles, ZONES, rig.tally, homes if rig.layouts == 1 else None)
    (out / "breaches.txt").write_text("".join(f"{kind}: {evidence}\n" for kind, evidence in breaches))
    rig.tally["seconds"] = round(rig.load.now())
    return report(name, rig.load.requests, breaches, rig.tally)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="+", choices=[name + more for more in ("", WITH_EDITS, WITH_SWAPS) for name in SCENARIOS])
    parser.add_argument("--binaries", type=Path, required=True, help="the folder of cobble and cobble-lab")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the records and logs")
    options = parser.parse_args()
    if "FAULTS" in os.environ:
        [name] = options.scenarios
        return play(name, options.binaries.resolve() / "cobble", options.out / name)
    runs = []
    for name in options.scenarios:
        _, sites, round_trip, *_ = SCENARIOS[plain(name)]
        count = max(FEWEST_SITES, len(set(sites)))
        wan = ["wan", "--sites", str(count), *(["--round-trip-ms", str(round_trip)] if round_trip else [])]
        inside = [sys.executable, __file__, name, "--binaries", options.binaries, "--out", options.out]
        runs.append(subprocess.Popen([options.binaries / "cobble-lab", *wan, "--", *inside]))
    return not any([run.wait() for run in runs])


if __name__ == "__main__":
    sys.exit(not main())
