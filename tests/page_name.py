"""The members' page under one name that can lead to any site, and a browser that has passkeys."""

import json
import re
import socket
import socketserver
import threading
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import parse_qsl, urlencode

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from harness import PATIENCE, Cluster, Node, wait_for
from page_member import Member

Key = dict[str, str]


def call(node: Node, fields: dict[str, str], key: Key | None = None) -> tuple[int, str]:
    """One of the page's own calls, without the page."""
    request = AWSRequest("POST", node.s3_url + "/", data=urlencode(fields))
    if key:
        SigV4Auth(Credentials(key["access_key_id"], key["secret_access_key"]), "iam", "us-east-1").add_auth(request)
    connection = HTTPConnection(node.host, node.s3_port, timeout=PATIENCE)
    try:
        connection.request("POST", "/" if key else "/?sign-in=", urlencode(fields), dict(request.headers))
        answer = connection.getresponse()
        return answer.status, answer.read().decode()
    finally:
        connection.close()


def key_in(text: str) -> Key:
    """The key in a link, or in the answer to such a call."""
    found = re.search(r"(CK\w+)(?:\.|</AccessKeyId><SecretAccessKey>)(\w+)", text)
    assert found, text
    return {"access_key_id": found[1], "secret_access_key": found[2]}


class Name(socketserver.ThreadingTCPServer):
    """Stands for DNS: each new connection goes to the node to which it leads then."""

    daemon_threads = True
    request_queue_size = 64

    def __init__(self, cluster: Cluster) -> None:
        super().__init__((cluster.host, 0), socketserver.BaseRequestHandler)
        self.node = cluster.nodes[0]
        # Browsers offer passkeys without TLS only under this domain.
        self.origin = f"http://store.localhost:{self.server_address[1]}"
        # A connection breaks when these bytes would cross it, in either direction.
        self.loses = b""
        self.has_lost = threading.Event()
        self.open: set[socket.socket] = set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def finish_request(self, request: socket.socket | tuple[bytes, socket.socket], client_address: object) -> None:
        assert isinstance(request, socket.socket)
        self.open.add(request)
        with suppress(OSError), socket.create_connection((self.node.host, self.node.s3_port)) as node:
            answers = threading.Thread(target=self.carry, args=(node, request), daemon=True)
            answers.start()
            self.carry(request, node)
            answers.join()
        self.open.remove(request)

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if self.loses and self.loses in data:
                    self.has_lost.set()
                    break
                sink.sendall(data)
        hang_up(source, sink)

    def lead_to(self, node: Node) -> None:
        self.node = node
        hang_up(*self.open.copy())


def hang_up(*connections: socket.socket) -> None:
    for connection in connections:
        with suppress(OSError):
            connection.shutdown(socket.SHUT_RDWR)


class Person(Member):
    def __init__(self, cluster: Cluster) -> None:
        super().__init__(cluster)
        self.dns = Name(cluster)
        self.origin, self.device = self.dns.origin, ""
        self.set(page_url=self.origin)

    def set(self, **settings: str) -> None:
        """A node that has itself made a change of the settings goes by it at once."""
        for node in self.cluster.nodes:
            node.cli("settings", "set", *(f"{name}={value}" for name, value in settings.items()))

    def close(self) -> None:
        self.driver.quit()
        self.dns.shutdown()
        self.dns.server_close()

    @contextmanager
    def in_new_tab(self, downloads: Path) -> Iterator["Person"]:
        first_tab, self.device, self.dns.loses = self.driver.current_window_handle, "", b""
        self.dns.has_lost.clear()
        self.become_new(downloads)
        self.take_new_device()
        self.dns.lead_to(self.cluster.nodes[0])
        note_requests = """const send = XMLHttpRequest.prototype.send; window.sent = [];
            XMLHttpRequest.prototype.send = function (body) { sent.push(String(body)); send.call(this, body) }"""
        self.devtools("Page.addScriptToEvaluateOnNewDocument", {"source": note_requests})
        yield self
        complaints = self.complaints()
        self.driver.close()
        self.driver.switch_to.window(first_tab)
        assert not complaints

    def take_new_device(self) -> None:
        """The old one is lost, with its passkeys."""
        self.devtools("WebAuthn.enable", {})
        if self.device:
            self.devtools("WebAuthn.removeVirtualAuthenticator", {"authenticatorId": self.device})
        abilities = dict.fromkeys(["hasResidentKey", "hasUserVerification", "isUserVerified"], True)
        options = {"protocol": "ctap2", "transport": "internal", **abilities}
        self.device = self.devtools("WebAuthn.addVirtualAuthenticator", {"options": options})["authenticatorId"]

    def visit(self, url: str) -> None:
        """Loads it anew, even if only the fragment differs."""
        self.driver.get("about:blank")
        self.driver.get(url)

    def be_invited(self, *flags: str) -> str:
        self.name = f"Zoé <b>{uuid.uuid4().hex[:8]}"
        return str(self.cluster.running()[0].json("account", "invite", self.name, *flags)["link"])

    def join(self, link: str) -> None:
        self.visit(link)
        self.press("Make a passkey")
        self.wait_for("header", self.name)

    def sign_in_by_passkey(self) -> None:
        self.press("Sign in with a passkey")
        self.wait_for("header", self.name)

    def forget_session(self) -> None:
        self.script("sessionStorage.clear()")
        self.visit(self.origin)

    def session_key(self) -> Key:
        key = json.loads(self.script("return sessionStorage['cobble-session']"))["key"]
        return {"access_key_id": key["id"], "secret_access_key": key["secret"]}

    def last_sent(self, action: str) -> dict[str, str]:
        find = "return sent.findLast(body => body.startsWith(arguments[0]))"
        return dict(parse_qsl(str(wait_for(action, lambda: self.script(find, f"Action={action}&")))))
