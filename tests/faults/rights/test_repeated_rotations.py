"""`key rotate` is run again after its node has died amid it."""

import json
import os
import subprocess
import time

from support.harness import Credentials, eventually, need, slow
from support.steps import FOUR_SITES, answered, kill


@slow
def test_a_key_that_is_said_to_be_replaced_works_nowhere(new_cluster):
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(30, 40, 50, 60))
    lyon, gent, *_ = cluster.nodes
    refusals = 0
    for turn in range(30):
        create = ("account", "create", f"member{turn}", "--json")
        made = json.loads(need(eventually(lambda create=create: gent.cli(*create), 30), "an account"))
        key = Credentials(made["access_key_id"], made["secret_access_key"])
        need(eventually(cluster.is_whole, 60), "a whole cluster")
        rotate = [os.environ["COBBLE"], "key", "rotate", key.access_key, "--dir"]
        with subprocess.Popen([*rotate, lyon.dir], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL):
            time.sleep(0.1 + turn * 0.015)
            kill(lyon)
        lyon.start()
        time.sleep(3)
        again = subprocess.run([*rotate, gent.dir], capture_output=True, text=True, timeout=120)
        if "already replaced" in again.stderr:
            refusals += 1
            answers = [answered(lambda node=node, key=key: node.s3("GET", "/", key=key)) for node in cluster.nodes]
            assert 200 not in [answer.status for answer in answers], f"in turn {turn} it still works"
    need(refusals, "a rotation that took effect")
