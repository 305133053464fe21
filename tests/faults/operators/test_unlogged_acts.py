"""Urgent acts while the audit log is out of reach."""

import json
import time

from support.harness import Node, each, eventually, need
from support.steps import kill


def test_an_urgent_act_reaches_the_log_once_although_its_node_is_killed_first(new_cluster):
    def outcomes():
        acts = json.loads(lyon.cli("audit", "--json") or "[]")
        return [act["outcome"] for act in acts if act["action"] == "add disk"]

    cluster = new_cluster()
    lyon, *others = cluster.nodes
    each(Node.stop, others)
    (disk := cluster.root / "disk").mkdir()
    need(lyon.cli("disk", "add", disk), "an act that needs no other site")
    kill(lyon)
    each(Node.start, cluster.nodes)
    assert eventually(outcomes, 40) == ["done"], "the log lacks the act"
    need(eventually(lambda: not list((lyon.dir / "meta").glob("unlogged-act-*")), 20), "its file to go")
    lyon.restart()
    time.sleep(7)
    assert outcomes() == ["done"]
