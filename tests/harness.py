"""Clusters of real `cobble` processes on the loopback, made only with the commands that operators use."""

import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
import uuid
from pathlib import Path

import boto3
import pytest
from botocore.config import Config

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
COBBLE = Path(os.environ.get("COBBLE", TARGET / "release/cobble"))
ZONES = ("lyon", "gent", "porto")
# Only a hang should run into this, even on two busy cores.
PATIENCE = 120


def wait_for(what, check, patience=PATIENCE):
    """Polls until `check` returns something true, and returns that."""
    deadline = time.monotonic() + patience
    while not (result := check()):
        assert time.monotonic() < deadline, f"gave up waiting for {what}"
        time.sleep(0.1)
    return result


def run(*command, check=True, **options):
    command = [str(word) for word in command]
    done = subprocess.run(command, capture_output=True, text=True, timeout=options.pop("timeout", PATIENCE), **options)
    assert done.returncode == 0 or not check, f"{' '.join(command)} exited with {done.returncode}:\n{done.stderr}"
    return done


def cobble(*arguments, **options):
    return run(COBBLE, *arguments, **options)


def conda_program(name):
    """The path of a program from conda-forge.txt. Skips the test if it is not installed."""
    if not (program := TARGET / "conda/bin" / name).exists():
        pytest.skip(f"{name} is missing: install micromamba, and run `./run test clients`")
    return program


def http(url, token=None, method="GET", body=None):
    """The status and text of a plain request. The status is None if nothing answers."""
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    headers |= {"Content-Type": "application/json"} if body else {}
    request = urllib.request.Request(url, body and json.dumps(body).encode(), headers, method=method)
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=PATIENCE) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
    except OSError:
        return None, ""


def private_address():
    """One of the loopback's 16 million addresses, so that clusters which run at once never share a port."""
    return "127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))


def make_certificate(folder, name, subject, **options):
    """Returns the TOML that names its two files."""
    chain, key = folder / f"{name}.crt", folder / f"{name}.key"
    key_options = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", key]
    run(
        "openssl",
        "req",
        "-x509",
        *key_options,
        "-out",
        chain,
        "-subj",
        f"/CN={name}",
        "-addext",
        f"subjectAltName={subject}",
        **options,
    )
    return f'[[s3.certificates]]\nchain = "{chain}"\nkey = "{key}"\n'


def s3_client(url, key, verify=None, **config):
    """A boto3 client that never retries, so that every failure shows."""
    defaults = {"retries": {"total_max_attempts": 1}, "s3": {"addressing_style": "path"}, "read_timeout": PATIENCE}
    return boto3.session.Session().client(
        "s3",
        endpoint_url=url,
        region_name="us-east-1",
        aws_access_key_id=key["access_key_id"],
        aws_secret_access_key=key["secret_access_key"],
        verify=verify,
        config=Config(**defaults | config, proxies={}),
    )


def iam_client(url, key):
    credentials = {f"aws_{name}": key[name] for name in ("access_key_id", "secret_access_key")}
    config = Config(retries={"total_max_attempts": 1}, read_timeout=PATIENCE, proxies={})
    return boto3.session.Session().client("iam", "us-east-1", endpoint_url=url, config=config, **credentials)


def client_environment(url, key):
    """What the AWS CLI and rclone (as the remote `cobble:`) need, and nothing of the user's own settings."""
    return {
        "PATH": f"{Path(sys.executable).parent}:{COBBLE.parent}:{os.environ['PATH']}",
        "AWS_ACCESS_KEY_ID": key["access_key_id"],
        "AWS_SECRET_ACCESS_KEY": key["secret_access_key"],
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": url,
        "AWS_MAX_ATTEMPTS": "1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CONFIG_COBBLE_TYPE": "s3",
        "RCLONE_CONFIG_COBBLE_PROVIDER": "Other",
        "RCLONE_CONFIG_COBBLE_ENV_AUTH": "true",
        "RCLONE_CONFIG_COBBLE_ENDPOINT": url,
        "RCLONE_RETRIES": "1",
        "RCLONE_LOW_LEVEL_RETRIES": "1",
    }


def trusting(certificate):
    """The environment in which Python, Go and Node trust this file, if there is one."""
    return dict.fromkeys(["REQUESTS_CA_BUNDLE", "SSL_CERT_FILE", "NODE_EXTRA_CA_CERTS"] if certificate else [], certificate)


class Node:
    def __init__(self, folder, zone, host, port, binary=COBBLE):
        self.dir, self.zone, self.host, self.binary = Path(folder), zone, host, binary
        self.port, self.s3_port, self.admin_port = port, port + 1, port + 2
        self.s3_url, self.admin_url = f"http://{host}:{self.s3_port}", f"http://{host}:{self.admin_port}"
        self.log = self.dir.with_suffix(".log")
        self.process = None

    def init(self, *flags, capacity="100GB", settings=""):
        """`settings` is TOML to append to cobble.toml."""
        ports = {"--listen": self.port, "--s3": self.s3_port, "--admin": self.admin_port}
        addresses = [word for flag, port in ports.items() for word in (flag, f"{self.host}:{port}")]
        self.cli("init", "--zone", self.zone, "--capacity", capacity, *addresses, *flags)
        with open(self.dir / "cobble.toml", "a") as file:
            file.write(f"\n{settings}\n")

    def cli(self, *arguments, **options):
        return run(self.binary, *arguments, "--dir", self.dir, **options)

    def json(self, *arguments):
        return json.loads(self.cli(*arguments, "--json").stdout)

    def status(self):
        return self.json("status")

    def gauge(self, name):
        metrics = http(f"{self.admin_url}/metrics")[1]
        return next(float(line.split()[1]) for line in metrics.splitlines() if line.startswith(f"cobble_{name} "))

    def entries(self):
        return [json.loads(line) for line in self.cli("inspect", "entries").stdout.splitlines()]

    @property
    def id(self):
        return self.cli("id").stdout.strip()

    @property
    def admin_token(self):
        return (self.dir / "admin.token").read_text().strip()

    def start(self, wrapper=()):
        """Returns once the admin port answers. `wrapper` is a command that runs the node, such as `prlimit`."""
        with open(self.log, "a") as log:
            command = [*wrapper, self.binary, "serve", "--dir", self.dir, "--supervised"]
            env = os.environ | {"XDG_CACHE_HOME": f"{self.dir}.cache", "RUNTIME_DIRECTORY": f"{self.dir}.run"}
            self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=env)
        wait_for(f"{self.dir.name} to listen", lambda: self.health() is not None)

    def health(self):
        assert self.process.poll() is None, f"{self.dir.name} exited:\n{self.log.read_text()}"
        return http(f"{self.admin_url}/health")[0]

    def wait_ready(self):
        """Waits until the node serves S3 and counts in the quorums of all its partitions."""
        wait_for(f"{self.dir.name} to serve", lambda: self.health() == 200)
        wait_for(f"{self.dir.name} to recover", lambda: self.status()["recovering_partitions"] == 0)

    def stop(self):
        self.process.terminate()
        assert self.process.wait(PATIENCE) == 0, self.log.read_text()

    def kill(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def freeze(self):
        self.process.send_signal(signal.SIGSTOP)

    def thaw(self):
        self.process.send_signal(signal.SIGCONT)

    def wipe(self):
        for folder in ("meta", "blocks"):
            shutil.rmtree(self.dir / folder)


class Cluster:
    """Starts empty. `form` makes it the usual cluster, and `close` ends its processes and deletes its data."""

    certificate = None

    def __init__(self, folder, settings="", partitions=None, binary=COBBLE):
        self.dir, self.settings, self.partitions, self.binary = Path(folder), settings, partitions, binary
        self.host = private_address()
        self.nodes, self.key = [], None
        self._ports = itertools.count(random.SystemRandom().randrange(10_000, 30_000), 3)

    def form(self, zones=ZONES):
        """A node for each item of `zones` (repeat a name for several), a layout, and a key."""
        for zone in zones:
            self.add(zone)
        self.apply()
        self.key = self.new_key("tests")
        return self

    def blank(self, zone):
        """A node that has a place and ports, but has not been through `init`."""
        node = Node(self.dir / f"{zone}-{len(self.nodes)}", zone, self.host, next(self._ports), self.binary)
        self.nodes.append(node)
        return node

    def add(self, zone, capacity="100GB"):
        """Starts a node, and waits until it has joined. It holds nothing before `apply`."""
        sponsor = next(iter(self.running()), None)
        if sponsor:
            flags = ["--join", sponsor.cli("invite").stdout.strip()]
        else:
            flags = ["--partitions", self.partitions] if self.partitions else []
        node = self.blank(zone)
        node.init(*flags, capacity=capacity, settings=self.settings)
        node.start()
        if sponsor:
            joined = node.id
            wait_for(f"{node.dir.name} to join", lambda: any(n["id"] == joined for n in sponsor.status()["nodes"]))
        return node

    def apply(self):
        self.running()[0].cli("layout", "apply", "--yes")
        self.wait_ready()

    def wait_ready(self):
        for node in self.running():
            node.wait_ready()

    def running(self):
        return [node for node in self.nodes if node.process and node.process.poll() is None]

    def new_key(self, name):
        return self.running()[0].json("key", "create", name)

    def use_https(self):
        """For boto3 and the tools. Call it before the cluster is formed."""
        self.settings += "\n" + make_certificate(self.dir, "nodes", f"IP:{self.host}")
        self.certificate = str(self.dir / "nodes.crt")

    def endpoint(self, node=None):
        return (node or self.nodes[0]).s3_url.replace("http:", "https:" if self.certificate else "http:")

    def s3(self, node=None, key=None, **config):
        return s3_client(self.endpoint(node), key or self.key, **{"verify": self.certificate} | config)

    def new_bucket(self):
        name = f"bucket-{uuid.uuid4().hex[:12]}"
        self.s3(self.running()[0]).create_bucket(Bucket=name)
        return name

    def tool(self, *command, node=None, key=None, **options):
        """Runs `aws` or `rclone` against a node."""
        environment = client_environment(self.endpoint(node), key or self.key) | trusting(self.certificate)
        return run(*command, env=environment, **options)

    def close(self):
        for node in self.nodes:
            node.kill()
        logs = {node.dir.name: node.log.read_text() for node in self.nodes if node.log.exists()}
        for name, log in logs.items():
            print(f"--- {name} ---\n{log[-4000:]}")
        shutil.rmtree(self.dir, ignore_errors=True)
        assert not [name for name, log in logs.items() if "panicked" in log], "a node panicked"
