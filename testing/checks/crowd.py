#!/usr/bin/env python3
"""Measures what the main job costs with 40,000 accounts and 100,000 buckets, and with ten of each.

Both clusters run on loopbacks of their own, and take the same load in turns: small objects, four GETs to a PUT, spread evenly over
all buckets, so that no cache helps the larger one. Every account has a quota. Every answer is checked.
"""

import argparse
import asyncio
import ctypes
import hashlib
import hmac
import json
import os
import random
import subprocess
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

ZONES = ("lyon", "gent", "porto")
S3, ADMIN = 7001, 7002
WORKERS = 3
LIBC, NETWORK = ctypes.CDLL(None), 0x40000000


class Connection:
    def __init__(self, host, port):
        self.address, self.stream = (host, port), None

    async def ask(self, method, path, headers, body=b""):
        self.stream = self.stream or await asyncio.open_connection(*self.address)
        reader, writer = self.stream
        headers = headers | {"host": "%s:%d" % self.address, "content-length": len(body)}
        lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        writer.write(f"{method} {path} HTTP/1.1\r\n{lines}\r\n".encode() + body)
        head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
        answer = await reader.readexactly(int(head.partition("content-length: ")[2].split("\r")[0] or 0))
        return int(head[9:12]), answer

    async def s3(self, key, method, path, body=b"", more=()):
        now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": "%s:%d" % self.address, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": now}
        names, scope = ";".join(headers), f"{now[:8]}/us-east-1/s3/aws4_request"
        lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        digest = hashlib.sha256(f"{method}\n{path}\n\n{lines}\n{names}\nUNSIGNED-PAYLOAD".encode()).hexdigest()
        signature = f"AWS4{key['secret_access_key']}".encode()
        for word in (*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{digest}"):
            signature = hmac.digest(signature, word.encode(), "sha256")
        credential = f"Credential={key['access_key_id']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        return await self.ask(method, path, headers | dict(more, authorization=f"AWS4-HMAC-SHA256 {credential}"), body)


async def persist(request):
    """For setting up, where a refusal for haste is no failure."""
    while (answer := await request())[0] == 503:
        await asyncio.sleep(0.2)
    assert answer[0] == 200, answer
    return answer[1]


def body_of(path):
    return random.Random(path).randbytes(2500)


class Cluster:
    def __init__(self, cobble, folder, stack):
        assert LIBC.unshare(NETWORK) == 0, "this needs root"
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        self.network = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        folder.mkdir()
        self.cobble, self.hosts = cobble, [f"127.0.0.{number + 1}" for number in range(6)]
        self.folders, self.processes, self.stack = [folder / host for host in self.hosts], [], stack
        for number, host in enumerate(self.hosts):
            ports = ["--listen", f"{host}:7000", "--s3", f"{host}:{S3}", "--admin", f"{host}:{ADMIN}"]
            joining = ["--join", self.cli(0, "invite")] if number else []
            self.cli(number, "init", "--zone", ZONES[number % 3], "--capacity", "100GB", *ports, *joining)
            self.processes.append(self.start(number))
            time.sleep(3)
        self.cli(0, "layout", "apply", "--yes")
        time.sleep(3)
        self.cli(0, "wait")

    def start(self, node):
        serve = [self.cobble, "serve", "--dir", self.folders[node], "--supervised"]
        log = self.stack.enter_context(open(f"{self.folders[node]}.log", "a"))
        return self.stack.enter_context(subprocess.Popen(serve, stdin=subprocess.PIPE, stderr=log))

    def restart(self):
        """Empties the caches, so that the memory is what a node cannot do without."""
        assert LIBC.setns(self.network, NETWORK) == 0
        for node, process in enumerate(self.processes):
            process.terminate()
            process.wait()
            self.processes[node] = self.start(node)

    def cli(self, node, *words):
        return subprocess.check_output([self.cobble, *words, "--dir", self.folders[node]], text=True).strip()

    async def each(self, port, items, work):
        async def worker(node, queue):
            connection = Connection(self.hosts[node], port)
            for item in queue:
                await work(node, connection, item)

        queue = iter(items)
        await asyncio.gather(*(worker(number % len(self.hosts), queue) for number in range(48)))

    async def fill(self, accounts, buckets, objects):
        tokens = [(folder / "admin.token").read_text().strip() for folder in self.folders]
        self.keys, self.buckets, self.objects = [None] * accounts, buckets, objects

        async def make_account(node, connection, number):
            headers = {"authorization": f"Bearer {tokens[node]}", "content-type": "application/json"}
            post = lambda path, body: persist(lambda: connection.ask("POST", path, headers, json.dumps(body).encode()))
            key = self.keys[number] = json.loads(await post("/v1/keys", {"name": f"member-{number}"}))
            await post(f"/v1/keys/{key['access_key_id']}/quota", {"bytes": 10**12})

        async def put(_, connection, thing):
            number, name = thing
            key, path = place(self.keys, buckets, number, name)
            # Few buckets are busy ones, which would be split during the measurement.
            shards = {"x-cobble-shards": 16} if buckets < 100 and not name else {}
            await persist(lambda: connection.s3(key, "PUT", path, body_of(path) if name else b"", shards))

        await self.each(ADMIN, range(accounts), make_account)
        await self.each(S3, ((number, "") for number in range(buckets)), put)
        await self.each(S3, ((number, f"/old-{number}") for number in range(objects)), put)

    def counts(self):
        """Seconds of CPU of all nodes, the packets between them, and all bytes on the network, the clients' included."""
        stats = [Path(f"/proc/{it.pid}/stat").read_text().split() for it in self.processes]
        net = Path(f"/proc/{self.processes[0].pid}/net")
        packets = int((net / "snmp").read_text().split("\nUdp:")[2].split()[3])
        sent = int((net / "dev").read_text().partition(" lo:")[2].split()[0])
        return sum(int(it[13]) + int(it[14]) for it in stats) / os.sysconf("SC_CLK_TCK"), packets, sent

    def memory(self):
        texts = [Path(f"/proc/{it.pid}/status").read_text() for it in self.processes]
        return sum(int(text.partition("RssAnon:")[2].split()[0]) for text in texts) / 1024 / len(texts)


def place(keys, buckets, number, name):
    return keys[number % buckets % len(keys)], f"/bucket-{number % buckets}{name}"


def send_load(hosts, keys, buckets, objects, rate, seconds):
    """Open loop. Returns each request's wait from the moment when it was due."""
    idle, waits = {host: [] for host in hosts}, []

    async def one(due):
        host, number, is_put = random.choice(hosts), random.randrange(objects), random.random() < 0.2
        key, path = place(keys, buckets, number, f"/new-{random.getrandbits(64)}" if is_put else f"/old-{number}")
        connection, body = idle[host].pop() if idle[host] else Connection(host, S3), body_of(path)
        answer = await (connection.s3(key, "PUT", path, body) if is_put else connection.s3(key, "GET", path))
        assert answer == (200, b"" if is_put else body), answer
        idle[host].append(connection)
        waits.append(time.monotonic() - due)

    async def all_of_them():
        async with asyncio.TaskGroup() as tasks:
            start = time.monotonic()
            for due in (start + number / rate for number in range(int(rate * seconds))):
                await asyncio.sleep(due - time.monotonic())
                tasks.create_task(one(due))

    random.seed()
    asyncio.run(all_of_them())
    return waits


def measure(cluster, rate, seconds):
    assert LIBC.setns(cluster.network, NETWORK) == 0
    before, load = cluster.counts(), (cluster.hosts, cluster.keys, cluster.buckets, cluster.objects)
    if rate:
        with ProcessPoolExecutor(WORKERS) as pool:
            runs = [pool.submit(send_load, *load, rate / WORKERS, seconds) for _ in range(WORKERS)]
        waits = sorted(wait for run in runs for wait in run.result())
    else:
        time.sleep(seconds)
    cpu, packets, sent = (after - before for after, before in zip(cluster.counts(), before))
    memory = f"{cluster.memory():.0f} MiB a node"
    if not rate:
        per = seconds * len(cluster.hosts)
        return f"idle, a node and second: {cpu / per * 1e3:.1f} ms, {packets / per:.1f} packets, {sent / per:.0f} B; {memory}"
    per, ms = len(waits), [f"{waits[int(len(waits) * share)] * 1e3:.1f}" for share in (0.5, 0.99, 0.999)]
    cost = f"{cpu / per * 1e6:.0f} µs, {packets / per:.2f} packets, {sent / per:.0f} B"
    return f"a request: {cost}; p50, p99, p99.9: {', '.join(ms)} ms; {memory}"


def main():
    parser = argparse.ArgumentParser(description=__doc__ + "It needs root.")
    parser.add_argument("cobble", help="the program")
    for name, default in {"accounts": 40_000, "buckets": 100_000, "rate": 1900, "seconds": 60, "rounds": 4}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    with ExitStack() as stack:
        folder, clusters = Path(stack.enter_context(tempfile.TemporaryDirectory())), {}
        for accounts, buckets in [(10, 10), (options.accounts, options.buckets)]:
            cluster, began = Cluster(options.cobble, folder / str(buckets), stack), time.monotonic()
            asyncio.run(cluster.fill(accounts, buckets, options.buckets))
            clusters[f"{accounts:6} accounts, {buckets:6} buckets"] = cluster
            print(f"{accounts} accounts: filled in {time.monotonic() - began:.0f} s", flush=True)
        for number, rate in enumerate([0, *[options.rate] * options.rounds, 0, 0]):
            if number == options.rounds + 2:
                print("After a restart:")
                [cluster.restart() for cluster in clusters.values()]
                time.sleep(options.seconds)
            for name, cluster in clusters.items():
                print(f"{name}: {measure(cluster, rate, options.seconds)}", flush=True)


if __name__ == "__main__":
    main()
