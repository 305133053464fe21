"""A cluster whose sites sit behind real NAT, between network namespaces. `crates/net/tests` has the finer cases."""

import ctypes
import os
import re
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
from botocore.exceptions import ClientError
from harness import Node, run, wait_for

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make network namespaces")

# The test reaches S3 and the admin ports over TCP, which passes freely. Between nodes, only replies get in.
ROUTER = """
table router {
  chain out { type nat hook postrouting priority 100; oifname wan meta l4proto udp masquerade; }
  chain in { type filter hook input priority 0; policy drop; }
  chain through { type filter hook forward priority 0; iifname wan meta l4proto udp ct state new drop; }
}
"""


def enter(namespace_file):
    assert ctypes.CDLL(None).setns(namespace_file.fileno(), 0) == 0


class Internet:
    """A bridge with the sites on it. Site `n` is 10.99.0.`n`, and its LAN is 192.168.`n`.0."""

    def __init__(self):
        self.namespaces = []
        self.name = self.namespace(
            "ip link add name net type bridge; ip address add 10.99.0.254/24 dev net; ip link set net up"
        )

    def namespace(self, script="true"):
        name = f"cobble-{uuid.uuid4().hex[:8]}"
        run("ip", "netns", "add", name)
        self.namespaces.append(name)
        self.run(name, f"ip link set lo up; {script}")
        return name

    def run(self, namespace, script, **options):
        run("ip", "netns", "exec", namespace, "sh", "-ec", script, **options)

    def open_site(self, site):
        name = self.namespace()
        self.run(self.name, f"ip link add s{site} master net up type veth peer name wan netns {name}")
        self.run(name, f"ip address add 10.99.0.{site}/24 dev wan; ip link set wan up")
        return name, f"10.99.0.{site}"

    def home(self, site):
        (router, outside), machine, lan = self.open_site(site), self.namespace(), f"192.168.{site}"
        self.run(
            router, f"ip link add lan up type veth peer name lan netns {machine}; ip address add {lan}.1/24 dev lan"
        )
        self.run(router, "echo 1 > /proc/sys/net/ipv4/ip_forward; nft -f -", input=ROUTER)
        self.run(machine, f"ip address add {lan}.2/24 dev lan; ip link set lan up; ip route add default via {lan}.1")
        self.run(self.name, f"ip route add {lan}.0/24 via {outside}")
        return machine, f"{lan}.2"


@pytest.fixture
def internet():
    """Moves the test itself, and so the commands that it runs, onto the bridge."""
    made = Internet()
    with open("/proc/thread-self/ns/net") as before, open(f"/run/netns/{made.name}") as bridge:
        enter(bridge)
        yield made
        enter(before)
    for name in made.namespaces:
        run("ip", "netns", "delete", name)


def join(cluster, zone, machine, inviter, settings=""):
    (namespace, host), port = machine, 7000 + 10 * len(cluster.nodes)
    node = Node(cluster.dir / f"{zone}-{port}", zone, host, port)
    cluster.nodes.append(node)
    node.init(*(["--join", inviter.cli("invite").stdout.strip()] if inviter else []), settings=settings)
    file = node.dir / "cobble.toml"
    file.write_text(re.sub(r"(?m)^listen = .*", f'listen = "0.0.0.0:{port}"', file.read_text()))
    node.start(["ip", "netns", "exec", namespace])
    wait_for("every node to be up", lambda: sum(seen["up"] for seen in node.status()["nodes"]) == len(cluster.nodes))
    return node


def test_homes_with_no_forwarded_port_join_serve_and_keep_their_cap(internet, new_cluster):
    cluster, cap = new_cluster(), "site_send_mbit = 16"
    lyon = join(cluster, "lyon", internet.open_site(1), None)
    home = internet.home(2)
    gent = join(cluster, "gent", home, lyon, cap)
    mate = join(cluster, "gent", home, gent, cap)
    # Neither the inviter nor the newcomer can be reached from outside.
    porto = join(cluster, "porto", internet.home(3), gent)
    cluster.apply()
    cluster.key = cluster.new_key("tests")
    bucket, body = cluster.new_bucket(), os.urandom(8_000_000)

    start = time.monotonic()
    cluster.s3(gent).put_object(Bucket=bucket, Key="large", Body=body)
    assert time.monotonic() - start > 2.5, "one copy takes 4 s to leave the site at its cap"
    assert cluster.s3(lyon).get_object(Bucket=bucket, Key="large")["Body"].read() == body

    def homes_make_a_quorum():
        try:
            return cluster.s3(porto).put_object(Bucket=bucket, Key="small", Body=b"with no relay")
        except ClientError:
            return None

    lyon.kill()
    wait_for("the homes to talk directly", homes_make_a_quorum)
    assert cluster.s3(mate).get_object(Bucket=bucket, Key="small")["Body"].read() == b"with no relay"
    assert cluster.s3(porto).get_object(Bucket=bucket, Key="large")["Body"].read() == body


def set_cap(node, value, logged):
    file, seen = node.dir / "cobble.toml", len(node.log.read_text())
    file.write_text(re.sub(r"(?m)^(# )?site_send_mbit = .*", f"site_send_mbit = {value}", file.read_text()))
    wait_for(f"the log to say {logged}", lambda: logged in node.log.read_text()[seen:])


def test_downloads_share_a_cap_that_is_set_by_the_hour_with_no_restart(internet, new_cluster):
    cluster, home = new_cluster(), internet.home(2)
    router = internet.namespaces[1]
    lyon = join(cluster, "lyon", internet.open_site(1), None)
    gent = [join(cluster, "gent", home, lyon) for _ in range(2)]
    join(cluster, "porto", internet.open_site(3), lyon)
    cluster.apply()
    cluster.key = cluster.new_key("tests")
    bucket, bodies = cluster.new_bucket(), {"large": os.urandom(1_500_000), "small": os.urandom(30_000)}
    for key, body in bodies.items():
        cluster.s3(gent[0]).put_object(Bucket=bucket, Key=key, Body=body)
    clients = [cluster.s3(node) for node in gent]

    def mbit_of(key, count):
        def download(number):
            assert clients[number % 2].get_object(Bucket=bucket, Key=key)["Body"].read() == bodies[key]

        start = time.monotonic()
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(download, range(count)))
        # The cap lets up to half a second's worth pass at once.
        return count * len(bodies[key]) * 8e-6 / (time.monotonic() - start + 0.5)

    earlier, later = (time.strftime("%H:%M", time.localtime(time.time() + hours * 3600)) for hours in (-3, 3))
    for node in gent:
        set_cap(node, f'{{ "{earlier}" = 4, "{later}" = "none" }}', "send_mbit=4")
    assert mbit_of("large", 2) <= 4

    set_cap(gent[0], '{ "25:00" = 90, "07:00" = 90 }', '"25:00" is no time of day')
    assert mbit_of("small", 100) <= 4

    # The router stands for a laptop on the LAN. At the cap these would take ten minutes, which counts as a hang.
    internet.run(router, "nft add rule router in iifname lan accept")
    url = clients[0].generate_presigned_url("get_object", {"Bucket": bucket, "Key": "large"})
    curl = ["curl", "--silent", "--noproxy", "*", "--write-out", "%{size_download} ", *["-o", os.devnull, url] * 200]
    assert run("ip", "netns", "exec", router, *curl).stdout.split() == ["1500000"] * 200
