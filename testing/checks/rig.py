"""Real nodes in the sites of `cobble-lab wan`, driven by operators' commands, and a record of when each zone was away."""

import contextlib
import glob
import json
import os
import shutil
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from clients import Endpoint, Load
from editors import Editor
from history import Trouble, differences
from swappers import begin_swaps

ZONES = ("lyon", "gent", "porto", "graz", "pune", "oslo", "riga", "cork", "bari", "lima", "kobe", "accra")
SETTINGS = '\n[tuning]\ncollection_delay = "5s"\n'
PATIENCE = 120  # seconds for a start, a recovery, a move or convergence
GRACE = 2  # seconds after a heal in which a zone still counts as away
FAULT_LAG = 0.5  # seconds in which a fault of the WAN surely takes hold


class Stuck(Exception):
    """The cluster did not do in time what its guide says that it does."""


def wait_for(what, check):
    deadline = time.monotonic() + PATIENCE
    while not check():
        if time.monotonic() > deadline:
            raise Stuck(f"waited {PATIENCE} s for {what}")
        time.sleep(0.3)


class Node:
    capacity, founding = "100GB", ()

    def __init__(self, rig, site):
        self.rig, self.site, self.process = rig, site, None
        name, self.port = f"{ZONES[site]}{len(rig.nodes)}", 9000 + 10 * len(rig.nodes)
        self.host, self.dir = f"10.{site + 1}.0.1", Path(os.environ["SCRATCH"], name)
        self.endpoint = Endpoint(name, ZONES[site], f"{self.host}:{self.port}", os.environ[f"SITE{site}"])
        self.set_clock(0)

    def command(self, *words):
        return ["nsenter", f"--net={self.endpoint.namespace}", self.rig.cobble, *words, "--dir", self.dir]

    def run(self, *words):
        return subprocess.run(self.command(*words), capture_output=True, text=True, timeout=PATIENCE)

    def cli(self, *words):
        done = self.run(*words)
        if done.returncode:
            raise Stuck(f"{' '.join(words)} at {self.endpoint.name}: {done.stderr.strip()}")
        return done.stdout.strip()

    def status(self):
        return json.loads(self.cli("status", "--json"))

    def environment(self):
        clock = {
            "LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0],
            "FAKETIME_TIMESTAMP_FILE": str(self.dir.with_suffix(".clock")),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
        }
        return os.environ | (clock if self.rig.false_clocks else {})

    def start(self):
        with open(self.rig.out / f"{self.endpoint.name}.log", "a") as log:
            self.process = subprocess.Popen(self.command("serve"), stdout=log, stderr=log, env=self.environment())
        wait_for(f"{self.endpoint.name} to start", lambda: self.run("status").returncode == 0)

    def kill(self, how=signal.SIGKILL):
        self.process.send_signal(how)
        self.process.wait(PATIENCE)

    def set_clock(self, seconds):
        if seconds or self.process:
            self.rig.note(f"clock of {self.endpoint.name} {seconds:+}")
        self.dir.with_suffix(".new").write_text(f"{seconds:+}\n")
        self.dir.with_suffix(".new").replace(self.dir.with_suffix(".clock"))

    def use_default_settings(self):
        settings = self.dir / "cobble.toml"
        settings.write_text(settings.read_text().removesuffix(SETTINGS))

    def wipe(self):
        for folder in ("meta", "blocks"):
            shutil.rmtree(self.dir / folder)

    def back_up(self):
        shutil.copytree(self.dir, self.dir.with_suffix(".old"), dirs_exist_ok=True)

    def restore(self):
        shutil.rmtree(self.dir)
        shutil.copytree(self.dir.with_suffix(".old"), self.dir)


class Rig:
    node_class, client_class, settings = Node, Editor, SETTINGS
    past_repair = False  # Set by a scenario that damages more than can be mended, and judges its own end.

    def __init__(self, cobble, out, false_clocks):
        self.cobble, self.out, self.false_clocks = cobble, out, false_clocks
        self.breaches = []  # (kind, evidence), as a scenario finds them
        self.nodes, self.troubles, self.load, self.tally, self.layouts = [], [], None, Counter(), 0

    def form(self, sites, crew):
        self.add_all(sites)
        self.apply(self.nodes[0])
        self.recover()
        self.load = Load(json.loads(self.nodes[0].cli("key", "create", "checks", "--json")), crew, self.client_class)
        self.load.create_bucket(self.nodes[0].endpoint)
        for node in self.nodes:
            self.load.start(node.endpoint)

    def begin_swaps(self):
        key = json.loads(self.nodes[0].cli("key", "create", "adder", "--account", "checks", "--add-only", "--json"))
        begin_swaps(self.load, [node.endpoint for node in self.live()], key)

    def live(self, *sites):
        return [node for node in self.nodes if not node.endpoint.retired and (not sites or node.site in sites)]

    def add(self, site):
        return self.add_all([site])[0]

    def add_all(self, sites):
        added = [self._launch(site) for site in sites]
        joined = {node.cli("id") for node in added}
        for peer in self.live():
            wait_for("a join", lambda: joined <= {node["id"] for node in peer.status()["nodes"]})
        return added

    def _launch(self, site):
        sponsor, node = next(iter(self.live()), None), self.node_class(self, site)
        flags = ["--join", sponsor.cli("invite")] if sponsor else list(node.founding)
        for offset, flag in enumerate(["--s3", "--admin", "--listen"]):
            flags += [flag, f"{node.host}:{node.port + offset}"]
        node.cli("init", "--zone", ZONES[site], "--capacity", node.capacity, *flags)
        with open(node.dir / "cobble.toml", "a") as file:
            file.write(self.settings)
        self.nodes.append(node)
        node.start()
        return node

    def apply(self, node):
        self.note(f"apply at {node.endpoint.name}")
        node.cli("layout", "apply", "--yes")
        self.layouts += 1

    def recover(self, nodes=None):
        """Waits as an operator would before touching the next site."""
        for node in nodes or self.live():
            ready = lambda status: status["layout_version"] and not status["recovering_partitions"]
            wait_for(f"{node.endpoint.name} to recover", lambda: ready(node.status()))

    def await_safety(self, node):
        """Waits, as the guide asks after a dead disk, until any one site can be lost again."""
        with self.away(node.site):
            node.cli("wait")
            self.note("safe")
        time.sleep(2 * GRACE)

    def finish_move(self):
        wait_for("the move", lambda: not any(node.status()["moving_partitions"] for node in self.live()))

    def retire(self, node):
        """Destroys a node. Its clients' last requests are not held against it."""
        self.note(f"destroy {node.endpoint.name}")
        node.endpoint.retired = True
        with self.away(node.site):
            node.kill()
            shutil.rmtree(node.dir)

    def note(self, text):
        with open(self.out / "faults.log", "a") as log:
            print(f"{self.load.now() if self.load else 0:.3f} {time.strftime('%T')} {text}", file=log)

    def wan(self, fault):
        self.note(fault)
        with open(os.environ["FAULTS"], "w") as pipe:
            print(fault, file=pipe)

    @contextlib.contextmanager
    def away(self, *sites):
        troubles = [Trouble(ZONES[site], self.load.now()) for site in sites]
        self.troubles += troubles
        yield
        for trouble in troubles:
            trouble.end = self.load.now() + GRACE

    def alone(self, sites, seconds):
        """Spends a time in which these sites can reach no other."""
        time.sleep(FAULT_LAG)
        self.troubles += [Trouble(ZONES[site], self.load.now(), self.load.now() + seconds, True) for site in sites]
        time.sleep(seconds)

    @contextlib.contextmanager
    def cut(self, *sites):
        with self.away(*sites):
            for site in sites:
                self.wan(f"cut {site}")
            yield
            for site in sites:
                self.wan(f"heal {site}")

    @contextlib.contextmanager
    def crashed(self, nodes, how=signal.SIGKILL):
        with self.away(*{node.site for node in nodes}):
            self.note(f"{how.name} {[node.endpoint.name for node in nodes]}")
            for node in nodes:
                node.kill(how)
            yield
            self.note("start")
            for node in nodes:
                node.start()

    @contextlib.contextmanager
    def down(self, nodes, how=signal.SIGKILL):
        """As `crashed`, and waits for the nodes to count again."""
        with self.away(*{node.site for node in nodes}):
            with self.crashed(nodes, how):
                yield
            self.recover(nodes)
            self.note("recovered")

    @contextlib.contextmanager
    def paused(self, nodes):
        with self.away(*{node.site for node in nodes}):
            self.note(f"pause {[node.endpoint.name for node in nodes]}")
            for node in nodes:
                node.process.send_signal(signal.SIGSTOP)
            yield
            self.note("resume")
            for node in nodes:
                node.process.send_signal(signal.SIGCONT)

    def entries(self):
        with ThreadPoolExecutor() as pool:
            texts = pool.map(lambda node: (node.endpoint, node.cli("inspect", "entries")), self.live())
        lines = [(endpoint, line) for endpoint, text in texts for line in text.splitlines()]
        entries = [(endpoint.zone, endpoint.name, json.loads(line)) for endpoint, line in lines]
        return [(zone, name, entry) for zone, name, entry in entries if entry["bucket"] in self.load.buckets]

    def converge(self):
        """Waits, without a read that could do repair's work, until replicas agree. Returns their entries."""
        began = time.monotonic()
        while any(differences(entries := self.entries())) and time.monotonic() < began + PATIENCE:
            time.sleep(1)
        self.tally["seconds to converge"] = round(time.monotonic() - began)
        return entries

    def tombstones(self):
        return {entry["key"] for _, _, entry in self.entries() if entry["deleted"] and entry["key"].startswith("once/")}

    def await_collection(self):
        """Waits until most of the present tombstones are gone from every node."""
        before = self.tombstones()
        wait_for("tombstones to be collected", lambda: len(before & self.tombstones()) < len(before) / 2)
        self.tally["tombstones seen collected"] += len(before - self.tombstones())
