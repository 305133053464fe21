"""Steps that tests in several files take."""

import json
import os
import random
import re
import subprocess
import time
from collections import Counter
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from xml.etree import ElementTree

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from support.harness import each, eventually, finish, need

EVENLY_APART = (40, 50, 60)  # Round trips of 90 to 110 ms.
FOUR_SITES = ("lyon", "gent", "porto", "graz")
MB = 1_000_000
PUBLIC = {"x-amz-acl": "public-read"}
FAR_APART = (20, 60, 130)  # Round trips of 80, 150 and 190 ms.


def delete_in_batches(node, keys):
    def delete(at):
        objects = "".join(f"<Object><Key>{key}</Key></Object>" for key in keys[at : at + 1000])
        reply = node.s3("POST", "/photos?delete", f"<Delete><Quiet>true</Quiet>{objects}</Delete>".encode())
        return reply.status == 200 and b"<Error>" not in reply.body

    need(all(each(lambda at: eventually(lambda: delete(at), 60), range(0, len(keys), 1000), 4)), "its deletions")


def entries(node):
    """The object entries that this node holds itself, tombstones included."""
    lines = need(node.cli("inspect", "entries"), "a node's entries").splitlines()
    return [json.loads(line) for line in lines if line.startswith("{")]


def run(*command):
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True, timeout=120)
    need(done.returncode == 0, f"`{command[0]}` to work, which said: {done.stderr}")


def failures(replies):
    """By status. 0 stands for no answer within 20 s."""
    return dict(Counter(reply.status for reply in replies if reply.status not in (200, 204)))


def set_versioning(node, status):
    body = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>"
    return node.s3("PUT", "/photos?versioning", body.encode())


def stage(node, bucket="photos"):
    """How far the bucket's move has come, or None at rest."""
    shown = json.loads(need(node.cli("bucket", "show", bucket, "--json"), "`bucket show` to work"))
    return (shown["shards"]["moving"] or {}).get("stage")


def move(node, shards, bucket="photos"):
    return node.cli("bucket", "move", bucket, "--shards", shards)


def enable_versioning(node, bucket="photos"):
    body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    need(node.s3("PUT", f"/{bucket}?versioning", body).status == 200, "versioning")


def version_of(node, key):
    return re.search(rb"<VersionId>(.*?)<", node.s3("GET", f"/photos?versions&prefix={key}").body)[1].decode()


def texts(reply, element):
    return re.findall(rf"<{element}>([^<]*)<", done(reply).body.decode())


def add_setting(node, line):
    settings = node.dir / "cobble.toml"
    settings.write_text(f"{line}\n{settings.read_text()}")


def doctors_findings(node):
    """What `doctor` finds, but for the disks and links of the machine that runs the test."""
    command = [os.environ["COBBLE"], "doctor", "--json", "--dir", node.dir]
    found = json.loads(subprocess.run(command, capture_output=True, text=True, timeout=120).stdout)
    return {it["name"] for it in found if not it["name"].startswith(("disk_", "slow_disk", "sites_share"))}


def kill(*nodes):
    for node in nodes:
        node.process.kill()
        node.process.wait()


def strain_disks(nodes):
    """Restarts them with syncs as slow as a spinning disk's, so that under load their commits go without receipts."""
    library = Path(os.environ["COBBLE_SHIM"]).with_name("slow_syncs.so")
    for node in nodes:
        node.env |= {"LD_PRELOAD": f"{node.env['LD_PRELOAD']} {library}", "SYNC_MS": "12"}
        node.stop()
        node.start()


def iam(node, key, action, source="127.0.0.1"):
    body = f"Action={action}".encode()
    request = AWSRequest("POST", f"http://127.0.0.1:{node.port}/", {}, body)
    SigV4Auth(key, "iam", "us-east-1").add_auth(request)
    connection = HTTPConnection("127.0.0.1", node.port, timeout=40, source_address=(source, 0))
    with suppress(OSError):
        connection.request("POST", "/", headers={**request.headers, "Content-Length": len(body)})
    return finish(connection, body)


@contextmanager
def cut_off(node):
    """It hears no other node, and none hears it. Clients still reach it."""
    rules = f"type filter hook input priority 0; udp dport {node.port + 2} drop; udp sport {node.port + 2} drop;"
    subprocess.run(["nft", f"table inet line {{ chain cut {{ {rules} }}; }}"], check=True)
    yield
    subprocess.run(["nft", "delete table inet line"], check=True)


def timed(action):
    began = time.monotonic()
    return action(), round(time.monotonic() - began, 1)


def done(reply):
    need(reply.status in (200, 204) and b"<Error>" not in reply.body, f"a request to succeed, and got {reply}")
    return reply


def answered(request, seconds=60):
    """Sends it again after a 5xx or a silence, as tools do, and returns the first other reply."""
    return need(eventually(lambda: (reply := request()) and 0 < reply.status < 500 and reply, seconds), "an answer")


def outcome(reply):
    return reply.status if reply.status < 500 else re.sub(rb".*<Message>|</Message>.*", b"", reply.body, flags=re.S).decode()


def keep_asking(clients, seconds):
    """Each client is a request and its longest pause, and has a thread of its own. Counts the outcomes of each."""
    deadline = time.monotonic() + seconds

    def repeat(client):
        (request, pause), answers, dice = client, Counter(), random.Random(clients.index(client))
        while time.monotonic() < deadline:
            time.sleep(dice.random() * pause)
            answers[outcome(request())] += 1
        return answers

    return each(repeat, clients, threads=len(clients))


def settle_versioning(node, status):
    document = f"<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>".encode()
    need(eventually(lambda: node.s3("PUT", "/photos?versioning", document).status == 200, 30), f"versioning {status}")


def put(node, path, body=b"x"):
    need(node.s3("PUT", path, body).status == 200, f"to store {path}")


def listing(node, query):
    reply = node.s3("GET", f"/photos?{query}")
    need(reply.status == 200, f"a listing, and got {reply.status}")
    return ElementTree.fromstring(re.sub(rb' xmlns="[^"]*"', b"", reply.body))


def versions(node):
    """Each key's version ids, delete markers included, the newest first."""
    found = {}
    for item in listing(node, "versions"):
        if item.tag in ("Version", "DeleteMarker"):
            found.setdefault(item.findtext("Key"), []).append(item.findtext("VersionId"))
    return found


def change_setting(node, old, new):
    (node.dir / "cobble.toml").write_text((node.dir / "cobble.toml").read_text().replace(old, new))
