# mypy: allow-untyped-defs, no-check-untyped-defs
"""A cluster that serves its own domain, with its sites behind routers."""

import re
import subprocess

import pytest

from support import harness
from support.harness import Node, eventually, need


class Home(Node):
    """A node with an address of its own, on which it opens the public ports."""

    def __init__(self, cluster, zone, delay_ms=0):
        super().__init__(cluster, zone, delay_ms)
        self.address = f"127.0.{len(cluster.nodes)}.1"

    def init(self, *flags):
        s3, admin, listen = (f"{self.address}:{self.port + offset}" for offset in range(3))
        return self.cli("init", "--zone", self.zone, "--s3", s3, "--admin", admin, "--listen", listen, *flags)

    def begin(self, *args, **options):
        rule = f"ip daddr 127.0.0.1 tcp dport {self.port} dnat to {self.address}"
        if not hasattr(self, "is_forwarded"):
            chain = f"chain c {{ type nat hook output priority -100; {rule}; }}"
            self.is_forwarded = nft(f"table ip s3_{self.port} {{ {chain}; }}")
        return super().begin(*args, **options)

    def look_up(self, host, kind="A"):
        reply = output_of("dig", "+tries=1", "+time=2", "+norecurse", f"@{self.address}", host, kind)
        status = re.search(r"status: (\w+)", reply)
        return status[1] if status else "SILENT", set(re.findall(rf"^[^;].*\sIN\s+{kind}\s+(.+)$", reply, re.M))

    def serial(self, host="s3.example.org"):
        """Of the certificate that it shows."""
        shown = output_of("timeout", "5", "openssl", "s_client", "-connect", f"{self.address}:443", "-servername", host)
        return output_of("openssl", "x509", "-noout", "-serial", input=shown).strip()


def output_of(*command, input=""):
    return subprocess.run(list(map(str, command)), input=input, capture_output=True, text=True).stdout


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules + "\n", text=True, check=True)


@pytest.fixture
def named_cluster(new_cluster, monkeypatch):
    """Makes a cluster that has the domain example.org."""
    monkeypatch.setattr(harness, "Node", Home)

    def new(zones=("lyon", "gent", "porto"), **options):
        cluster = new_cluster(zones=zones, delays_ms=(0,) * len(zones), **options)
        need(cluster.nodes[0].cli("settings", "set", "domain=example.org"), "a domain")
        for node in cluster.nodes[:3]:
            need(eventually(lambda: node.look_up("example.org", "SOA")[1], 30), "a name server")
        return cluster

    return new
