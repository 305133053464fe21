"""A node was moved to a new machine, and the old machine is later switched on with its service still enabled."""

import os
import subprocess
import time

from support.harness import Node, eventually, known_issue, need, slow, with_control
from support.steps import run


def move_gent(cluster):
    lyon, old, porto = cluster.nodes
    old.stop()
    new = Node(cluster, "gent")
    run("cp", "-a", old.dir, new.dir)
    settings = new.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace(":901", ":903"))
    new.start()
    need(eventually(lambda: all(it.status().get("safety") == "safe" for it in (lyon, new, porto)), 60), "the move")
    return new


def test_a_node_that_runs_on_two_machines_is_named_and_not_counted_on(new_cluster):
    lyon, old, _ = (cluster := new_cluster()).nodes
    move_gent(cluster)
    old.start()
    assert eventually(lambda: "two machines run it" in lyon.headline(), 120), lyon.headline()
    assert lyon.status()["safety"] != "safe"


@slow
@with_control
def test_an_old_machine_does_not_silently_take_out_the_node_that_moved(new_cluster, control):
    """Either the old folder is kept out, or `doctor` finds something. In the control the old machine stays off."""
    cluster = new_cluster()
    lyon, old, porto = cluster.nodes
    objects = lyon.store("a", 40, 1000)
    new = move_gent(cluster)
    objects |= lyon.store("b", 40, 1000)
    if not control:
        old.start()
    said = []
    for _ in range(12):
        time.sleep(5)
        doctor = subprocess.run([os.environ["COBBLE"], "doctor", "--dir", lyon.dir], capture_output=True, text=True)
        said.append((doctor.returncode, doctor.stdout))
    porto.stop()
    failed = [time.sleep(5) or lyon.wrong_reads(objects) for _ in range(5)]
    refills = [it.log.read_text().count("refilling it") for it in (old, new)]
    print(*said, sep="\n")
    quiet = sum(not code for code, _ in said)
    assert not (any(failed) and quiet), (
        f"with only porto away: {failed}; doctor exited 0 {quiet} of 12 times; refills {refills}"
    )


@slow
@known_issue(771, "beside the old machine, reads get", by_chance=True)
def test_the_node_that_moved_keeps_serving_beside_its_old_machine(new_cluster):
    lyon, old, porto = (cluster := new_cluster()).nodes
    move_gent(cluster)
    objects = lyon.store("note", 40, 1000)
    old.start()
    time.sleep(30)
    porto.stop()
    wrong = eventually(lambda: lyon.wrong_reads(objects), 90)
    assert not wrong, f"beside the old machine, reads get {wrong}"
