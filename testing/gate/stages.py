"""The stages that every change must pass. None draws at random, or fetches anything but locked packages."""

import os
import subprocess
from pathlib import Path

from prepare import BUILT_TESTS, CARGO_FLAGS, VENV, previous_binary
from runner import COMPUTING, IS_WIDE, LOGS, ROOT, WAITING, Shell, Stage

# The packages whose tests never look at the real clock.
TIMELESS = "package(/^cobble-(blocks|cluster|fakes|formats|fuzz|import|judge|model|objects|peers|proofs|sim|table)$/)"


def lint_rust(shell: Shell) -> None:
    shell.run("cargo", "fmt", "--all", "--check")
    shell.run("cargo", "deny", "--locked", "check", "licenses", "sources", "bans")
    shell.run("cargo", "clippy", *CARGO_FLAGS, "--workspace", "--all-targets", "--", "-D", "warnings")
    shell.run("cargo", "doc", *CARGO_FLAGS, "--workspace", "--no-deps", "--document-private-items")


def lint_python(shell: Shell) -> None:
    """ruff.toml says which files count. Those that are no tests must have types."""
    shell.run(VENV / "bin/ruff", "check")
    listed = subprocess.check_output([VENV / "bin/ruff", "check", "--show-files"], cwd=ROOT, text=True)
    typed = [path for path in map(Path, listed.splitlines()) if path.suffix == ".py" and not path.match("test_*")]
    strictly = ("--strict", "--allow-untyped-calls", "--follow-imports=silent", "--ignore-missing-imports")
    # Each folder is a program of its own, and two have a `harness`.
    for folder in sorted({path.parent for path in typed}):
        files = [path.name for path in typed if path.parent == folder]
        shell.run(VENV / "bin/mypy", *strictly, "--cache-dir", LOGS / "mypy", *files, cwd=folder)


def lint_page(shell: Shell) -> None:
    """Types, lints and format, and that the committed bundle is what the sources give."""
    shell.run("npm", "run", "--silent", "lint", cwd=ROOT / "page")


def lint(shell: Shell) -> None:
    """One function for each language. One that needs npm's packages also names its folder in `NPM_PROJECTS`."""
    for language in (lint_python, lint_page, lint_rust):
        language(shell)


def nextest(shell: Shell, *options: object, **variables: object) -> None:
    shell.run("cargo", "nextest", "run", *BUILT_TESTS, "--profile", "gate", *options, cwd=ROOT, to=None, **variables)


def timeless(shell: Shell) -> None:
    nextest(shell, "--filterset", TIMELESS, PROPTEST_RNG_SEED=os.environ.get("COBBLE_SEED_SHIFT", 0))


def real_time(shell: Shell) -> None:
    threads = max(len(shell.cores) // 4, 2)
    nextest(shell, "--filterset", f"not {TIMELESS}", "--test-threads", threads, PROPTEST_RNG_SEED=0)


def s3(shell: Shell) -> None:
    workers = ("--numprocesses", max(len(shell.cores) * 3 // 4, 1), "--dist", "loadfile", "--no-loadscope-reorder")
    previous = previous_binary() if previous_binary().exists() else ""
    shell.run(VENV / "bin/pytest", "tests", *workers, f"--junitxml={LOGS}/s3.xml", COBBLE_PREVIOUS=previous)


def faults(shell: Shell) -> None:
    workers = ("--numprocesses", len(shell.cores) * 5 // 4)
    previous = previous_binary() if previous_binary().exists() else ""
    shell.run("tests/faults/run", *workers, f"--junitxml={LOGS}/faults.xml", COBBLE_PREVIOUS=previous)


def take_turns_if_narrow(stages: list[Stage]) -> None:
    if not IS_WIDE:
        for at, stage in enumerate(stages):
            stage.after = ["clients", "deny", *BUILDS, *(earlier.name for earlier in stages[:at])]


BUILDS = ["product", "lab", "last-release", "test-build"]
STAGES = [
    Stage("lints", lint, needs=["clients", "deny"], after=BUILDS, cores=COMPUTING),
    Stage("timeless", timeless, needs=["test-build"], cores=COMPUTING),
    Stage("real-time", real_time, needs=["product", "test-build"], cores=WAITING),
    Stage("s3", s3, needs=["clients", "product", "lab", "last-release"], cores=WAITING),
    Stage("faults", faults, needs=["clients", "product"], after=["lab", "last-release"], cores=WAITING),
]
take_turns_if_narrow(STAGES)
