"""Names of deleted buckets are used again while a minority of the sites is away."""

import time

from support.harness import each, slow, with_control
from support.steps import FOUR_SITES, done, failures, kill


@slow
@with_control
def test_names_of_deleted_buckets_can_be_used_with_two_of_five_sites_away(new_cluster, control):
    """The control takes new names, of which about half lack a quorum for their record or their account."""
    cluster = new_cluster(zones=(*FOUR_SITES, "oslo"), delays_ms=(0,) * 5, partitions=64)
    lyon = cluster.nodes[0]
    keys = {f"/bucket{number}": cluster.new_member(f"bucket{number}") for number in range(48)}
    each(lambda name: done(lyon.s3("DELETE", name, key=keys[name])), keys, 4)
    time.sleep(10)
    kill(*cluster.nodes[3:])
    time.sleep(25)
    failed = failures(each(lambda name: lyon.s3("PUT", f"{name}new" if control else name, key=keys[name]), keys))
    assert sum(failed.values()) <= 36, f"of 48 creations {failed} failed"
