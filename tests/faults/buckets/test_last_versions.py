"""A PUT meets the deletion of its key's only version."""

import random
import time
from collections import Counter

from support.harness import each, known_issue, slow, with_control
from support.steps import enable_versioning, version_of


@slow
@known_issue(970, "503")
@with_control
def test_a_put_and_the_deletion_of_an_object_from_before_versioning_both_succeed(new_cluster, control):
    """Each key gets only these two requests, and nothing fails. In the control versioning came first."""
    lyon, _, porto = new_cluster(delays_ms=(20, 60, 30)).nodes
    keys = [f"{number:03}" for number in range(120)]
    if control:
        enable_versioning(lyon)
    assert set(each(lambda key: lyon.s3("PUT", f"/photos/{key}", b"old").status, keys)) == {200}
    enable_versioning(lyon)
    versions = dict(zip(keys, each(lambda key: version_of(lyon, key), keys)))

    def send(request):
        node, *rest = request
        time.sleep(random.uniform(0, 0.2))
        return node.s3(*rest).status

    def race(key):
        return each(
            send,
            [(lyon, "PUT", f"/photos/{key}", b"new"), (porto, "DELETE", f"/photos/{key}?versionId={versions[key]}")],
        )

    statuses = Counter(status for both in each(race, keys, 30) for status in both)
    assert set(statuses) == {200, 204}, dict(statuses)
