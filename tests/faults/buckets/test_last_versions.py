"""A PUT meets the deletion of its key's only version."""

import time
from collections import Counter

from support.harness import each, slow, with_control
from support.steps import enable_versioning, version_of


@slow
@with_control
def test_a_put_and_the_deletion_of_an_object_from_before_versioning_both_succeed(new_cluster, control):
    """Each key gets only these two requests, and nothing fails. In the control versioning came first.
    The sites are evenly apart, so that neither request can take two steps while the other takes one."""
    lyon, _, porto = new_cluster(delays_ms=(40, 40, 40)).nodes
    keys = [f"{number:03}" for number in range(120)]
    if control:
        enable_versioning(lyon)
    assert set(each(lambda key: lyon.s3("PUT", f"/photos/{key}", b"old").status, keys)) == {200}
    enable_versioning(lyon)
    versions = dict(zip(keys, each(lambda key: version_of(lyon, key), keys)))

    def send(request):
        delay, node, *rest = request
        time.sleep(max(delay, 0))
        return node.s3(*rest).status

    def race(key):
        """The keys go through every head start, from 0.2 s for one request to 0.2 s for the other."""
        lead = 0.4 * int(key) / len(keys) - 0.2
        put = (-lead, lyon, "PUT", f"/photos/{key}", b"new")
        return each(send, [put, (lead, porto, "DELETE", f"/photos/{key}?versionId={versions[key]}")])

    statuses = Counter(status for both in each(race, keys, 30) for status in both)
    assert set(statuses) == {200, 204}, dict(statuses)
