"""What one member can store past a quota, and what a quota costs. Any hostile request may be refused."""

import itertools
import os
import time

import pytest
from support.harness import each, finish, need, with_control

MB = 10**6


@with_control
def test_uploads_that_begin_together_share_one_quota(lyon, control):
    """Thirty uploads of 9 MB go through one gateway, against a quota of 10 MB. The control's go one after another."""
    eve = lyon.cluster.new_member("eve", quota="10MB")
    uploads = (lyon.begin("PUT", f"/eve/{number}", 9 * MB, key=eve) for number in range(30))
    if not control:
        uploads = list(uploads)
        time.sleep(1)
    stored = 9 * sum(finish(upload, bytes(9 * MB)).status == 200 for upload in uploads)
    assert 0 < stored <= 30, f"{stored} MB were stored under a quota of 10 MB"


@with_control
def test_failed_uploads_do_not_fill_the_disks_past_a_quota(new_cluster, control):
    """Thirty uploads of 9 MB have a wrong Content-MD5, except in the control. Twenty seconds later gent is weighed."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    eve = cluster.new_member("eve", quota="10MB")
    for number in range(30):
        lyon.s3("PUT", f"/eve/{number}", os.urandom(9 * MB), None if control else {"Content-MD5": "A" * 22 + "=="}, eve)
    time.sleep(20)
    held = sum(file.stat().st_blocks * 512 for file in (gent.dir / "blocks").rglob("*")) // MB
    assert held <= 50, f"gent holds {held} MB of blocks under a quota of 10 MB"


@pytest.mark.parametrize("kind", ["unfinished_uploads", "empty_objects", "control"])
def test_metadata_counts_toward_a_quota(lyon, kind):
    """2,000 requests each carry 7,800 bytes of metadata, against a quota of 1 MB. The control's are in bodies."""
    eve = lyon.cluster.new_member("eve", quota="1MB")

    def send(number):
        pad = os.urandom(3900).hex()
        if kind == "control":
            return lyon.s3("PUT", f"/eve/{number}", pad.encode(), key=eve).status
        method, query = ("POST", "?uploads") if kind == "unfinished_uploads" else ("PUT", "")
        return lyon.s3(method, f"/eve/{number}{query}", headers={"x-amz-meta-pad": pad}, key=eve).status

    stored = 7800 * each(send, range(2000), threads=4).count(200)
    assert 0 < stored <= 3 * MB, f"{stored / MB:.1f} MB were stored under a quota of 1 MB"


@with_control
def test_a_roomy_quota_adds_little_to_the_cost_of_an_upload(new_cluster, control):
    """Eight members each upload through each gateway every 7 s: first with no quota, then with one of 50 GB."""
    cluster = new_cluster()
    members = {f"member{number}": cluster.new_member(f"member{number}") for number in range(8)}

    def packets_per_upload(rounds):
        _, before = cluster.traffic()
        for _, (bucket, key), node in itertools.product(range(rounds), members.items(), cluster.nodes):
            need(node.s3("PUT", f"/{bucket}/{os.urandom(8).hex()}", b"x", key=key).status == 200, "an upload")
            time.sleep(7 / 24)
        return (cluster.traffic()[1] - before) / (rounds * 24)

    without = packets_per_upload(2)
    for key in [] if control else members.values():
        need(cluster.nodes[0].cli("key", "quota", key.access_key, "--size", "50GB"), "a quota")
    packets_per_upload(1)  # Each gateway may measure each member once.
    cost = packets_per_upload(3)
    assert cost < 3 * without, f"{cost:.0f} packets for each upload with a quota, and {without:.0f} without"
