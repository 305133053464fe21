"""The stages of `./run test --long`: all that takes too long for every change, or may find something new each time.

They run one after another. Each command's line names the seed that repeats it.
"""

import os
import secrets
import shutil

from outside_verdicts import sort_verdicts
from prepare import VENV, previous_binary
from runner import LOGS, TARGET, Shell, Stage
from stages import BUILDS, TIMELESS, nextest

SHIFTS = int(os.environ.get("COBBLE_SHIFTS", 10))
SEEDS = int(os.environ.get("COBBLE_RANDOM_RUNS", 500))
FUZZ_SECONDS = int(os.environ.get("COBBLE_FUZZ_SECONDS", 600))
MIXES = (
    *("", "--moves", "--expiries", "--damage", "--shards", "--versions"),
    *("--swaps", "--shards --swaps", "--shards --versions", "--swaps --small-limits"),
    *("--locks", "--shards --locks"),
    *("--imports", "--shards --imports"),
    *("--interruptions", "--shards --interruptions"),
    *("--deaths", "--absence", "--upgrade", "--slow-disks --swaps"),
    *("--versions --loss", "--versions --loss --small-limits", "--versions --shards --loss"),
)


def fresh_seed() -> int:
    return secrets.randbits(31)


def advisories(shell: Shell) -> None:
    shell.run("cargo", "deny", "--locked", "check", "advisories")


def fresh_seeds(shell: Shell) -> None:
    """The models have no seed. The first round also seeks the known issues that rarely show."""
    for turn in range(SHIFTS):
        seed, tests = fresh_seed(), "all()" if turn == 0 else TIMELESS
        seeds = {"COBBLE_SEED_SHIFT": seed, "PROPTEST_RNG_SEED": seed} | ({"COBBLE_LONG": 1} if turn == 0 else {})
        nextest(shell, "--filterset", f"{tests} - package(cobble-proofs) - package(cobble-lab)", **seeds)


def random_runs(shell: Shell) -> None:
    for mix in MIXES:
        shell.run(TARGET / "release/cobble-sim", "run", *mix.split(), "--first", fresh_seed(), "--seeds", SEEDS)


def large_models(shell: Shell) -> None:
    """And whatever else is marked `ignore`. Each may take gigabytes."""
    nextest(shell, "--run-ignored", "only", "--test-threads", max(len(shell.cores) // 2, 1))


def fuzzing(shell: Shell) -> None:
    shell.run("testing/fuzz/run", FUZZ_SECONDS)


def slow_faults(shell: Shell) -> None:
    workers, first = ("--numprocesses", max(len(shell.cores) // 2, 1)), fresh_seed()
    previous = previous_binary() if previous_binary().exists() else ""
    shell.run("tests/faults/run", *workers, "-m", "slow", COBBLE_PREVIOUS=previous)
    shell.run("tests/faults/run", *workers, "disks/test_injector.py", COBBLE_SEEDS=f"{first}-{first + 15}")
    # pytest exits with 5 if no test is marked.
    shell.run("sh", "-c", '"$@" || [ $? = 5 ]', "sh", VENV / "bin/pytest", "tests", "-m", "slow")


def ceph(shell: Shell) -> None:
    if (suite := os.environ.get("S3_TESTS")) and (pytest := os.environ.get("S3_TESTS_PYTEST")):
        shell.run(VENV / "bin/python", "tests/conformance/run.py", suite, pytest)
    else:
        shell.failures.append("set S3_TESTS to a checkout of Ceph's s3-tests, and S3_TESTS_PYTEST to its pytest")


def dist(shell: Shell) -> None:
    """Builds the artefacts of a release, and runs a cluster from each."""
    runners = ("aardvark-dns", "cpio", "crun", "iptables", "netavark", "podman", "qemu-system-arm", "qemu-system-x86")
    if shell.run("./run", "dist") and shell.run("./run", "install", *runners):
        shell.run("tests/release/run")


def outside(shell: Shell) -> None:
    """Each scenario once. The checker exits with 1 or 2 for known issues too, so its verdicts decide."""
    out, product = LOGS / "outside", TARGET / "release/cobble"
    shutil.rmtree(out, ignore_errors=True)
    command = ("testing/outside/run", product, fresh_seed(), "--rounds", 1, "--out", out)
    shell.run("sh", "-c", '"$@" || [ $? -le 2 ]', "sh", *command, COBBLE_PREVIOUS=previous_binary())
    failures, notes = sort_verdicts(out)
    shell.failures += failures
    shell.notes += notes


def soak(shell: Shell) -> None:
    shell.run("testing/checks/soak.py", "--binaries", TARGET / "release", "--out", LOGS / "soak")


STAGES = [
    Stage("advisories", advisories, needs=["deny"]),
    Stage("ceph", ceph, needs=["clients", "product"]),
    Stage("fresh-seeds", fresh_seeds, needs=["test-build"]),
    Stage("random-runs", random_runs, needs=["test-build"]),
    Stage("large-models", large_models, needs=["test-build"]),
    Stage("fuzzing", fuzzing),
    Stage("slow-faults", slow_faults, needs=["clients", "product", "lab", "last-release"]),
    Stage("dist", dist, needs=["clients"]),
    Stage("outside", outside, needs=["product", "lab", "last-release"]),
    Stage("soak", soak, needs=["product", "lab"]),
]
for at, stage in enumerate(STAGES):
    stage.after = [*BUILDS, *(earlier.name for earlier in STAGES[:at])]
