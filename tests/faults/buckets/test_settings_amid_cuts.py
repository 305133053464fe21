"""A change of a bucket's settings takes effect at most once."""

import json
import time
from contextlib import nullcontext

import pytest
from support.harness import STRANGER, each, need, slow, with_control
from support.steps import FOUR_SITES, cut_off, done, put

BUCKETS = 40


def versioning(status):
    return f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()


def public(bucket):
    rule = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{bucket}/*"}
    return json.dumps({"Version": "2012-10-17", "Statement": [rule]}).encode()


class Policy:
    """The bucket is opened to everybody, and closed again."""

    prepare = staticmethod(lambda node, bucket: put(node, f"/{bucket}/secret"))
    first = staticmethod(lambda node, bucket: node.s3("PUT", f"/{bucket}?policy", public(bucket)))
    shows_first = staticmethod(lambda node, bucket: node.s3("GET", f"/{bucket}?policy").status == 200)
    second = staticmethod(lambda node, bucket: node.s3("DELETE", f"/{bucket}?policy"))
    is_harmed = staticmethod(lambda node, bucket: node.s3("GET", f"/{bucket}/secret", key=STRANGER).status == 200)


class Versioning:
    """Versioning is suspended, and enabled again."""

    first = staticmethod(lambda node, bucket: node.s3("PUT", f"/{bucket}?versioning", versioning("Suspended")))
    shows_first = staticmethod(lambda node, bucket: b"Suspended" in node.s3("GET", f"/{bucket}?versioning").body)
    second = prepare = staticmethod(
        lambda node, bucket: done(node.s3("PUT", f"/{bucket}?versioning", versioning("Enabled")))
    )

    @staticmethod
    def is_harmed(node, bucket):
        for body in (b"draft", b"final"):
            put(node, f"/{bucket}/file", body)
        return done(node.s3("GET", f"/{bucket}?versions")).body.count(b"<Version>") < 2


@slow
@with_control
@pytest.mark.parametrize("story", [Policy, Versioning])
def test_a_setting_that_was_read_and_then_replaced_does_not_come_back(new_cluster, story, control):
    """Each bucket gets one change through lyon, which is cut off for 3 to 4 s just then. A client in gent that reads
    that very change takes it back, and is acknowledged. In the control lyon is not cut off."""
    lyon, gent, *_ = new_cluster(zones=FOUR_SITES, delays_ms=(40,) * 4).nodes
    for turn, seconds in enumerate([3.5, 3.2, 3.8]):
        buckets = [f"bucket-{turn}-{number}" for number in range(BUCKETS)]
        each(lambda bucket: done(lyon.s3("PUT", f"/{bucket}")) and story.prepare(lyon, bucket), buckets, 8)
        began = time.monotonic() + 0.2
        wait = lambda until, began=began: time.sleep(max(0, began + until - time.monotonic()))

        def cut(seconds=seconds):
            wait(0.3)
            with nullcontext() if control else cut_off(lyon):
                time.sleep(seconds)

        def change(number, buckets=buckets):
            wait(number * 0.007)
            story.first(lyon, buckets[number])

        def take_back(bucket):
            wait(0.5)
            return story.shows_first(gent, bucket) and story.second(gent, bucket).status in (200, 204) and bucket

        jobs = [(cut,), *((change, number) for number in range(BUCKETS)), *((take_back, it) for it in buckets)]
        taken_back = need([*filter(None, each(lambda job: job[0](*job[1:]), jobs, len(jobs)))], "a change to be read")
        time.sleep(5)
        harmed = [bucket for bucket in taken_back if story.is_harmed(gent, bucket)]
        assert not harmed, f"in {len(harmed)} of {len(taken_back)} buckets the change came back after it was replaced"
