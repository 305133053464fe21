"""A node is told to stop just as it restarts into a program that has been installed."""

import os
import subprocess
import time

from support.harness import eventually, need, slow, with_control
from support.steps import run


@slow
@with_control
def test_a_node_heeds_sigterm_while_it_restarts_in_its_turn(new_cluster, tmp_path, monkeypatch, control):
    """The signal comes once the node has logged that it has stopped. In the control it comes after the restart."""
    run("strip", "-o", program := tmp_path / "cobble", os.environ["COBBLE"])
    release = subprocess.check_output([program, "--version"]).split()[1]
    (new := tmp_path / "new").write_bytes(program.read_bytes().replace(release, b"9" + release[1:]))
    new.chmod(0o755)
    lyon = new_cluster().nodes[0]
    with monkeypatch.context() as patch:
        patch.setenv("COBBLE", str(program))
        lyon.restart()
    with lyon.log.open() as log:
        log.read()
        new.rename(program)
        deadline, said = time.monotonic() + 60, ""
        while ("INFO serving" if control else "INFO stopped") not in said:
            need(time.monotonic() < deadline, "the node's turn")
            said += log.read()
        lyon.process.terminate()
        assert eventually(lambda: lyon.process.poll() is not None, 10), f"it goes on running: {said}{log.read()}"
