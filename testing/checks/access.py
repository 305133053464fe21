"""Keys that rotate, keys that only add, suspensions and forced deletions, each while one site after another is cut off."""

import json
from concurrent.futures import ThreadPoolExecutor
from time import sleep

from clients import answer
from rig import wait_for
from scenarios import CALM, scenario
from swappers import ENABLED, Swapper

ROUND_TRIP, RETURN = 1, 10  # seconds. After the second, a node that has returned must serve again
OVERLAP = 8  # seconds


class Member:
    """An account with one bucket of the same name, which holds the object `k`."""

    def __init__(self, rig, node, name):
        self.rig, self.name = rig, name
        self.key = json.loads(node.cli("key", "create", name, "--json"))
        self.expect(200, [node], self.key, "PUT")
        self.expect(200, [node], self.key, "PUT", "k", b"first", {"x-amz-acl": "public-read"})

    def ask(self, node, key, method, path="", body=b"", headers=None, query=None):
        """Without a key, it asks as a stranger."""
        signed = lambda client: answer(lambda: client.send(method, path, query, body, headers))
        unsigned = lambda client: answer(lambda: client.exchange(method, client.path(path)))
        return self.rig.load.at(node.endpoint, signed if key else unsigned, self.name, key)

    def expect(self, status, nodes, key, method, *request, holding=None):
        for node, asking in [(node, self.ask(node, key, method, *request)) for node in nodes]:
            self.rig.tally["rights tried"] += 1
            if (got := asking.result())[0] != status or holding not in (None, got[1]):
                what = f"{method} {request} in {self.name} at {node.endpoint.name}: {got}, not {status}"
                self.rig.breaches.append(("wrong rights", f"at {self.rig.load.now():.1f} s: {what}"))

    def expect_no_read(self, node, seconds):
        """Even from a node that has just returned, and has yet to hear why."""
        end = self.rig.load.now() + seconds
        while self.rig.load.now() < end:
            self.rig.tally["rights tried"] += 1
            if self.ask(node, self.key, "GET", "k").result()[0] == 200:
                self.rig.breaches.append(("a closed bucket was read", f"{self.name} at {node.endpoint.name}"))
            sleep(0.05)

    def expect_nothing(self, node, key):
        """A site that is cut off may not know who is allowed, but it has no quorum."""
        for method in ("GET", "PUT"):
            if self.ask(node, key, method, "k", b"cut off" * (method == "PUT")).result()[0] == 200:
                self.rig.breaches.append(("success without a quorum", f"{method} in {self.name} at {node.endpoint.name}"))


def turns(rig):
    for turn, absent in enumerate(rig.nodes):
        yield f"member-{turn}", absent, [node for node in rig.nodes if node is not absent]


def rotate(node, key, overlap):
    done = node.run("key", "rotate", key["access_key_id"], "--overlap", f"{overlap}s", "--json")
    return None if done.returncode else json.loads(done.stdout)


@scenario([0, 1, 2, 3])
def rotations(rig):
    """The new key works at once and has the buckets. The old one stops when its overlap ends, and stays stopped."""
    for name, absent, others in turns(rig):
        member = Member(rig, absent, name)
        with rig.cut(absent.site):
            sleep(CALM)
            second = json.loads(others[0].cli("key", "rotate", member.key["access_key_id"], "--overlap", f"{OVERLAP}s", "--json"))
            rotated = rig.load.now()
            for key in (second, member.key):
                member.expect(200, others, key, "GET", "k", holding=b"first")
            with ThreadPoolExecutor() as pool:
                thirds = [key for key in pool.map(lambda node: rotate(node, second, 0), others) if key]
            rig.tally[f"{len(thirds)} of 3 racing rotations acknowledged"] += 1
            if not thirds:
                rig.breaches.append(("no rotation succeeded with a quorum", name))
            for key in thirds:
                member.expect(200, others, key, "PUT", "new", b"new")
            member.expect(403, others, second, "GET", "k")
            sleep(max(0, rotated + OVERLAP + ROUND_TRIP - rig.load.now()))
            member.expect(403, others, member.key, "GET", "k")
            member.expect_nothing(absent, second)
        member.expect_no_read(absent, RETURN)
        for restarted in (False, True):
            for key in (member.key, second):
                member.expect(403, rig.nodes, key, "PUT", "late", b"late")
            for key in thirds:
                member.expect(200, rig.nodes, key, "GET", "new", holding=b"new")
            if not restarted:
                with rig.down([absent]):
                    pass
                sleep(3)


@scenario([0, 1, 2, 3])
def add_only_keys(rig):
    """It cannot destroy an object through any node, not even through one that was away when the object was stored."""
    for name, absent, others in turns(rig):
        member = Member(rig, absent, name)
        limits = ["--account", name, "--only", name, "--add-only", "--except", f"{name}/locks/"]
        key = json.loads(absent.cli("key", "create", "laptop", *limits, "--json"))

        def try_to_destroy(nodes):
            member.expect(403, nodes, key, "PUT", "pack", b"other bytes")
            member.expect(403, nodes, key, "PUT", "pack", b"", {"x-amz-copy-source": f"{name}/k"})
            member.expect(403, nodes, key, "DELETE", "pack")
            member.expect(403, nodes, key, "DELETE", "pack", b"", None, {"versionId": "null"})
            member.expect(200, nodes, key, "PUT", "pack", b"backup")

        with rig.cut(absent.site):
            sleep(CALM)
            member.expect(200, others[:1], key, "PUT", "pack", b"backup")
            try_to_destroy(others)
            for method, body in (("PUT", b"a"), ("PUT", b"b"), ("DELETE", b"")):
                member.expect(200, others, key, method, "locks/1", body)
            # These are sent just before the site returns, and so may go on after it has.
            late = [member.ask(absent, key, "PUT", "pack", b"from the site that was away")]
            sleep(0.5)
        late += [member.ask(absent, key, "PUT", "pack", b"just back")]
        if 200 in [asking.result()[0] for asking in late]:
            rig.breaches.append(("an add-only key replaced an object", name))
        sleep(3)
        try_to_destroy(rig.nodes)
        sleep(CALM)
        member.expect(200, rig.nodes, member.key, "GET", "pack", holding=b"backup")


@scenario([0, 1, 2, 3])
def suspensions(rig):
    """A suspension holds at every node when its command returns, and deletes nothing."""
    for turn, (name, absent, others) in enumerate(turns(rig)):
        member, what = Member(rig, absent, name), ("bucket", "account")[turn % 2]

        def expect(status, nodes):
            for key in (member.key, None):
                member.expect(status, nodes, key, "GET", "k", holding=b"first" if status == 200 else None)
            member.expect(status, nodes, member.key, "PUT", f"after-{status}", b"later")

        expect(200, rig.nodes)
        with rig.cut(absent.site):
            sleep(CALM)
            others[0].cli(what, "suspend", name)
            expect(403, others)
            member.expect(403, others, member.key, "DELETE", "k")
        member.expect_no_read(absent, RETURN)
        expect(403, rig.nodes)
        with rig.down(others[:1]):
            pass
        sleep(3)
        expect(403, rig.nodes)
        with rig.cut(others[1].site):
            sleep(CALM)
            absent.cli(what, "restore", name)
            sleep(ROUND_TRIP)
            expect(200, [node for node in rig.nodes if node is not others[1]])
        sleep(RETURN)
        expect(200, rig.nodes)
        member.expect(404, rig.nodes, member.key, "GET", "after-403")


@scenario([0, 1, 2, 3])
def forced_deletions(rig):
    """The bucket closes at once. It goes though the node that was told dies, and its next owner finds nothing in it."""
    for turn, (name, absent, others) in enumerate(turns(rig)):
        member = Member(rig, absent, name)
        heir = json.loads(absent.cli("key", "create", f"heir-{turn}", "--json"))
        if turn % 2:
            enable = lambda client: client.set_versioning(name, ENABLED)
            rig.load.at(absent.endpoint, enable, name, member.key, client=Swapper).result()
        for number in range(10):
            member.expect(200, rig.nodes, member.key, "PUT", f"more/{number}", b"more")
        with rig.cut(absent.site):
            sleep(CALM)
            others[0].cli("bucket", "delete", name, "--yes")
            for node in others:
                member.expect_no_read(node, 0.1)
        member.expect_no_read(absent, 3)
        with rig.down(others[:1]):
            member.expect_no_read(absent, CALM)
        wait_for("the name to be free", lambda: member.ask(absent, heir, "PUT").result()[0] == 200)
        sleep(3)
        member.expect(403, rig.nodes, member.key, "PUT", "k", b"late")
        for node in rig.nodes:
            if (got := member.ask(node, heir, "GET", query={"versions": ""}).result())[0] != 200 or b"<Key>" in got[1]:
                rig.breaches.append(("a new bucket is not empty", f"{name} at {node.endpoint.name}: {got}"))


@scenario([0, 1, 2])
def unaware_gateways(rig):
    """Once versioning is enabled, a friend who may write destroys nothing, even through a node that has yet to hear of it."""
    gateway, home = rig.add(3), rig.nodes[0]
    friend = json.loads(home.cli("key", "create", "friend", "--json"))
    grant = {"x-amz-grant-write": f"id={friend['access_key_id']}"}
    harms = [("DELETE", "k", b"", None, {"versionId": "null"}), ("DELETE", "k"), ("PUT", "k", b"second")]
    for turn, harm in enumerate(harms * 3):
        member = Member(rig, home, f"member-{turn}")
        member.expect(200, [home], member.key, "PUT", "", b"", grant, {"acl": ""})
        sleep(ROUND_TRIP)
        member.expect(200, [gateway], friend, "PUT", "other", b"other")
        with rig.cut(gateway.site), rig.paused([gateway]):
            sleep(turn // 3 * 2 + 1)
            enable = lambda client: client.set_versioning(member.name, ENABLED)
            rig.load.at(home.endpoint, enable, member.name, member.key, client=Swapper).result()
            harming = member.ask(gateway, friend, *harm)
        rig.tally[f"harms answered {harming.result()[0]}"] += 1
        sleep(3)
        member.expect(200, rig.nodes, member.key, "GET", "k", b"", None, {"versionId": "null"}, holding=b"first")
