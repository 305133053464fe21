"""Uploads through a site whose line is thin, by clients on the site's own network."""

import hashlib
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import pytest
from harness import each, eventually, known_issue, need, slow
from steps import add_setting, done, failures, run

MIB = 1 << 20
AWS = [sys.executable, "-m", "awscli"]
BOTO3 = "import boto3, sys; boto3.client('s3').upload_file(sys.argv[1], 'photos', sys.argv[2])"
GUIDES_TIMEOUTS = ["--cli-connect-timeout", "5", "--cli-read-timeout", "15"]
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


def rclone(folder, *flags):
    return ["rclone", "copy", *flags, folder, f":s3:photos/{folder.name}"]


def test_uploads_that_take_longer_than_their_clients_timeout_arrive_at_the_first_attempt(new_cluster):
    """The line needs 40 s for the twelve parts."""
    home = Home(new_cluster, 20)
    home.env["AWS_MAX_ATTEMPTS"] = "1"
    folders = [home.folder(name, 1, 48) for name in "ab"]
    home.run_at_once([aws(folder, "--cli-connect-timeout", 15, "--cli-read-timeout", 15) for folder in folders], 96)
    home.check_stored(folders)


@pytest.mark.parametrize("request_", ["upload", "copy"])
def test_nothing_more_is_sent_for_a_client_that_has_left(new_cluster, request_):
    """The line would need 25 s for the body."""
    home, body = Home(new_cluster, 4, by_setting=True), os.urandom(12 * MIB)
    if request_ == "copy":
        home.store_elsewhere("/photos/source", body)
        upload = re.search(rb"<UploadId>(.*?)<", done(home.other.s3("POST", "/photos/film?uploads")).body)[1].decode()
        source = {"x-amz-copy-source": "photos/source", "x-amz-copy-source-range": f"bytes=1-{len(body) - 1}"}
        connection = home.node.begin("PUT", f"/photos/film?partNumber=1&uploadId={upload}", 0, source)
    else:
        connection = home.node.begin("PUT", "/photos/film", len(body))
        with suppress(TimeoutError):
            connection.send(body)
    need(eventually(lambda: home.sent_in(2) > 0.2, 30), "the body to be on its way")
    connection.close()
    time.sleep(5)
    assert (sent := home.sent_in(10)) < 2, f"{sent:.1f} MiB were sent from 5 to 15 s after the client had left"
    assert home.other.s3("GET", "/photos/film").status == 404


# How many run at once, how many files each has, their size in MiB, and the command.
CROWDS = {
    "aws": (2, 1, 100, aws),
    "aws_twelve_times": (12, 1, 80, aws),
    "aws_with_photos": (8, 30, 0.9, aws),
    "aws_with_the_guides_timeouts": (1, 1, 120, lambda folder: aws(folder, *GUIDES_TIMEOUTS)),
    "boto3": (3, 1, 80, boto3),
    "rclone": (3, 4, 30, rclone),
    "rclone_with_the_guides_timeouts": (1, 4, 30, lambda folder: rclone(folder, "--timeout=60s", "--contimeout=5s")),
}


@slow
@pytest.mark.parametrize("by_setting", [False, True], ids=["line", "setting"])
@pytest.mark.parametrize("crowd", CROWDS)
def test_many_uploads_with_the_tools_defaults_get_through_a_home_line(new_cluster, crowd, by_setting):
    home, (count, files, mib, command) = Home(new_cluster, 20, by_setting), CROWDS[crowd]
    folders = [home.folder(f"folder{number}", files, mib) for number in range(count)]
    home.run_at_once([command(folder) for folder in folders], count * files * mib)
    home.check_stored(folders)


@slow
@known_issue(461, "MiB were sent for 120", by_chance=True)
@pytest.mark.parametrize("by_setting", [False, True], ids=["line", "setting"])
def test_rclone_with_a_timeout_of_15_s_sends_its_files_once(new_cluster, by_setting):
    home = Home(new_cluster, 20, by_setting)
    folder = home.folder("folder0", 4, 30)
    home.run_at_once([rclone(folder, "--timeout=15s", "--contimeout=5s")], 120)
    home.check_stored([folder])


@slow
def test_many_backups_by_restic_get_through_a_home_line(new_cluster):
    home = Home(new_cluster, 20)
    restics = {name: ["restic", "--repo", f"s3:{home.url}/photos/{name}"] for name in "abcd"}
    need(not any(home.tool([*restic, "init"]) for restic in restics.values()), "repositories")
    home.run_at_once([[*restic, "backup", home.folder(name, 1, 90)] for name, restic in restics.items()], 360)
    assert not any(home.tool([*restic, "check", "--read-data"]) for restic in restics.values())


@slow
def test_a_copy_in_parts_with_the_guides_timeouts_gets_through_a_home_line(new_cluster):
    home, body = Home(new_cluster, 20), os.urandom(120 * MIB)
    home.store_elsewhere("/photos/film", body)
    home.run_at_once([[*AWS, *GUIDES_TIMEOUTS, "s3", "cp", "s3://photos/film", "s3://photos/copy"]], 120)
    assert home.other.s3("GET", "/photos/copy") == (200, body)
