"""A passkey in software."""

import base64
import hashlib
import json
import os
import re
import secrets
import struct
from typing import Any

from botocore.credentials import Credentials

from support.harness import Cluster, Node, Reply, eventually, need
from support.iam_calls import call, field, key_in

PAGE = "http://localhost:9000"


# The curve P-256.
P = 2**256 - 2**224 + 2**192 + 2**96 - 1
N = 0xFFFFFFFF00000000FFFFFFFFFFFFFFFFBCE6FAADA7179E84F3B9CAC2FC632551
G = (
    0x6B17D1F2E12C4247F8BCE6E563A440F277037D812DEB33A0F4A13945D898C296,
    0x4FE342E2FE1A7F9B8EE7EB4A7C0F9E162BCE33576B315ECECBB6406837BF51F5,
)
Point = tuple[int, int]


def allow_passkeys(cluster: Cluster) -> None:
    need(cluster.nodes[0].cli("settings", "set", f"page_url={PAGE}"), "a page")
    for node in cluster.nodes:
        need(eventually(lambda: PAGE.encode() in call(node, None, "GetPageOptions").body, 30), "the page's address")


def token_in(output: str | None) -> str:
    return str(need(re.search(r"#invitation=(\w+)", output or ""), "a link")[1])


def add(a: Point | None, b: Point) -> Point:
    if a is None:
        return b
    slope = (3 * a[0] ** 2 - 3) * pow(2 * a[1], -1, P) if a == b else (b[1] - a[1]) * pow(b[0] - a[0], -1, P)
    x = (slope**2 - a[0] - b[0]) % P
    return x, (slope * (a[0] - x) - a[1]) % P


def times(number: int) -> Point:
    total, power = None, G
    while number:
        total, power, number = add(total, power) if number & 1 else total, add(power, power), number >> 1
    assert total
    return total


def encoded(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Passkey:
    def __init__(self, origin: str = PAGE) -> None:
        self.id, self.secret, self.user, self.origin = os.urandom(16), secrets.randbelow(N - 1) + 1, None, origin

    def begin(self, challenge: Reply, kind: str, flags: int) -> tuple[Any, bytes, bytes]:
        options = json.loads(field(challenge, "Options"))
        client = {"type": kind, "challenge": options["challenge"], "origin": self.origin, "crossOrigin": False}
        data = hashlib.sha256(b"localhost").digest() + struct.pack(">BI", flags, 0)
        return options, json.dumps(client, separators=(",", ":")).encode(), data

    def proof(self, challenge: Reply, **response: str | None) -> dict[str, str]:
        return {
            "Ticket": field(challenge, "Ticket"),
            "Answer": json.dumps({"id": encoded(self.id), "response": response}),
        }

    def make(self, challenge: Reply) -> dict[str, str]:
        options, client, data = self.begin(challenge, "webauthn.create", 0x45)
        x, y = (number.to_bytes(32, "big") for number in times(self.secret))
        data += (
            bytes(16)
            + struct.pack(">H", 16)
            + self.id
            + b"\xa5\x01\x02\x03\x26\x20\x01\x21\x58\x20"
            + x
            + b"\x22\x58\x20"
            + y
        )
        made = b"\xa3\x63fmt\x64none\x67attStmt\xa0\x68authData\x58" + bytes([len(data)]) + data
        self.user = options["user"]["id"]
        return self.proof(challenge, attestationObject=encoded(made), clientDataJSON=encoded(client))

    def answer(self, challenge: Reply) -> dict[str, str]:
        _, client, data = self.begin(challenge, "webauthn.get", 0x05)
        digest = int.from_bytes(hashlib.sha256(data + hashlib.sha256(client).digest()).digest(), "big")
        nonce = secrets.randbelow(N - 1) + 1
        r = times(nonce)[0] % N
        numbers = (
            n.to_bytes(n.bit_length() // 8 + 1, "big") for n in (r, (digest + r * self.secret) * pow(nonce, -1, N) % N)
        )
        pair = b"".join(bytes([2, len(number)]) + number for number in numbers)
        parts = {"authenticatorData": data, "signature": bytes([0x30, len(pair)]) + pair, "clientDataJSON": client}
        return self.proof(challenge, userHandle=self.user, **{name: encoded(it) for name, it in parts.items()})

    def join(self, node: Node, token: str) -> Reply:
        return call(
            node, None, "Join", Invitation=token, **self.make(call(node, None, "GetInvitation", Invitation=token))
        )

    def sign_in(self, node: Node) -> Reply:
        return call(node, None, "SignIn", **self.answer(call(node, None, "BeginSignIn")))


def invited_member(node: Node, name: str) -> tuple[Passkey, Credentials]:
    """An account with a passkey and no access key. Returns the passkey and the key of its first sign-in."""
    passkey = Passkey()
    return passkey, key_in(passkey.join(node, token_in(node.cli("account", "invite", name))))
