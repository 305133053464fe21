"""A quota holds for an account with many buckets, whose counts of all buckets are rare."""

import time

from support.harness import each, need, with_control
from support.steps import MB, done


@with_control
def test_a_node_adds_its_own_uploads_to_what_another_has_counted(new_cluster, control):
    """Her quota is 20 MB. She stores 16 MB through one node, and 5 s later sends files of 1 MB to another bucket
    through another node, one at a time. She has 200 empty buckets besides, and in the control none."""
    cluster = new_cluster()
    (lyon, gent, _), key = cluster.nodes, cluster.new_member("films")
    names = ["letters", *(f"empty-{number}" for number in range(0 if control else 200))]
    need(set(each(lambda name: lyon.s3("PUT", f"/{name}", key=key).status, names, 8)) == {200}, "the buckets")
    need(lyon.cli("key", "quota", key.access_key, "--size", "20MB"), "a quota")
    time.sleep(3)
    done(gent.s3("PUT", "/films/film", bytes(16 * MB), key=key))
    time.sleep(5)

    stored = 16
    while stored < 50 and lyon.s3("PUT", f"/letters/{stored}", bytes(MB), key=key).status == 200:
        stored += 1
    assert 19 <= stored <= 22, f"{stored} MB were stored under a quota of 20"
