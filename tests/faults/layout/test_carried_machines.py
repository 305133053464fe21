"""A machine that was carried to another site, before a layout has followed it."""

import os
import time

from support.harness import each, eventually, need, slow
from support.steps import FOUR_SITES, cut_off, failures, run


def carry_to_gent(carried):
    carried.stop()
    settings = carried.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace('zone = "graz"', 'zone = "gent"'))


def cut_gents_line():
    rules = "udp dport {9012, 9032} udp sport {9002, 9022} drop; udp sport {9012, 9032} udp dport {9002, 9022} drop;"
    run("nft", f"table inet site {{ chain cut {{ type filter hook input priority 0; {rules} }}; }}")


def test_no_write_is_acknowledged_by_one_site_alone(new_cluster):
    """graz's machine now stands in gent, and says so. Then gent's line is cut."""
    _, gent, _, carried = new_cluster(zones=FOUR_SITES, delays_ms=(60, 0, 60, 0)).nodes
    carry_to_gent(carried)
    carried.start()
    need(
        eventually(lambda: sum(it["zone"] == "gent" and it["up"] for it in gent.status()["nodes"]) == 2, 60), "the move"
    )
    need(eventually(lambda: not gent.failed_writes(), 60), "uploads to succeed")

    def write(number):
        body, headers = [(b"x", None), (os.urandom(50_000), None), (b"x", {"If-None-Match": "*"})][number % 3]
        return gent.s3("PUT", f"/photos/new{number}", body, headers)

    assert not failures(each(write, range(60)))
    cut_gents_line()
    saved = [reply.status for reply in each(write, range(60, 160), threads=100)].count(200)
    assert not saved, f"{saved} of 100 writes were acknowledged, although no packet left gent"


@slow
def test_nor_before_the_gateway_has_heard_of_the_move(new_cluster):
    """Gent's own node hears nobody while the machine starts there. Then it hears only that machine, amid writes."""
    lyon, gent, _, carried = new_cluster(zones=FOUR_SITES, delays_ms=(60, 0, 60, 0)).nodes

    def write(number):
        time.sleep(number / 100)
        return gent.s3("PUT", f"/photos/new{number}", b"x").status

    with cut_off(gent):
        carry_to_gent(carried)
        carried.start()
        need(eventually(lambda: sum(it["zone"] == "gent" for it in lyon.status()["nodes"]) == 2, 60), "the move")
        cut_gents_line()
    saved = each(write, range(500), threads=500).count(200)
    assert not saved, f"{saved} of 500 writes were acknowledged, although no packet left gent"
