"""Runs stages side by side, each as soon as those that it needs have passed. A failure stops only what needs it."""

import os
import shlex
import subprocess
import time
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import TextIO

ROOT = Path(__file__).resolve().parents[2]
TARGET = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
LOGS = TARGET / "gate"
CORES = sorted(os.sched_getaffinity(0))
# Tests in real time wait for timers and for each other's processes, so they get cores on which nothing computes flat
# out. With few cores the stages take turns instead.
IS_WIDE = len(CORES) >= 8
COMPUTING, WAITING = (CORES[: len(CORES) // 2], CORES[len(CORES) // 2 :]) if IS_WIDE else (CORES, CORES)
SHOWN_LINES = 1500


class Shell:
    """Runs one stage's commands on its cores, and writes their output to its log."""

    def __init__(self, log: TextIO, cores: Sequence[int]) -> None:
        self.log, self.cores, self.cpu = log, cores, 0.0
        self.failures: list[str] = []
        self.notes: list[str] = []

    def run(self, *command: object, cwd: Path = ROOT, to: TextIO | None = None, **variables: object) -> bool:
        """A failure fails the stage, which goes on unless it heeds the result. `to` takes the standard output."""
        words, settings = [str(word) for word in command], {name: str(value) for name, value in variables.items()}
        line = shlex.join([f"{name}={value}" for name, value in settings.items()] + words)
        print(f"$ {line}", file=self.log, flush=True)
        pinned = ["taskset", "--cpu-list", ",".join(map(str, self.cores)), *words]
        environment = os.environ | settings
        process = subprocess.Popen(
            pinned, cwd=cwd, env=environment, stdin=subprocess.DEVNULL, stdout=to or self.log, stderr=self.log
        )
        _, process.returncode, used = os.wait4(process.pid, 0)
        self.cpu += used.ru_utime + used.ru_stime
        if process.returncode:
            self.failures.append(line)
        return process.returncode == 0


@dataclass
class Stage:
    name: str
    work: Callable[[Shell], object]
    needs: Sequence[str] = ()
    """Stages that must have passed."""
    after: Sequence[str] = ()
    """Stages that must have ended if they run at all, since they use the same cores."""
    cores: Sequence[int] = tuple(CORES)

    @property
    def log(self) -> Path:
        return LOGS / f"{self.name}.log"


@dataclass
class Outcome:
    verdict: str
    began: float = 0
    seconds: float = 0
    cpu: float = 0
    remarks: Sequence[str] = ()


def clock(seconds: float) -> str:
    return f"{int(seconds) // 60:3}:{int(seconds) % 60:02}"


def tell(seconds: float, news: str) -> None:
    """In one write, since several threads call it."""
    print(f"{clock(seconds)}  {news}\n", end="", flush=True)


def with_needs(stages: Sequence[Stage], names: Sequence[str]) -> list[Stage]:
    """A stage comes after those that it needs, so one pass backwards finds them all."""
    wanted = set(names)
    for stage in reversed(stages):
        if stage.name in wanted:
            wanted.update(stage.needs)
    return [stage for stage in stages if stage.name in wanted]


def run_stages(stages: Sequence[Stage], start: float) -> dict[str, Outcome]:
    """`start` is the moment from which times are told."""
    LOGS.mkdir(parents=True, exist_ok=True)
    futures: dict[str, Future[Outcome]] = {}

    def run(stage: Stage) -> Outcome:
        earlier = {name: futures[name].result() for name in (*stage.needs, *stage.after) if name in futures}
        if broken := [name for name in stage.needs if earlier[name].verdict != "passed"]:
            return Outcome("NOT RUN", remarks=[f"it needs {', '.join(broken)}"])
        began = time.monotonic()
        tell(began - start, f"{stage.name} begins")
        with stage.log.open("w") as log:
            shell = Shell(log, stage.cores)
            try:
                stage.work(shell)
            except Exception as error:
                shell.failures.append(repr(error))
        verdict, ended = "FAILED" if shell.failures else "passed", time.monotonic()
        tell(ended - start, f"{stage.name} {verdict}")
        return Outcome(verdict, began - start, ended - began, shell.cpu, shell.failures + shell.notes)

    with ThreadPoolExecutor(len(stages)) as pool:
        for stage in stages:
            futures[stage.name] = pool.submit(run, stage)
    return {name: future.result() for name, future in futures.items()}


def report(stages: Sequence[Stage], outcomes: dict[str, Outcome], start: float) -> bool:
    """Prints the output of what failed, and then a summary. Returns whether all passed."""
    for stage in stages:
        if outcomes[stage.name].verdict == "FAILED":
            print(f"\n======== {stage.name} failed. The end of {stage.log}:")
            print(*stage.log.read_text(errors="replace").splitlines()[-SHOWN_LINES:], sep="\n")
    print(f"\n{'stage':<14}{'began':>6}{'took':>8}{'CPU':>8}{'cores':>7}")
    for stage in stages:
        it = outcomes[stage.name]
        times = "  ".join(map(clock, (it.began, it.seconds, it.cpu)))
        print(f"{stage.name:<14}{times}{len(stage.cores):7}  {it.verdict}")
        for remark in it.remarks:
            print(f"    {remark}")
    has_passed = all(outcome.verdict == "passed" for outcome in outcomes.values())
    print(f"{'Passed' if has_passed else 'FAILED'} in {clock(time.monotonic() - start).strip()}. Logs are in {LOGS}.")
    return has_passed
