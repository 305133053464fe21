"""Follows docs/operators/one-name.md, and checks what it promises of the name, the ports and the keys."""

import re
import signal

import pytest
from harness import wait_for
from internet import ADDRESSES, GUIDE, HOME, NEEDS_ROOT, SHARED

pytestmark = NEEDS_ROOT

OTHERS = {"gent", "porto"}
STATUS = "curl -s -o /dev/null -w '%{http_code} %{redirect_url}' --max-time 10"


@pytest.fixture(scope="module")
def internet(internet):
    """The last two tests leave Lyon the worse."""
    internet.start("--round-trip-ms", 40, "--loss-percent", 0)
    assert internet.follow_guide() == len(re.findall(r"^\w+\$ ", GUIDE, re.MULTILINE))
    internet["member"].run("restic init; head -c 200000 /dev/urandom > photo")
    return internet


@pytest.fixture(scope="module")
def visit(internet):
    return internet.browser()


def use_every_tool(member):
    member.run(
        "aws s3 cp photo s3://ada-site/photo; rclone copyto cobble:ada-site/photo copy; cmp photo copy; rm copy\n"
        "restic backup photo"
    )


def test_the_guide_ends_with_https_under_every_name(internet, visit):
    member = internet["member"]
    use_every_tool(member)
    for url in ("s3.example.org/ada-site/index.html", "ada-site.s3.example.org/index.html", "ada-site.web.example.org"):
        assert member.out(f"curl -s https://{url}").endswith("Hello"), url
    for host in ("www.ada.example", "ada-site.web.example.org"):
        page = visit(f"http://{host}/?from=here")
        assert (page["title"], page["url"], page["protocol"]) == ("Ada", f"https://{host}/?from=here", "h2")
    assert visit("https://ada-site.s3.example.org/index.html")["protocol"] == "http/1.1"
    assert member.out(f"{STATUS} https://ada-site.web.example.org -H 'Host: s3.example.org'") == "421"
    assert internet.orders() == 2
    assert internet["porto"].findings() == set()


def test_a_gallery_of_small_and_large_pictures_comes_whole_over_many_streams(internet):
    member, site = internet["member"], "https://ada-site.web.example.org"
    member.run(
        "mkdir gallery; head -c 26000 /dev/urandom > gallery/small; head -c 700000 /dev/urandom > gallery/large\n"
        "aws s3 sync gallery s3://ada-site --acl public-read"
    )
    fetch = f"curl -sZ --parallel-max 100 -w '%{{http_code}} %{{num_connects}},' '{site}/{{large,small}}?[1-45]'"
    assert sorted(member.out(f"{fetch} -o 'gallery/#1-#2'").split(",")[:-1]) == ["200 0"] * 89 + ["200 1"]
    member.run("for copy in gallery/*-*; do cmp $copy ${copy%-*}; done; rm -r gallery")


def test_presigned_pictures_share_one_connection_at_a_websites_name(internet):
    member = internet["member"]
    member.run("aws s3 mb s3://ada-private; aws s3 cp photo s3://ada-private")
    (member.home / "virtual").write_text("[default]\ns3 =\n  addressing_style = virtual\n")
    presign = "AWS_CONFIG_FILE=virtual aws s3 presign s3://ada-private/photo --endpoint-url https://web.example.org"
    url = member.out(presign)
    copies = " ".join(f"'{url}' -o signed-{number}" for number in range(40))
    answers = member.out(f"curl -sZ -w '%{{http_code}} %{{http_version}} %{{num_connects}},' {copies}")
    assert sorted(answers.split(",")[:-1]) == ["200 2 0"] * 39 + ["200 2 1"]
    member.run("for copy in signed-*; do cmp $copy photo; done")


def test_a_buckets_names_lead_to_its_home_and_the_plain_name_to_two_sites(internet):
    member = internet["member"]
    member.run("aws s3api create-bucket --bucket far --create-bucket-configuration LocationConstraint=porto")
    for host, home in {"far.s3.example.org": "porto", "ada-site.s3.example.org": "lyon"}.items():
        wait_for(f"{host} to lead to {home}", lambda: member.look_up(host) == {ADDRESSES[home]})
    for _ in range(10):
        website = member.look_up("far.web.example.org", ADDRESSES["gent"])
        assert len(website) == 2 and ADDRESSES["porto"] in website
    for server in ADDRESSES.values():
        wait_for("an answer over TCP", lambda: len(member.look_up("+tcp s3.example.org", server)) == 2)
        assert "REFUSED" in member.out(f"dig @{server} www.ada.example")


def test_connections_are_spread_behind_the_router(internet):
    def served():
        name = 'cobble_s3_requests_total{operation="Website",status="200"}'
        return [internet[node].metrics().get(name, 0) for node in ("lyon", "lyon2", "lyon3")]

    before = served()
    internet["member"].run(
        f"for n in $(seq 45); do curl -sf --resolve www.ada.example:443:{ADDRESSES['lyon']} https://www.ada.example & done; wait"
    )
    shares = [now - then for now, then in zip(served(), before)]
    assert sum(shares) == 45 and min(shares) >= 5, shares
    forged = r"printf '\0%032dGET /_cobble/health HTTP/1.0\r\n\r\n' 0 | curl -s --max-time 5 telnet://10.2.0.1:9000"
    assert "serving" not in internet["member"].out(forged)


def test_nobody_is_shown_a_private_key(internet):
    member, gent = internet["member"], internet["gent"]
    gent.run("cobble certificate list --json | grep www.ada.example")
    commands = ("certificate list", "settings show", "name", "status", "doctor", "bucket show ada-site")
    shown = [gent.out(f"cobble {command} --json") for command in commands] + [gent.out("cobble inspect entries")]
    shown += [gent.out("curl -s http://127.0.0.1:9001/metrics")] + [(node.home / "log").read_text() for node in internet.nodes()]
    for path in ("acme/wildcard", "acme/account", "ada-site/../acme/account", ".well-known/acme-challenge/../../acme/account"):
        shown += [member.out(f"curl -s --path-as-is https://{host}/{path}") for host in ("s3.example.org", "www.ada.example")]
    shown += [member.out(f"dig +short {kind} _acme-challenge.s3.example.org") for kind in ("TXT", "ANY")]
    assert not [text for text in shown if "PRIVATE KEY" in text or "key_pkcs8" in text]


def test_a_home_that_gets_a_new_address_is_followed_and_its_stale_glue_is_reported(internet):
    old, new = ADDRESSES["lyon"], "10.1.0.77"
    internet.move_lyon(old, new)
    try:
        internet.wait_until_it_leads(HOME, {new})
        use_every_tool(internet["member"])
        assert internet["gent"].findings() == {"wrong_delegation:lyon.ns.example.org"}
        assert internet["gent"].metrics()["cobble_delegation_problems"] == 1
    finally:
        internet.move_lyon(new, old)
    internet.wait_until_it_leads(HOME, {"lyon"})


def test_the_forwarded_ports_outlive_two_nodes(internet):
    member, home = internet["member"], [internet[name] for name in ("lyon", "lyon2", "lyon3")]
    at_lyon = f"curl -s --max-time 3 --resolve www.ada.example:443:{ADDRESSES['lyon']} https://www.ada.example"
    # One hangs and one loses power. Objects stay in reach, since their other replicas are at the other sites.
    for fail in (lambda node: node.node.send_signal(signal.SIGSTOP), lambda node: node.power_off()):
        holder = wait_for("one holder", lambda: [node for node in home if SHARED in node.out("ip address")])[0]
        fail(holder)
        home.remove(holder)
        wait_for("another node to serve", lambda: all(member.out(at_lyon).endswith("Hello") for _ in range(5)))
        wait_for("another node to answer queries", lambda: member.look_up(HOME, ADDRESSES["lyon"]))


def test_a_site_whose_line_is_choked_is_left(internet):
    member = internet["member"]
    member.run("head -c 20000000 /dev/urandom | aws s3 cp - s3://ada-site/film --acl public-read")
    internet.wait_until_it_leads(HOME, {"lyon"})
    internet.fault("choke 0 2 2")
    for _ in range(8):
        member.start(f"curl -s -o /dev/null --resolve {HOME}:443:{ADDRESSES['lyon']} https://{HOME}/ada-site/film")
    internet.wait_until_it_leads(HOME, OTHERS)
    use_every_tool(member)
