"""The cluster's name and its certificates, while sites fail."""

import base64
import json
import os
import re
import socket
import subprocess
import threading
import time
from contextlib import suppress

from support import harness
import pytest
from support.harness import eventually, need, slow, with_control
from support.names import Home, nft, output_of
from support.steps import doctors_findings, kill

RESOLVER, AUTHORITY = "127.0.53.1", "127.0.54.1"


class BehindRouter(Home):
    """Its router forwards the port between nodes, and the others know it by a host name, as in the operators' guide."""

    domain = None

    def init(self, *flags):
        lan, port = self.address.replace("127.0.", "127.1."), self.port + 2
        nft(f"""table ip router_{port} {{
          chain inward {{ type nat hook output priority -100; ip daddr {self.address} udp dport {port} dnat to {lan}; }}
          chain outward {{ type nat hook postrouting priority 100; ip saddr {lan} udp sport {port} snat to {self.address}; }}
        }}""")
        s3, admin = (f"{self.address}:{self.port + offset}" for offset in range(2))
        between = "--listen", f"{lan}:{port}", "--advertise", f"{self.zone}.{self.domain}:{port}"
        return self.cli("init", "--zone", self.zone, "--s3", s3, "--admin", admin, *between, *flags)

    def start(self):
        if not self.cluster.nodes[0].process:
            self.cluster.resolver = self.start_resolver(self.cluster.root, is_delegated=False)
        (resolver := self.dir.with_suffix(".resolver")).write_text(f"nameserver {RESOLVER}\n")
        script = f'mount --bind {resolver} /etc/resolv.conf && exec "$COBBLE" serve --supervised --dir {self.dir}'
        with self.log.open("a") as log:
            self.process = subprocess.Popen(["unshare", "--mount", "sh", "-c", script], stdin=subprocess.PIPE, stderr=log)

    @staticmethod
    def start_resolver(folder, is_delegated):
        """unbound, which knows the sites' names under example.net, and under example.org until that is delegated."""
        lines = ["server:", 'username: ""', 'chroot: ""', 'pidfile: ""', "use-syslog: no", "do-ip6: no"]
        lines += ["module-config: iterator", f"interface: {RESOLVER}", "do-not-query-localhost: no"]
        sites = {zone: f"127.0.{number}.1" for number, zone in enumerate(("lyon", "gent", "porto"), 1)}
        for domain in ("example.net",) if is_delegated else ("example.net", "example.org"):
            lines += [f'local-data: "{zone}.{domain} 5 A {address}"' for zone, address in sites.items()]
        if is_delegated:
            lines += ["stub-zone:", "name: example.org", *(f"stub-addr: {address}" for address in sites.values())]
        (folder / "unbound.conf").write_text("\n".join(lines) + "\n")
        resolver = subprocess.Popen(["timeout", "400", "unbound", "-d", "-c", folder / "unbound.conf"])
        need(eventually(lambda: output_of("dig", "+short", f"@{RESOLVER}", "lyon.example.net").startswith("127."), 10), "unbound")
        return resolver


@slow
@with_control
def test_a_cluster_that_follows_both_guides_comes_back_after_a_power_cut(new_cluster, monkeypatch, control):
    """The nodes advertise lyon.example.org and so on, and the cluster is then given example.org, which it may refuse.
    In the control they advertise names of another domain."""
    monkeypatch.setattr(harness, "Node", BehindRouter)
    monkeypatch.setattr(BehindRouter, "domain", "example.net" if control else "example.org")
    cluster = new_cluster()
    try:
        lyon = cluster.nodes[0]
        servers = ",".join(f"{node.zone}.ns.example.org" for node in cluster.nodes)
        if lyon.cli("settings", "set", "domain=example.org", f"name_servers={servers}"):
            need(eventually(lambda: all(node.look_up("s3.example.org")[1] for node in cluster.nodes), 30), "answers")
            cluster.resolver.terminate()
            cluster.resolver.wait()
            cluster.resolver = BehindRouter.start_resolver(cluster.root, is_delegated=True)
        time.sleep(10)
        found = doctors_findings(lyon)
        kill(*cluster.nodes)
        time.sleep(7)  # Answers live for 5 seconds.
        for node in cluster.nodes:
            node.start()
        is_back = eventually(cluster.is_whole, 90)
        answers = [node.look_up("s3.example.org")[0] for node in cluster.nodes]
        assert is_back, f"{lyon.headline()} The name servers say {answers}. Before the cut, doctor found {found}"
    finally:
        cluster.resolver.terminate()


@with_control
def test_a_cluster_comes_back_after_a_power_cut_while_its_nodes_names_do_not_resolve(new_cluster, monkeypatch, control):
    """As when the cluster itself answers for them, or a dynamic DNS provider is down. In the control they resolve."""
    monkeypatch.setattr(harness, "Node", BehindRouter)
    monkeypatch.setattr(BehindRouter, "domain", "example.net")
    cluster = new_cluster()
    try:
        # A node notes where the others are within a second.
        assert eventually(lambda: all((node.dir / "peers").read_text().count('"seen"') == 2 for node in cluster.nodes), 60)
        kill(*cluster.nodes)
        if not control:
            cluster.resolver.terminate()
            cluster.resolver.wait()
        for node in cluster.nodes:
            node.start()
        assert eventually(cluster.is_whole, 60), cluster.nodes[0].headline()
        assert not cluster.nodes[0].cli("settings", "set", "domain=example.net"), "it would answer for its nodes' names"
    finally:
        cluster.resolver.terminate()


def cut_off_for_good(node):
    """From the other nodes, but not from members and resolvers."""
    rules = f"udp sport {node.port + 2} drop; udp dport {node.port + 2} drop"
    nft(f"table ip cut {{ chain c {{ type filter hook input priority 0; {rules}; }}; }}")


def resolve(listener, servers):
    """A resolver without a cache. Like any, it asks the nearest name server, and the next if that fails or is silent."""

    def answer(query, client):
        for server in servers:
            with socket.socket(type=socket.SOCK_DGRAM) as upstream, suppress(OSError):
                upstream.settimeout(0.5)
                upstream.sendto(query, (server.address, 53))
                if (reply := upstream.recv(4096))[3] & 15 in (0, 3):  # NOERROR or NXDOMAIN
                    return listener.sendto(reply, client)

    with suppress(OSError):
        while True:
            threading.Thread(target=answer, args=listener.recvfrom(4096), daemon=True).start()


@pytest.fixture
def authority(tmp_path_factory):
    """Starts pebble, to which the first node is the nearest name server, and waits for the cluster's first certificate."""
    folder, programs, sockets = tmp_path_factory.mktemp("authority"), [], []

    def start(cluster, life, refuses=0):
        subprocess.run(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=pebble -addext "
            f"subjectAltName=IP:{AUTHORITY} -addext basicConstraints=CA:FALSE -keyout key -out certificate".split(),
            cwd=folder, check=True, capture_output=True,
        )
        settings = {"listenAddress": f"{AUTHORITY}:14000", "certificate": "certificate", "privateKey": "key"}
        settings |= {"httpPort": 80, "tlsPort": 443, "certificateValidityPeriod": life}
        (folder / "settings").write_text(json.dumps({"pebble": settings}))
        sockets.append(socket.socket(type=socket.SOCK_DGRAM))
        sockets[0].bind((RESOLVER, 53))
        threading.Thread(target=resolve, args=(sockets[0], cluster.nodes[:3]), daemon=True).start()
        # Let's Encrypt reuses no proof that is 60 days old.
        plain = {"PEBBLE_VA_NOSLEEP": "1", "PEBBLE_AUTHZREUSE": "0", "PEBBLE_WFE_NONCEREJECT": str(refuses)}
        with (folder / "log").open("w") as log:
            command = ["pebble", "-config", "settings", "-dnsserver", f"{RESOLVER}:53"]
            programs.append(subprocess.Popen(command, cwd=folder, env=os.environ | plain, stdout=log, stderr=log))
        root = (folder / "certificate").read_text()
        acme = f"acme_directory=https://{AUTHORITY}:14000/dir", f"acme_root={root}", "acme_email=operators@example.net"
        need(cluster.nodes[0].cli("settings", "set", *acme), "its settings")
        need(eventually(lambda: all(node.serial() for node in cluster.nodes), 120), "a first certificate")
        return folder

    yield start
    for program in programs:
        program.kill()
        program.wait()
    for listener in sockets:
        listener.close()


@slow
@with_control
def test_the_certificate_is_renewed_while_one_name_server_is_cut_off_from_the_other_sites(named_cluster, authority, control):
    """lyon loses the other sites, but not the internet. In the control it loses its power."""
    cluster = named_cluster()
    lyon, gent, _ = cluster.nodes
    authority(cluster, life=90)
    first = gent.serial()
    kill(lyon) if control else cut_off_for_good(lyon)
    is_renewed = eventually(lambda: gent.serial() not in ("", first), 130)
    proofs = {node.zone: node.look_up("_acme-challenge.web.example.org", "TXT") for node in (lyon, gent)}
    assert is_renewed, f"{gent.cli('certificate', 'list')}{proofs}"


@with_control
def test_a_name_server_that_is_cut_off_vouches_for_no_proof(named_cluster, control):
    """After a failure a resolver asks the next name server. The control cuts nothing."""
    lyon, gent, _ = named_cluster().nodes

    def outcomes():
        return [node.look_up("_acme-challenge.web.example.org", "TXT")[0] for node in (lyon, gent)]

    need(eventually(lambda: outcomes() == ["NOERROR"] * 2, 30), "answers")
    if not control:
        cut_off_for_good(lyon)
    assert eventually(lambda: outcomes() == ["NOERROR" if control else "SERVFAIL", "NOERROR"], 30), outcomes()


def close_account(node, folder):
    """Closes the cluster's account at the authority, with the key that lies on a node's disk."""

    def encoded(data):
        return base64.urlsafe_b64encode(data).rstrip(b"=").decode()

    rows = b"".join(file.read_bytes() for file in (node.dir / "meta/rows").rglob("*") if file.is_file())
    account = json.loads(need(re.search(rb'{"id":"https[^}]*}', rows), "to find the account")[0])
    (folder / "account").write_bytes(base64.urlsafe_b64decode(account["key_pkcs8"] + "==="))
    curl = "curl", "--silent", "--noproxy", "*", "--cacert", folder / "certificate"
    nonce = re.search(r"(?i)replay-nonce: (\S+)", output_of(*curl, "--head", f"https://{AUTHORITY}:14000/nonce-plz"))[1]
    head = encoded(json.dumps({"alg": "ES256", "kid": account["id"], "nonce": nonce, "url": account["id"]}).encode())
    body, sign = encoded(b'{"status": "deactivated"}'), ["openssl", "dgst", "-sha256", "-keyform", "DER", "-sign"]
    der = subprocess.run([*sign, folder / "account"], input=f"{head}.{body}".encode(), capture_output=True).stdout
    signature = b"".join(half[-32:].rjust(32, b"\0") for half in (der[4 : 4 + der[3]], der[6 + der[3] :]))
    request = json.dumps({"protected": head, "payload": body, "signature": encoded(signature)})
    reply = output_of(*curl, "--header", "Content-Type: application/jose+json", "--data", request, account["id"])
    need('"deactivated"' in reply, "the account to be closed")


@slow
@with_control
def test_the_certificate_is_renewed_after_the_account_was_closed(named_cluster, authority, control):
    """The authority says `unauthorized` of a closed account. The control leaves it open."""
    cluster = named_cluster()
    lyon = cluster.nodes[0]
    folder, first = authority(cluster, life=60), lyon.serial()
    if not control:
        close_account(lyon, folder)
    assert eventually(lambda: lyon.serial() not in ("", first), 120), lyon.cli("certificate", "list")


def test_a_closed_account_is_replaced_when_a_renewal_is_asked_for(named_cluster, authority):
    cluster = named_cluster()
    lyon = cluster.nodes[0]
    folder, first = authority(cluster, life=3600), lyon.serial()
    close_account(lyon, folder)
    need(eventually(lambda: lyon.cli("certificate", "renew", "*.example.org"), 30), "a renewal to be accepted")
    assert eventually(lambda: lyon.serial() not in ("", first), 120), lyon.cli("certificate", "list")


@slow
def test_an_order_outlasts_an_authority_that_refuses_half_of_all_nonces(named_cluster, authority):
    cluster = named_cluster()
    authority(cluster, life=3600, refuses=50)
    assert not any("acme:error" in node.log.read_text() for node in cluster.nodes)


@with_control
def test_the_name_leaves_a_dead_site_in_whatever_script_sites_are_named(named_cluster, control):
    """The sites' names are in Cyrillic, which `init` allows, or in the control are not. The first loses its power."""
    cluster = named_cluster(zones=("burgas", "ruse", "sofia") if control else ("бургас", "русе", "софия"))
    dead, *others = cluster.nodes
    time.sleep(5)
    kill(dead)

    def answers():
        return set().union(*(node.look_up("s3.example.org")[1] for node in others))

    has_left = eventually(lambda: answers() == {node.address for node in others}, 30)
    assert has_left, f"{dead.address} is dead, and the name leads to {answers()}; doctor finds {doctors_findings(others[0])}"
