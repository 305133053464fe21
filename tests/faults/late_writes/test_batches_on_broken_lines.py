"""Batches of deletions whose client's line has broken."""

import base64
import hashlib
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import slow, with_control
from support.steps import run, timed


def batch(prefix, count=1000):
    objects = "".join(f"<Object><Key>{prefix}-{number}</Key></Object>" for number in range(count))
    return f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode()


def send(node, body):
    digest = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
    connection = node.begin("POST", "/photos?delete", len(body), digest)
    connection.send(body)
    return connection


@slow
@with_control
def test_batches_on_a_broken_line_hold_up_no_other_client(new_cluster, control):
    """A member's server sends three batches, and her laptop three more. The laptop's line breaks, except in the
    control. Some seconds later the server deletes one more key."""
    lyon = new_cluster(delays_ms=(150,) * 3).nodes[0]
    delete = lambda body: lyon.s3("POST", "/photos?delete", body).status
    with ThreadPoolExecutor(3) as pool:
        for number in range(3):
            pool.submit(delete, batch(f"server{number}"))
        time.sleep(0.1)
        laptop = [send(lyon, batch(f"laptop{number}")) for number in range(3)]
        time.sleep(0.1)
        if not control:
            ports = "{" + ", ".join(str(it.sock.getsockname()[1]) for it in laptop) + "}"
            rules = f"type filter hook input priority 0; tcp dport {ports} drop; tcp sport {ports} drop;"
            run("nft", f"table inet line {{ chain cut {{ {rules} }}; }}")
        time.sleep(4)
        status, seconds = timed(lambda: delete(batch("last", 1)))
    assert status == 200 and seconds < 5, f"a batch of one key got {status} after {seconds} s"
