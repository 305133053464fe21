"""S3 clients that fight over a few keys, never retry, and record what they sent and got back."""

import ctypes
import hashlib
import hmac
import html
import http.client
import itertools
import json
import os
import random
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from urllib.parse import quote

from history import Request

BUCKET = "checked"
MIB = 1 << 20
KEYS_IN_FOLDER = 50
CLONE_NEWNET = 0x40000000
# Different objects share these, so that freeing one object's blocks can harm another.
SHARED_BLOCKS = [os.urandom(MIB) for _ in range(6)]


@dataclass
class Endpoint:
    name: str
    zone: str
    address: str
    namespace: str = ""  # the network namespace that its clients run in
    retired: bool = False


class Refusal(Exception):
    """An answer that is no success: its status and message."""


def md5(data):
    return hashlib.md5(data).hexdigest()


def tags(name, xml):
    return [html.unescape(text).strip('"') for text in re.findall(f"<{name}>(.*?)</{name}>", xml, re.DOTALL)]


def query_string(query):
    return "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted(query.items()))


def amz_date(skew):
    return time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + skew))


def scope(date):
    return f"{date[:8]}/us-east-1/s3/aws4_request"


class Client:
    """One connection, to be made and used by one thread."""

    def __init__(self, load, endpoint, bucket=BUCKET, key=None):
        self.load, self.endpoint, self.bucket, self.key = load, endpoint, bucket, key or load.key
        self.modified = self.refusal = ""  # the last Last-Modified, and the body of the last refusal
        self.skew = 0  # seconds by which its requests are dated ahead
        if endpoint.namespace:
            with open(endpoint.namespace) as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), CLONE_NEWNET) == 0
        self.connection = http.client.HTTPConnection(endpoint.address, timeout=load.timeout)

    def send(self, method, key, query=None, body=b"", headers=None):
        path, query, date = self.path(key), query_string(query or {}), amz_date(self.skew)
        always = {"host": self.endpoint.address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": date}
        headers = dict(sorted((always | (headers or {})).items()))
        signature = self.sign(date, method, path, query, headers)
        fields = f"Credential={self.credential(date)}, SignedHeaders={';'.join(headers)}, Signature={signature}"
        headers["authorization"] = f"AWS4-HMAC-SHA256 {fields}"
        return self.exchange(method, f"{path}?{query}".rstrip("?"), body, headers)

    def path(self, key):
        return "/" + f"{self.bucket}/{key}".rstrip("/")

    def credential(self, date):
        return f"{self.key['access_key_id']}/{scope(date)}"

    def sign(self, date, method, path, query, headers):
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        canonical = "\n".join([method, path, query, lines, ";".join(headers), "UNSIGNED-PAYLOAD"])
        text = f"AWS4-HMAC-SHA256\n{date}\n{scope(date)}\n{hashlib.sha256(canonical.encode()).hexdigest()}"
        signature = f"AWS4{self.key['secret_access_key']}".encode()
        for part in [*scope(date).split("/"), text]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        return signature.hex()

    def exchange(self, method, target, body=b"", headers=None):
        self.connection.request(method, target, body, headers or {})
        reply = self.connection.getresponse()
        data, self.headers = reply.read(), reply.headers
        if reply.status >= 300 or (method != "GET" and b"<Error>" in data):
            self.refusal = text = data.decode(errors="replace")
            raise Refusal(reply.status, ": ".join(tags("Code", text) + tags("Message", text)))
        self.modified, self.media_type = reply.getheader("last-modified", ""), reply.getheader("content-type")
        return reply.getheader("etag", "").strip('"'), data

    def record(self, verb, key, action, **sent):
        self.load.requests.append(request := self.attempt(verb, key, action, **sent))
        return request.ok

    def attempt(self, verb, key, action, **sent):
        request = Request(verb, key, self.load.now(), zone=self.endpoint.zone, node=self.endpoint.name, **sent)
        try:
            action(request)
            request.ok, request.status = True, request.status or 200
        except Refusal as refusal:
            request.status, request.error = refusal.args
            request.ok = verb not in ("PUT", "DELETE", "LIST", "PUT part") and request.error.startswith("NoSuchKey")
        except (OSError, http.client.HTTPException) as error:
            request.error = repr(error)
        request.end = self.load.now()
        if not request.ok:
            self.connection.close()
            time.sleep(0.2)
        return request

    def write(self, key, body, action, etag=None):
        return self.record("PUT", key, action, etag=etag or md5(body), digest=md5(body), size=len(body))

    def put(self, key, body):
        return self.write(key, body, lambda _: self.send("PUT", key, body=body))

    def put_by_copy(self, key, body):
        """The source is deleted at once, which leaves the copy as the only user of its blocks."""
        source = f"source/{md5(body)}"
        if self.put(source, body):
            self.write(key, body, lambda _: self.send("PUT", key, headers={"x-amz-copy-source": f"{BUCKET}/{source}"}))
        self.delete(source)

    def put_slowly(self, key, body, seconds):
        def pieces():
            for offset in range(0, len(body), step := len(body) // 8):
                yield body[offset : offset + step]
                time.sleep(seconds / 8)

        self.write(key, body, lambda _: self.send("PUT", key, None, pieces(), {"content-length": len(body)}))

    def put_in_parts(self, key, parts, pause=0):
        def action(_):
            upload = {"uploadId": tags("UploadId", self.send("POST", key, {"uploads": ""})[1].decode())[0]}
            manifest = ""
            for number, part in enumerate(parts, 1):
                etag, _ = self.send("PUT", key, upload | {"partNumber": number}, part)
                time.sleep(pause)
                manifest += f'<Part><PartNumber>{number}</PartNumber><ETag>"{etag}"</ETag></Part>'
            self.send("POST", key, upload, f"<CompleteMultipartUpload>{manifest}</CompleteMultipartUpload>".encode())

        etag = f"{md5(b''.join(hashlib.md5(part).digest() for part in parts))}-{len(parts)}"
        self.write(key, b"".join(parts), action, etag)

    def delete(self, key):
        self.record("DELETE", key, lambda _: self.send("DELETE", key))

    def get(self, key):
        def action(request):
            request.etag, data = self.send("GET", key)
            request.digest, request.size, request.modified = md5(data), len(data), self.modified

        return self.record("GET", key, action)

    def read_back(self, key):
        """The last read of a key, once the load has ended."""
        return self.get(key)

    def list(self, prefix, page=1000):
        def action(request):
            resume = [""]
            while resume:
                query = {"list-type": 2, "prefix": prefix, "max-keys": page}
                xml = self.send("GET", "", query | ({"continuation-token": resume[0]} if resume[0] else {}))[1].decode()
                request.listed += zip(tags("Key", xml), tags("ETag", xml), map(int, tags("Size", xml)))
                resume = tags("NextContinuationToken", xml)

        return self.record("LIST", prefix, action)

    def small_step(self):
        """`hot` keys race. `warm` ones change rarely enough to stay stale. `once` keys show loss and resurrection."""
        draw, body = random.random(), os.urandom(random.choice([40, 900, 5000, 16384, 16385, 30000]))
        shared = random.choice([f"hot/{random.randrange(4)}", f"warm/{random.randrange(100)}"])
        count = len(self.load.once)
        old = random.choice([random.randrange(count), max(0, count - random.randint(1, 20))])
        if draw < 0.12:
            self.put(shared, body)
        elif draw < 0.16:
            self.delete(shared)
        elif draw < 0.55:
            self.get(shared)
        elif draw < 0.65:
            self.put(self.load.new_key(), body)
        elif draw < 0.70:
            self.delete(once_key(old - old % 2))
        elif draw < 0.96:
            self.get(once_key(old))
        else:
            self.list(random.choice(["hot/", "warm/", "large/", once_key(old)[:10]]), random.choice([30, 1000]))

    def large_step(self):
        draw, key = random.random(), random.choice([f"large/{random.randrange(4)}"] * 3 + [None])
        body = random.choice(SHARED_BLOCKS) + os.urandom(random.randint(20_000, MIB + 200_000))
        if draw < 0.25:
            self.put(key or self.load.new_key(), body)
        elif draw < 0.33:
            self.put_by_copy(key or self.load.new_key(), body)
        elif draw < 0.41:
            self.put_in_parts(key or self.load.new_key(), [b"".join(random.sample(SHARED_BLOCKS, 5)), body])
        elif draw < 0.49:
            self.delete(key or "large/0")
        else:
            self.get(key or "large/0")
        time.sleep(0.3)

    def slow_step(self):
        """Uploads that outlast several collection delays, while other objects with the same blocks are deleted."""
        key = random.choice([f"large/{random.randrange(4)}", self.load.new_key()])
        body = b"".join(random.sample(SHARED_BLOCKS, 2)) + os.urandom(MIB + 200_000)
        if random.random() < 0.6:
            self.put_slowly(key, body, random.uniform(5, 40))
        else:
            self.put_in_parts(key, [os.urandom(5 * MIB), body], random.uniform(2, 20))
        self.get(key)

    def upload_step(self):
        self.put(self.load.new_key(), os.urandom(random.choice([900, 5000, 16384, 30000, 450_000, MIB + 200_000])))


def upload_crew(_):
    return [Client.upload_step] * 24


def plain_crew(_):
    return [Client.small_step] * 12 + [Client.large_step]


def once_key(number):
    """Each is written once, and only the even ones are ever deleted."""
    return f"once/{number // KEYS_IN_FOLDER:04}/{number:06}"


def answer(action):
    """Returns the status, which is 0 if there was no whole answer, and the body or message."""
    try:
        return 200, action()[1]
    except Refusal as refusal:
        return refusal.args
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)


class Load:
    """`crew` gives, for the number of a node, the step that each of its clients repeats."""

    def __init__(self, key, crew, client=Client, timeout=30):
        self.key, self.crew, self.client, self.timeout = key, crew, client, timeout
        self.requests, self.once, self._nodes, self.buckets = [], [0], itertools.count(), [BUCKET]
        self._numbers, self._began = itertools.count(1), time.monotonic()
        self._stopping, self._pool, self._work = threading.Event(), ThreadPoolExecutor(1000), []

    def now(self):
        return time.monotonic() - self._began

    def new_key(self):
        self.once.append(number := next(self._numbers))
        return once_key(number)

    def at(self, endpoint, action, *whose, client=None):
        """Gives `action` a client, in a thread of its own, since a client moves its thread to its site."""
        return self._pool.submit(lambda: action((client or self.client)(self, endpoint, *whose)))

    def create_bucket(self, endpoint):
        self.at(endpoint, lambda client: client.send("PUT", "")).result()

    def start(self, endpoint, steps=None):
        def work(step):
            client = self.client(self, endpoint)
            while not self._stopping.is_set() and not endpoint.retired:
                step(client)
                time.sleep(random.uniform(0, 0.04))

        self._work += [self._pool.submit(work, step) for step in steps or self.crew(next(self._nodes))]

    def stop(self):
        self._stopping.set()
        for work in self._work:
            work.result()

    def sweep(self, endpoints, clients=60):
        """Reads every key once more, and lists the bucket through each node. Yields a breach for each failure."""
        keys = sorted({request.key for request in self.requests if request.key[-1:] not in "/" and request.verb != "LIST"})

        def work(index):
            client = self.client(self, endpoints[index % len(endpoints)])
            failed = [key for key in keys[index::clients] if not client.read_back(key)]
            return failed + (["the listing"] if index < len(endpoints) and not client.list("") else [])

        for failed in self._pool.map(work, range(clients)):
            yield from (("unreadable at the end", key) for key in failed)

    def save(self, path):
        with open(path, "w") as file:
            file.writelines(json.dumps(vars(request)) + "\n" for request in self.requests)
