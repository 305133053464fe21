"""The commands that scripts rely on, and what they say when something is wrong."""

import os
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import cobble, http, wait_for
from members import Members, read, refusal


def complaint(done):
    """The one line of a command that must fail."""
    assert done.returncode != 0 and done.stdout == ""
    (line,) = done.stderr.splitlines()
    return line


def ids(node):
    return {listed["id"] for listed in node.status()["nodes"]}


def start_with_token(cluster, zone, token):
    node = cluster.blank(zone)
    node.init("--join", token)
    node.start()
    return node


def wait_refused(node):
    wait_for("the node to say that it was refused", lambda: "cobble invite" in node.log.read_text())


def test_a_cluster_from_a_lone_founder_to_its_first_key(new_cluster):
    cluster = new_cluster()
    founder = cluster.add("lyon")
    status = founder.status()
    assert (status["node_id"], status["layout_version"], status["safety"]) == (founder.id, 0, "no_layout")
    assert [(n["zone"], n["up"], n["in_layout"], n["safe_to_stop"]) for n in status["nodes"]] == [
        ("lyon", True, False, False)
    ]
    assert founder.health() == 503
    assert "layout apply" in complaint(founder.cli("key", "create", "early", "--json", check=False))
    assert "three sites" in complaint(founder.cli("layout", "apply", "--yes", check=False))

    (token,) = founder.cli("invite", "--uses", 3).stdout.split()
    assert not token.startswith("-")
    with ThreadPoolExecutor() as pool:
        joiners = [cluster.blank(zone) for zone in ("gent", "porto", "porto")]
        list(pool.map(lambda node: (node.init("--join", token), node.start()), joiners))
    wait_for("all to know all", lambda: all(len(ids(node)) == 4 for node in cluster.nodes))
    assert len(founder.json("layout", "show")["change"]["added"]) == 4
    assert "--yes" in founder.cli("layout", "apply", check=False, input="").stderr
    assert founder.status()["layout_version"] == 0

    joiners[0].cli("layout", "apply", "--yes")
    for node in cluster.nodes:
        wait_for("health", lambda: node.health() == 200)
        assert node.json("key", "create", "ada").keys() == {"access_key_id", "secret_access_key"}
    assert {path.name for path in founder.dir.iterdir() if path.is_dir()} == {"meta", "blocks"}
    shares = {
        zone: sum(n["partitions"] for n in founder.json("layout", "show")["nodes"] if n["zone"] == zone)
        for zone in ("lyon", "gent", "porto")
    }
    assert set(shares.values()) == {4096}

    # The founder is nothing special afterwards.
    founder.kill()
    newcomer = start_with_token(cluster, "graz", joiners[1].cli("invite").stdout.strip())
    wait_for("the newcomer to join", lambda: newcomer.id in ids(joiners[0]))


def test_a_token_that_is_used_up_or_expired_lets_nobody_in(new_cluster):
    cluster = new_cluster()
    founder = cluster.add("lyon")
    once, brief = (founder.cli("invite", *flags).stdout.strip() for flags in ([], ["--valid-for", "1s"]))
    welcome = start_with_token(cluster, "gent", once)
    wait_for("the first use to work", lambda: welcome.id in ids(founder))
    time.sleep(1)
    for token in (once, brief):
        wait_refused(start_with_token(cluster, "porto", token))
    assert ids(founder) == {founder.id, welcome.id}


def test_an_expelled_node_is_shut_out_and_replaced(new_cluster):
    cluster = new_cluster(partitions=64).form(["lyon", "gent", "porto", "porto"])
    members, (*honest, stolen) = Members(cluster), cluster.nodes
    members.work(cluster.nodes)
    later = cluster.new_bucket()
    honest[0].cli("expel", stolen.id[:8], "--yes")
    wait_for("the others to shut it out", lambda: all(stolen.id not in ids(node) for node in honest))
    for number in range(40):
        cluster.s3().put_object(Bucket=later, Key=f"{number}", Body=b"written after the theft")
    assert [entry for entry in stolen.entries() if entry["bucket"] == later] == []
    s3 = cluster.s3(stolen)
    for restart in (False, True):
        if restart:
            stolen.kill()
            stolen.start()
        assert refusal(lambda: s3.put_object(Bucket=members.bucket, Key="forged", Body=b"x"))[0] == 503
        assert refusal(lambda: s3.list_objects_v2(Bucket=members.bucket))[0] == 503

    honest[1].cli("layout", "apply", "--yes")
    honest[1].cli("wait")
    assert stolen.id not in ids(honest[1])
    members.wait_converged(honest)
    members.check(honest)


def test_strangers_on_the_node_port_change_nothing(cluster, new_cluster):
    members, target = Members(cluster), cluster.nodes[0]
    known = ids(target)

    def pester():
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            for size in (0, 1, 20, 1200, 1452, 60_000) * 100:
                # Noise, and noise behind the header of a QUIC handshake.
                for start in (b"", b"\xc0\x00\x00\x00\x01\x08"):
                    udp.sendto(start + os.urandom(size), (target.host, target.port))
        # A real node of another cluster, which knows where to knock but has no token.
        stranger = new_cluster().add("elsewhere")
        stranger.stop()
        (stranger.dir / "peers").write_text((target.dir / "peers").read_text())
        stranger.start()
        time.sleep(2)
        assert ids(stranger) == {stranger.id}

    members.work(cluster.nodes, meanwhile=pester)
    assert ids(target) == known
    members.check(cluster.nodes)


def test_keys_are_listed_expire_and_are_revoked_everywhere(cluster):
    lyon, gent, porto = cluster.nodes
    expiring, revoked = cluster.new_key("expiring"), cluster.new_key("revoked")

    def works(key):
        s3 = cluster.s3(porto, key)
        try:
            return "Buckets" in s3.list_buckets()
        except s3.exceptions.ClientError as error:
            assert error.response["ResponseMetadata"]["HTTPStatusCode"] == 403
            return False

    assert works(expiring) and works(revoked)
    gent.cli("key", "expire", expiring["access_key_id"], "--in", "1s")
    gent.cli("key", "revoke", revoked["access_key_id"])
    wait_for("both keys to stop working", lambda: not works(expiring) and not works(revoked))
    states = {key["name"]: key["state"] for key in gent.json("key", "list")}
    assert states.items() >= {"tests": "active", "expiring": "expired", "revoked": "revoked"}.items()
    assert revoked["secret_access_key"] not in gent.cli("key", "list", "--json").stdout

    lyon.cli("key", "expire", expiring["access_key_id"], "--never")
    wait_for("the key to work again", lambda: works(expiring))
    assert "key list" in complaint(lyon.cli("key", "revoke", "NOSUCHKEY", check=False))


def test_a_bucket_is_shared_limited_and_shown(cluster, s3, bucket):
    lyon, guest_key = cluster.nodes[0], cluster.new_key("guest")
    guest, guest_id = cluster.s3(key=guest_key), guest_key["access_key_id"]
    s3.put_object(Bucket=bucket, Key="photo", Body=b"12345")
    lyon.cli("bucket", "grant", bucket, "guest", "--read")
    lyon.cli("bucket", "quota", bucket, "--size", "2GB")
    lyon.cli("bucket", "domain", bucket, "Photos.Example.org")
    assert read(guest, bucket, "photo") == b"12345"
    assert refusal(lambda: guest.delete_object(Bucket=bucket, Key="photo"))[0] == 403
    shown = lyon.json("bucket", "show", bucket)
    assert (shown["usage"], shown["quota"]) == ({"bytes": 5, "objects": 1}, {"bytes": 2_000_000_000, "objects": None})
    rights = {"read": True, "write": False, "owner": False}
    assert shown["grants"] == [{"access_key_id": guest_id, "account": "guest"} | rights]
    assert shown["domains"] == ["photos.example.org"]
    assert bucket in lyon.json("key", "show", cluster.key["access_key_id"])["buckets"]

    lyon.cli("bucket", "deny", bucket, guest_id)
    lyon.cli("bucket", "domain", bucket, "photos.example.org", "--remove")
    assert refusal(lambda: guest.get_object(Bucket=bucket, Key="photo"))[0] == 403
    assert [lyon.json("bucket", "show", bucket)[field] for field in ("grants", "domains")] == [[], []]


def test_a_buckets_home_is_the_site_that_it_names_or_was_made_through(cluster):
    lyon, gent, _ = cluster.nodes
    for location, home in {None: "gent", "porto": "porto", "eu-west-1": "gent", "none": None}.items():
        name = f"made-for-{location or 'anywhere'}"
        wish = {"CreateBucketConfiguration": {"LocationConstraint": location}} if location else {}
        cluster.s3(gent).create_bucket(Bucket=name, **wish)
        assert lyon.json("bucket", "show", name)["home"] == home


def test_secrets_are_private_and_never_logged(new_cluster, monkeypatch):
    monkeypatch.setenv("COBBLE_LOG", "trace")
    cluster = new_cluster(partitions=8).form()
    Members(cluster).work(cluster.nodes, steps=2)
    for node in cluster.nodes:
        assert [path.name for path in [node.dir, *node.dir.iterdir()] if path.stat().st_mode & 0o077] == []
    secrets = [cluster.key["secret_access_key"]]
    for node in cluster.nodes:
        secrets += [node.admin_token, (node.dir / "node.key").read_text().strip()]
        secrets += [
            line.split('"')[1]
            for line in (node.dir / "cobble.toml").read_text().splitlines()
            if line.startswith("join")
        ]
    logs = "".join(node.log.read_text() for node in cluster.nodes)
    assert [secret for secret in secrets if secret in logs] == []


@pytest.mark.parametrize(
    ("flags", "advice"),
    [
        ("--zone lyon --capacity lots", "--capacity"),
        ("--zone lyon --capacity 4", "give it a unit"),
        ("--zone a/b --capacity 4TB", "one word"),
        ("--zone lyon --capacity 4TB --join nonsense", "--join"),
        ("--zone lyon --capacity 4TB --advertise example.org", "HOST:PORT"),
        ("--capacity 4TB", "--zone"),
    ],
)
def test_a_bad_init_says_why_and_leaves_nothing(tmp_path, flags, advice):
    assert advice in complaint(cobble("init", "--dir", tmp_path / "node", *flags.split(), check=False))
    assert list(tmp_path.iterdir()) == []


def test_a_node_that_cannot_start_says_what_to_do(new_cluster):
    node = new_cluster().blank("lyon")
    assert "cobble init" in complaint(node.cli("serve", check=False))
    node.init()
    assert "already holds a node" in complaint(node.cli("init", "--zone", "gent", "--capacity", "1GB", check=False))
    assert "cobble serve" in complaint(node.cli("status", check=False))
    with socket.create_server((node.host, node.s3_port)):
        assert "s3_listen" in complaint(node.cli("serve", check=False))
    node.start()
    assert "already runs" in complaint(node.cli("serve", check=False))
    assert "cobble status" in complaint(node.cli("layout", "remove", "0123abcd", check=False))
    node.stop()

    def refuses(name, old, new):
        file = node.dir / name
        intact = file.read_text()
        file.write_text(intact.replace(old, new))
        line = complaint(node.cli("serve", check=False))
        file.write_text(intact)
        return line

    assert "unknown field `capacty`" in refuses("cobble.toml", "capacity =", "capacty =")
    assert re.search(r"disk format 9\d+, and this release reads only", refuses("meta/label.toml", "format = ", "format = 9"))
    assert "belongs to node" in refuses("meta/label.toml", node.id, "0" * 64)
    node.start()
    assert http(f"{node.admin_url}/metrics")[0] == 200


@pytest.mark.parametrize("shell", ["bash", "zsh", "fish"])
def test_completions_know_the_commands(shell):
    assert "accept-loss" in cobble("completions", shell).stdout


def test_settings_in_another_encoding_are_refused_with_their_line(new_cluster):
    node = new_cluster().blank("lyon")
    node.init()
    settings = node.dir / "cobble.toml"
    settings.write_bytes("# Cobble\n# Grenier de Liège\n".encode("cp1252") + settings.read_bytes())
    refused = node.cli("serve", check=False).stderr
    assert "line 2 is not in UTF-8" in refused and "sudo" not in refused
