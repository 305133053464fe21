"""Whether a change of the layout counts as large, and so copies first."""

import re
from contextlib import closing
from http.client import HTTPConnection

from support.checked_load import fill
from support.harness import eventually, need, slow, with_control
from support.layouts import join
from support.losses import id_of
from support.steps import answered, done


def metric(node, name):
    with closing(HTTPConnection("127.0.0.1", node.port + 1, timeout=20)) as admin:
        admin.request("GET", "/metrics")
        return float(re.search(rf"(?m)^cobble_{name} (\S+)", admin.getresponse().read().decode())[1])


@slow
@with_control
def test_a_change_that_moves_one_large_bucket_copies_first(new_cluster, control):
    """All entries move to a new machine, five times as many as the setting. They lie in one partition of 4,096,
    or in the control one of 64."""
    tuning = "copy_first_from = 1000"
    cluster = new_cluster(partitions=64 if control else 4096, tuning=tuning)
    lyon, _, porto = cluster.nodes
    done(answered(lambda: lyon.s3("PUT", "/notes", headers={"x-cobble-shards": "1"})))
    fill(lyon, ["notes"], 5000, 100)
    join(cluster, "porto", delay_ms=150, tuning=tuning)
    need(lyon.cli("layout", "remove", id_of(porto)), "the removal")
    need(eventually(lambda: lyon.cli("layout", "apply", "--yes"), 30), "a new layout")
    at_once = metric(lyon, "partitions_changing_hands")
    assert at_once <= 81 and metric(lyon, "planned_moves"), f"{at_once:.0f} partitions need both quorums"
