"""Sites that have left the layout must not stop the calendar."""

import datetime
import time

import botocore.auth
import pytest
from botocore.awsrequest import AWSRequest
from support.harness import STRANGER, eventually, need, slow, with_control
from support.machine import Machine
from support.steps import doctors_findings, done, kill, put

NOW = botocore.auth.get_current_datetime
SITES = ("lyon", "gent", "porto", "graz", "oslo", "bern")


def shrunk(new_cluster, count):
    cluster = new_cluster(zones=SITES[:count], delays_ms=(0,) * count)
    lyon, retired = cluster.nodes[0], cluster.nodes[3:]
    for node in retired:
        need(lyon.cli("layout", "remove", node.cli("id").strip()), "a removal")
    need(lyon.cli("layout", "apply", "--yes") and lyon.cli("wait"), "the new layout")
    need(eventually(lambda: lyon.cli("status").count("safe to stop") >= len(retired), 90), "the nodes to be done")
    return cluster, retired


@pytest.mark.parametrize("count", [4, 6])
@slow
@with_control
def test_rules_go_on_after_sites_have_retired(new_cluster, monkeypatch, count, control):
    """The sites shrink to three. If they were four, one of the three is then away. In the control the retired ones stay on.
    A rule falls due 25 s later."""
    cluster, retired = shrunk(new_cluster, count)
    lyon = cluster.nodes[0]
    put(lyon, "/photos/old")
    midnight = (int(time.time()) // 86400 + 1) * 86400
    shift = int(midnight + 600 - 25 - time.time())  # Rules wait for ten minutes more.
    kill(*cluster.nodes)
    for node in cluster.nodes:
        Machine(node).shift_clock(shift)
        node.start()
    monkeypatch.setattr(botocore.auth, "get_current_datetime", lambda: NOW() + datetime.timedelta(seconds=shift))
    need(eventually(lambda: lyon.cli("confirm-time", "--yes"), 15), "the calendar to be just after midnight")
    time.sleep(2)
    if not control:
        kill(*retired)
    for node in cluster.nodes[: 3 if count == 6 else 0]:  # One at a time. It only saves the two minutes for which a clock is remembered.
        node.stop()
        node.start()
        need(eventually(lambda: node.s3("GET", "/photos/old").status == 200, 20), "a restart")
    if count == 4:
        kill(cluster.nodes[2])
        for node in cluster.nodes[:2]:
            node.stop()
            node.start()
            need(eventually(lambda: node.s3("GET", "/photos/old").status == 200, 20), "a restart")
    need(time.time() + shift < midnight + 598, "the restarts to be quick")
    time.sleep(midnight + 615 - time.time() - shift)

    date = time.strftime("%Y-%m-%dT00:00:00Z", time.gmtime(midnight))
    rule = f"<Rule><Filter/><Status>Enabled</Status><Expiration><Date>{date}</Date></Expiration></Rule>"
    done(lyon.s3("PUT", "/photos?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()))
    found = {"expired": eventually(lambda: lyon.s3("GET", "/photos/old").status == 404, 8)}
    late = lyon.status()["unproven_seconds"]
    found["confirm-time works"] = bool(lyon.cli("confirm-time", "--yes"))
    assert all(found.values()), f"{found}, late by {late} s. {lyon.headline()} {doctors_findings(lyon)}"


@slow
@with_control
def test_a_url_stays_run_out_after_a_site_has_retired(new_cluster, control):
    """Four sites shrink to three, and porto is away. A blackout lasts a day, and after the next the clocks have lost that day.
    In the control the retired node was also expelled."""
    cluster, (graz,) = shrunk(new_cluster, 4)
    lyon, gent, _ = cluster.nodes[:3]
    need(not control or lyon.cli("expel", graz.cli("id").strip(), "--yes"), "an expulsion")
    put(lyon, "/photos/old")
    request = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}/photos/old")
    botocore.auth.S3SigV4QueryAuth(cluster.key, "s3", "us-east-1", expires=3600).add_auth(request)
    path, machines, answers = request.url.split(str(lyon.port), 1)[1], [Machine(lyon), Machine(gent)], []
    need(lyon.s3("GET", path, key=STRANGER).status == 200, "a URL")
    for shift in (86400, 0):
        kill(*cluster.nodes)
        for node, machine in zip((lyon, gent), machines):
            machine.shift_clock(shift)
            node.start()
        time.sleep(8)
        answers.append(lyon.s3("GET", path, key=STRANGER).status)
    assert answers == [403, 403], answers
