"""Clients that write on conditions, and clients of versioned buckets. `+swaps` adds them to any scenario.

They use buckets of their own, each named by the first folder of its keys.
"""

import contextlib
import hashlib
import os
import random
import re
import time
from collections import defaultdict

from clients import Refusal, answer, md5, tags
from editors import GENERATION, Editor
from edits import wrong_edits
from history import ABSENT
from swaps import ANY, CONFLICT, MISSING, REFUSED, wrong_swaps
from versions import MARKER, NULL, wrong_versions

SWAPPED, VERSIONED, SWITCHED = "swapped", "versioned", "switched"
BUCKETS = (SWAPPED, VERSIONED)
ENABLED, SUSPENDED = "Enabled", "Suspended"
RACE = 1.5  # seconds between two races to create a key
SIZES = (40, 900, 5000, 16385, 40_000)


def bucket_of(key):
    return key.split("/")[0] if key.startswith((*BUCKETS, SWITCHED)) else None


def new_body():
    return os.urandom(random.choice(SIZES))


class Swapper(Editor):
    """All share the version ids that their writes were `known` to get."""

    known = defaultdict(list)

    def send(self, method, key, query=None, body=b"", headers=None):
        with self.using(bucket_of(key or (query or {}).get("prefix", "")) or self.bucket):
            return super().send(method, key, query, body, headers)

    @contextlib.contextmanager
    def using(self, bucket):
        usual, self.bucket = self.bucket, bucket
        try:
            yield
        finally:
            self.bucket = usual

    def told_version(self):
        return self.headers.get("x-amz-version-id", NULL)

    def change(self, verb, key, condition, send, body=None, etag=None):
        """Being told that the condition does not hold is an answer, and no failure."""

        def action(request):
            headers = {"if-none-match": "*"} if condition == ABSENT else {}
            if condition not in ("", ABSENT):
                headers["if-match"] = ANY if condition == ANY else f'"{condition}"'
            try:
                send(headers)
            except Refusal as refusal:
                expected = ("PreconditionFailed", "ConditionalRequestConflict", "NoSuchKey")
                if not condition or refusal.args[0] not in (REFUSED, CONFLICT, MISSING) or not refusal.args[1].startswith(expected):
                    raise
                request.status = refusal.args[0]
            else:
                self.known[key].append(version := self.told_version())
                request.version = version

        sent = {"etag": etag or md5(body), "digest": md5(body), "size": len(body)} if body else {}
        return self.record(verb, key, action, condition=condition, **sent)

    def store(self, key, condition=""):
        """By a PUT, a copy or a completion."""
        body, draw = new_body(), random.random()
        if draw < 0.7:
            self.change("PUT", key, condition, lambda headers: self.send("PUT", key, None, body, headers), body)
        elif draw < 0.85:
            if self.put(source := f"{SWAPPED}/source/{md5(body)}", body):
                copy = {"x-amz-copy-source": f"{SWAPPED}/{source}"}
                self.change("PUT", key, condition, lambda headers: self.send("PUT", key, headers=headers | copy), body)
            self.delete(source)
        else:
            self.complete(key, condition, body)

    def complete(self, key, condition, body):
        upload = {}

        def begin(_):
            [upload["uploadId"]] = tags("UploadId", self.send("POST", key, {"uploads": ""})[1].decode())
            self.send("PUT", key, upload | {"partNumber": 1}, body)

        part = f'<Part><PartNumber>1</PartNumber><ETag>"{md5(body)}"</ETag></Part>'
        manifest = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
        if self.record("PUT part", key, begin):
            send = lambda headers: self.send("POST", key, upload, manifest, headers)
            self.change("PUT", key, condition, send, body, f"{md5(hashlib.md5(body).digest())}-1")

    def remove(self, key, condition=""):
        self.change("DELETE", key, condition, lambda headers: self.send("DELETE", key, headers=headers))

    def fetch(self, key, version=""):
        """Returns the ETag, or nothing if the read failed."""

        def action(request):
            try:
                request.etag, data = self.send("GET", key, {"versionId": version} if version else None)
                request.digest, request.size, request.version = md5(data), len(data), self.told_version()
            except Refusal as refusal:
                request.status, error = refusal.args
                is_marker = self.headers.get("x-amz-delete-marker") == "true"
                if version and is_marker and error.startswith("MethodNotAllowed"):
                    request.etag = MARKER
                elif not error.startswith(("NoSuchKey", "NoSuchVersion")):
                    raise
                elif is_marker and not version:
                    request.version = self.told_version()

        request = self.attempt("GET version" if version else "GET", key, action, version=version)
        self.load.requests.append(request)
        return request.ok and request.etag

    def remove_version(self, key, version):
        self.record("DELETE version", key, lambda _: self.send("DELETE", key, {"versionId": version}), version=version)

    def list_versions(self, prefix, page=1000):
        def action(request):
            resume = {}
            while resume is not None:
                xml = self.send("GET", "", {"versions": "", "prefix": prefix, "max-keys": page} | resume)[1].decode()
                for _, row in re.findall("<(Version|DeleteMarker)>(.*?)</\\1>", xml, re.DOTALL):
                    [key], [version], [latest] = (tags(name, row) for name in ("Key", "VersionId", "IsLatest"))
                    [etag], [size] = tags("ETag", row) or [MARKER], tags("Size", row) or [0]
                    request.listed.append((key, version, etag, int(size), latest == "true"))
                request.pages += 1
                markers = zip(("key-marker", "version-id-marker"), tags("NextKeyMarker", xml) + tags("NextVersionIdMarker", xml))
                resume = dict(markers) if tags("IsTruncated", xml) == ["true"] else None
                request.split += [request.listed[-1][0]] if resume and request.listed else []

        return self.record("LIST versions", prefix, action)

    def read_back(self, key):
        if key.startswith((VERSIONED, SWITCHED)):
            versions = {*self.known[key]}
            return self.list_versions(key) and self.fetch(key) and all([self.fetch(key, version) for version in versions])
        return self.fetch(key) if bucket_of(key) else super().read_back(key)

    def folder(self, bucket, kind):
        return f"{bucket}/{kind}{max(0, int(self.load.now() / GENERATION) - random.choice([0, 0, 0, 0, 1, 4])):03}/"

    def race_step(self):
        """One client at each node creates the same key at the same moment."""
        number = int(self.load.now() / RACE) + 1
        time.sleep(max(0, number * RACE - self.load.now()))
        key = f"{BUCKETS[number % 3 == 0]}/race/{number:04}"
        self.store(key, ABSENT) if number % 4 else self.add_only(key)
        self.fetch(key)

    def add_only(self, key):
        """An add-only key writes as if on condition that nothing is there, and is told 403 in place of 412."""
        body, full, self.key = new_body(), self.key, self.load.add_only_key

        def add(_):
            try:
                self.send("PUT", key, body=body)
            except Refusal as refusal:
                raise Refusal(REFUSED, "PreconditionFailed") if refusal.args[0] == 403 else refusal

        self.change("PUT", key, ABSENT, add, body)
        self.key = full

    def count_step(self):
        """Reads, and writes on condition that nothing has changed, as a table's commit does. Nobody else writes there."""
        key = self.folder(random.choice(BUCKETS), "count") + str(random.randrange(3))
        if etag := self.fetch(key):
            self.store(key, etag)

    def mixed_step(self):
        """Conditional and plain writes, deletions and changes of tags, all on the same keys."""
        folder, draw = self.folder(random.choice([SWAPPED, SWAPPED, VERSIONED]), "mixed"), random.random()
        key = folder + str(random.randrange(random.choice([2, 8, 8])))
        if draw < 0.2:
            self.store(key, random.choice(["", "", ABSENT, ABSENT, ANY]))
        elif draw < 0.27:
            self.remove(key, random.choice(["", "", ANY]))
        elif draw < 0.32:
            self.put_tags(key, "kept")
        elif draw < 0.38:
            self.list(folder)
        elif (etag := self.fetch(key)) and draw < 0.8:
            (self.remove if draw < 0.46 and etag != ABSENT else self.store)(key, etag)

    def version_step(self, folder=None):
        """Deletions aim at the newest versions, since those bring an older one back."""
        folder, draw = folder or self.folder(VERSIONED, "history"), random.random()
        key = folder + str(random.randrange(random.choice([2, 8, 8])))
        version = random.choice(self.known[key][-random.choice([1, 1, 3, 100]) :] or [NULL])
        if draw < 0.28:
            self.store(key)
        elif draw < 0.35:
            self.remove(key)
        elif draw < 0.5:
            self.remove_version(key, version)
        elif draw < 0.7:
            self.fetch(key)
        elif draw < 0.83:
            self.fetch(key, version)
        elif draw < 0.87:
            self.list(folder)
        elif draw < 0.9 and (etag := self.fetch(key)):
            self.store(key, etag)
        else:
            self.list_versions(folder, random.choice([7, 1000, 1000]))

    def switched_step(self):
        if self.load.switched:
            self.version_step(f"{self.load.switched}/")

    def set_versioning(self, bucket, state):
        xml = f"<VersioningConfiguration><Status>{state}</Status></VersioningConfiguration>"
        with self.using(bucket):
            return self.send_xml("PUT", "", "versioning", xml)

    def switching_step(self):
        """Makes a bucket, and has its versioning enabled, suspended and enabled again while the others write."""
        bucket = f"{SWITCHED}-{os.urandom(4).hex()}"
        self.connection.close()
        if answer(lambda: self.create(bucket))[0] != 200:
            return time.sleep(1)
        self.load.switched, verb = bucket, "PUT first"
        for state in (ENABLED, SUSPENDED, ENABLED):
            time.sleep(random.uniform(1, 4))
            self.connection.close()
            if self.endpoint.retired:
                return
            if self.record(f"{verb} {state}", f"{bucket}/", lambda _: self.set_versioning(bucket, state)):
                verb = "PUT"
        time.sleep(random.uniform(1, 4))

    def create(self, bucket):
        with self.using(bucket):
            return self.send("PUT", "")


def swap_crew(number):
    steps = [Swapper.race_step, Swapper.count_step, Swapper.mixed_step, Swapper.mixed_step, Swapper.version_step]
    return steps + [Swapper.version_step, Swapper.switched_step] + [Swapper.switching_step] * (number == 1)


def begin_swaps(load, endpoints, add_only_key):
    """Adds these clients to a load that runs, at each of its nodes now and at those that it gets later."""
    load.add_only_key, load.switched, usual = add_only_key, None, load.crew
    load.client = type("Both", (Swapper, load.client), {}) if load.client is not Editor else Swapper
    for bucket in BUCKETS:
        load.at(endpoints[0], lambda client: client.create(bucket)).result()
    load.at(endpoints[0], lambda client: client.set_versioning(VERSIONED, ENABLED)).result()
    load.buckets += BUCKETS
    for number, endpoint in enumerate(endpoints):
        load.start(endpoint, swap_crew(number))
    load.crew = lambda number: usual(number) + swap_crew(number)


def wrong_anywhere(requests, tally):
    """Gives each key to its judges. A key of a versioned bucket that loses no version has two."""
    yield from wrong_edits([request for request in requests if not bucket_of(request.key)], tally)
    switches = [r for r in requests if r.verb.endswith((ENABLED, SUSPENDED))]
    objects = [r for r in requests if bucket_of(r.key) and not r.verb.endswith(("part", ENABLED, SUSPENDED))]
    registers = [r for r in objects if r.key.startswith(BUCKETS) and "/history" not in r.key]
    yield from wrong_swaps([r for r in registers if not r.verb.endswith(("version", "versions"))], tally)
    yield from wrong_versions([r for r in objects if not r.key.startswith(SWAPPED)], tally)
    yield from wrong_ids(objects, switches)


def wrong_ids(requests, switches):
    """A write gets an id of its own if versioning was enabled all the while, and none if it was not at any time."""
    for write in requests:
        if write.verb in ("PUT", "DELETE") and write.version:
            own = [switch for switch in switches if write.key.startswith(switch.key) and switch.start < write.end]
            done = [switch for switch in own if switch.latest < write.start]
            states = {switch.verb.split()[-1] for switch in done[-1:] + [s for s in own if s.latest >= write.start]}
            if not done:
                states.add(ENABLED if write.key.startswith(VERSIONED) else SUSPENDED)
            if (SUSPENDED if write.version == NULL else ENABLED) not in states:
                yield f"a write got {'no' if write.version == NULL else 'an'} id", f"{write}, after {done[-1] if done else 'its start'}"
