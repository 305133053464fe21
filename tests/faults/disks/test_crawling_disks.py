"""A data disk takes seconds for each call, and so never counts as hung."""

import os
import subprocess
import time
from pathlib import Path

import pytest
from support.harness import each, eventually, finish, slow
from support.layouts import await_absence
from support.small_machines import set_disk
from support.steps import failures, kill

DISKS = {"writes_7s": (0, 7000, 0), "all_2s": (2000, 2000, 2000), "control": (5, 5, 5)}


def slow_down(node, case):
    node.dir.with_suffix(".slow").write_bytes(bytes(48))
    node.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('slow_disk.so')}"
    node.env |= {"SLOW_ROOT": node.dir, "SLOW_CONTROL": node.dir.with_suffix(".slow")}
    node.restart()
    set_disk(node, blocks=DISKS[case])


def test_an_idle_data_disk_that_crawls_is_named_until_it_recovers(new_cluster):
    lyon, _, porto = new_cluster().nodes
    slow_down(porto, "all_2s")
    assert eventually(lambda: "to read and write a page" in lyon.cli("status"), 120), lyon.cli("status")
    assert lyon.status()["safety"] != "safe"
    set_disk(porto)
    assert eventually(lyon.cluster.is_whole, 120), lyon.headline()


@slow
@pytest.mark.parametrize("case", DISKS)
def test_a_crawling_data_disk_is_named_and_not_relied_on(new_cluster, case):
    lyon, gent, porto = new_cluster().nodes
    slow_down(porto, case)
    for number in range(9):
        lyon.store(f"early{number}-", 1, 100_000)
        time.sleep(5)
    doctor = subprocess.run([os.environ["COBBLE"], "doctor", "--dir", lyon.dir], capture_output=True, text=True)
    kill(gent)
    await_absence(gent, lyon)

    def upload(number):
        connection = lyon.begin("PUT", f"/photos/big{number}", 1_500_000)
        connection.sock.settimeout(60)  # As the AWS tools have.
        return finish(connection, os.urandom(1_500_000))

    failed = failures(each(upload, range(8)))
    assert not (failed and "any one site can be lost" in doctor.stdout), (
        f"uploads got {failed} after: {doctor.stdout!r}"
    )
    assert case == "control" or "smartctl" in doctor.stdout, f"the disk is not named: {doctor.stdout!r}"
