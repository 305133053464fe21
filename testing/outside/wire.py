# mypy: allow-untyped-defs, no-check-untyped-defs, allow-any-generics, no-strict-optional
"""Signed S3 requests over kept-alive connections, each made from inside a site. Nothing is ever retried."""

import asyncio
import ctypes
import hashlib
import hmac
import os
import socket
import time
from dataclasses import dataclass, field
from functools import cache
from urllib.parse import quote

CLONE_NEWNET = 0x40000000
IDLE = 3  # seconds after which a connection is not used again, lest the node close it under a request
libc = ctypes.CDLL(None, use_errno=True)


@dataclass
class Reply:
    status: int = 0  # 0 if no whole answer came; `trouble` then says why
    headers: dict = field(default_factory=dict)
    body: bytes = b""
    trouble: str = ""
    held_until: float = None  # when the last byte of a slow request left


@cache
def signing_key(secret, day, service):
    key = ("AWS4" + secret).encode()
    for word in (day, "us-east-1", service, "aws4_request"):
        key = hmac.digest(key, word.encode(), "sha256")
    return key


def signed_head(key, method, host, path, query, headers, body, service):
    """Without a key, the request is a stranger's."""
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    scope = f"{stamp[:8]}/us-east-1/{service}/aws4_request"
    payload = "UNSIGNED-PAYLOAD" if service == "s3" else hashlib.sha256(body).hexdigest()
    headers = sorted(
        (headers | {"host": host} | ({"x-amz-date": stamp, "x-amz-content-sha256": payload} if key else {})).items()
    )
    names, lines = ";".join(name for name, _ in headers), [f"{name}:{value}" for name, value in headers]
    query = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted(query.items()))
    if key:
        canonical = "\n".join([method, quote(path), query, *lines, "", names, payload])
        text = f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hashlib.sha256(canonical.encode()).hexdigest()}"
        signature = hmac.digest(
            signing_key(key["secret_access_key"], stamp[:8], service), text.encode(), "sha256"
        ).hex()
        credential = f"Credential={key['access_key_id']}/{scope}, SignedHeaders={names}, Signature={signature}"
        lines.append(f"authorization:AWS4-HMAC-SHA256 {credential}")
    lines += [f"content-length:{len(body)}", "", ""]
    return "\r\n".join([f"{method} {quote(path)}{'?' if query else ''}{query} HTTP/1.1", *lines]).encode()


async def read_reply(reader, method):
    first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
    headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
    status, chunks = int(first.split()[1]), []
    if status == 100:
        return await read_reply(reader, method)
    if method == "HEAD" or status in (204, 304):
        pass
    elif "content-length" in headers:
        chunks = [await reader.readexactly(int(headers["content-length"]))]
    else:
        while size := int(await reader.readuntil(b"\r\n"), 16):
            chunks.append((await reader.readexactly(size + 2))[:-2])
        await reader.readuntil(b"\r\n")
    return Reply(status, headers, b"".join(chunks))


class Port:
    """One node's S3 port."""

    def __init__(self, namespace, host, port):
        self.namespace, self.address, self.idle = os.open(namespace, os.O_RDONLY), (host, port), []

    async def connect(self):
        while self.idle:
            reader, writer, since = self.idle.pop()
            if time.monotonic() < since + IDLE and not reader.at_eof():
                return reader, writer
            writer.close()
        if libc.setns(self.namespace, CLONE_NEWNET):
            raise RuntimeError(f"setns: {os.strerror(ctypes.get_errno())}")
        connection = socket.socket()
        connection.setblocking(False)
        try:
            await asyncio.get_running_loop().sock_connect(connection, self.address)
        except BaseException:
            connection.close()
            raise
        return await asyncio.open_connection(sock=connection, limit=1 << 20)

    async def send(self, key, method, path, query=None, headers=None, body=b"", patience=30, service="s3", hold=0):
        """`hold` keeps the last byte back for that many seconds."""
        writer = reading = held_until = None
        try:
            async with asyncio.timeout(patience):
                reader, writer = await self.connect()
                head = signed_head(key, method, "%s:%d" % self.address, path, query or {}, headers or {}, body, service)
                if hold:
                    writer.write(head + body[:-1])
                    reading = asyncio.ensure_future(read_reply(reader, method))
                    if not (await asyncio.wait([reading], timeout=hold))[0]:
                        held_until = time.monotonic()
                        writer.write(body[-1:])
                    reply = await reading
                    reply.held_until = held_until
                else:
                    writer.write(head + body)
                    reply = await read_reply(reader, method)
        except (OSError, asyncio.IncompleteReadError) as error:
            if not writer:
                return Reply(trouble="unsent")
            if reading:
                reading.cancel()
            writer.transport.abort()
            return Reply(trouble="silence" if isinstance(error, TimeoutError) else "broken off")
        if reply.headers.get("connection") == "close" or hold or (body and reply.status >= 400):
            writer.transport.abort()
        else:
            self.idle.append((reader, writer, time.monotonic()))
        return reply
