"""Each site's volunteer hears of their own nodes and disks, once. The mail and ntfy servers run here, on loopback."""

import email
import email.policy
import json
import os
import socketserver
import threading
import time
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler

import pytest
from harness import ROOT, run, wait_for

# Three watchers take turns of three seconds.
EVERY_TURN = 10
FAKE_SMARTCTL = """#!/bin/sh
[ "$1" != --scan ] || exec echo '/dev/fake -d scsi # /dev/fake, SCSI device'
echo '{"serial_number": "Z1F2", "model_name": "Old 4TB", "smart_status": {"passed": false}}'
exit 8
"""


@contextmanager
def serving(handler):
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@pytest.fixture
def mail():
    """Its URL, and each message's recipient and text."""
    messages = []

    class Handler(socketserver.StreamRequestHandler):
        def handle(self):
            self.wfile.write(b"220 test\r\n")
            for line in self.rfile:
                if line.startswith(b"DATA"):
                    self.wfile.write(b"354 go on\r\n")
                    data = b"".join(iter(lambda: self.rfile.readline() or b".\r\n", b".\r\n"))
                    message = email.message_from_bytes(data, policy=email.policy.default)
                    messages.append((message["To"], f"{message['Subject']}\n{message.get_content()}"))
                self.wfile.write(b"221 bye\r\n" if line.startswith(b"QUIT") else b"250 ok\r\n")

    with serving(Handler) as address:
        yield f"smtp://{address}", messages


@pytest.fixture
def ntfy():
    """Its URL, each message's topic and text, and a list of errors to answer with first."""
    messages, errors = [], []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            text = self.rfile.read(int(self.headers["Content-Length"])).decode()
            if not errors:
                messages.append((self.path, text))
            self.send_response(errors.pop() if errors else 200)
            self.send_header("Content-Length", "0")
            self.end_headers()

    with serving(Handler) as address:
        yield f"http://{address}", messages, errors


def test_a_test_message_goes_every_way_and_a_failure_says_which(new_cluster, mail, ntfy):
    (smtp_url, mails), (ntfy_url, pushes, errors) = mail, ntfy
    lyon = new_cluster(partitions=16).form().nodes[0]
    refusal = lambda *words: lyon.cli(*words, check=False).stderr
    assert "site.gent.email" in refusal("contact", "test", "gent")
    assert "no site" in refusal("contact", "test", "ghent")
    assert "not an e-mail address" in refusal("settings", "set", "site.gent.email=gent")
    lyon.cli("settings", "set", "site.gent.email=gent@example.org", f"site.gent.ntfy={ntfy_url}/secret-topic")
    assert "smtp_url" in refusal("contact", "test", "gent")
    lyon.cli("settings", "set", f"smtp_url={smtp_url}", "smtp_from=cobble@example.org")

    pushes.clear()
    assert "e-mail and ntfy" in lyon.cli("contact", "test", "gent").stdout
    assert [(to, "only a test" in text) for to, text in mails + pushes] == [
        ("gent@example.org", True),
        ("/secret-topic", True),
    ]
    errors.append(403)
    said = refusal("contact", "test", "gent")
    assert "by ntfy" in said and "403" in said
    assert "secret-topic" not in said + lyon.cli("audit").stdout
    shown = lyon.cli("settings", "set", "smtp_password=open sesame").stdout + lyon.cli("settings", "show").stdout
    assert "smtp_password" in shown and "sesame" not in shown


def test_each_contact_hears_once_of_their_own_node_or_disk(new_cluster, mail, ntfy, tmp_path):
    (smtp_url, mails), (ntfy_url, pushes, errors) = mail, ntfy
    cluster = new_cluster(partitions=16, settings='[tuning]\ncontact_after = "2s"')
    lyon, gent, porto, other = cluster.form(["lyon", "gent", "porto", "porto"]).nodes
    # The first node of a site is its watcher, so another has to take over.
    dead = min(porto, other, key=lambda node: node.id)
    settings = gent.dir / "cobble.toml"
    gent.stop()
    settings.write_text(f'smart_reports = "{tmp_path}"\n{settings.read_text()}')
    gent.start()
    gent.wait_ready()
    lyon.cli(
        *("settings", "set", f"smtp_url={smtp_url}", "smtp_from=cobble@example.org"),
        *(f"site.{site}.email={site}@example.org" for site in ("lyon", "gent", "porto")),
        *("site.porto.contact=the caretaker, in flat 2", f"site.porto.ntfy={ntfy_url}/porto"),
    )

    errors.append(500)
    dead.kill()
    (tmp_path / "smartctl").write_text(FAKE_SMARTCTL)
    (tmp_path / "smartctl").chmod(0o755)
    run(ROOT / "packaging/read-smart", tmp_path, env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    silence, ailment = f"Node {dead.id[:8]} in porto does not answer", "Z1F2 (Old 4TB)"
    told = lambda: [[to for to, text in mails + pushes if about in text] for about in (silence, ailment)]
    wait_for("three messages", lambda: sum(map(len, told())) >= 3)
    findings = {it["name"]: it for it in json.loads(lyon.cli("doctor", "--json", check=False).stdout)}
    assert "the caretaker, in flat 2" in findings[f"node_away:{dead.id[:8]}"]["advice"]
    assert f"smart:{gent.id[:8]}:Z1F2:failed" in findings
    time.sleep(EVERY_TURN)
    assert told() == [["porto@example.org", "/porto"], ["gent@example.org"]]
