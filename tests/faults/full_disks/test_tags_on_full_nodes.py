"""Changes of tags that do not grow, on full nodes."""

import os
import random
import shutil
from collections import Counter
from contextlib import suppress

from support.harness import each, eventually, need, slow, with_control

TAG = "<Tag><Key>%s</Key><Value>%s</Value></Tag>"


@slow
@with_control
def test_tags_of_the_same_size_do_not_use_up_the_reserve_of_full_nodes(new_cluster, control):
    """In the control the same requests go to objects without tags, and so are refused."""
    cluster = new_cluster(partitions=4, disk="160m")
    lyon = cluster.nodes[0]
    paths = list(lyon.store("small", 4200, 10))
    text = lambda length: "".join(chr(random.randrange(0x4E00, 0x9F00)) for _ in range(length))
    tags = lambda: "".join(TAG % (text(128), text(256)) for _ in range(10))
    bodies = [f"<Tagging><TagSet>{tags()}</TagSet></Tagging>".encode() for _ in range(50)]
    tag = lambda path: lyon.s3("PUT", f"{path}?tagging", random.choice(bodies)).status
    need(all(each(lambda path: eventually(lambda: tag(path) == 200, 60), paths[:2000], 25)), "the first tags")

    def fill():
        """A node that compacts meanwhile takes room, or gives some back."""
        for node in cluster.nodes:
            with suppress(OSError), open(node.dir / f"hog-{os.urandom(4).hex()}", "wb") as hog:
                os.posix_fallocate(hog.fileno(), 0, max(shutil.disk_usage(node.dir).free - 5 * 10**6, 1))
        return eventually(lambda: lyon.s3("PUT", "/photos/probe", b"x").status == 507, 30)

    need(any(fill() for _ in range(4)), "the nodes to be full")
    free = lambda: [shutil.disk_usage(node.dir).free for node in cluster.nodes]
    for _ in range(4 if control else 20):
        print(answers := Counter(each(tag, paths[2000:4000] if control else paths[:2000], 25)), free())
        if 200 not in answers and not control:
            break
    deletions = lambda: Counter(each(lambda path: lyon.s3("DELETE", path).status, paths[-200:], 25))
    assert eventually(lambda: set(deletions()) == {204}, 30), f"{dict(deletions())}, with {free()} bytes free"
