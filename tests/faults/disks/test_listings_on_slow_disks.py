"""One listing makes many reads of a sound disk, which is slow."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support.harness import each, eventually, need, slow, with_control
from support.kept_connections import Link
from support.small_machines import set_disk
from support.steps import failures, move, stage


@slow
@with_control
def test_a_listing_of_many_objects_is_no_hang_of_the_disk(new_cluster, control):
    """Each read of porto's meta/ takes 100 ms, and gent is away. A member lists 1,000 objects, or in the control 30,
    while others read objects."""
    cluster = new_cluster()
    lyon, gent, porto = cluster.nodes
    porto.dir.with_suffix(".slow").write_bytes(bytes(48))
    porto.env["LD_PRELOAD"] += f" {Path(os.environ['COBBLE_SHIM']).with_name('slow_disk.so')}"
    porto.env |= {"SLOW_ROOT": porto.dir, "SLOW_CONTROL": porto.dir.with_suffix(".slow")}
    need(move(lyon, 1) and eventually(lambda: stage(lyon) is None, 60), "one shard")
    paths = [f"/photos/{folder:04}/{os.urandom(100).hex()}" for folder in range(1000) for _ in range(30)]

    def upload(first):
        link = Link(lyon.port, cluster.key)
        for path in paths[first::32]:
            need(eventually(lambda: link.ask("PUT", path, b"x")[0] == 200, 60), "its uploads")

    each(upload, range(32), 32)
    time.sleep(3)
    porto.restart()
    gent.stop()
    time.sleep(5)
    set_disk(porto, meta=(100, 0, 100))
    replies = []
    with ThreadPoolExecutor() as pool:
        listed = pool.submit(lyon.s3, "GET", f"/photos?list-type=2&max-keys={30 if control else 1000}")
        while not listed.done():
            replies.append(pool.submit(lyon.s3, "GET", random.choice(paths)))
            time.sleep(0.2)
    failed = failures(reply.result() for reply in replies)
    has_hung = "it has hung" in porto.log.read_text()
    said = f"of {len(replies)} reads {failed} failed, and the listing got {listed.result().status}"
    assert not has_hung, f"porto calls its disk hung: {said}"
    assert not failed, said
