"""What happens with nobody on call: which nodes are replaced, and what `status` and the webhook say."""

import json
import os
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

from support.harness import STRANGER, each, eventually, finish, known_issue, need, slow, with_control
from support.machine import restarted_on_a_machine
from support.steps import FOUR_SITES, doctors_findings, failures, kill, move, run


@slow
@with_control
def test_a_site_is_not_called_expendable_while_another_gets_no_full_packets(new_cluster, control):
    """Porto's line drops packets of over 1,300 bytes, as a tunnel or a carrier's NAT that passes no fragments does. If
    `status` then says that any site can be lost, gent is."""
    lyon, gent, porto = new_cluster().nodes
    rules = "".join(f"udp {end} {porto.port + 2} meta length > 1300 drop;" for end in ("sport", "dport"))
    table = f"table inet line {{ chain input {{ type filter hook input priority 0; {'' if control else rules} }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    objects = lyon.store("note", 40, 5000) | lyon.store("photo", 10, 300_000)
    time.sleep(60)
    if (status := lyon.status())["safety"] == "safe":
        kill(gent)
        uploads = failures(each(lambda number: lyon.s3("PUT", f"/photos/new{number}", os.urandom(5000)), range(16)))
        reads = lyon.wrong_reads(objects)
        assert not uploads and not reads, f"{status['summary']} Without gent, failed uploads {uploads}, reads {reads}"


def test_status_names_a_site_that_gets_no_full_packets_in_either_direction(new_cluster):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    for end in ("sport", "dport"):
        rule = f"udp {end} {porto.port + 2} meta length > 1300 drop;"
        run("nft", f"table inet line {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
        assert all(node.status()["safety"] != "safe" for node in (lyon, porto))
        assert eventually(lambda: "Only small packets get through to porto" in lyon.headline(), 60), lyon.headline()
        run("nft", "delete table inet line")
        assert eventually(cluster.is_whole, 60)


@with_control
def test_the_webhook_gives_no_all_clear_while_a_failed_disk_is_only_out_of_sight(new_cluster, control):
    """One of porto's data disks is gone, and the webhook has said so. Then porto drops out, except in the control."""
    cluster, messages = new_cluster(), []
    lyon, _, porto = cluster.nodes

    class Chat(BaseHTTPRequestHandler):
        def do_POST(self):
            messages.append(json.loads(self.rfile.read(int(self.headers["Content-Length"])))["text"])
            self.send_response(204)
            self.end_headers()

    with HTTPServer(("127.0.0.1", 8065), Chat) as chat:
        threading.Thread(target=chat.serve_forever, daemon=True).start()
        lines = {lyon: 'webhook = "http://127.0.0.1:8065"\nwebhook_delay = "5s"', porto: 'data_disks = ["/dev/null/cobble"]'}
        for node, line in lines.items():
            (node.dir / "cobble.toml").write_text(f"{line}\n{(node.dir / 'cobble.toml').read_text()}")
            node.restart()
        need(eventually(lambda: messages and "is set aside" in messages[-1], 60), "a message about the disk")
        if not control:
            kill(porto)
        time.sleep(20)
        chat.shutdown()
    assert "Nothing needs a person" not in messages[-1], messages


def in_layout(node):
    return {it["id"] for it in json.loads(need(node.cli("layout", "show", "--json"), "the layout"))["nodes"]}


@slow
@with_control
def test_a_site_that_returns_within_its_limit_keeps_all_its_nodes(new_cluster, control):
    """porto's two machines are off for longer than a node's limit, and far less than a site's. One then boots half a
    minute before the other. In the control they were off for less than a node's limit."""
    # With a lower limit the nodes look every few seconds. At the default they look once a minute, each in its own time.
    tuning = 'replace_node_after = "200s"\nreplace_site_after = "1h"'
    cluster = new_cluster(zones=("lyon", "gent", "graz", "porto", "porto"), delays_ms=(0,) * 5, tuning=tuning)
    lyon, gent, _, first, second = cluster.nodes
    lyon.store("photo", 20, 100_000)
    for node in (lyon, gent):
        time.sleep(1.5)
        node.restart()
    before = in_layout(lyon)
    kill(first, second)
    time.sleep(20 if control else 230)
    need(in_layout(lyon) == before, "the site to be left alone while it is away")
    first.start()
    time.sleep(30)
    second.start()
    need(eventually(lambda: cluster.is_whole() and lyon.status()["moving_partitions"] == 0, 90), "a whole cluster")
    assert in_layout(lyon) == before, f"a node was replaced, and doctor finds {doctors_findings(lyon)}:\n{lyon.cli('status')}"


@slow
@with_control
def test_a_node_whose_disk_has_hung_for_good_is_replaced(new_cluster, control):
    """The limit for a dead node is cut from days to 10 s. A minute later, losing another site must fail no upload. In the
    control the process dies."""
    cluster = new_cluster(zones=FOUR_SITES, tuning='replace_node_after = "10s"\nreplace_site_after = "10s"')
    lyon, gent, porto, _ = cluster.nodes
    machine = restarted_on_a_machine(porto)
    kill(porto) if control else machine.hang_disk()
    need(not lyon.failed_writes(), "uploads to go on")
    time.sleep(60)
    headline = lyon.headline()
    kill(gent)
    failed = lyon.failed_writes()
    assert not failed, f"without gent, failed writes {failed}; before that: {headline}"


@with_control
def test_a_node_with_a_hung_disk_serves_after_a_change_of_layout_or_says_that_it_cannot(new_cluster, control):
    """The name and keepalived send members to whoever answers /_cobble/health with 200. In the control the disk is well."""
    lyon, _, porto, _ = new_cluster(zones=FOUR_SITES).nodes
    machine = restarted_on_a_machine(porto)
    if not control:
        machine.hang_disk()
    need(not porto.failed_writes(), "uploads through that node before the change")
    need(lyon.cli("layout", "remove", "--zone", "porto") and lyon.cli("layout", "apply", "--yes"), "a new layout")
    need(eventually(lambda: lyon.status()["moving_partitions"] == 0, 120), "the move to end")
    time.sleep(10)
    failed, health = porto.failed_writes(), porto.s3("GET", "/_cobble/health", key=STRANGER).status
    assert not failed or health != 200, f"its health is {health}, and of 100 writes through it failed {failed}"


def test_a_node_that_cannot_save_a_layout_serves_and_says_so(new_cluster):
    lyon, _, porto, _ = new_cluster(zones=FOUR_SITES).nodes
    restarted_on_a_machine(porto).hang_disk()
    need(lyon.cli("layout", "remove", "--zone", "graz") and lyon.cli("layout", "apply", "--yes"), "a new layout")
    time.sleep(20)
    objects = porto.store("note", 30, 1000) | porto.store("photo", 5, 300_000) | lyon.store("film", 5, 300_000)
    assert not porto.wrong_reads(objects)
    health = porto.s3("GET", "/_cobble/health", key=STRANGER).status
    assert health == 200, f"it serves, and its health is {health}"


@slow
@with_control
def test_sites_that_fail_together_are_replaced_with_nobody_on_call(new_cluster, control):
    """Of seven sites, two were named by `layout together`, and both are lost for good. The control loses only one."""
    zones = ("lyon", "gent", "porto", "graz", "oslo", "bern", "cork")
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 7, partitions=35, tuning='replace_site_after = "20s"')
    lyon, *_, bern, cork = cluster.nodes
    need(lyon.cli("layout", "together", "bern", "cork") and lyon.cli("layout", "apply", "--yes"), "a layout")
    need(eventually(lambda: lyon.status().get("moving_partitions") == 0 and cluster.is_whole(), 90), "its moves to end")
    for node in [cork] if control else [bern, cork]:
        node.process.kill()
    need(eventually(lambda: lyon.status().get("safety") == "exposed", 20), "the loss to be noticed, and to stop no request")
    assert eventually(lambda: lyon.status().get("safety") == "safe", 100), f"after five times the limit: {lyon.headline()}"


@slow
@with_control
def test_a_dead_node_is_not_replaced_if_small_objects_would_overfill_the_rest(new_cluster, control):
    """Each site has two nodes, and is over half full of small objects, or in the control of large ones. One node dies."""
    zones, size = ("lyon", "gent", "porto") * 2, 250_000 if control else 16_000
    cluster = new_cluster(zones=zones, delays_ms=(0,) * 6, capacity="60MB", tuning='replace_node_after = "10s"')
    lyon, *_, second = cluster.nodes
    lyon.store("photo", 72_000_000 // size, size)
    need(eventually(cluster.is_whole, 60), "a whole cluster")
    kill(second)
    time.sleep(60)
    assert "is full" not in lyon.headline(), f"{len(in_layout(lyon))} of 6 nodes are left: {lyon.headline()}"


@slow
@with_control
def test_a_bucket_can_move_after_a_node_died_while_deleting_it(new_cluster, control):
    """Deletions of empty buckets are at different steps when their node dies. Those buckets that are left go back into
    use. In the control the node lives, and the deleted buckets are made again."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    lyon, gent, _ = cluster.nodes
    buckets = [f"bucket{number}" for number in range(20)]
    need(set(each(lambda bucket: lyon.s3("PUT", f"/{bucket}").status, buckets)) == {200}, "its buckets")
    deletions = [(lyon.begin("DELETE", f"/{bucket}", 0), time.sleep(0.1))[0] for bucket in buckets]
    if not control:
        lyon.process.kill()
        lyon.process.wait()
        lyon.start()
    each(lambda deletion: finish(deletion, b""), deletions)
    need(eventually(cluster.is_whole, 60), "lyon to restart")

    def use(bucket):
        return gent.s3("PUT", f"/{bucket}").status == gent.s3("PUT", f"/{bucket}/photo", b"x").status == 200

    need(all(each(use, buckets)), "the buckets to take uploads")

    def all_have_begun():
        buckets[:] = [bucket for bucket in buckets if not move(gent, 2, bucket)]
        return not buckets

    assert eventually(all_have_begun, 75), f"`bucket move` is still refused after 75 s for {buckets}"
