#!/usr/bin/env python3
"""Runs a scenario of the lab on several machines. Start it as root on each, with the same arguments but --number."""

import argparse
import contextlib
import secrets
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import clock
from judge import Judge
from machine import Machine
from meeting import GAVE_UP, Address, Meeting, Room
from plan import Plan
from worker import Worker

# Until the store is full, the phases are said to begin this far ahead.
LATER_S = 86_400


def address(text: str) -> Address:
    host, port = text.rsplit(":", 1)
    return host, int(port)


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    actions = parser.add_subparsers(dest="action", required=True)
    actions.add_parser("probe", help="say how much of this machine's time its host takes under load")
    run = actions.add_parser("run", help="take this machine's part in a run")
    run.add_argument("hosts", nargs="+", type=address, metavar="HOST:PORT", help="the judge first, then all others")
    run.add_argument("--number", type=int, required=True, help="which of them this is, counting from 0")
    run.add_argument("--programs", type=Path, required=True, help="the folder with cobble and cobble-lab")
    run.add_argument("--scratch", type=Path, required=True, help="for the disks' images, best in memory")
    run.add_argument("--out", type=Path, required=True, help="for logs, and on the judge's machine for the reports")
    run.add_argument("--scenario", type=Path, default=Path(__file__).with_name("target.toml"))
    run.add_argument("--set", action="append", default=[], metavar="TABLE.KEY=VALUE", help="as for cobble-lab")
    # It is off since it sets the time of the whole machine. Turn it on for virtual machines of your own,
    # which have been 250 ms apart. See journal/runs/where-the-time-goes.md.
    run.add_argument("--steer-clock", action="store_true", help="set this machine's clock by the judge's")
    # It keeps a host's pauses out of the waits. It is off since processors then seem faster, and the run takes longer.
    # Turn it on where runs are void. See journal/runs/the-target-of-0.6.md.
    run.add_argument("--slow-motion", type=float, default=1, metavar="FACTOR", help="as for cobble-lab")
    return parser.parse_args()


def take_part(given: argparse.Namespace, meeting: Meeting, scratch: Path) -> bool:
    programs, out, judge = given.programs.resolve(), given.out.resolve(), given.hosts[0]
    if given.number == 0:
        Room(judge, scratch)
        threading.Thread(target=clock.answer_echoes, args=(judge,), daemon=True).start()
        meeting.post("seed", (secrets.randbits(63), int(time.time())))
    seed, origin = meeting.wait("seed", [0])[0]
    # Each bucket gets an owner with a key, so the plan's own is never used.
    command = [programs / "cobble-lab", "plan", given.scenario, "--access-key-id=none", "--secret-access-key=none"]
    command += [f"--seed={seed}", f"--start={origin + LATER_S}"]
    plan = Plan(subprocess.check_output([*command, *(f"--set={change}" for change in given.set)], text=True))
    nodes = plan.nodes(len(meeting.workers))
    if given.number == 0:
        return Judge(plan, nodes, meeting, programs / "cobble-lab", scratch, out).run()

    own_clock = clock.Clock(judge, given.steer_clock)
    ours = [node for node in nodes if node.machine == given.number]
    machine = Machine(plan, ours, programs, scratch, out, clock.LabTime(origin, given.slow_motion))
    try:
        sites = {node.machine: node.site for node in nodes}
        routers = ["{}={}:{}".format(sites[number], *given.hosts[number]) for number in meeting.workers]
        machine.start_router(given.number, routers)
        Worker(machine, nodes, meeting, own_clock).run()
        for path in [*out.glob("*.log"), *out.glob("*.tsv")]:
            meeting.send(path)
        # A router ends when another does.
        meeting.gather("last-read")
        meeting.post("done")
    finally:
        machine.stop()
    return True


def main() -> bool:
    given = arguments()
    if given.action == "probe":
        print(clock.probe())
        return True
    given.out.mkdir(parents=True, exist_ok=True)
    meeting = Meeting(given.hosts[0], given.number, len(given.hosts))
    with tempfile.TemporaryDirectory(
        prefix="fleet-", dir=given.scratch.resolve(), ignore_cleanup_errors=True
    ) as scratch:
        try:
            return take_part(given, meeting, Path(scratch))
        except Exception as error:
            with contextlib.suppress(OSError):
                meeting.post(GAVE_UP, repr(error))
            raise


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
