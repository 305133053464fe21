"""Requests that no SDK would send, and short ways to say what the answer must be."""

import hashlib
import http.client
import re
import socket
from contextlib import contextmanager
from dataclasses import dataclass
from urllib.parse import urlsplit

import pytest
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials
from botocore.exceptions import ClientError
from harness import PATIENCE

MIB = 1 << 20


@contextmanager
def refused(code):
    """The block must fail with this S3 error code."""
    with pytest.raises(ClientError) as caught:
        yield
    assert caught.value.response["Error"]["Code"] == code


def works(call, *arguments, **options):
    """False if the request gets 403. Any other failure is no answer."""
    try:
        call(*arguments, **options)
    except ClientError as error:
        if error.response["ResponseMetadata"]["HTTPStatusCode"] != 403:
            raise
        return False
    return True


def read(s3, bucket, key, **options):
    return s3.get_object(Bucket=bucket, Key=key, **options)["Body"].read()


def keys(s3, bucket):
    return [
        item["Key"]
        for page in s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        for item in page.get("Contents", [])
    ]


def peak_memory(node):
    with open(f"/proc/{node.process.pid}/status") as status:
        return int(re.search(r"VmHWM:\s*(\d+)", status.read())[1]) * 1024


@dataclass
class Answer:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def code(self):
        found = re.search(rb"<Code>(\w+)</Code>", self.body)
        return found and found[1].decode()


def begin(method, url, headers=(), body=b""):
    """Sends a head and these bytes exactly as given, and returns the open socket."""
    place = urlsplit(url)
    connection = socket.create_connection((place.hostname, place.port), PATIENCE)
    lines = [f"{name}: {value}\r\n" for name, value in ({"Host": place.netloc} | dict(headers)).items()]
    connection.sendall(f"{method} {url.split(place.netloc, 1)[1]} HTTP/1.1\r\n{''.join(lines)}\r\n".encode() + body)
    return connection


def answer(connection, method="GET"):
    with connection:
        response = http.client.HTTPResponse(connection, method=method)
        response.begin()
        return Answer(response.status, response.headers, response.read())


def send(method, url, headers=(), body=b""):
    return answer(begin(method, url, {"Content-Length": len(body)} | dict(headers), body), method)


class Signer:
    """Signs one request with SigV4, and then the chunks of its body."""

    def __init__(self, key, method, url, headers=(), payload="UNSIGNED-PAYLOAD"):
        self.auth = SigV4Auth(Credentials(key["access_key_id"], key["secret_access_key"]), "s3", "us-east-1")
        self.auth._normalize_url_path = lambda path: path
        self.request = AWSRequest(
            method, url, {"X-Amz-Content-SHA256": payload} | {name: str(value) for name, value in dict(headers).items()}
        )
        self.auth.add_auth(self.request)
        self.headers = dict(self.request.headers)
        self.last = self.headers["Authorization"].rsplit("=", 1)[1]

    def sign_next(self, kind, *pieces):
        hashes = [hashlib.sha256(piece).hexdigest() for piece in pieces]
        words = [
            f"AWS4-HMAC-SHA256-{kind}",
            self.headers["X-Amz-Date"],
            self.auth.credential_scope(self.request),
            self.last,
            *hashes,
        ]
        self.last = self.auth.signature("\n".join(words), self.request)
        return self.last.encode()

    def chunk(self, data):
        return b"%x;chunk-signature=%s\r\n%s\r\n" % (len(data), self.sign_next("PAYLOAD", b"", data), data)


def signed(key, method, url, headers=(), body=b"", **options):
    return send(method, url, Signer(key, method, url, headers, **options).headers, body)


def post_form(url, fields, file=b"hello", headers=(), after=()):
    def part(name, value, extra=""):
        return f'--edge\r\nContent-Disposition: form-data; name="{name}"{extra}\r\n\r\n'.encode() + value + b"\r\n"

    def texts(pairs):
        return b"".join(part(name, value.encode()) for name, value in dict(pairs).items())

    body = texts(fields) + part("file", file, '; filename="cat.jpg"') + texts(after) + b"--edge--\r\n"
    return send("POST", url, {"Content-Type": "multipart/form-data; boundary=edge"} | dict(headers), body)
