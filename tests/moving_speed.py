#!/usr/bin/env python3
"""How fast one site imports from a MinIO beside it, another exports to a folder, and the first restores from that.

    sudo target/venv/bin/python tests/moving_speed.py small photos backups
    sudo target/venv/bin/python tests/moving_speed.py --many 1000000

Each site has one node behind its line. It needs the packages of `./run test`, and `cobble-lab` beside `cobble`.
"""

import argparse
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from typing import Any

import blake3
from exported import ENVIRONMENT, path_of, rows
from harness import COBBLE, TARGET, run, s3_client
from other_store import Minio

# How many objects, of how many bytes.
LOADS = {"small": (30_000, 1000), "mixed": (15_000, 5000), "photos": (700, 450_000), "backups": (16, 20 << 20)}
ROWS_IN_PAGE = 2000


class Site:
    """This program runs in the network of the first."""

    def __init__(self, mbit: int, number: int = 0) -> None:
        self.mbit, self.dir, self.scratch = mbit, os.environ[f"DIR_{number}"], Path(os.environ["SCRATCH"])
        self.network = os.environ[f"SITE{number}"]
        key = {name: os.environ[f"AWS_{name.upper()}"] for name in ("access_key_id", "secret_access_key")}
        self.s3, self.owner = s3_client(os.environ["S3_0"], key), key["access_key_id"]
        commands = {path.parent: path.read_bytes().split(b"\0") for path in Path("/proc").glob("[0-9]*/cmdline")}
        self.process = next(path for path, words in commands.items() if {b"serve", self.dir.encode()} <= set(words))

    def counters(self) -> list[float]:
        """The time, the node's processor time, and the bytes that the line has received and sent."""
        line = next(it for it in (self.process / "net/dev").read_text().splitlines()[2:] if " lo:" not in it).split()
        ticks = (self.process / "stat").read_text().split()[13:15]
        return [time.monotonic(), sum(map(int, ticks)) / 100, int(line[1]), int(line[9])]

    def memory(self) -> int:
        """The node's, in MiB."""
        return int(re.findall(r"RssAnon:\s+(\d+)", (self.process / "status").read_text())[0]) >> 10

    def time(self, what: str, count: int, size: int, *arguments: object) -> None:
        """A member stores a note meanwhile, ten times a second."""
        before, waits, memory, samples = self.counters(), [], [self.memory()], []
        command = [str(word) for word in ("nsenter", f"--net={self.network}", COBBLE, *arguments, "--dir", self.dir)]
        with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as job:
            with ThreadPoolExecutor(1) as pool:
                ended = pool.submit(lambda: (job.wait(), self.counters()))
                while not ended.done():
                    began = time.monotonic()
                    self.s3.put_object(Bucket=os.environ["BUCKET"], Key=f"note {began}", Body=b"note")
                    waits.append(time.monotonic() - began)
                    memory.append(self.memory())
                    samples.append(self.counters())
                    time.sleep(0.1)
            status, after = ended.result()
        seconds, cpu, _, up = (later - earlier for earlier, later in zip(before, after, strict=True))
        # What the line has carried in the middle half of the run, which leaves out the listing and making the bucket.
        (start, _, *first), (end, _, *last) = samples[len(samples) // 4], samples[len(samples) * 3 // 4]
        line = self.mbit * 1e6 / 8 * max(end - start, 1e-9)
        shares = [(later - earlier) / line for earlier, later in zip(first, last, strict=True)]
        print(
            f"{what:<26} exit {status} {seconds:6.1f} s {count / seconds:7.0f}/s"
            f" {count * size / seconds / 1e6:6.1f} MB/s | up {shares[1]:4.0%} {up / count:8.0f} B,"
            f" down {shares[0]:4.0%} | {cpu / count * 1e6:6.0f} µs,"
            f" {memory[0]} to {max(memory)} MiB | notes {sorted(waits)[len(waits) // 2]:.2f} s, worst {max(waits):.2f}",
            flush=True,
        )

    def there_and_back(self, minio: Minio, name: str, other: "Site") -> None:
        (count, size), files, folder = LOADS[name], self.scratch / name, self.scratch / f"export of {name}"
        files.mkdir()
        for number in range(count):
            (files / f"{number:08}").write_bytes(random.randbytes(size))
        minio.s3.create_bucket(Bucket=name)
        minio.mc("mirror", "--quiet", files, f"old/{name}", timeout=None)
        shutil.rmtree(files)
        for what in "import", "import again":
            self.time(
                f"{name}: {what}", count, size, "import", "buckets", "--from", minio.url, "--owner", self.owner, name
            )
        for what in "export", "export again":
            other.time(f"{name}: {what}", count, size, "export", "--to", folder, "--no-accounts", name)
        rewrite(folder, f"{name}-back", None)
        self.time(f"{name}: restore", count, size, "import", "buckets", "--unsigned", "--from", folder)
        shutil.rmtree(folder)

    def many(self, count: int) -> None:
        """All have one body, which is gone after the first run. So a second that read any would exit with 1."""
        source, folder = self.scratch / "source", self.scratch / "export"
        self.s3.create_bucket(Bucket="seed")
        self.s3.put_object(Bucket="seed", Key="seed", Body=b"a few bytes")
        run(COBBLE, "export", "--dir", self.dir, "--to", source, "--no-accounts", "seed")
        rewrite(source, "many", count)
        self.time("many: restore", count, 0, "import", "buckets", "--unsigned", "--from", source)
        for pack in source.glob("data/*/*.0"):
            pack.unlink()
        # The first of these also fills the row store's caches.
        for what in "restore again", "restore once more":
            self.time(f"many: {what}", count, 0, "import", "buckets", "--unsigned", "--from", source)
        for what in "export", "export again":
            self.time(f"many: {what}", count, 0, "export", "--to", folder, "--no-accounts", "many")


def write_page(folder: Path, lines: list[dict[str, Any]], first: str, last: str, height: int) -> dict[str, Any]:
    text, file = "".join(json.dumps(line) + "\n" for line in lines).encode(), f"000001-{random.randbytes(8).hex()}"
    (path := path_of(folder, file, "page")).parent.mkdir(exist_ok=True)
    subprocess.run(["zstd", "-qo", path], input=text, check=True)
    return {"file": file, "blake3": blake3.blake3(text).hexdigest(), "height": height, "first": first, "last": last}


def rewrite(folder: Path, name: str, count: int | None) -> None:
    """Renames an export's one bucket. With a `count`, that then has so many copies of its first object."""
    file = max((folder / "runs").iterdir())
    manifest = json.loads(file.read_text().splitlines()[0])
    bucket = next(rows(folder, manifest["catalog"]))
    bucket["name"] = name

    def pages(row: dict[str, Any], count: int) -> Iterator[dict[str, Any]]:
        for start in range(0, count, ROWS_IN_PAGE):
            keys = [f"2027/{number:08}.jpg" for number in range(start, min(count, start + ROWS_IN_PAGE))]
            yield {"page": write_page(folder, [{"row": row | {"key": key}} for key in keys], keys[0], keys[-1], 0)}

    if count:
        links = list(pages(next(rows(folder, bucket["whole"]["root"])), count))
        bucket["whole"]["root"] = write_page(folder, links, links[0]["page"]["first"], links[-1]["page"]["last"], 1)
    text = json.dumps(manifest | {"catalog": write_page(folder, [{"row": bucket}], name, name, 0)})
    file.write_text(f"{text}\n{blake3.blake3(text.encode()).hexdigest()}\n")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("loads", nargs="*", metavar="|".join(LOADS))
    parser.add_argument("--many", type=int, help="run twice over so many objects")
    parser.add_argument("--sites", default="3")
    parser.add_argument("--mbit", type=int, default=100)
    parser.add_argument("--round-trip-ms", default="60")
    parser.add_argument("--lab", default=TARGET / "release/cobble-lab")
    options = parser.parse_args()
    if "SITE0" not in os.environ:
        links = ["limit=lines", f"mbit={options.mbit}", f"round_trip_ms={options.round_trip_ms}", "loss_percent=0.05"]
        lab = [options.lab, "up", "lines", "--sites", options.sites, "--nodes", options.sites, "--cobble", COBBLE]
        lab += ["--scratch", "/dev/shm", *(f"--set=links.{it}" for it in links), "--"]
        inside = ["sh", "-c", 'exec nsenter --net="$SITE0" "$@"', "sh", sys.executable, *sys.argv]
        sys.exit(subprocess.call(lab + inside))
    site = Site(options.mbit)
    if options.many:
        site.many(options.many)
    (site.scratch / "minio").mkdir()
    with closing(Minio(site.scratch / "minio")) as minio:
        for name in options.loads:
            site.there_and_back(minio, name, Site(options.mbit, int(options.sites) - 1))


if __name__ == "__main__":
    main()
