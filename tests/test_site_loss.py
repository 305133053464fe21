"""Real tools, which know only the cluster's name, lose their site in the middle of their transfers.

`site_loss.py` times the same, also with the default timeouts that are too long for a test.
"""

import pytest
from harness import wait_for
from internet import ADDRESSES, HOME, NEEDS_ROOT, guide_blocks
from site_loss import FAULTS, WEBSITE, Transfers, browser_at_lyon, shorten_timeouts

pytestmark = NEEDS_ROOT

OTHERS = {"gent", "porto"}
AT_LYON = f"--resolve {HOME}:443:{ADDRESSES['lyon']} https://{HOME}/ada-site/index.html"
# A transfer can take less time than another tool needs to start. So until all are under way, only 9 MB pass in each
# direction, and then a trickle. Each transfer has 12. Small packets pass, so the last tool can still connect.
TRICKLE = "quota over 9000000 bytes meta length > 1000 limit rate over 20 kbytes/second burst 70 kbytes drop"
BRAKE = f"""
table ip brake {{
  chain down {{ type filter hook input priority 0; tcp sport 443 {TRICKLE}; }}
  chain up {{ type filter hook output priority 0; tcp dport 443 {TRICKLE}; }}
}}
"""


@pytest.fixture(scope="module")
def internet(internet):
    """The last test leaves it without Lyon."""
    internet.start("--round-trip-ms", 40, "--mbit", 40).follow_guide()
    return internet


def start_transfers(internet, member):
    member.run("restic init")
    transfers = Transfers(member, megabytes=12)
    internet.wait_until_it_leads(HOME, {"lyon"})
    member.run("nft -f -", input=BRAKE)
    transfers.start()
    transfers.wait_until_under_way()
    member.run("nft delete table ip brake")
    return transfers


def test_a_site_that_is_cut_off_from_the_others_refuses_and_default_settings_suffice(internet):
    member, visitor = internet["member"], internet["visitor"]
    (visitor.home / "haproxy.cfg").write_text(guide_blocks("haproxy")[0])
    visitor.start("haproxy -db -f haproxy.cfg")
    through_proxy = "curl -s --max-time 5 http://127.0.0.1:8443/_cobble/health"
    wait_for("the proxy to lead to lyon", lambda: visitor.out(through_proxy) == "serving in lyon")
    transfers = start_transfers(internet, member)

    internet.isolate_lyon()
    try:
        internet.wait_until_it_leads(HOME, OTHERS)
        assert visitor.look_up(HOME, ADDRESSES["lyon"]) == {ADDRESSES[site] for site in OTHERS}
        for method in ("--include", "--head"):
            refusal = visitor.out(f"curl -s {method} {AT_LYON}")
            assert refusal.startswith("HTTP/1.1 503") and "connection: close" in refusal
        wait_for("the proxy to lead to gent", lambda: visitor.out(through_proxy) == "serving in gent")
        transfers.finish()
    finally:
        internet.isolate_lyon(False)


def test_transfers_outlive_a_site_that_falls_silent_with_the_settings_of_the_members_guide(internet):
    member = internet["other-member"]
    shorten_timeouts(member)
    internet.wait_until_it_leads(HOME, {"lyon"})
    visit = browser_at_lyon(internet)
    transfers = start_transfers(internet, member)

    FAULTS["cut"](internet)
    for host in (HOME, "s3.example.org", "ada-site.s3.example.org", "ada-site.web.example.org"):
        internet.wait_until_it_leads(host, OTHERS)
    wait_for("the website", lambda: visit(WEBSITE)["title"] == "Ada")
    transfers.finish()
