"""What members, strangers and a thief can do to the others, while sites fail."""

import contextlib
import json
import os
import socket
import time
from time import sleep

from clients import BUCKET, answer
from disks import scenario

QUOTA, PIECE = 2_000_000, 15_000
CANARY = "canary"


def new_member(rig, name):
    key = json.loads(rig.nodes[0].cli("key", "create", name, "--json"))
    rig.load.at(rig.nodes[0].endpoint, lambda client: client.send("PUT", ""), name, key).result()
    return key


def upload_until_refused(rig, bucket, key, nodes, pause, seconds):
    """Starts a client at each of these nodes. Each returns the keys that were acknowledged."""
    deadline = time.monotonic() + seconds

    def upload(client):
        taken = []
        while time.monotonic() < deadline:
            name = os.urandom(8).hex()
            status, message = answer(lambda: client.send("PUT", name, body=os.urandom(PIECE)))
            rig.tally[f"uploads under a quota that got {status}"] += 1
            if status == 200:
                taken.append(name)
            else:
                client.connection.close()
            if status == 403 and not message.startswith("QuotaExceeded"):
                rig.breach("wrong refusal over a quota", message)
            sleep(pause if status == 200 else 0.5)
        return taken

    return [rig.load.at(node.endpoint, upload, bucket, key) for node in nodes]


@scenario()
def quotas(rig):
    """Through one node a quota holds. Through three it may be passed by a tenth, and a second's uploads."""
    first, second, third = rig.nodes
    pause = 0.15
    slack = QUOTA // 10 + 3 * (round(1 / pause) + 2) * PIECE
    for bucket, nodes, wait, most in [("one", [first] * 24, 0, QUOTA), ("many", rig.nodes, pause, QUOTA + slack)]:
        key = new_member(rig, bucket)
        first.cli("key", "quota", key["access_key_id"], "--size", "2MB")
        sleep(2)
        with rig.cut(second.site) if bucket == "one" else contextlib.nullcontext():
            uploads = upload_until_refused(rig, bucket, key, nodes, wait, 10 if bucket == "one" else 28)
            sleep(6)
        sleep(3)
        if bucket == "many":
            with rig.cut(third.site):
                sleep(6)
        taken = [name for work in uploads for name in work.result()]
        rig.tally[f"bytes taken through {bucket}"] = len(taken) * PIECE
        if not QUOTA * 0.8 <= len(taken) * PIECE <= most:
            rig.breach("a quota of 2 MB was passed, or not reached", f"{len(taken) * PIECE} bytes through {bucket}")
        sleep(3)
        xml = "<Delete>{}</Delete>".format("".join(f"<Object><Key>{name}</Key></Object>" for name in taken[:80]))
        rig.load.at(first.endpoint, lambda client: client.send_xml("POST", "", "delete", xml), bucket, key).result()
        if not upload_until_refused(rig, bucket, key, [first], 1, 5)[0].result():
            rig.breach("deleting made no room under a quota", bucket)


def odd_requests():
    """Each would change or delete the canary if it were read loosely. Yields what to send, and the status."""
    for query in ("acl", "retention", "legal-hold", "nonsense", "torrent", "attributes"):
        yield ("DELETE", CANARY, {query: ""}), 501
    for query in ("append", "nonsense"):
        yield ("PUT", CANARY, {query: ""}, b"odd"), 501
    for query in ("retention", "legal-hold"):
        yield ("PUT", CANARY, {query: ""}, b"odd"), 400
    yield ("DELETE", CANARY, {"versionId": "3HL4kqtJlcpXroDTDmJ"}), 400
    yield ("DELETE", CANARY, None, b"", {"if-match": '"other"'}), 412
    yield ("PUT", CANARY, None, b"odd", {"if-none-match": "*"}), 412
    yield ("PUT", CANARY, None, b"odd", {"if-none-match": '"*"'}), 412
    yield ("DELETE", CANARY, None, b"a body"), 400
    for name, value in [
        ("content-range", "bytes 0-2/9"),
        ("x-amz-write-offset-bytes", "6"),
        ("x-amz-server-side-encryption", "AES256"),
        ("x-amz-storage-class", "GLACIER"),
        ("x-amz-nonsense", "1"),
    ]:
        yield ("PUT", CANARY, None, b"odd", {name: value}), 501
    yield ("PUT", CANARY, None, b"odd", {"content-md5": "1B2M2Y8AsgTpgAmY7PhCfg=="}), 400
    for query in ("nonsense", "replication", "encryption"):
        yield ("DELETE", "", {query: ""}), 501


@scenario()
def odd_and_strange(rig):
    """Odd requests, other members, forged keys, idle connections and noise at the node port, with a site cut off."""
    target, stranger = rig.nodes[0], {**rig.load.key, "secret_access_key": "forged"}
    neighbour = new_member(rig, "neighbour")
    rig.load.at(target.endpoint, lambda client: client.put(CANARY, os.urandom(900))).result()

    def expect(client, what, action, status):
        got = answer(action)
        client.connection.close()
        rig.tally["odd or forbidden requests"] += 1
        if got[0] != status:
            rig.breach("wrong answer to an odd or forbidden request", f"{what}: {got}, not {status}")

    def odd(client):
        for request, status in odd_requests():
            expect(client, request, lambda: client.send(*request), status)
            client.get(CANARY)
        for inside in ("<Key>other</Key>", "<Unknown>1</Unknown>", "text"):
            xml = f"<Delete><Object><Key>{CANARY}</Key>{inside}</Object></Delete>"
            expect(client, xml, lambda: client.send_xml("POST", "", "delete", xml), 400)
            client.get(CANARY)

    def forbidden(client):
        for method, key in [("GET", CANARY), ("GET", ""), ("PUT", CANARY), ("DELETE", CANARY), ("DELETE", "")]:
            expect(client, f"{method} {key}", lambda: client.send(method, key), 403)
            expect(client, f"unsigned {method} {key}", lambda: client.exchange(method, client.path(key)), 403)

    def pester(_):
        idle, noise = [], socket.socket(type=socket.SOCK_DGRAM)
        for _ in range(1500):
            idle.append(socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK))
            idle[-1].connect_ex((target.host, target.port))
            for _ in range(4):
                noise.sendto(os.urandom(rig.dice.choice([1, 48, 148, 1200])), (target.host, target.port + 2))
            sleep(0.003)
        sleep(8)
        rig.tally["idle connections"] += len(idle)

    for fault in (contextlib.nullcontext(), rig.cut(1)):
        with fault:
            work = [rig.load.at(target.endpoint, odd), rig.load.at(rig.nodes[2].endpoint, pester)]
            work += [rig.load.at(target.endpoint, forbidden, BUCKET, key) for key in (neighbour, stranger)]
            for each in work:
                each.result()


@scenario()
def overload(rig):
    """Three nodes share one core with 600 eager clients. They may say SlowDown, and must be well again afterwards."""
    cores = os.sched_getaffinity(0)

    def eager(client):
        while rig.load.now() < began + 20:
            client.small_step()

    with rig.away(0, 1, 2):
        with rig.down(rig.nodes):
            os.sched_setaffinity(0, {max(cores)})  # The nodes inherit it.
        os.sched_setaffinity(0, cores)
        sleep(3)
        began = rig.load.now()
        for work in [rig.load.at(node.endpoint, eager) for node in rig.nodes * 200]:
            work.result()
        sleep(3)
    for request in list(rig.load.requests):
        if request.start > began and not request.ok and request.status != 503:
            rig.breaches.append(("no 503 under overload", str(request)))


@scenario(sites=(0, 1, 2, 3, 4), round_trip_ms=None)
def homes(rig):
    """The bucket was made through the first site. It is kept there, and served while that site is away."""
    home, far = rig.nodes[0], rig.nodes[3]
    health = lambda node: rig.load.at(node.endpoint, lambda c: answer(lambda: c.exchange("GET", "/_cobble/health")))
    with rig.cut(home.site):
        rig.alone([home.site], 15)
        if (found := [health(node).result()[0] for node in (home, far)]) != [503, 200]:
            rig.breach("wrong health of a site that is cut off, and of another", found)
    sleep(6)
    with rig.down([home]):
        sleep(6)
    sleep(6)
    rig.load.stop()
    held = [(zone, entry["key"]) for zone, _, entry in rig.converge() if not entry["deleted"]]
    at_home = {key for zone, key in held if zone == home.endpoint.zone}
    if len(at_home) < 0.9 * len({key for _, key in held}):
        rig.breach("a bucket is not kept at its home", f"{len(at_home)} of {len({key for _, key in held})} keys")


@scenario(sites=(0, 1, 2, 3))
def charter(rig):
    """A thief expels an honest node. The others take the cluster back, and have lost no acknowledged write."""
    *honest, stolen = rig.nodes
    stolen_id, path = stolen.cli("id"), rig.out / "charter.toml"
    with rig.away(0, 1, 2, 3):
        stolen.run("expel", honest[1].cli("id"), "--yes")
        sleep(5)
        path.write_text(honest[0].cli("reclaim", "draft", stolen_id) + "\n")
        for node in honest:
            node.cli("reclaim", "accept", str(path), "--yes")
            sleep(3)
        sleep(8)
        if rig.load.at(stolen.endpoint, lambda client: client.get("hot/0")).result():
            rig.breach("a stolen node still serves under a charter", "hot/0")
        rig.retire(stolen)
        rig.apply(honest[0])
        rig.finish_move()
        rig.until_all_is_well(honest[0])
