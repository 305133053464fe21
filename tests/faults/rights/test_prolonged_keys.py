"""Shared links whose key has ended, and is prolonged."""

import time

from support.harness import need, with_control
from support.iam_calls import call, fields, key_in
from support.steps import answered, done, put


def share(node, key, path=""):
    return answered(lambda: call(node, key, "CreateLink", Bucket="photos", Path=path, Seconds=365 * 86400))


@with_control
def test_a_link_that_has_ended_with_its_key_does_not_come_back(lyon, control):
    """Her key runs out, and she is shown no link. It is prolonged. In the control she shares again before."""
    own = lyon.cluster.key
    put(lyon, "/photos/diary")
    laptop = key_in(call(lyon, own, "CreateAccessKey"))
    link = key_in(share(lyon, laptop))
    need(lyon.cli("key", "expire", laptop.access_key, "--in", "2s"), "an end")
    time.sleep(5)
    need(lyon.s3("GET", "/photos/diary", key=link).status == 403, "the link to have ended")
    need(not fields(call(lyon, own, "ListLinks"), "Id"), "no link to be shown")
    if control:
        done(share(lyon, own, "other"))
    need(lyon.cli("key", "expire", laptop.access_key, "--never"), "a key without an end")
    assert (status := lyon.s3("GET", "/photos/diary", key=link).status) == 403, f"the ended link gets {status}"
