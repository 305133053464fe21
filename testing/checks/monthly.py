#!/usr/bin/env python3
"""The faults that a cluster meets every month, under load, in rounds of 8 minutes. Needs root, gcc and libfaketime."""

import argparse
import os
import random
import resource
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import neighbours  # noqa: F401  (adds its scenarios)
from bodies import CHANGE_SCENARIOS
from disks import DISK_SCENARIOS
from drives import DiskRig, light_crew
from faults import FEWEST_SITES, plain, play
from moving import BUCKET_SCENARIOS
from releases import UpgradeRig
from scenarios import SCENARIOS

ROOT = Path(__file__).resolve().parents[2]
CORES, SECONDS = 8, 470
EARLIER = ("two_away", "crashes", "rolling_cuts", "clocks", "moves")
ROUNDS = {
    "disks": DISK_SCENARIOS | {name: (*SCENARIOS[name][:4], light_crew) for name in EARLIER},
    "changes": CHANGE_SCENARIOS,
    "buckets": BUCKET_SCENARIOS,
}
ALL = {name: scenario for scenarios in ROUNDS.values() for name, scenario in scenarios.items()}


def run(name, options, deadline):
    _, sites, round_trip, *_ = ALL[plain(name)]
    wan = ["wan", "--mbit", "200", "--jitter-ms", str(options.jitter_ms)]
    wan += ["--sites", str(max(FEWEST_SITES, len(set(sites))))]
    wan += ["--round-trip-ms", str(round_trip)] if round_trip else []
    inside = [sys.executable, __file__, options.cobble, name, "--out", options.out]
    environment = os.environ | {"SEED": str(options.seed), "INJECTOR": str(options.out / "injector.so")}
    lab = subprocess.Popen([options.lab, *wan, "--", *inside], env=environment)
    try:
        return lab.wait(max(0, deadline - time.monotonic())) == 0
    except subprocess.TimeoutExpired:
        lab.send_signal(signal.SIGKILL)
        print(f"FAIL {name}: not finished in time", flush=True)
        return False


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cobble", type=Path, help="the program to check")
    known = f"the rounds {', '.join(ROUNDS)}, or any of {', '.join(ALL)}"
    parser.add_argument("scenarios", nargs="*", help=f"by default all: {known}")
    parser.add_argument("--lab", type=Path, help="cobble-lab; by default beside the program, or in target/release")
    parser.add_argument("--out", type=Path, default=ROOT / "target/monthly", help="a folder for records and logs")
    parser.add_argument("--seed", type=int, default=1, help="chooses the faults; the timing is the machine's")
    parser.add_argument("--jitter-ms", type=int, default=2, help="up to this much is added to each round trip")
    parser.add_argument("--at-once", type=int, default=CORES, help="how many scenarios run side by side")
    options = parser.parse_args()
    options.cobble, options.out = options.cobble.resolve(), options.out.resolve()
    if "FAULTS" in os.environ:
        [name] = options.scenarios
        random.seed(f"{os.environ['SEED']} {name}")
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        rig_class = UpgradeRig if name.startswith("upgrade_") else DiskRig
        return play(name, options.cobble, options.out / name, rig_class, ALL)
    beside = options.cobble.with_name("cobble-lab")
    options.lab = options.lab or (beside if beside.exists() else ROOT / "target/release/cobble-lab")
    chosen = options.scenarios or list(ROUNDS)
    rounds = [list(ROUNDS[name]) for name in chosen if name in ROUNDS] + [[n for n in chosen if n not in ROUNDS]]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:CORES])
    options.out.mkdir(parents=True, exist_ok=True)
    build = ["gcc", "-O2", "-shared", "-fPIC", "-o", options.out / "injector.so", ROOT / "tests/faults/support/injector.c"]
    subprocess.run(build, check=True)
    passed = []
    for names in rounds:
        deadline = time.monotonic() + SECONDS
        with ThreadPoolExecutor(options.at_once) as pool:
            passed += pool.map(lambda name: run(name, options, deadline), names)
    print(f"{sum(passed)} of {len(passed)} passed, with seed {options.seed}. The records are in {options.out}")
    return all(passed)


if __name__ == "__main__":
    sys.exit(not main())
