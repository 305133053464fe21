"""Mail servers and tunnels that are within their standards, and unusual."""

import os
import socketserver
import threading
import time

import pytest
from support.harness import Node, eventually, need, slow, with_control
from support.steps import kill, run


@pytest.mark.parametrize("seconds", [22, pytest.param(200, marks=slow), pytest.param(1, marks=slow, id="control")])
def test_a_slow_mail_server_gets_one_message(new_cluster, seconds):
    """It takes so long to confirm each message, which it has kept. SMTP allows it ten minutes."""
    cluster = new_cluster(tuning='contact_after = "2s"')
    lyon, _, porto = cluster.nodes
    messages = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"220 test\r\n")
            for line in self.rfile:
                if line.startswith(b"DATA"):
                    self.wfile.write(b"354 go on\r\n")
                    messages.append(b"".join(iter(lambda: self.rfile.readline() or b".\r\n", b".\r\n")))
                    time.sleep(seconds)
                self.wfile.write(b"221 bye\r\n" if line.startswith(b"QUIT") else b"250 ok\r\n")

    class Server(socketserver.ThreadingTCPServer):
        daemon_threads = True
        handle_error = lambda *_: None

    with Server(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        settings = f"smtp_url=smtp://127.0.0.1:{server.server_address[1]}", "smtp_from=cobble@example.org"
        need(lyon.cli("settings", "set", *settings, "site.porto.email=porto@example.org"), "a contact")
        kill(porto)
        assert eventually(lambda: messages, 60)
        eventually(lambda: len(messages) > 1, seconds + 10)
        server.shutdown()
        assert len(messages) == 1, f"{len(messages)} messages, and they keep coming"


@with_control
def test_nodes_serve_through_a_tunnel_that_carries_ipv6(new_cluster, monkeypatch, control):
    """The link has WireGuard's usual MTU. In the control the nodes use IPv4 on it."""

    def init(node, *flags):
        ports = ["--s3", f"127.0.0.1:{node.port}", "--admin", f"127.0.0.1:{node.port + 1}"]
        listen = f"{'127.0.0.1' if control else '[::1]'}:{node.port + 2}"
        return node.cli("init", "--zone", node.zone, *ports, "--listen", listen, *flags)

    monkeypatch.setattr(Node, "init", init)
    lyon, _, porto = new_cluster().nodes
    run("ip", "link", "set", "lo", "mtu", 1420)
    body = os.urandom(100_000)
    status = lyon.s3("PUT", "/photos/picture", body).status
    assert status == 200 and porto.s3("GET", "/photos/picture") == (200, body), (
        f"the upload got {status}: {lyon.headline()}"
    )
