# mypy: allow-untyped-defs, no-check-untyped-defs
"""An operator who answers a command's question, or removes a node."""

import os
import subprocess
import time
from contextlib import contextmanager

from support.harness import each, eventually, need
from support.losses import id_of
from support.steps import add_setting, kill


class Question:
    """A command on a terminal, which has come as far as its question."""

    def __init__(self, node, *words):
        self.terminal, self.input = os.openpty()
        command = [os.environ["COBBLE"], *words, "--dir", node.dir]
        self.process = subprocess.Popen(command, stdin=self.input, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        self.asked = ""
        while "[y/N]" not in self.asked:
            self.asked += need(self.process.stdout.read1(), f"a question, and got {self.asked}").decode()

    def agree(self):
        """Says yes to this question, and no to any other. Returns what the command says afterwards."""
        os.write(self.terminal, b"y\nn\nn\n")
        said = self.process.communicate(timeout=90)[0].decode()
        each(os.close, [self.terminal, self.input])
        return said


def holders_of(body, nodes):
    return [
        node.zone
        for node in nodes
        if any(body[1000:1032] in pack.read_bytes() for pack in (node.dir / "blocks").glob("*.pack"))
    ]


@contextmanager
def thin_lines(nodes):
    settings = {node: (node.dir / "cobble.toml").read_text() for node in nodes}
    for node in nodes:
        add_setting(node, "site_receive_mbit = 1")
    yield
    for node in nodes:
        (node.dir / "cobble.toml").write_text(settings[node])


def remove_and_move_the_entries(node, operator, new):
    time.sleep(6)
    need(operator.cli("layout", "remove", id_of(node)), "the removal")
    need(eventually(lambda: operator.cli("layout", "apply", "--yes"), 30), "a new layout")
    need(eventually(lambda: all("photo" in it.cli("inspect", "entries") for it in new), 60), "the entries to move")
    time.sleep(20)


def replace_disks(*nodes):
    kill(*nodes)
    for node in nodes:
        node.wipe("meta", "blocks")
        node.start()
    time.sleep(10)
