"""`status`, the webhook and `layout show` say only what is so."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from support.harness import Node, eventually, need, with_control
from support.steps import add_setting, kill


def seen_from(witness, node_id):
    return next(node for node in witness.status()["nodes"] if node["id"] == node_id)


def joined(cluster, zone, port=None):
    node = Node(cluster, zone)
    node.port = port or node.port
    need(node.init("--capacity", "100GB", "--join", cluster.invite()), "`init` to work")
    node.start()
    return node


@with_control
def test_a_dead_node_is_replaced_over_the_line(new_cluster, control):
    """In the control it is alive, and hands its blocks over within the site."""
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    lyon.store("film", 4, 4_000_000)
    joined(cluster, "porto")
    need(eventually(lambda: len(lyon.status()["nodes"]) == 4 and cluster.is_whole(), 60), "the new node to join")
    need(lyon.cli("layout", "remove", porto.cli("id").strip()), "a removal")
    show = lambda *flags: need(lyon.cli("layout", "show", "--line-mbit", 1, *flags), "a plan")
    change = lambda: json.loads(show("--json"))["change"]
    need(eventually(lambda: sum(it["bytes"] for it in change()["transfers"]) > 15_000_000, 60), "the size to be known")

    if control:
        assert eventually(lambda: change()["seconds"] < 15 and "16 within sites" in show(), 60), show()
    else:
        kill(porto)
        at_least = sum(it["bytes"] for it in change()["transfers"]) * 8 / 1_000_000
        assert change()["seconds"] > at_least > 0 and "0 within sites and 16 between them" in show(), show()


def test_a_dead_node_stays_out_of_reach_while_another_starts_at_its_address(new_cluster):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    dead = porto.cli("id").strip()
    kill(porto)
    need(eventually(lambda: not seen_from(lyon, dead)["up"], 60), "its absence to show")
    time.sleep(10)
    before = seen_from(lyon, dead)["last_seen"]

    joined(cluster, "porto", porto.port)

    until = time.monotonic() + 15
    while time.monotonic() < until:
        seen = seen_from(lyon, dead)
        assert (seen["up"], seen["last_seen"]) == (False, before)
    need(len(lyon.status()["nodes"]) == 4, "the new node to join")


def test_the_webhook_gives_no_all_clear_while_one_of_two_sites_is_still_away(new_cluster):
    lyon, gent, porto = new_cluster().nodes
    messages = []

    class Chat(BaseHTTPRequestHandler):
        def do_POST(self):
            messages.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 8065), Chat) as chat:
        threading.Thread(target=chat.serve_forever, daemon=True).start()
        add_setting(lyon, 'webhook = "http://127.0.0.1:8065"\nwebhook_delay = "2s"')
        lyon.restart()
        kill(gent, porto)
        need(eventually(lambda: messages, 60), "an alert")
        gent.start()
        need(eventually(lambda: not messages[-1]["findings"], 60), "the end of that alert")
        chat.shutdown()

    _, *lines = messages[-1]["text"].splitlines()
    assert any("porto" in line for line in lines) and "Nothing needs a person any more." not in lines, lines
