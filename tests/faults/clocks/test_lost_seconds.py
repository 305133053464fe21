"""Clocks lose 50 seconds in a blackout, which is less than an idle node may have left unsaved of its calendar."""

import time

import botocore.auth
from botocore.awsrequest import AWSRequest
from support.harness import STRANGER, eventually, need, with_control
from support.machine import Machine
from support.steps import kill


@with_control
def test_a_url_that_was_refused_stays_so(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    (path,) = lyon.store("wedding", 1, 100)
    link = AWSRequest("GET", f"http://127.0.0.1:{gent.port}{path}")
    botocore.auth.S3SigV4QueryAuth(cluster.key, "s3", "us-east-1", expires=8).add_auth(link)

    def visit():
        return gent.s3("GET", f"/{link.url.split('/', 3)[3]}", key=STRANGER).status

    time.sleep(9)
    need(visit() == 403, "the URL to have run out")
    kill(*cluster.nodes)
    for node in cluster.nodes:
        Machine(node).shift_clock(0 if control else -50)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    assert (status := visit()) == 403, f"the URL gets {status}"
