"""A bucket's first versioning while the layout changes."""

import time
from collections import Counter

from support.harness import each, need, slow, with_control
from support.layouts import join
from support.steps import FAR_APART, done, outcome


@slow
@with_control
def test_new_buckets_get_versioning_while_a_node_is_added(new_cluster, control):
    """All nodes are up. In the control the layout stays as it is."""
    cluster = new_cluster(delays_ms=FAR_APART)
    lyon, end = cluster.nodes[0], time.monotonic() + 20
    join(cluster, "graz", delay_ms=40)
    body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

    def member(number):
        if number == 0:
            time.sleep(6)
            need(control or lyon.cli("layout", "apply", "--yes"), "a new layout")
            return []
        node, got = cluster.nodes[number % 3], []
        while time.monotonic() < end:
            done(node.s3("PUT", path := f"/bucket-{number}-{len(got)}"))
            got.append(outcome(node.s3("PUT", f"{path}?versioning", body)))
        return got

    got = Counter(it for outcomes in each(member, range(13)) for it in outcomes)
    assert set(got) == {200}, dict(got)
