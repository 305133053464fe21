"""A power cut leaves garbage in one sector that was being written. That must cost nothing which was saved before."""

import os
import time
from pathlib import Path

import pytest
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.power import SECTOR, cut_power, on_disks, power_on  # noqa: F401
from support.steps import kill


@slow
@with_control
def test_a_power_cut_amid_an_upload_spoils_no_earlier_upload(on_disks, control):  # noqa: F811
    """porto is off. The power fails in lyon and gent while they write a second photo. The sector is the first that has
    a member's bytes, or in the control the first that has the second photo's."""
    cluster, saved, cut_off = on_disks(), os.urandom(200_000), os.urandom(200_000)
    lyon, gent, porto = cluster.nodes
    porto.stop()
    need(eventually(lambda: lyon.s3("PUT", "/photos/saved", saved).status == 200, 60), "an upload")
    time.sleep(2)
    for node in (lyon, gent):
        samples = [cut_off[:32]] if control else [saved[-32:], cut_off[:32]]
        node.dir.with_suffix(".samples").write_text(" ".join(sample.hex() for sample in samples))
    (upload := lyon.begin("PUT", "/photos/cut-off", len(cut_off))).send(cut_off)
    need(
        eventually(lambda: all(node.dir.with_suffix(".under-way").exists() for node in (lyon, gent)), 20),
        "both power cuts",
    )
    cut_power(lyon, gent)
    upload.close()
    for node in (lyon, gent):
        with node.dir.with_suffix(".image").open("r+b") as image:
            os.pwrite(
                image.fileno(),
                os.urandom(SECTOR),
                int(node.dir.with_suffix(".under-way").read_text()) // SECTOR * SECTOR,
            )
    power_on(lyon, gent)
    porto.start()
    need(eventually(lambda: all(node.status() for node in cluster.nodes), 60), "all to start")

    eventually(lambda: porto.s3("GET", "/photos/saved").status == 200, 40)
    status, body = porto.s3("GET", "/photos/saved")
    assert (status, body) == (200, saved), f"the acknowledged photo gets {status}; {porto.headline()}"


def cut_power_amid_a_manifest(node, write, garbage):
    """Starts the node, and returns whether that start came to so many writes. See spoilt_manifest.c."""
    (trigger := node.dir.with_suffix(".cut")).touch()
    library, env = Path(os.environ["COBBLE_SHIM"]).with_name("spoilt_manifest.so"), node.env
    node.env = env | {
        "LD_PRELOAD": f"{env['LD_PRELOAD']} {library}",
        "CUT_POWER": trigger,
        "CUT_AT": str(write),
        "GARBAGE": str(int(garbage)),
    }
    node.start()
    need(eventually(lambda: node.process.poll() or node.status(), 60), "a start or a power cut")
    kill(node)
    node.env = env
    return not trigger.exists()


@pytest.mark.parametrize("garbage", [True, pytest.param(False, marks=slow)], ids=["fault", "control"])
def test_further_power_cuts_amid_the_start_need_no_operator(new_cluster, garbage):
    """The power fails again and again at gent and porto, each time one write to a manifest later. In the control the
    sector stays as it was."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    objects = lyon.store("photo", 20, 5000)
    need(eventually(lambda: hold_the_same(cluster.nodes), 60), "three copies")
    kill(*cluster.nodes)
    for node in (gent, porto):
        writes = next(write for write in range(1, 100) if not cut_power_amid_a_manifest(node, write, garbage))
        need(writes > 3, "power cuts amid the start's flush too")
    for node in cluster.nodes:
        node.start()

    eventually(cluster.is_whole, 60)
    wrong = lyon.wrong_reads(objects)
    assert not wrong, f"reads get {wrong}; {lyon.headline()}"
    assert not any("salvaged" in node.log.read_text() for node in cluster.nodes)
