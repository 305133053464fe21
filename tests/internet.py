"""A small internet on the lab's WAN, for the tests of the cluster's name: three sites, a root zone, a resolver (unbound),
an ACME authority (pebble) and members' machines. Every program runs in a network namespace, on its default ports.

Lyon is a home: a router with NAT at 10.1.0.1, and three nodes behind it. Gent (10.2.0.1) and Porto (10.3.0.1) have one
node each, in the open. The lab's fourth site holds the services, and the next three a member each.
"""

import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import uuid
from pathlib import Path

import pytest
from harness import COBBLE, ROOT, run, wait_for

NEEDS_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make network namespaces")
GUIDE = (ROOT / "docs/operators/one-name.md").read_text()
ADDRESSES = {"lyon": "10.1.0.1", "gent": "10.2.0.1", "porto": "10.3.0.1"}
ROOT_SERVER, RESOLVER, AUTHORITY = "10.4.0.2", "10.4.0.53", "10.4.0.1"
SHARED = "192.168.1.200"
MEMBERS = ("member", "other-member", "visitor")
HOME = "lyon.site.example.org"
ROUTER = f"""
table ip router {{
  chain out {{ type nat hook postrouting priority 100; oifname wan masquerade; }}
  chain forwarded {{
    type nat hook prerouting priority -100;
    iifname wan tcp dport {{ 53, 80, 443 }} dnat to {SHARED}
    iifname wan udp dport 53 dnat to {SHARED}
  }}
  chain in {{ type filter hook input priority 0; iifname wan drop; }}
}}
"""
UNBOUND = """
server:
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  do-ip6: no
  module-config: iterator
  access-control: 10.0.0.0/8 allow
"""


def guide_blocks(language, text=GUIDE):
    """With the lab's addresses in place of the guide's."""
    blocks = re.findall(rf"```{language}\n(.*?)```", text, re.DOTALL)
    return [re.sub(r"192\.0\.2\.(\d)", r"10.\1.0.1", block) for block in blocks]


class Machine:
    """A network namespace that uses the resolver, with a home folder of its own."""

    def __init__(self, internet, name, namespace):
        self.internet, self.name, self.namespace = internet, name, namespace
        self.home = internet.dir / name
        self.home.mkdir()
        self.node, self.programs = None, []
        self.environment = {
            "PATH": f"{Path(sys.executable).parent}:{COBBLE.parent}:{os.environ['PATH']}:/usr/sbin",
            "HOME": str(self.home),
            "COBBLE_DIR": str(self.home / "node"),
        }

    def wrap(self, script):
        inside = f"mount --bind {self.internet.dir}/resolv.conf /etc/resolv.conf\n{script}"
        return ["nsenter", f"--net={self.namespace}", "unshare", "--mount", "sh", "-ec", inside]

    def run(self, script, **options):
        return run(*self.wrap(script), env=self.environment, cwd=self.home, **options)

    def out(self, script, **options):
        return self.run(script, check=False, **options).stdout.strip()

    def json(self, script):
        return json.loads(self.out(f"{script} --json"))

    def start(self, command, **options):
        """Runs a program until the machine is switched off. It logs to the machine's log."""
        with open(self.home / "log", "a") as log:
            options = {"stdin": subprocess.PIPE, "stdout": log, "stderr": log, "text": True} | options
            program = subprocess.Popen(
                self.wrap(f"exec {command}"), env=self.environment, cwd=self.home, start_new_session=True, **options
            )
        self.programs.append(program)
        return program

    def start_node(self):
        self.node = self.start("cobble serve --supervised")
        wait_for(f"{self.name} to listen", lambda: self.run("cobble status", check=False).returncode == 0)

    def start_keepalived(self):
        (self.home / "keepalived.conf").write_text(guide_blocks("keepalived")[0])
        self.start(f"keepalived -n -l -P -f {self.home}/keepalived.conf -p {self.home}/1.pid -r {self.home}/2.pid")

    def end(self, program):
        if program.poll() is None:
            os.killpg(program.pid, signal.SIGKILL)
            program.wait()

    def power_off(self):
        """The cable first, so that nobody is told."""
        self.run("ip link set eth0 down")
        for program in self.programs:
            self.end(program)

    def metrics(self):
        lines = self.out("curl -s http://127.0.0.1:9001/metrics").splitlines()
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}

    def findings(self):
        """What `doctor` finds, but for this machine's disks."""
        names = (finding["name"] for finding in self.json("cobble doctor"))
        return {name for name in names if not name.startswith(("disk_", "slow_disk"))}

    def look_up(self, host, server=RESOLVER):
        return set(re.findall(r"^[\d.]+$", self.out(f"dig +short +tries=1 +time=4 @{server} {host}"), re.MULTILINE))


class Internet:
    def __init__(self, folder):
        self.dir, self.machines, self.namespaces, self.lab, self.zone = Path(folder), {}, [], None, ""

    def __getitem__(self, name):
        return self.machines[name]

    def start(self, *links, certificate_seconds=90 * 86400):
        """`links` are flags of `cobble-lab wan`. It returns with a running cluster that has no name yet."""
        command = [COBBLE.with_name("cobble-lab"), "wan", "--sites", "7", *map(str, links), "--"]
        script = 'echo "$FAULTS" $SITE0 $SITE1 $SITE2 $SITE3 $SITE4 $SITE5 $SITE6; cat'
        self.lab = subprocess.Popen([*command, "sh", "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.faults, *sites = self.lab.stdout.readline().decode().split()
        (self.dir / "resolv.conf").write_text(f"nameserver {RESOLVER}\n")
        for name, namespace in zip(("router", "gent", "porto", "services", *MEMBERS), sites):
            self.machines[name] = Machine(self, name, namespace)
        self.build_home()
        self.start_dns()
        self.start_authority(certificate_seconds)
        self.form_cluster()
        return self

    def build_home(self):
        router = self["router"]
        router.run("ip link add lan up type bridge; ip address add 192.168.1.1/24 dev lan")
        router.run("echo 1 > /proc/sys/net/ipv4/ip_forward; nft -f -", input=ROUTER)
        for number, name in enumerate(("lyon", "lyon2", "lyon3"), 2):
            namespace = f"cobble-{uuid.uuid4().hex[:8]}"
            run("ip", "netns", "add", namespace)
            self.namespaces.append(namespace)
            run(*router.wrap("")[:2], "sh", "-c", f"ip link add {name} master lan up type veth peer eth0 netns {namespace}")
            self.machines[name] = Machine(self, name, f"/run/netns/{namespace}")
            self[name].run(f"ip link set lo up; ip link set eth0 up; ip address add 192.168.1.{number}/24 dev eth0")
            self[name].run("ip route add default via 192.168.1.1")

    def start_dns(self):
        host = self["services"]
        host.run(f"ip address add {ROOT_SERVER}/32 dev wan; ip address add {RESOLVER}/32 dev wan")
        zone = f'auth-zone:\n  name: "."\n  zonefile: "{host.home}/root.zone"\n  for-downstream: yes\n'
        (host.home / "root.conf").write_text(f"{UNBOUND}  interface: {ROOT_SERVER}\n{zone}")
        (host.home / "root.hints").write_text(f". 3600 NS root.\nroot. 3600 A {ROOT_SERVER}\n")
        hints = f'  root-hints: "{host.home}/root.hints"\n'
        (host.home / "resolver.conf").write_text(f"{UNBOUND}  interface: {RESOLVER}\n{hints}")
        self.root_server = None
        self.publish("")
        host.start(f"unbound -d -c {host.home}/resolver.conf")

    def publish(self, records):
        """Adds records to the root zone, which stands for every registrar. It denies a name for a second only."""
        host, self.zone = self["services"], self.zone + records
        head = f"$TTL 86400\n. SOA root. root. 1 1 1 1 1\n. NS root.\nroot. A {ROOT_SERVER}\n"
        (host.home / "root.zone").write_text(head + self.zone)
        if self.root_server:
            host.end(self.root_server)
        self.root_server = host.start(f"unbound -d -c {host.home}/root.conf")
        wait_for("the root server", lambda: host.look_up("root.", ROOT_SERVER))

    def start_authority(self, seconds):
        host = self["services"]
        host.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=pebble "
            f"-addext subjectAltName=IP:{AUTHORITY} -addext basicConstraints=CA:FALSE -keyout pebble.key -out pebble.crt"
        )
        settings = {
            "listenAddress": f"{AUTHORITY}:14000",
            "managementListenAddress": f"{AUTHORITY}:15000",
            "certificate": "pebble.crt",
            "privateKey": "pebble.key",
            "httpPort": 80,
            "tlsPort": 443,
            "certificateValidityPeriod": seconds,
        }
        (host.home / "pebble.json").write_text(json.dumps({"pebble": settings}))
        self.authority = host.start(f"env PEBBLE_VA_NOSLEEP=1 pebble -config pebble.json -dnsserver {RESOLVER}:53")
        self.root = self.dir / "root.pem"
        fetch = f"curl -sf --cacert pebble.crt https://{AUTHORITY}:15000/roots/0"
        self.root.write_text(wait_for("the authority", lambda: host.out(fetch)) + "\n")

    def orders(self):
        return (self["services"].home / "log").read_text().count("Added order")

    def form_cluster(self):
        gent = self["gent"]
        gent.run("cobble init --zone gent --capacity 10GB --partitions 64")
        gent.start_node()
        token = gent.out("cobble invite --uses 4")
        for name in ("porto", "lyon", "lyon2", "lyon3"):
            self[name].run(f"cobble init --zone {name.rstrip('23')} --capacity 10GB --join {token}")
            self[name].start_node()
        for node in self.nodes():
            wait_for("every node to join", lambda: sum(seen["up"] for seen in node.json("cobble status")["nodes"]) == 5)
        gent.run("cobble layout apply --yes; cobble wait")
        root = shlex.quote((self["services"].home / "pebble.crt").read_text())
        gent.run(f"cobble settings set acme_directory=https://{AUTHORITY}:14000/dir acme_root={root}")
        key = gent.json("cobble key create ada")
        for member in map(self.machines.get, ("services", *MEMBERS)):
            trust = dict.fromkeys(("SSL_CERT_FILE", "REQUESTS_CA_BUNDLE", "CURL_CA_BUNDLE"), str(self.root))
            member.environment |= trust | {
                "AWS_ACCESS_KEY_ID": key["access_key_id"],
                "AWS_SECRET_ACCESS_KEY": key["secret_access_key"],
                "AWS_DEFAULT_REGION": "us-east-1",
                "AWS_ENDPOINT_URL": f"https://{HOME}",
                "RESTIC_REPOSITORY": f"s3:https://{HOME}/{member.name}-backups",
                "RESTIC_PASSWORD": "a long phrase",
            }
            member.run(
                "rclone config create cobble s3 provider=Other env_auth=true endpoint=$AWS_ENDPOINT_URL\n"
                "mkdir -p .pki/nssdb; certutil -d sql:.pki/nssdb -N --empty-password\n"
                f"certutil -d sql:.pki/nssdb -A -t C,, -n authority -i {self.root}"
            )

    def nodes(self):
        return [machine for machine in self.machines.values() if machine.node and machine.node.poll() is None]

    def follow_guide(self):
        """Does all that docs/operators/one-name.md says, and returns how many commands that was. Ada has a website by then."""
        typed = 0
        for section in GUIDE.split("\n## "):
            for language, block in re.findall(r"```(console|dns)\n(.*?)```", section, re.DOTALL):
                block = guide_blocks(language, f"```{language}\n{block}```")[0]
                if language == "dns":
                    self.publish(block)
                for name, command, shown in re.findall(r"^(\w+)\$ sudo (.*)\n((?:(?!\w+\$ ).+\n)*)", block, re.M):
                    if "ada-site" in command:
                        self.make_website()
                    self.type(self[name], command, shown.splitlines())
                    typed += 1
        return typed

    def type(self, machine, command, shown):
        def shows():
            output = machine.run(command).stdout
            return all(re.search(f"^{re.escape(line).replace('…', '.*')}$", output, re.MULTILINE) for line in shown)

        if command == "systemctl restart keepalived":
            machine.start_keepalived()
        elif not command.startswith("apt "):
            wait_for(f"`{command}` to show {shown}", shows)

    def make_website(self):
        member = self["member"]
        (member.home / "index.html").write_text("<!doctype html><title>Ada</title>Hello")
        self.wait_until_it_leads(HOME, {"lyon"})
        member.run(
            "aws s3 mb s3://ada-site; aws s3 website s3://ada-site --index-document index.html\n"
            "aws s3 cp index.html s3://ada-site --acl public-read --cache-control no-store"
        )

    def wait_until_it_leads(self, host, sites):
        """At every name server that answers, and at the resolver."""
        member, wanted = self["member"], {ADDRESSES.get(site, site) for site in sites}
        wait_for(
            f"{host} to lead to {sites}",
            lambda: member.look_up(host) == wanted
            and all(member.look_up(host, ADDRESSES[server]) == wanted for server in ("gent", "porto")),
        )

    def serial(self, host, site):
        """Of the certificate that a site shows, if a member would accept it."""
        connect = f"openssl s_client -connect {ADDRESSES[site]}:443 -servername {host} -verify_hostname {host}"
        return self["member"].out(f"timeout 5 {connect} -verify_return_error < /dev/null | openssl x509 -noout -serial")

    def wait_for_new_certificate(self, host, old, sites):
        def is_shown():
            shown = {self.serial(host, site) for site in sites}
            return len(shown) == 1 and not shown & {"", old}

        wait_for(f"a new certificate for {host} at {sites}", is_shown)

    def fault(self, fault):
        Path(self.faults).write_text(f"{fault}\n")

    def isolate_lyon(self, is_isolated=True):
        """Lyon loses the other sites, but not members and resolvers."""
        only_dns = "udp dport 53 accept; udp sport 53 accept; ip protocol udp iifname wan drop; ip protocol udp oifname wan drop"
        rule = f"table ip cut {{ chain c {{ type filter hook forward priority 0; {only_dns}; }}; }}"
        self["router"].run("nft -f -", input=f"{rule}\n" if is_isolated else "delete table ip cut\n")

    def move_lyon(self, old, new):
        """The lab still routes the old address to Lyon, so the router must drop what comes for it."""
        gone = f"table ip gone {{ chain c {{ type filter hook prerouting priority -300; ip daddr {old} drop; }}; }}"
        self["router"].run(
            "echo 1 > /proc/sys/net/ipv4/conf/wan/promote_secondaries; nft -f -\n"
            f"ip address add {new}/8 dev wan; ip address delete {old}/8 dev wan",
            input=f"table ip gone\ndelete table ip gone\n{gone}\n",
        )

    def browser(self, member="member"):
        """Returns a function that has one browser load a page, and gives what tests/visitor.py says of it."""
        visitor = self[member].start(f"{sys.executable} {ROOT}/tests/visitor.py", stdout=subprocess.PIPE)

        def visit(url):
            print(url, file=visitor.stdin, flush=True)
            return json.loads(visitor.stdout.readline())

        return visit

    def __enter__(self):
        return self

    def __exit__(self, failure, *_):
        for machine in self.machines.values():
            for program in machine.programs:
                machine.end(program)
        logs = {path.parent.name: path.read_text() for path in self.dir.glob("*/log")}
        if failure or "PYTEST_CURRENT_TEST" in os.environ:
            for name, log in logs.items():
                print(f"--- {name} ---\n{log[-3000:]}")
        if self.lab:
            self.lab.communicate()
        for namespace in self.namespaces:
            run("ip", "netns", "delete", namespace)
        shutil.rmtree(self.dir, ignore_errors=True)
        assert not [name for name, log in logs.items() if "panicked" in log], "a node panicked"
