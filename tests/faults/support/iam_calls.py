"""What the members' page sends, without a browser."""

import re
from contextlib import suppress
from html import unescape
from http.client import HTTPConnection
from urllib.parse import quote, urlencode

from botocore.auth import S3SigV4QueryAuth, SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from support.harness import Node, Reply, finish, need


def call(node: Node, key: Credentials | None, action: str, source: str = "127.0.0.1", **parameters: object) -> Reply:
    """One of IAM's calls. Without a key it is one of those that come before a sign-in."""
    body, path = urlencode({"Action": action, **parameters}, quote_via=quote).encode(), "/" if key else "/?sign-in="
    request = AWSRequest("POST", f"http://127.0.0.1:{node.port}{path}", {}, body)
    if key:
        SigV4Auth(key, "iam", "us-east-1").add_auth(request)
    connection = HTTPConnection("127.0.0.1", node.port, timeout=40, source_address=(source, 0))
    connection.auto_open = False
    with suppress(OSError):
        connection.connect()
        connection.request("POST", path, headers={**request.headers, "Content-Length": str(len(body))})
    reply: Reply = finish(connection, body)
    return reply


def fields(reply: Reply, name: str) -> list[str]:
    return [unescape(text) for text in re.findall(rf"<{name}>([^<]*)<", reply.body.decode())]


def field(reply: Reply, name: str) -> str:
    return str(need(fields(reply, name), f"an answer with {name}, and got {reply}")[0])


def key_in(reply: Reply) -> Credentials:
    return Credentials(field(reply, "AccessKeyId"), field(reply, "SecretAccessKey"))


def presigned(node: Node, key: Credentials, path: str) -> str:
    """As the page makes them for its pictures and downloads."""
    request = AWSRequest("GET", f"http://127.0.0.1:{node.port}{path}")
    S3SigV4QueryAuth(key, "s3", "us-east-1", expires=3600).add_auth(request)
    return "/" + str(request.url).split("/", 3)[3]
