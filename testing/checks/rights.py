"""Rights are taken away while their holders use them at every node, and a site is away. No node may obey them afterwards.

A node that was away gets no more time than the others: without a quorum it must refuse, and with one it can know.
A request counts from its last byte, since its sender can hold that back for as long as they like.
"""

import contextlib
import json
import random
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from access import ROUND_TRIP
from clients import Client, Refusal, answer, tags
from history import Request
from retries import batch_deletion, few_clients
from rig import Stuck
from scenarios import CALM, scenario

KINDS = ("rotation", "rotation of an account", "revocation", "policy", "grant", "bucket suspension", "account suspension")
USES = ("GET", "PUT", "DELETE", "LIST", "HEAD bucket", "PUT setting")
HELD = ("PUT", "DELETE batch", "PUT setting")
PADDING = 18_000  # bytes that come at once, so that a body that is held back is not too slow


class Right:
    """An account with one bucket of the same name, and somebody who may use that bucket until `end`."""

    def __init__(self, rig, node, kind, name):
        self.rig, self.kind, self.name, self.uses, self.ended = rig, kind, name, [], None
        self.owner = self.holder = json.loads(node.cli("key", "create", name, "--json"))
        self.as_owner(node, "PUT", "")
        self.as_owner(node, "PUT", "k", None, b"private")
        if kind in ("rotation", "rotation of an account", "revocation"):
            self.holder = json.loads(node.cli("key", "create", "stolen", "--account", name, "--json"))
        elif kind == "grant":
            self.holder = json.loads(node.cli("key", "create", f"{name}-friend", "--json"))
            node.cli("bucket", "grant", name, f"{name}-friend", "--read", "--write")
        elif kind == "policy":
            actions = ["s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:ListBucket"]
            rule = {"Effect": "Allow", "Principal": "*", "Action": actions, "Resource": [f"arn:aws:s3:::{name}", f"arn:aws:s3:::{name}/*"]}
            self.as_owner(node, "PUT", "", {"policy": ""}, json.dumps({"Version": "2012-10-17", "Statement": [rule]}).encode())
            self.holder = None

    def as_owner(self, node, *request):
        try:
            return Client(self.rig.load, node.endpoint, self.name, self.owner).send(*request)[1].decode()
        except (Refusal, OSError) as error:
            raise Stuck(f"{request[:3]} in {self.name} at {node.endpoint.name}: {error!r}") from error

    def end(self, node):
        """Notes from when no node may obey it. A suspension is promised at once, and all else within a round trip."""
        if self.kind == "policy":
            self.as_owner(node, "DELETE", "", {"policy": ""})
        elif self.kind == "grant":
            node.cli("bucket", "deny", self.name, f"{self.name}-friend")
        elif self.kind == "revocation":
            node.cli("key", "revoke", self.holder["access_key_id"])
        elif self.kind == "rotation":
            self.owner = json.loads(node.cli("key", "rotate", self.holder["access_key_id"], "--json"))
        elif self.kind == "rotation of an account":
            node.cli("key", "rotate", "--account", self.name)
        else:
            node.cli(self.kind.split()[0], "suspend", self.name)
        self.ended = self.rig.load.now() + (0 if "suspension" in self.kind else ROUND_TRIP)
        self.rig.note(f"{self.kind} of {self.name} at {node.endpoint.name}, in force from {self.ended:.3f}")

    def use(self, node, verb, release=None, stranger=False):
        """With `release`, the body's last byte waits for that event."""
        key = f"new/{random.getrandbits(48):012x}"
        setting = f"<Tagging>{' ' * PADDING}<TagSet><Tag><Key>by</Key><Value>{key}</Value></Tag></TagSet></Tagging>".encode()
        method, path, query, body, headers = {
            "GET": ("GET", "k", {}, b"", {}),
            "PUT": ("PUT", key, {}, b"x" * (PADDING if release else 100), {}),
            "DELETE": ("DELETE", key, {}, b"", {}),
            "DELETE batch": batch_deletion(key, PADDING),
            "LIST": ("GET", "", {"prefix": "k"}, b"", {}),
            "HEAD bucket": ("HEAD", "", {}, b"", {}),
            "PUT setting": ("PUT", "", {"tagging": ""}, setting, {}),
        }[verb]
        client = Client(self.rig.load, node.endpoint, self.name, self.holder)
        line = Request(verb + ", held back" * bool(release), f"{self.name}/{path}", self.rig.load.now(), etag="", node=node.endpoint.name)

        def pieces(whole):
            yield whole[:-1]
            release.wait()
            line.start = self.rig.load.now()
            yield whole[-1:]

        if release:
            body, headers = pieces(body), headers | {"content-length": len(body)}
        target = f"{client.path(path)}?{'&'.join(f'{name}={value}' for name, value in query.items())}".rstrip("?")
        signed = lambda: client.send(method, path, query, body, headers)
        line.status, reply = answer(signed if self.holder and not stranger else lambda: client.exchange(method, target, body, headers))
        client.connection.close()
        line.end, line.ok, line.error = self.rig.load.now(), line.status == 200, "" if line.status == 200 else reply
        self.uses.append(line)

    def keep_using(self, node, stopping):
        while not stopping.is_set():
            self.use(node, random.choices(USES, [4, 4, 2, 2, 4, 0.2])[0])
            if random.random() < 0.3:
                self.use(node, "HEAD bucket", stranger=True)
            sleep(random.uniform(0, 0.2))

    def stored(self, node):
        """The keys that the bucket holds in the end."""
        if "suspension" in self.kind:
            node.cli(self.kind.split()[0], "restore", self.name)
        elif self.kind == "rotation of an account":
            self.owner = json.loads(node.cli("key", "create", "new", "--account", self.name, "--json"))
        sleep(ROUND_TRIP)
        return {f"{self.name}/{key}" for key in tags("Key", self.as_owner(node, "GET", ""))}


def obeyed(uses, ended, stored):
    """The uses that began after a right had ended, and succeeded or left an object behind."""
    return [use for use in uses if use.start > ended and (use.ok or (use.verb.startswith("PUT") and use.key in stored))]


def judge(rig, right, stored, fault, away):
    names = {node.endpoint.name for node in away}
    rig.tally["uses of a right that had ended"] += sum(use.start > right.ended for use in right.uses)
    for node in rig.nodes:
        if not any(use.ok and use.node == node.endpoint.name for use in right.uses):
            rig.breaches.append(("a right never worked", f"{right.kind} of {right.name} at {node.endpoint.name}"))
    for use in obeyed(right.uses, right.ended, stored):
        where = f"at a node that was {fault}" if use.node in names else "at a healthy node"
        how = "a request that was held back" if "held" in use.verb else "a lookup" if use.verb == "HEAD bucket" else "a request"
        rig.breaches.append((f"{how} had an old right {where}", f"{right.kind}, {use.start - right.ended:.1f} s before {use}"))


def take_away(rig, turn, fault, away, absence, seconds):
    """Ends one right of each kind during an absence, which then lasts for `seconds` more."""
    present, stopping, release = [node for node in rig.nodes if node not in away], threading.Event(), threading.Event()

    def end(right):
        try:
            right.end(random.choice(present))
        except Stuck as stuck:
            rig.breaches.append(("a right could not be taken away", f"{right.kind}: {stuck}"))

    with ThreadPoolExecutor(500) as pool:
        rights = list(pool.map(lambda n: Right(rig, random.choice(present), KINDS[n], f"right-{turn}-{n}"), range(len(KINDS))))
        pairs = [(right, node) for right in rights for node in rig.nodes]
        sleep(ROUND_TRIP)
        list(pool.map(lambda pair: pair[0].use(pair[1], "GET"), pairs))
        work = [pool.submit(right.keep_using, node, stopping) for right, node in pairs]
        try:
            work += [pool.submit(right.use, node, verb, release) for right, node in pairs for verb in HELD]
            sleep(2)
            with absence:
                list(pool.map(end, rights))
                sleep(ROUND_TRIP + seconds)
                release.set()
                work += [pool.submit(right.use, node, verb) for right in rights for node in away for verb in USES]
                sleep(0.3)
            sleep(CALM)
        finally:
            release.set()
            stopping.set()
        for job in work:
            job.result()
        rights = [right for right in rights if right.ended]
        for right, stored in zip(rights, pool.map(lambda right: right.stored(random.choice(present)), rights)):
            judge(rig, right, stored, fault, away)
    with open(rig.out / "rights.jsonl", "a") as file:
        file.writelines(json.dumps(vars(use) | {"ended": right.ended}) + "\n" for right in rights for use in right.uses)


@contextlib.contextmanager
def started_alone(rig, site):
    """The site's nodes start while it is cut off, so that they hear only each other."""
    with contextlib.ExitStack() as cut:
        with rig.crashed(rig.live(site)):
            yield
            cut.enter_context(rig.cut(site))
        sleep(CALM)


@scenario([0, 0, 1, 2, 3], crew=few_clients)
def old_rights(rig):
    """The site that is away has two nodes, which may tell each other that all is well, or has one."""
    pair, single = rig.live(0), rig.live(site := random.randint(1, 3))
    turns = [
        ("frozen", pair, rig.paused(pair), 5),
        ("cut off", pair, rig.cut(0), 8),
        ("killed", pair, rig.down(pair), 0),
        ("frozen briefly", single, rig.paused(single), 0),
        ("cut off briefly", single, rig.cut(site), 0),
        ("stopped", single, rig.down(single, signal.SIGTERM), 0),
        ("started while cut off", pair, started_alone(rig, 0), 0),
    ]
    for turn, absence in enumerate(turns):
        take_away(rig, turn, *absence)
