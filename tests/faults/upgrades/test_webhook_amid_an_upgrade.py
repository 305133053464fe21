"""The cluster's webhook is set while a node still runs the last release."""

import os
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from support.harness import eventually, need, slow, with_control
from support.steps import FOUR_SITES, kill


@slow
@with_control
def test_the_clusters_webhook_is_called_while_the_first_node_runs_the_last_release(new_cluster, monkeypatch, control):
    """Two of four sites then die. In the control the first node has been upgraded too."""
    with monkeypatch.context() as patch:
        patch.setenv("COBBLE", os.environ.get("COBBLE_PREVIOUS") or pytest.skip("no earlier release is named"))
        cluster = new_cluster(zones=FOUR_SITES)
    first, second, *doomed = sorted(cluster.nodes, key=lambda node: node.cli("id"))
    for node in (first, second) if control else (second,):
        node.restart()
    called = threading.Event()

    class Chat(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_response(200)
            self.end_headers()
            called.set()

    with HTTPServer(("127.0.0.1", 0), Chat) as chat:
        threading.Thread(target=chat.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{chat.server_port}/hook"
        need(second.cli("settings", "set", f"webhook={url}", "webhook_delay=2s"), "a webhook")
        need(eventually(lambda: "webhook" in (first.cli("settings", "show") or ""), 30), "the setting to spread")
        kill(*doomed)
        called.wait(40)
        chat.shutdown()
    assert called.is_set(), f"nobody has called the webhook. {second.headline()}"
