"""`bucket delete` and `account delete` destroy only what their question showed, and leave nothing half done."""

import os
import subprocess
import time

import pytest
from support.harness import eventually, need, slow, with_control
from support.injector import hold_the_same
from support.operators import Question
from support.steps import answered, done, kill, put


def held(node, path, **options):
    status, body = answered(lambda: node.s3("GET", path, **options))
    return body if status == 200 else status


@with_control
@pytest.mark.parametrize("kind", ["bucket", "account"])
@pytest.mark.parametrize("change", ["overwritten", "rotated"])
def test_a_deletion_destroys_nothing_that_was_written_after_its_question(lyon, kind, change, control):
    """While the operator reads the question, the member overwrites her file, or stores a new backup of the same size
    and drops the old one. In the control she does nothing."""
    ada = lyon.cluster.new_member("ada")
    done(lyon.s3("PUT", "/ada/monday", bytes(1000), key=ada))
    need(eventually(lambda: hold_the_same(lyon.cluster.nodes), 30), "the third copy")
    question = Question(lyon, kind, "delete", "ada")
    if control:
        assert "is deleted" in question.agree()
        return
    path = "/ada/monday" if change == "overwritten" else "/ada/tuesday"
    done(lyon.s3("PUT", path, body := os.urandom(1000), key=ada))
    if change == "rotated":
        done(lyon.s3("DELETE", "/ada/monday", key=ada))
    said = question.agree()
    assert held(lyon, path, key=ada) == body and "nothing was deleted" in said, said


@with_control
def test_bucket_delete_spares_another_members_bucket_that_took_the_name(lyon, control):
    """While the operator reads the question, the owner deletes the bucket herself. Another member takes the name, and
    stores as many bytes as were shown, or in the control more."""
    other = lyon.cluster.new_member("other")
    put(lyon, "/photos/spam", bytes(1000))
    question = Question(lyon, "bucket", "delete", "photos")
    done(lyon.s3("DELETE", "/photos/spam"))
    done(lyon.s3("DELETE", "/photos"))
    done(lyon.s3("PUT", "/photos", key=other))
    done(lyon.s3("PUT", "/photos/wedding", body := os.urandom(1000 + control), key=other))
    said = question.agree()
    assert held(lyon, "/photos/wedding", key=other) == body, question.asked + said


@with_control
def test_a_deletion_that_its_operator_interrupts_leaves_no_bucket_suspended(new_cluster, control):
    """The operator presses Ctrl-C just after `bucket delete` has begun, except in the control."""
    lyon, gent, _ = new_cluster(delays_ms=(75, 75, 75)).nodes
    lyon.store("photo", 3, 100)
    command = [os.environ["COBBLE"], "bucket", "delete", "photos", "--yes", "--dir", lyon.dir]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as deletion:
        deadline = time.monotonic() + 20
        while not control and lyon.s3("GET", "/photos?location").status == 200:
            need(time.monotonic() < deadline, "the deletion to begin")
        if not control:
            deletion.terminate()  # A shell may have the tests, and so the command, ignore SIGINT.

    is_served_or_gone = eventually(lambda: gent.s3("GET", "/photos/photo0").status in (200, 404), 40)
    assert is_served_or_gone, f"{gent.s3('GET', '/photos/photo0')}\n{gent.cli('audit')}{gent.cli('doctor')}"


@slow
@with_control
@pytest.mark.parametrize("how", ["killed", "stopped"])
def test_a_deletion_whose_node_restarts_leaves_no_bucket_suspended_unseen(new_cluster, how, control):
    cluster = new_cluster(delays_ms=(75, 75, 75))
    lyon, gent, _ = cluster.nodes
    lyon.store("photo", 3, 100)
    command = [os.environ["COBBLE"], "bucket", "delete", "photos", "--yes", "--dir", lyon.dir]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL):
        deadline = time.monotonic() + 20
        while lyon.s3("GET", "/photos?location").status == 200:
            need(time.monotonic() < deadline, "the deletion to begin")
        time.sleep(0.3)
        if not control:
            kill(lyon) if how == "killed" else lyon.stop()
            lyon.start()
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    is_served_or_gone = eventually(lambda: gent.s3("GET", "/photos/photo0").status in (200, 404), 30)
    assert is_served_or_gone, f"{gent.s3('GET', '/photos/photo0')}\n{gent.cli('audit')}{gent.cli('doctor')}"
