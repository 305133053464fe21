#!/usr/bin/env python3
"""Restarts and upgrades nodes under load, and judges the record as `faults.py` does.

An old node runs the binary that `--previous` names, or else this one. Either way it is held to the format before the
newest, so that there is always a switch to make.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
from pathlib import Path
from time import sleep

from clients import Client
from editors import Editor
from faults import play
from rig import Node, Rig, wait_for
from swappers import bucket_of

MEDIA_TYPE = "image/heic"
SLOW_START = 3  # seconds added to a start, which then takes as long as with ten million objects on a spinning disk
PAUSE = 2  # seconds of load between two steps


def formats_of(binary):
    """The oldest and the newest that it reads."""
    said = subprocess.run([binary, "--version"], capture_output=True, text=True, check=True).stdout
    return tuple(map(int, re.search(r"formats (\d+) to (\d+)", said).groups()))


class TypingClient(Editor):
    """Gives every object a media type, which formats store in different ways, and expects it back."""

    wrong_types = []

    def send(self, method, key, query=None, body=b"", headers=None):
        if bucket_of(key):
            return super().send(method, key, query, body, headers)
        if key and (method == "PUT" and not query or "uploads" in (query or {})):
            headers = (headers or {}) | {"content-type": MEDIA_TYPE}
        answer = super().send(method, key, query, body, headers)
        if key and method == "GET" and not query and self.media_type != MEDIA_TYPE:
            self.wrong_types.append(f"{key} at {self.endpoint.name}: {self.media_type}")
        return answer


def crew(_):
    return [Client.small_step] * 3 + [Editor.edit_step] * 2 + [Client.large_step]


class UpgradingNode(Node):
    founding = ("--partitions", "256")
    binary = None

    def command(self, *words):
        return [self.binary or self.rig.first_binary if word == self.rig.cobble else word for word in super().command(*words)]

    def install(self, binary, held_to=None):
        self.binary, file = binary, self.dir / "cobble.toml"
        text = re.sub(r"^newest_format = .*\n", "", file.read_text(), flags=re.MULTILINE)
        file.write_text(text + (f"newest_format = {held_to}\n" if held_to else ""))

    def log(self):
        return (self.rig.out / f"{self.endpoint.name}.log").read_text()


class RestartRig(Rig):
    node_class, client_class = UpgradingNode, TypingClient

    def __init__(self, cobble, *others):
        super().__init__(cobble, *others)
        self.first_binary = cobble

    def expect(self, holds, what):
        if not holds:
            self.breaches.append(("not as the guide says", f"at {self.load.now():.0f} s: {what}"))

    def restart(self, node, *installed, start_takes=0):
        """As the guide says: install, and wait. Returns what `wait` said."""
        with self.away(node.site):
            with self.crashed([node], signal.SIGTERM):
                if installed:
                    node.install(*installed)
                sleep(start_takes)
            said = node.cli("wait", "--allow-absent")
        sleep(PAUSE + 1)
        return said


class UpgradeRig(RestartRig):
    previous = None

    def __init__(self, cobble, *others):
        super().__init__(cobble, *others)
        self.first_binary = self.previous or cobble
        self.old_format = min(formats_of(self.first_binary)[1], formats_of(cobble)[1] - 1)
        self.settings += f'switch_format_after = "1s"\nnewest_format = {self.old_format}\n'


def planned_restarts(rig):
    """With a site cut off, each other node restarts. Only its own clients may notice."""
    excused = []
    with rig.cut(2):
        sleep(6)
        for node in rig.live(0, 1):
            began = rig.load.now()
            said = rig.restart(node, start_takes=SLOW_START)
            excused.append((node.endpoint.name, began, rig.load.now()))
            rig.expect("porto is away" in said and "takes the quorum of up to 256" in said, said)
    rig.load.stop()
    for request in rig.load.requests:
        is_its_own = any(request.node == name and start <= request.end and request.start <= end for name, start, end in excused)
        if not request.ok and request.zone != "porto" and not is_its_own:
            rig.breaches.append(("failure during a planned restart", str(request)))
    waits = [request.end - request.start for request in rig.load.requests if request.ok and request.verb == "GET"]
    rig.tally["longest GET, ms"] = round(1000 * max(waits))


def rolling_upgrade(rig):
    (*upgraded, absent), first = rig.nodes, rig.nodes[0]
    new, old, newest = (rig.cobble,), (rig.first_binary, rig.old_format), formats_of(rig.cobble)[1]

    def finish(*flags):
        done = first.run("upgrade", "finish", "--yes", *flags)
        return done.returncode == 0, done.stdout + done.stderr

    def formats():
        return {node.status()["format"] for node in upgraded}

    for node in upgraded:
        rig.restart(node, *new)
    shown = {node["id"]: node["newest_format"] for node in first.status()["nodes"]}
    rig.expect(shown == {node.cli("id"): newest if node in upgraded else rig.old_format for node in rig.nodes}, shown)
    rig.restart(upgraded[-1], *old)
    rig.restart(upgraded[-1], *new)
    worked, said = finish("--force")
    rig.expect(not worked and absent.cli("id")[:8] in said, f"a node that answers was forced past: {said}")

    with rig.away(absent.site):
        with rig.cut(absent.site):
            sleep(6)
            worked, said = finish()
            rig.expect(not worked and "porto" in said and formats() == {rig.old_format}, said)
            worked, said = finish("--force")
            rig.expect(worked and formats() == {newest}, said)
            sleep(2 * PAUSE)
        wait_for("the site that was forced past to be told", lambda: "Install the newer release" in absent.cli("status"))
        rig.alone([absent.site], 2 * PAUSE)
        rig.expect("Install the newer release" in absent.log(), "its log does not say what to do")
        rig.restart(absent, *new)
    rig.expect(absent.status()["format"] == newest, "it did not take the new format")

    with rig.down([absent], signal.SIGTERM):
        absent.install(*old)
        refused = absent.run("serve")
        rig.expect(refused.returncode and f"format {newest}" in refused.stderr, f"it went back: {refused.stderr}")
        # A release that shares the newest format must work beside this one in that format too.
        absent.install(rig.first_binary if formats_of(rig.first_binary)[1] == newest else rig.cobble)
    # What the new format brings must now work in the cluster that was upgraded, also while a site is cut off.
    rig.begin_swaps()
    sleep(3 * PAUSE)
    with rig.cut(1):
        rig.alone([1], 5 * PAUSE)
    rig.breaches += [("wrong media type", evidence) for evidence in TypingClient.wrong_types]


SITES, ROUND_TRIP_MS = [0, 0, 1, 2], 80
RIGS = {planned_restarts: RestartRig, rolling_upgrade: UpgradeRig}
SCENARIOS = {faults.__name__: (faults, SITES, ROUND_TRIP_MS, False, crew) for faults in RIGS}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--binaries", type=Path, required=True, help="the folder of cobble and cobble-lab")
    parser.add_argument("--previous", type=Path, help="the previous release's cobble")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the records and logs")
    options = parser.parse_args()
    if "FAULTS" not in os.environ:
        wan = [options.binaries / "cobble-lab", "wan", "--sites", "3", "--round-trip-ms", str(ROUND_TRIP_MS)]
        return subprocess.run([*wan, "--", sys.executable, *sys.argv]).returncode == 0
    UpgradeRig.previous = options.previous and options.previous.resolve()
    rig_class = RIGS[SCENARIOS[options.scenario][0]]
    return play(options.scenario, options.binaries.resolve() / "cobble", options.out, rig_class, SCENARIOS)


if __name__ == "__main__":
    sys.exit(not main())
