"""A folder that counts as a copy, on a disk without a free byte."""

import subprocess
import time

import pytest
from support.harness import eventually, known_issue, need, slow, with_control
from support.steps import add_setting, run


def fill(node):
    subprocess.run(f"cat /dev/zero >> {node.dir}/junk", shell=True, capture_output=True)


@slow
@with_control
def test_a_copied_folder_starts_on_a_disk_without_a_free_byte(new_cluster, control):
    cluster = new_cluster(disk="200m")
    lyon = cluster.nodes[0]
    objects = lyon.store("small", 1000, 15_000)
    fill(lyon)
    time.sleep(3)
    lyon.stop()
    fill(lyon)  # The other program takes the ballast's room too.
    if not control:
        run("chmod", "-R", "go-rwx", lyon.dir)
    lyon.start()
    eventually(lambda: lyon.process.poll() is not None or lyon.status(), 20)
    assert lyon.process.poll() is None, lyon.log.read_text().splitlines()[-1]
    assert eventually(lambda: not lyon.wrong_reads(dict(list(objects.items())[:50])), 20)


@slow
def test_so_it_does_after_an_earlier_start_has_freed_its_spare_log(new_cluster):
    lyon = new_cluster(disk="200m").nodes[0]
    lyon.store("small", 1000, 15_000)
    for is_copied in (False, True):
        fill(lyon)
        time.sleep(3)
        lyon.stop()
        fill(lyon)
        if is_copied:
            run("chmod", "-R", "go-rwx", lyon.dir)
        lyon.start()
        eventually(lambda: lyon.process.poll() is not None or lyon.status(), 20)
        assert lyon.process.poll() is None, lyon.log.read_text().splitlines()[-1]


@slow
@known_issue(774, r"start number (?!1 )\d+ failed")
@pytest.mark.parametrize("case", ["copied", "doubting", "control"])
def test_a_folder_that_is_copied_again_starts_on_a_disk_that_stays_full(new_cluster, case):
    lyon = new_cluster(disk="200m").nodes[0]
    lyon.store("small", 1000, 15_000)
    if case == "doubting":
        add_setting(lyon, "doubt_every_start = true")
    fill(lyon)
    time.sleep(3)
    # The fourth or fifth mostly fails. A start may also fail after it has begun to answer.
    for start in range(1, 10 if case == "control" else 40):
        lyon.stop()
        fill(lyon)
        if case == "copied":
            run("chmod", "-R", "go-rwx", lyon.dir)
        lyon.start()
        need(eventually(lambda: lyon.process.poll() is not None or lyon.status(), 120), "a start to end")
        fill(lyon)
        time.sleep(3)
        assert lyon.process.poll() is None, f"start number {start} failed: {lyon.log.read_text().splitlines()[-1]}"
