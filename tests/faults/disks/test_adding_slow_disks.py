"""A disk that is slow, and has not hung, is added to a node."""

import os
import subprocess
from pathlib import Path

from support.harness import slow, with_control
from support.small_machines import set_disk


@slow
@with_control
def test_a_disk_that_is_only_slow_can_be_added(new_cluster, control):
    """Each of its syncs takes 1.5 s, or in the control 0.1 s."""
    cluster = new_cluster()
    porto = cluster.nodes[2]
    porto.dir.with_suffix(".slow").write_bytes(bytes(48))
    porto.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('slow_disk.so')}"
    porto.env |= {"SLOW_ROOT": cluster.root, "SLOW_CONTROL": porto.dir.with_suffix(".slow")}
    porto.restart()
    (disk := cluster.root / "blocks").mkdir()
    set_disk(porto, blocks=(0, 0, 100 if control else 1500))
    command = [os.environ["COBBLE"], "disk", "add", disk, "--dir", porto.dir]
    added = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert not added.returncode, f"`disk add` said: {added.stderr}"
    assert "it has hung" not in porto.log.read_text()
