# mypy: allow-untyped-defs, no-check-untyped-defs
"""Requests that are written to a socket byte for byte, so that a test can hold them up."""

import os
import re
import signal
import socket
from contextlib import contextmanager
from datetime import datetime, timedelta, timezone
from http.client import HTTPResponse
from unittest.mock import patch

from botocore.auth import S3SigV4Auth, SigV4Auth
from botocore.awsrequest import AWSRequest

from support.harness import need


def wire(node, method, path, body=b"", headers=None, clock=0, service="s3"):
    """The bytes of a request from a client whose clock is so many seconds ahead."""
    request = AWSRequest(method, f"http://127.0.0.1:{node.port}{path}", headers, body)
    with patch("botocore.auth.get_current_datetime", lambda: datetime.now(timezone.utc) + timedelta(seconds=clock)):
        (S3SigV4Auth if service == "s3" else SigV4Auth)(node.cluster.key, service, "us-east-1").add_auth(request)
    fields = {"Host": f"127.0.0.1:{node.port}", "Content-Length": len(body), **request.headers}
    head = "".join(f"{name}: {value}\r\n" for name, value in fields.items())
    return f"{method} {path} HTTP/1.1\r\n{head}\r\n".encode() + body


def connect(node):
    return socket.create_connection(("127.0.0.1", node.port), 60)


def status_of(connection):
    """0 if the connection ends without an answer."""
    try:
        (response := HTTPResponse(connection)).begin()
        response.read()
    except ConnectionError:
        return 0
    return response.status


def done(node, *request):
    reply = node.s3(*request)
    return need(200 <= reply.status < 300 and reply, f"{request[:2]} to succeed, and got {reply}")


@contextmanager
def frozen(node):
    node.process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, node.process.pid, os.WSTOPPED)
    try:
        yield
    finally:
        node.process.send_signal(signal.SIGCONT)


def upload_of(node, path):
    """The path of an upload that has one part, and the body that completes it."""
    begun = done(node, "POST", f"{path}?uploads").body.decode()
    upload = f"{path}?uploadId=" + re.search(r"<UploadId>(.*?)<", begun)[1]
    done(node, "PUT", f"{upload}&partNumber=1", b"part")
    etag = re.search(r"<ETag>.*?</ETag>", done(node, "GET", upload).body.decode())[0]
    part = f"<Part><PartNumber>1</PartNumber>{etag}</Part>"
    return upload, f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
