"""Tools that time out, hang up and try another node, and then write the key again. No attempt may undo a later write.

`history.py` lets a write that failed take effect at any later time. The promise is stricter: once a PUT or DELETE is acknowledged,
reads show it or a newer one, and an attempt that had ended before that write began is older. Each key here has one short story and
is then left alone, so that nothing covers what an attempt does late.
"""

import base64
import contextlib
import hashlib
import itertools
import json
import os
import random
import threading
from collections import defaultdict
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait
from dataclasses import replace
from time import sleep

from clients import Client, answer, md5, tags
from history import ABSENT, Request
from rig import Stuck
from scenarios import CALM, scenario
from swappers import ENABLED, Swapper

PLAIN, VERSIONED = "retried", "retried-versions"
WRITES, READS = ("PUT", "DELETE", "COPY", "COMPLETE"), ("GET", "FOLDER")
PATIENCES = (0.3, 0.3, 1, 1, 2, 2, 4, 4, 15)  # seconds for a first attempt; each further one waits twice as long, up to the last of these
ATTEMPTS, TOOLS = 12, 40


def few_clients(_):
    return [Client.small_step]


def batch_deletion(key, padding=0):
    """The arguments of `Client.send`."""
    body = f"<Delete>{' ' * padding}<Object><Key>{key}</Key></Object></Delete>".encode()
    return "POST", "", {"delete": ""}, body, {"content-md5": base64.b64encode(hashlib.md5(body).digest()).decode()}


def undone(own):
    """Yields a kind of breach for each read of one key that shows what an acknowledged write had replaced."""
    completions = [request for request in own if request.verb == "COMPLETE"]
    completed = min((request for request in completions if request.ok), key=lambda request: request.end, default=None)
    writes = [Request("DELETE", "", -1, -1, True)] + [request for request in own if request.verb in WRITES]
    if completed:  # An upload takes effect once, between its first attempt and its first acknowledgement.
        once = replace(completed, start=min(request.start for request in completions))
        writes = [write for write in writes if write.verb != "COMPLETE"] + [once]
    for read in (request for request in own if request.verb in READS and request.ok):
        before = [write for write in writes if write.ok and write.end < read.start]
        sources = [write for write in writes if write.etag == read.etag and write.start < read.end]
        if any(not any(source.end < write.start and write.etag != read.etag for write in before) for source in sources):
            continue
        failed = sorted({source.error if source.status == 0 else "answered with an error" for source in sources if not source.ok})
        if read.verb == "FOLDER":
            yield "a folder was not listed"
        elif any(request.verb == "COPY onto itself" for request in own):
            yield "a copy onto itself undid a write"
        elif completed and read.etag == completed.etag:
            yield "an upload took effect again"
        elif failed:
            yield f"an attempt undid a later write ({'; '.join(failed)})"
        else:
            yield "a write was undone"


def wrong_ends(own):
    """Yields a kind of breach if an upload both was aborted and took effect, or if its completions disagree."""
    completions = [request for request in own if request.verb == "COMPLETE"]
    for abort in (request for request in own if request.verb == "ABORT" and request.ok):
        if any(request.ok and request.etag == abort.etag for request in own if request.verb in ("COMPLETE", "GET")):
            yield "an aborted upload took effect"
    if any(request.ok for request in completions) and any(400 <= request.status < 500 for request in completions):
        yield "a second completion was refused"
    if len({request.version for request in completions if request.ok}) > 1:
        yield "one upload made two versions"


def wrong_stories(requests):
    """Yields (kind, evidence), once for each kind and key. The evidence is all that was done to the key."""
    by_key = defaultdict(list)
    for request in sorted(requests, key=lambda request: request.start):
        by_key[request.key].append(request)
    for own in by_key.values():
        for kind in {*undone(own), *wrong_ends(own)}:
            lines = [str(request) + f" ({request.etag[:8]})" * (request.verb in WRITES and not request.ok) for request in own]
            yield kind, "\n      ".join([own[0].key, *lines])


class Tool(Client):
    def path(self, key):
        """Keeps the slash at the end of a folder's name."""
        return f"/{self.bucket}/{key}" if key else f"/{self.bucket}"


class Story:
    """What one tool does to one key. Most tools sit beside whichever node they ask; the others reach it over the WAN."""

    def __init__(self, rig, record, pool, key):
        self.rig, self.record, self.pool, self.key = rig, record, pool, key
        self.bucket, self.home = random.choice([PLAIN, PLAIN, VERSIONED]), random.choice([None] * 3 + [random.choice(rig.nodes)])

    def attempt(self, node, patience, verb, etag, request):
        client = Tool(self.rig.load, replace(node.endpoint, namespace=(self.home or node).endpoint.namespace), self.bucket)
        client.connection.timeout = patience
        line = Request(verb, f"{self.bucket}/{request[1] or self.key}", self.rig.load.now(), etag=etag, node=node.endpoint.name)
        line.status, reply = answer(lambda: client.send(*request))
        client.connection.close()
        line.end, line.ok = self.rig.load.now(), line.status == 200
        if line.ok:
            line.version = client.headers.get("x-amz-version-id", "")
            if verb == "GET":
                line.etag = client.headers["etag"].strip('"')
            elif verb == "FOLDER" and f"{self.key.rpartition('/')[0]}/" not in tags("Prefix", reply.decode()):
                line.etag = ABSENT
        elif verb == "GET" and reply.startswith("NoSuchKey"):
            line.ok = True
        elif "Timeout" in reply and not line.status:
            afar = self.home and self.home.site != node.site
            line.error = f"hung up from another site, {'late' if patience == PATIENCES[-1] else 'soon'}" if afar else "hung up"
        else:
            line.error = reply if line.status else "broken off"
        if line.status or "ConnectionRefused" not in reply:
            self.record.append(line)
        return line, reply

    def insist(self, verb, etag, *request):
        """Tries one node after another, until one answers with a success or a 4xx."""
        patience, nodes = random.choice(PATIENCES), random.sample(self.rig.nodes, len(self.rig.nodes))
        for node in itertools.islice(itertools.cycle(nodes), ATTEMPTS):
            line, reply = self.attempt(node, patience, verb, etag, request)
            if 200 <= line.status < 500:
                return reply
            patience = min(2 * patience, PATIENCES[-1])
        raise Stuck(f"{ATTEMPTS} attempts failed, the last of them {line}")

    def put(self, key=None, headers=None):
        body = os.urandom(random.choice([40, 900, 5000, 30000, 200_000]))
        self.insist("PUT", md5(body), "PUT", key or self.key, None, body, headers)
        return md5(body)

    def delete(self):
        self.insist("DELETE", ABSENT, *random.choice([("DELETE", self.key)] * 2 + [batch_deletion(self.key)]))

    def get(self):
        self.insist("GET", ABSENT, "GET", self.key)

    def write_again(self):
        random.choice([self.put, self.delete])()

    def upload(self):
        """Returns the arguments of `insist` that complete it, and those that abort it."""
        upload = {"uploadId": tags("UploadId", self.insist("BEGIN", "", "POST", self.key, {"uploads": ""}).decode())[0]}
        part = os.urandom(random.choice([900, 30000]))
        self.insist("PART", "", "PUT", self.key, upload | {"partNumber": 1}, part)
        parts = f'<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>"{md5(part)}"</ETag></Part></CompleteMultipartUpload>'
        etag = f"{md5(hashlib.md5(part).digest())}-1"
        return ("COMPLETE", etag, "POST", self.key, upload, parts.encode()), ("ABORT", etag, "DELETE", self.key, upload)

    @contextlib.contextmanager
    def meanwhile(self, *request):
        other = self.pool.submit(self.insist, *request)
        sleep(random.uniform(0, 0.4))
        yield other
        other.result()

    def replaced(self):
        self.put(headers=random.choice([None, None, {"if-none-match": "*"}]))
        self.write_again()

    def made_again(self):
        self.put()
        self.delete()
        self.put()

    def copied(self):
        etag = self.put(source := f"{self.key}-source")
        self.insist("COPY", etag, "PUT", self.key, None, b"", {"x-amz-copy-source": f"{self.bucket}/{source}"})
        self.write_again()

    def copied_onto_itself(self):
        """In either order, the key ends with the other write's bytes."""
        self.put()
        headers = {"x-amz-copy-source": f"{self.bucket}/{self.key}", "x-amz-metadata-directive": "REPLACE", "x-amz-meta-seen": "yes"}
        with self.meanwhile("COPY onto itself", "", "PUT", self.key, None, b"", headers):
            self.write_again()

    def completed_twice(self):
        complete, _ = self.upload()
        with self.meanwhile(*complete) as first, self.meanwhile(*complete) as second:
            wait([first, second], return_when=FIRST_COMPLETED)
            self.write_again()
        if random.random() < 0.5:
            self.insist(*complete)

    def aborted(self):
        first, second = random.sample(self.upload(), 2)
        with self.meanwhile(*first):
            self.insist(*second)
        if random.random() < 0.5:
            self.get()
            self.write_again()

    def in_a_folder(self):
        """The folder is listed while it holds the key, though the object with the folder's own name is gone."""
        parent, folder, self.key = f"{self.key}/", f"{self.key}/folder/", f"{self.key}/folder/inside"
        etag = self.put()
        self.insist("PUT", md5(b""), "PUT", folder)
        self.insist("DELETE", ABSENT, "DELETE", folder)
        self.insist("FOLDER", etag, "GET", "", {"list-type": 2, "prefix": parent, "delimiter": "/"})

    PLOTS = (replaced, replaced, made_again, copied, copied_onto_itself, completed_twice, aborted, in_a_folder)


@contextlib.contextmanager
def tools(rig):
    """Tells stories for as long as its block lasts. Then it reads each key once more, and judges the record."""
    record, stories, numbers, stopping = [], [], itertools.count(), threading.Event()
    for bucket in (PLAIN, VERSIONED):
        rig.load.at(rig.nodes[0].endpoint, lambda client: client.send("PUT", ""), bucket).result()
    rig.load.at(rig.nodes[0].endpoint, lambda client: client.set_versioning(VERSIONED, ENABLED), VERSIONED, client=Swapper).result()

    def tell(action):
        try:
            action()
        except Stuck as stuck:
            rig.breaches.append(("no node served a tool", str(stuck)))

    def work():
        while not stopping.is_set():
            stories.append(story := Story(rig, record, pool, f"{next(numbers):05}"))
            tell(lambda: random.choice(Story.PLOTS)(story))
            tell(story.get)

    with ThreadPoolExecutor(3 * TOOLS) as pool:
        working = [pool.submit(work) for _ in range(TOOLS)]
        try:
            yield
        finally:
            stopping.set()
        for tool in working:
            tool.result()
        sleep(2 * CALM)
        list(pool.map(tell, [story.get for story in stories]))
    (rig.out / "attempts.jsonl").write_text("".join(json.dumps(vars(request)) + "\n" for request in record))
    rig.tally.update({"stories": len(stories), "attempts": len(record)})
    rig.tally["writes given up"] = sum(request.verb in WRITES and request.error.startswith("hung up") for request in record)
    rig.breaches += wrong_stories(record)


@scenario([0, 0, 1, 2, 3], crew=few_clients)
def retries(rig):
    """One site after another is frozen, cut off or killed, for longer than the tools wait."""
    faults = [rig.paused, lambda nodes: rig.cut(nodes[0].site), rig.paused, rig.down]
    with tools(rig):
        for fault, seconds in zip(itertools.cycle(faults), [8, 8, 3, 3, 35, 3, 1, 1, 2, 25]):
            sleep(CALM / 2)
            with fault(rig.live(random.randrange(4))):
                sleep(seconds)
