# mypy: allow-untyped-defs, no-check-untyped-defs
"""Releases of the program, and the steps of installing them on nodes."""

import os
import shutil
import time
from pathlib import Path

import pytest
from harness import COBBLE, run

with_control = pytest.mark.parametrize("control", [False, True], ids=["fault", "control"])
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can mount")


def eventually(check, seconds):
    deadline = time.monotonic() + seconds
    while not (result := check()) and time.monotonic() < deadline:
        time.sleep(0.3)
    return result


def said(node, *arguments):
    """What this release's command prints, whatever is installed on the node."""
    done = run(COBBLE, *arguments, "--dir", node.dir, check=False)
    return done.stdout + done.stderr


@pytest.fixture(scope="module")
def programs(tmp_path_factory):
    """The last release, this one, and a copy of this one that calls itself by another release."""
    if not os.environ.get("COBBLE_PREVIOUS"):
        pytest.skip("COBBLE_PREVIOUS names no earlier release")
    folder = tmp_path_factory.mktemp("programs")
    last, this, later = folder / "last", folder / "this", folder / "later"
    run("strip", "-o", last, os.environ["COBBLE_PREVIOUS"])
    run("strip", "-o", this, COBBLE)
    release = run(this, "--version").stdout.split()[1].encode()
    later.write_bytes(this.read_bytes().replace(release, b"9" + release[1:]))
    later.chmod(0o755)
    yield last, this, later
    shutil.rmtree(folder)


def install(node, program):
    """As dpkg does."""
    os.link(program, beside := Path(f"{node.binary}.new"))
    beside.rename(node.binary)


def install_script(node, text):
    (file := Path(f"{node.binary}.script")).write_text(f"#!/bin/sh\n{text}\n")
    file.chmod(0o755)
    file.rename(node.binary)


def give_own_programs(cluster, program):
    """Each node gets a file of its own, as on separate machines."""
    for node in cluster.nodes:
        node.stop()
        node.binary = Path(f"{node.dir}.program")
        install(node, program)
        node.start()
        node.cli("wait")
    return cluster
