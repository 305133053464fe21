#!/usr/bin/env python3
"""Has the lab run `soak.toml`, and meanwhile plots each node's memory and disk use, as the kernel sees them."""

import argparse
import math
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

SAMPLE_SECONDS = 20
TITLES = ("Resident memory, MiB a node", "meta/, MiB a node", "blocks/, MiB a node")
COLOURS = ("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000", "#999999")


def sample(scratch):
    """Yields the name and the three sizes of each node that runs from a folder in `scratch`."""
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
            folder = next(word for word in words if "serve" in words and word.startswith(scratch))
            resident = int((process / "status").read_text().split("VmRSS:")[1].split()[0]) / 1024
            paths = [f"{process}/root{folder}/{part}" for part in ("meta", "blocks")]
            meta, blocks = subprocess.run(["du", "-sk", *paths], capture_output=True, text=True).stdout.splitlines()
            yield Path(folder).parent.name, (resident, int(meta.split()[0]) / 1024, int(blocks.split()[0]) / 1024)
        except (OSError, StopIteration, IndexError, ValueError):
            continue  # It is no node, or has just been killed.


def plot(series):
    """Takes, for each node, a list of (minute, sizes)."""
    svg = ['<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 250" font-family="sans-serif" font-size="12">']
    svg.append('<rect width="900" height="250" fill="#fff"/>')
    for panel, title in enumerate(TITLES):
        left, most = 40 + 295 * panel, max(sizes[panel] for line in series.values() for _, sizes in line)
        step = 10 * math.ceil(max(most, 1) / 40)
        svg.append(f'<text x="{left}" y="18" font-weight="bold">{title}</text>')
        for tick in range(5):
            svg.append(f'<path d="M{left} {200 - 42 * tick}h245" stroke="#ddd"/>')
            svg.append(f'<text x="{left - 5}" y="{204 - 42 * tick}" text-anchor="end">{tick * step}</text>')
        for tick, label in enumerate(["0", "20", "40", "60 min"]):
            svg.append(f'<text x="{left + 80 * tick}" y="216" text-anchor="middle">{label}</text>')
        for colour, name in zip(COLOURS, sorted(series)):
            points = (f"{left + 4 * minute:.0f},{200 - 42 * sizes[panel] / step:.0f}" for minute, sizes in series[name])
            svg.append(f'<polyline fill="none" stroke="{colour}" points="{" ".join(points)}"/>')
    for index, (colour, name) in enumerate(zip(COLOURS, sorted(series))):
        svg.append(f'<text x="{40 + 100 * index}" y="240" fill="{colour}">{name}</text>')
    return "\n".join([*svg, "</svg>\n"])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, required=True, help="the folder of cobble and cobble-lab")
    parser.add_argument("--out", type=Path, required=True, help="a folder for the lab's report, and for soak.svg")
    options = parser.parse_args()
    options.out.mkdir(parents=True, exist_ok=True)
    series, began = defaultdict(list), time.monotonic()
    with tempfile.TemporaryDirectory(dir="/var/tmp") as scratch:
        scenario = Path(__file__).with_name("soak.toml")
        lab = subprocess.Popen(
            [options.binaries / "cobble-lab", "run", scenario, "--scratch", scratch, "--out", options.out]
        )
        while lab.poll() is None:
            time.sleep(SAMPLE_SECONDS)
            for name, sizes in sample(scratch):
                series[name].append(((time.monotonic() - began) / 60, sizes))
            if series:
                (options.out / "soak.svg").write_text(plot(series))
    for panel, title in enumerate(TITLES):
        print(f"{title}: at most {max(sizes[panel] for line in series.values() for _, sizes in line):.0f}")
    return lab.returncode


if __name__ == "__main__":
    sys.exit(main())
