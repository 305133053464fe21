"""`cobble dev`, as a newcomer meets it."""

import os
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import COBBLE, PATIENCE, ROOT, run, wait_for


class Dev:
    def __init__(self, folder, *flags):
        command = [
            COBBLE,
            "dev",
            "--dir",
            folder,
            "--port",
            str(random.SystemRandom().randrange(10_000, 30_000)),
            *flags,
        ]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True, start_new_session=True)
        self.welcome = ""
        while "Ctrl-C" not in self.welcome:
            line = self.process.stdout.readline()
            assert line, f"cobble dev exited after: {self.welcome}"
            self.welcome += line
        self.pids = re.findall(r"\(pid (\d+)\)", self.welcome)
        self.export, *self.commands = re.findall(r"^  ((?:export|aws) .*)$", self.welcome, re.MULTILINE)

    def paste(self, *commands):
        environment = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}", "AWS_CONFIG_FILE": os.devnull}
        return run("bash", "-ec", "\n".join([self.export, *commands]), env=environment).stdout

    def nodes_alive(self):
        return [
            pid
            for pid in self.pids
            if run("ps", "-o", "state=", "-p", pid, check=False).stdout.strip() not in ("", "Z")
        ]


@pytest.fixture
def dev(tmp_path):
    started = []

    def start(*flags):
        started.append(Dev(tmp_path / "dev", *flags))
        return started[-1]

    yield start
    for each in started:
        each.process.kill()


def test_the_printed_lines_work_ctrl_c_stops_everything_and_data_survives(dev):
    first = dev()
    assert len(first.nodes_alive()) == 3
    assert "hello.txt" in first.paste(*first.commands).splitlines()[-1]
    assert "already runs" in run(*first.process.args, check=False).stderr
    os.killpg(first.process.pid, signal.SIGINT)
    assert first.process.wait(PATIENCE) == 0
    assert first.nodes_alive() == []

    again = dev()
    aws = again.commands[0].partition(" s3 ")[0]
    assert again.export == first.export
    assert again.paste(f"{aws} s3 cp s3://photos/hello.txt -") == Path("/etc/os-release").read_text()


def test_the_first_upload_and_download_of_the_readme(dev, tmp_path):
    cluster, readme = dev(), (ROOT / "README.md").read_text()
    address = re.search(r"--endpoint-url (\S+)", cluster.welcome)[1]
    recipe = re.search(r"```sh\n(echo .*?)```", readme, re.DOTALL)[1].replace("http://127.0.0.1:9000", address)
    assert cluster.paste(f"cd {tmp_path}", recipe).splitlines()[-1] == "Hello from Cobble"


def test_no_node_outlives_it_even_when_it_is_killed(dev):
    larger = dev("--sites", "4", "--nodes", "2")
    assert len(larger.nodes_alive()) == 8
    larger.process.kill()
    wait_for("the nodes to stop", lambda: larger.nodes_alive() == [])
