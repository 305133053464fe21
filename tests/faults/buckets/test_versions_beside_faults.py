"""Clients add and delete versions of a few keys while nodes fail, clocks jump, the bucket moves or the layout changes.

SECONDS_OF_FAULTS sets how long that goes on."""

import os
import random
import signal
import threading
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass

import pytest
from botocore.exceptions import BotoCoreError, ClientError
from support.boto import client
from support.harness import eventually, need, slow
from support.layouts import join
from support.losses import id_of
from support.machine import restarted_on_a_machine
from support.steps import FOUR_SITES, cut_off, enable_versioning, kill, move, strain_disks

NEVER = float("inf")
TUNING = 'collection_delay = "2s"\nleast_file_size = "16MiB"\n'


@dataclass
class Version:
    """Its times say when it was known to be there, when a deletion was first sent, and when it was known to be gone."""

    key: str
    id: str
    body: bytes | None
    made: float
    doomed: float = NEVER
    gone: float = NEVER


def code(error):
    return error.response["ResponseMetadata"]["HTTPStatusCode"] if isinstance(error, ClientError) else 0


class Members:
    """Two keys are busy. The others mostly grow so old that their tokens run out."""

    KEYS = ["busy0", "busy1"] * 8 + [f"calm{number:02}" for number in range(40)]

    def __init__(self, nodes):
        self.clients = [client(node) for node in nodes]
        self.versions = {key: [] for key in self.KEYS}
        self.wrong, self.counts, self.done = [], Counter(), threading.Event()
        self.threads = [threading.Thread(target=self.work, args=[s3], daemon=True) for s3 in self.clients * 3]
        for thread in self.threads:
            thread.start()

    def work(self, s3):
        acts = [self.put, self.put_in_parts, self.mark, self.delete, self.get, self.tag, self.list]
        while not self.done.wait(random.random() * 0.15):
            act, outcome = random.choices(acts, [6, 1, 1, 10, 4, 1, 4])[0], "ok"
            try:
                act(s3, random.choice(self.KEYS))
            except (ClientError, BotoCoreError) as error:
                outcome = code(error)
                if 400 <= outcome < 500 and outcome != 409:
                    self.wrong.append(f"{act.__name__}: {error}")
                time.sleep(0.3)
            self.counts[act.__name__, outcome] += 1

    def stop(self):
        self.done.set()
        for thread in self.threads:
            thread.join()

    def note(self, key, reply, body):
        self.versions[key].append(Version(key, reply["VersionId"], body, time.monotonic()))

    def put(self, s3, key):
        body = os.urandom(random.choice((10, 5000, 40_000, 150_000)))
        self.note(key, s3.put_object(Bucket="photos", Key=key, Body=body), body)

    def put_in_parts(self, s3, key):
        """An abort often races the completion."""
        name, body, aborted = {"Bucket": "photos", "Key": key}, os.urandom(30_000), []
        name["UploadId"] = s3.create_multipart_upload(**name)["UploadId"]
        parts = [{"PartNumber": 1, "ETag": s3.upload_part(**name, PartNumber=1, Body=body)["ETag"]}]

        def abort():
            time.sleep(random.random() * 0.1)
            with suppress(ClientError, BotoCoreError):
                aborted.append(random.choice(self.clients).abort_multipart_upload(**name))

        (rival := threading.Thread(target=abort if random.random() < 0.7 else None)).start()
        time.sleep(random.random() * 0.1)
        try:
            self.note(key, s3.complete_multipart_upload(**name, MultipartUpload={"Parts": parts}), body)
        except s3.exceptions.NoSuchUpload:
            return
        rival.join()
        if aborted:
            self.wrong.append(f"an upload to {key} was both completed and aborted")

    def mark(self, s3, key):
        self.note(key, s3.delete_object(Bucket="photos", Key=key), None)

    def delete(self, s3, key):
        if left := [it for it in self.versions[key] if it.gone == NEVER]:
            version = random.choice([left[-1], random.choice(left)])
            version.doomed = min(version.doomed, time.monotonic())
            s3.delete_object(Bucket="photos", Key=key, VersionId=version.id)
            version.gone = min(version.gone, time.monotonic())

    def judge(self, version, is_there, began, how):
        name = f"{how}: {version.key} {version.id}"
        if is_there and version.gone < began:
            self.wrong.append(f"{name} is back, {began - version.gone:.1f} s after its deletion")
        elif not is_there and version.made < began and version.doomed > time.monotonic():
            self.wrong.append(f"{name} is lost, {began - version.made:.1f} s after its upload")

    def ask_about(self, version, how, call, **more):
        began = time.monotonic()
        try:
            reply = call(Bucket="photos", Key=version.key, VersionId=version.id, **more)
        except ClientError as error:
            if code(error) != 404:
                raise
            reply = None
        self.judge(version, reply is not None, began, how)
        return reply

    def some_object(self, key):
        return random.choice([it for it in self.versions[key][-8:] if it.body] or [None])

    def get(self, s3, key, version=None):
        if version := version or self.some_object(key):
            reply = self.ask_about(version, "GET", s3.get_object)
            if reply and reply["Body"].read() != version.body:
                self.wrong.append(f"{key} {version.id} has other bytes")

    def tag(self, s3, key):
        if version := self.some_object(key):
            self.ask_about(version, "tags", s3.put_object_tagging, Tagging={"TagSet": [{"Key": "a", "Value": "b"}]})

    def list(self, s3, key):
        began, reply = time.monotonic(), s3.list_object_versions(Bucket="photos", Prefix=key)
        listed = {it["VersionId"] for kind in ("Versions", "DeleteMarkers") for it in reply.get(kind, [])}
        for version in self.versions[key][:]:
            self.judge(version, version.id in listed, began, "LIST")
        return listed

    def check_all(self, s3, key):
        self.list(s3, key)
        for version in self.versions[key]:
            if version.body and version.gone == NEVER:
                self.get(s3, key, version)


def fail(node):
    fault = random.choice(["kill", "kill", "pause", "cut", "all"])
    print(f"{time.strftime('%T')} {fault} {node.dir.name}")
    if fault == "pause":
        node.process.send_signal(signal.SIGSTOP)
        time.sleep(random.uniform(0.5, 5))
        node.process.send_signal(signal.SIGCONT)
    elif fault == "cut":
        with cut_off(node):
            time.sleep(random.uniform(1, 6))
    else:
        kill(*(victims := node.cluster.nodes if fault == "all" else [node]))
        time.sleep(random.uniform(0, 4))
        for victim in victims:
            victim.start()


def change_layout(node, others):
    """Removes one of the others, or none, and takes back the rest. It may be refused."""
    leaver = random.choice([*others, None])
    for other in others:
        node.cli("layout", "remove" if other is leaver else "restore", id_of(other))
    print(f"{time.strftime('%T')} a change of the layout: {bool(node.cli('layout', 'apply', '--yes'))}")


@slow
@pytest.mark.parametrize("beside", ["strained disks", "bucket moves", "layout changes", "wrong clocks"])
def test_no_version_is_lost_and_none_comes_back(new_cluster, beside):
    tuning = TUNING + ("copy_first_from = 0" if beside == "layout changes" else "")
    cluster = new_cluster(zones=FOUR_SITES, delays_ms=(5, 10, 20, 30), tuning=tuning)
    nodes = cluster.nodes[:]
    if beside == "strained disks":
        strain_disks(nodes)
    elif beside == "layout changes":
        join(cluster, "lyon", tuning=tuning)
    machines = [restarted_on_a_machine(node) for node in nodes if beside == "wrong clocks"]
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    enable_versioning(nodes[0])
    members, deadline = Members(nodes), time.monotonic() + int(os.environ.get("SECONDS_OF_FAULTS", 120))
    while time.monotonic() < deadline and not members.wrong:
        if beside == "bucket moves":
            print(f"{time.strftime('%T')} a move: {bool(move(random.choice(nodes), random.choice((1, 2, 4, 8))))}")
        elif beside == "layout changes" and random.random() < 0.6:
            change_layout(nodes[1], cluster.nodes[3:])
        for machine in machines:
            machine.shift_clock(random.uniform(-1, 1) * random.choice((0.2, 1.5, 5)))
        time.sleep(random.uniform(3, 10))
        fail(random.choice(cluster.nodes))
    members.stop()
    print(sorted(members.counts.items(), key=str))
    assert not members.wrong, members.wrong[:10]
    assert eventually(cluster.is_whole, 120), nodes[0].headline()

    s3 = members.clients[0]
    for key in members.versions:
        members.check_all(s3, key)
        # A new version would uncover any that a head had only been hiding.
        members.put(s3, key)
        members.check_all(s3, key)
    assert not members.wrong, members.wrong[:10]
    need(beside != "strained disks" or any((it.dir / "meta/rows/revoked").exists() for it in nodes), "waived receipts")
