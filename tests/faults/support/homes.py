# mypy: allow-untyped-defs, no-check-untyped-defs
"""A site behind a thin line, with real clients on its own network."""

import hashlib
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

from support.harness import each, eventually, need
from support.steps import add_setting, done, failures, run

MIB = 1 << 20
AWS = [sys.executable, "-m", "awscli"]
BOTO3 = "import boto3, sys; boto3.client('s3').upload_file(sys.argv[1], 'photos', sys.argv[2])"
# Packets' heads and acknowledgements take 6%, and a busy machine causes some hedges.
MOST_SENT_PER_BYTE = 1.35


class Home:
    """A site that is 60 ms from the others. The kernel counts what it sends them, and holds that to `mbit`, unless the
    node's own setting is to."""

    def __init__(self, new_cluster, mbit, by_setting=False):
        self.cluster = new_cluster(delays_ms=(30, 30, 30))
        self.node, self.other, _ = self.cluster.nodes
        if by_setting:
            add_setting(self.node, f"site_send_mbit = {mbit}")
            self.node.restart()
        rate = f"rate {1000 if by_setting else mbit}mbit"
        for command in (
            "qdisc add dev lo root handle 1: htb",
            f"class add dev lo parent 1: classid 1:2 htb {rate} quantum 1514",
            f"qdisc add dev lo parent 1:2 tbf {rate} burst 8k latency 300ms",
            f"filter add dev lo parent 1: protocol ip u32 match ip sport {self.node.port + 2} 0xffff flowid 1:2",
        ):
            run("tc", *command.split())
        key, self.url = self.cluster.key, f"http://127.0.0.1:{self.node.port}"
        self.env = {"PATH": os.environ["PATH"], "HOME": str(self.cluster.root), "AWS_EC2_METADATA_DISABLED": "true"}
        self.env |= {"AWS_ACCESS_KEY_ID": key.access_key, "AWS_SECRET_ACCESS_KEY": key.secret_key}
        self.env |= {"AWS_DEFAULT_REGION": "us-east-1", "AWS_ENDPOINT_URL": self.url, "RESTIC_PASSWORD": "secret"}
        self.env |= {"RCLONE_S3_PROVIDER": "Other", "RCLONE_S3_ENV_AUTH": "true", "RCLONE_S3_ENDPOINT": self.url}

    def sent_mib(self):
        shown = subprocess.run(["tc", "-s", "qdisc", "show", "dev", "lo"], capture_output=True, text=True, check=True)
        return int(re.search(r"qdisc tbf.*\n Sent (\d+)", shown.stdout)[1]) / MIB

    def sent_in(self, seconds):
        before = self.sent_mib()
        time.sleep(seconds)
        return self.sent_mib() - before

    def store_elsewhere(self, path, body):
        done(self.other.s3("PUT", path, body))
        need(eventually(lambda: self.sent_in(3) < 0.1, 120), "an object to have all its copies")

    def folder(self, name, files, mib):
        (folder := self.cluster.root / name).mkdir()
        for number in range(files):
            (folder / str(number)).write_bytes(os.urandom(int(mib * MIB)))
        return folder

    def tool(self, command):
        """What it said if it failed."""
        ended = subprocess.run(list(map(str, command)), env=self.env, capture_output=True, text=True, timeout=900)
        return ended.stderr[-300:] or "it failed" if ended.returncode else None

    def run_at_once(self, commands, mib):
        """All succeed, little more than `mib` is sent, and small requests are served meanwhile."""
        before, began, small = self.sent_mib(), time.monotonic(), []
        with ThreadPoolExecutor(len(commands)) as pool:
            running = [pool.submit(self.tool, command) for command in commands]
            while wait(running, timeout=1).not_done:
                small += [self.node.s3("PUT", "/photos/note", b"a note"), self.node.s3("GET", "/photos/note")]
        sent = self.sent_mib() - before
        print(f"{mib} MiB took {time.monotonic() - began:.0f} s, and {sent:.0f} MiB were sent")
        assert not (errors := [it.result() for it in running if it.result()]), errors
        assert not failures(small), f"small requests failed meanwhile: {failures(small)}"
        assert sent < mib * MOST_SENT_PER_BYTE, f"{sent:.0f} MiB were sent for {mib}"

    def check_stored(self, folders):
        def is_stored(file):
            read = self.other.s3("GET", f"/photos/{file.parent.name}/{file.name}").body
            return hashlib.md5(read).digest() == hashlib.md5(file.read_bytes()).digest()

        assert all(each(is_stored, [file for folder in folders for file in folder.iterdir()], threads=2))


def aws(folder, *flags):
    return [*AWS, *flags, "s3", "cp", "--recursive", "--no-progress", folder, f"s3://photos/{folder.name}"]


def boto3(folder):
    return [sys.executable, "-c", BOTO3, folder / "0", f"{folder.name}/0"]
