"""A machine that was carried to another site, before a layout has followed it."""

import os

from harness import each, eventually, need
from steps import FOUR_SITES, failures, run


def test_no_write_is_acknowledged_by_one_site_alone(new_cluster):
    """graz's machine now stands in gent, and says so. Then gent's line is cut."""
    _, gent, _, carried = new_cluster(zones=FOUR_SITES, delays_ms=(60, 0, 60, 0)).nodes
    carried.stop()
    settings = carried.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace('zone = "graz"', 'zone = "gent"'))
    carried.start()
    need(
        eventually(lambda: sum(it["zone"] == "gent" and it["up"] for it in gent.status()["nodes"]) == 2, 60), "the move"
    )
    need(eventually(lambda: not gent.failed_writes(), 60), "uploads to succeed")

    def write(number):
        body, headers = [(b"x", None), (os.urandom(50_000), None), (b"x", {"If-None-Match": "*"})][number % 3]
        return gent.s3("PUT", f"/photos/new{number}", body, headers)

    assert not failures(each(write, range(60)))
    rules = "udp dport {9012, 9032} udp sport {9002, 9022} drop; udp sport {9012, 9032} udp dport {9002, 9022} drop;"
    run("nft", f"table inet line {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")
    saved = [reply.status for reply in each(write, range(60, 160), threads=100)].count(200)
    assert not saved, f"{saved} of 100 writes were acknowledged, although no packet left gent"
