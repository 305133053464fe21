"""Keeps a machine's clock beside the judge's, and notes how much of its time its host takes."""

import ctypes
import multiprocessing
import os
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path
from typing import NamedTuple

from meeting import Address

ECHOES = 8
# An echo that takes longer says too little about the clock.
LONGEST_TRIP_S = 0.010
# Slewing moves a clock by half a millisecond a second at most.
STEP_BEYOND_S = 0.002
PROBE_S = 12
SLOW_MOTION = Path(__file__).parent.parent / "lab/src/slow_motion.c"


class Second(NamedTuple):
    at: float
    # How far the judge's clock is ahead, give or take half of the trip.
    offset_ms: float
    trip_ms: float
    busy_percent: float
    stolen_percent: float


class LabTime(NamedTuple):
    """The time of the lab's processes and of the nodes. From `origin` on, it passes more slowly by `factor`."""

    origin: int
    factor: float

    def at(self, real: float) -> float:
        return self.origin + (real - self.origin) / self.factor

    def now(self) -> float:
        return self.at(time.time())

    def environment(self, folder: Path) -> dict[str, str]:
        """What a process needs to follow it. The lab's library is built in `folder`."""
        if self.factor == 1:
            return {}
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", folder / "slow.so", SLOW_MOTION], check=True)
        origins = f"{self.origin * 10**9} {time.monotonic_ns()}"
        return {"LD_PRELOAD": str(folder / "slow.so"), "SLOW_BY": str(self.factor), "SLOW_FROM": origins}


def answer_echoes(address: Address) -> None:
    """Adds this machine's time to each question, and sends it back. It never returns."""
    with socket.socket(type=socket.SOCK_DGRAM) as listener:
        listener.bind(address)
        while True:
            question, sender = listener.recvfrom(8)
            listener.sendto(question + struct.pack("d", time.time()), sender)


def cpu_ticks() -> tuple[int, int, int]:
    """All, the busy and the stolen ones."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return sum(ticks), sum(ticks[:3] + ticks[5:7]), ticks[7]


def busy_and_stolen(before: tuple[int, int, int], after: tuple[int, int, int]) -> tuple[float, float]:
    every, busy, stolen = (late - early for early, late in zip(before, after))
    return 100 * busy / max(every, 1), 100 * stolen / max(every, 1)


def spin(seconds: float) -> int:
    """Works in bursts, as a node does, since a host is slow to give an idle core back. Returns the rounds done."""
    rounds, end = 0, time.monotonic() + seconds
    while (began := time.monotonic()) < end:
        while time.monotonic() < began + 0.002:
            rounds += 1
        time.sleep(0.001)
    return rounds


def probe() -> str:
    """Keeps all cores two thirds busy."""
    cores, before = len(os.sched_getaffinity(0)), cpu_ticks()
    with multiprocessing.Pool(cores) as pool:
        rounds = sum(pool.map(spin, [PROBE_S] * cores))
    return f"{busy_and_stolen(before, cpu_ticks())[1]:.1f}% stolen, speed {rounds / cores / PROBE_S / 1e5:.0f}"


class Clock:
    """Once it is made, it looks every second. The load counts by the monotonic clock, which follows slews alone."""

    def __init__(self, judge: Address, steers: bool) -> None:
        self.seconds: list[Second] = []
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.connect(judge)
        self.socket.settimeout(0.1)
        while steers and abs(offset := self.measure()[1]) > STEP_BEYOND_S:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + offset)
        threading.Thread(target=self.follow, args=(steers,), daemon=True).start()

    def echo(self) -> tuple[float, float]:
        """Its trip, and the offset."""
        question = struct.pack("d", sent := time.time())
        try:
            self.socket.send(question)
            # The late answer to an earlier question would pass for a quick one.
            while not (answer := self.socket.recv(16)).startswith(question):
                pass
        except OSError:
            return float("inf"), 0.0
        trip = time.time() - sent
        return trip, struct.unpack("d", answer[8:])[0] - sent - trip / 2

    def measure(self) -> tuple[float, float]:
        while (quickest := min(self.echo() for _ in range(ECHOES)))[0] > LONGEST_TRIP_S:
            time.sleep(0.1)
        return quickest

    def follow(self, steers: bool) -> None:
        before = cpu_ticks()
        while True:
            time.sleep(1)
            trip, offset = self.measure()
            if steers:
                ctypes.CDLL(None).adjtime((ctypes.c_long * 2)(*divmod(round(offset / 3 * 1e6), 10**6)), None)
            after = cpu_ticks()
            self.seconds.append(Second(time.time(), offset * 1e3, trip * 1e3, *busy_and_stolen(before, after)))
            before = after
