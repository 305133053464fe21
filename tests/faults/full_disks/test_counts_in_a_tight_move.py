"""A move that erases old entries early must not make its bucket look smaller."""

import json
import shutil
import time

from support.harness import need, slow, with_control
from support.steps import MB, move, run


@slow
@with_control
def test_a_bucket_that_nobody_writes_keeps_its_count_in_a_move(new_cluster, control):
    """The disks have room for about half the copies, and in the control for all."""
    cluster = new_cluster(disk="600m", partitions=4, tuning='collection_delay = "3s"')
    lyon = cluster.nodes[0]
    lyon.store("note", 4000, 16_000)
    time.sleep(5)
    for node in [] if control else cluster.nodes:
        run("fallocate", "-l", shutil.disk_usage(node.dir).free - 105 * MB, node.dir / "junk")
    need(move(lyon, 4), "a move")
    counts, deadline = [], time.monotonic() + 80
    while time.monotonic() < deadline:
        shown = json.loads(need(lyon.cli("bucket", "show", "photos", "--json"), "`bucket show`"))
        counts.append(shown["usage"]["objects"])
        if not shown["shards"]["moving"]:
            break
        time.sleep(1)
    assert set(counts) == {4000}, f"`bucket show` counted {counts}"
