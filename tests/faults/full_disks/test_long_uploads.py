"""A long upload, a node without room for blocks, and a site that fails."""

import os
import shutil
import time

from support.harness import finish, slow, with_control
from support.steps import failures, kill, run


@slow
@with_control
def test_a_long_upload_survives_the_loss_of_a_site_beside_a_node_that_takes_no_blocks(new_cluster, control):
    cluster = new_cluster(zones=("lyon", "gent", "porto") * 2, delays_ms=(0,) * 6, partitions=32, disk="300m")
    lyon, _, porto, _, tight, porto2 = cluster.nodes
    if not control:
        run("fallocate", "-l", shutil.disk_usage(tight.dir).free - (70 << 20), tight.dir / "junk")
    time.sleep(5)
    bodies = [os.urandom(30 << 20) for _ in range(3)]
    uploads = [lyon.begin("PUT", f"/photos/long{at}", len(body)) for at, body in enumerate(bodies)]
    for upload, body in zip(uploads, bodies):
        upload.send(body[:-1000])
    time.sleep(2)
    kill(porto, porto2)
    time.sleep(4)
    failed = failures([finish(upload, body[-1000:]) for upload, body in zip(uploads, bodies)])
    assert not failed, f"the uploads failed with {failed}"
