"""What the dashboard shows of nodes, room and waits, and each of its actions on the layout, in a real browser."""

import json
import os
import re
import socket

from harness import http, wait_for
from members import Members


def api(node, path):
    return json.loads(http(f"{node.admin_url}/v1/{path}", node.admin_token)[1])


def row(browser, host):
    return next((text for text in browser.texts("#node-list tr") if text.startswith(host)), "")


def invite(browser, cluster, hosts):
    browser.press("Invite nodes")
    commands = browser.confirm("Make a token", uses=str(len(hosts)))
    browser.press("Copy")
    browser.wait_for("dialog", "Copied", "--advertise")
    browser.keep_picture("invite")
    browser.press("Done")
    for host, zone in hosts.items():
        node = cluster.blank(zone)
        node.init("--join", re.search(r"--join (\w+)", commands)[1], settings=f'host_name = "{host}"')
        node.start()
        browser.wait_for("#node-list", host)


def test_a_cluster_is_built_grown_and_shrunk_from_the_dashboard(new_cluster, browser):
    cluster = new_cluster(partitions=64)
    lyon = cluster.add("lyon")
    browser.driver.get(lyon.cli("dashboard").stdout.strip())
    browser.wait_for_answers("No data yet", "Nothing to lose")
    browser.press("Nodes")
    browser.wait_for("#layout", "There is no layout yet", "three sites")
    browser.wait_for("#node-list", socket.gethostname(), lyon.status()["release"])

    invite(browser, cluster, {"attic": "gent", "cellar": "porto"})
    browser.wait_for("#layout", "add 3 nodes")
    browser.press("Review and apply")
    browser.wait_for("dialog", "version 1", "attic", "cellar", "100 GB")

    # What is applied is what was reviewed.
    late = cluster.add("porto")
    browser.press("Apply")
    browser.wait_for("dialog", "The plan has changed")
    [refusal] = browser.driver.get_log("browser")
    assert re.search(r"layout/apply\?shown=.* 409", refusal["message"])
    assert lyon.status()["layout_version"] == 0
    browser.press("Cancel")
    browser.press("Remove", beside=late.id[:8])
    browser.confirm("Remove")
    browser.wait_for("#layout", "add 3 nodes")
    browser.press("Review and apply")
    browser.confirm("Apply")
    browser.wait_for("#layout", "Version 1 is in force, with 3 nodes", "nothing to apply")
    for node in cluster.nodes[:3]:
        node.wait_ready()
    cluster.key = cluster.new_key("tests")
    members = Members(cluster)
    members.work([lyon])

    browser.press("Take back", beside=late.id[:8])
    browser.confirm("Take back")
    invite(browser, cluster, {"shed": "graz"})
    browser.press("Remove", beside="cellar")
    browser.confirm("Remove")
    browser.wait_for("#layout", "add 2 nodes and remove 1 node")
    browser.keep_picture("nodes-with-a-change")
    browser.press("Review and apply")
    browser.wait_for("dialog", "version 2", "% of the replicas", "into graz")
    browser.keep_picture("review")
    members.work([lyon], meanwhile=lambda: browser.confirm("Apply"))
    wait_for("the removed node to be done", lambda: "safe to stop" in row(browser, "cellar"))
    assert {node["id"] for node in lyon.json("layout", "show")["nodes"]} == {
        node.id for node in cluster.nodes if node is not cluster.nodes[2]
    }

    shed = cluster.nodes[-1]
    samples = len(api(lyon, "overview")["history"])
    wait_for("lyon to note whom it sees", lambda: len(api(lyon, "overview")["history"]) > samples)
    shed.kill()
    wait_for("when it was last seen", lambda: re.search(r"out of reach.*\d+ seconds? ago", row(browser, "shed")))
    browser.keep_picture("nodes")
    browser.press("Expel", beside="shed")
    browser.confirm("Expel", typed=shed.id[:8])
    wait_for("it to be gone", lambda: not row(browser, "shed"))
    assert shed.id not in {node["id"] for node in late.status()["nodes"]}
    members.check([lyon, late])
    browser.press("Audit log")
    wait_for("the log", lambda: len([act for act in lyon.json("audit") if act["action"] == "expel node"]) == 1)
    assert browser.driver.get_log("browser") == []


def test_waits_and_room_are_the_whole_clusters_and_outlast_a_restart(new_cluster, browser):
    cluster = new_cluster(partitions=64).form(["lyon", "gent", "porto", "porto"])
    lyon, gent, *porto = cluster.nodes
    bucket, clients = cluster.new_bucket(), [cluster.s3(node) for node in (gent, *porto)]

    def reads():
        """Through all nodes, in every quarter of an hour."""
        day = api(lyon, "trends")["day"]
        return round(sum(sample["reads"]["per_second"] * (sample["time"] % 900 or 900) for sample in day))

    def store_until_it_grows():
        clients[0].put_object(Bucket=bucket, Key=os.urandom(8).hex(), Body=os.urandom(200_000))
        return (api(lyon, "trends")["room"]["growth_per_day"] or 0) > 10**9

    wait_for("growth", store_until_it_grows)
    clients[0].put_object(Bucket=bucket, Key="small", Body=b"x")
    for s3 in clients * 20:
        s3.get_object(Bucket=bucket, Key="small")["Body"].read()
    wait_for("all 60 reads, none of which came through lyon", lambda: reads() == 60)
    room = api(lyon, "trends")["room"]
    assert room["usable"] == lyon.json("layout", "show")["usable_capacity"] >= room["stored"] + room["left"]
    assert room["stored"] > 0 and room["left"] > 0
    assert abs(room["seconds_until_full"] / 86400 * room["growth_per_day"] / room["left"] - 1) < 0.01

    browser.driver.get(lyon.cli("dashboard").stdout.strip())
    browser.wait_for("#room", "left", "of 100 GB", "It is too early to say", "a day, the pace of the last")
    browser.wait_for("#day-waits", "slowest 1%", "minutes ago")
    browser.wait_for("#heard", "All 4 nodes")

    gent.stop()
    wait_for("gent's reads to be missing", lambda: reads() == 40 and api(lyon, "trends")["nodes_heard"] == 3)
    wait_for("gent to be away", lambda: not next(n for n in lyon.status()["nodes"] if n["zone"] == "gent")["up"])
    seen = next(node["last_seen"] for node in lyon.status()["nodes"] if node["zone"] == "gent")
    lyon.stop()
    lyon.start()
    assert seen and f"out of reach, last seen {seen}" in lyon.cli("status").stdout
    gent.start()
    wait_for("them to be back", lambda: reads() == 60)
