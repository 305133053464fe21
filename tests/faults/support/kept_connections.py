"""A client that is cheap enough to send thousands of requests a second."""

import hashlib
import hmac
import socket
import time
from contextlib import suppress

from botocore.credentials import Credentials


class Link:
    """One client's connection, which is kept open. The status is 0 if no answer came in time."""

    def __init__(self, port: int, key: Credentials, patience: float = 30) -> None:
        self.port, self.key, self.patience, self.day, self.used = port, key, patience, "", 0.0
        self.socket: socket.socket | None = None

    def head(self, method: str, path: str, length: int, headers: dict[str, str]) -> bytes:
        date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        scope = f"{date[:8]}/us-east-1/s3/aws4_request"
        if self.day != date[:8]:
            self.day, self.secret = date[:8], f"AWS4{self.key.secret_key}".encode()
            for part in scope.split("/"):
                self.secret = hmac.digest(self.secret, part.encode(), "sha256")
        signed = {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": "UNSIGNED-PAYLOAD",
            "x-amz-date": date,
        } | headers
        names, (resource, _, query) = ";".join(sorted(signed)), path.partition("?")
        query = "&".join(sorted(it if "=" in it else f"{it}=" for it in query.split("&") if it))
        fields = "".join(f"{name}:{value}\n" for name, value in sorted(signed.items()))
        digest = hashlib.sha256(
            f"{method}\n{resource}\n{query}\n{fields}\n{names}\nUNSIGNED-PAYLOAD".encode()
        ).hexdigest()
        signature = hmac.digest(self.secret, f"AWS4-HMAC-SHA256\n{date}\n{scope}\n{digest}".encode(), "sha256").hex()
        proof = (
            f"AWS4-HMAC-SHA256 Credential={self.key.access_key}/{scope}, SignedHeaders={names}, Signature={signature}"
        )
        return f"{method} {path} HTTP/1.1\n{fields}authorization: {proof}\ncontent-length: {length}\n\n".replace(
            "\n", "\r\n"
        ).encode()

    def ask(
        self, method: str, path: str, body: bytes = b"", headers: dict[str, str] | None = None
    ) -> tuple[int, bytes]:
        try:
            if self.socket and time.monotonic() - self.used > 5:
                self.close()
            if not self.socket:
                self.socket = socket.create_connection(("127.0.0.1", self.port), self.patience)
                self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.file = self.socket.makefile("rb")
            with suppress(ConnectionError):
                self.socket.sendall(self.head(method, path, len(body), headers or {}) + body)
            status = 100
            while status < 200:
                status = int(self.file.readline().split()[1])
                fields = dict(
                    line.lower().split(b": ", 1) for line in iter(lambda: self.file.readline().strip(b"\r\n"), b"")
                )
            if fields.get(b"transfer-encoding") == b"chunked":
                answer = b""
                while size := int(self.file.readline(), 16):
                    answer += self.file.read(size + 2)[:-2]
                self.file.readline()
            else:
                length = 0 if method == "HEAD" else int(fields.get(b"content-length", 0))
                if len(answer := self.file.read(length)) < length:
                    raise OSError("broken off")
            self.used = time.monotonic()
            if fields.get(b"connection") == b"close" or status >= 500:
                self.close()
            return status, answer
        except (OSError, IndexError, ValueError):
            self.close()
            return 0, b""

    def close(self) -> None:
        if self.socket:
            self.file.close()
            self.socket.close()
        self.socket = None
