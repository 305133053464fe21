"""What tells an operator that something is wrong: status, doctor, the API, metrics, the webhook and the log."""

import glob
import json
import queue
import re
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from botocore.exceptions import ClientError
from harness import PATIENCE, ROOT, http, wait_for
from members import Members


def first_line(node):
    return node.cli("status").stdout.splitlines()[0]


def findings(node):
    doctor = node.cli("doctor", "--json", check=False)
    found = {finding["name"]: finding for finding in json.loads(doctor.stdout)}
    assert (doctor.returncode == 0) == (found == {})
    return found


def test_status_and_doctor_follow_each_loss(new_cluster):
    cluster = new_cluster(partitions=64).form(["lyon", "gent", "gent", "porto"])
    lyon, gent, other_gent, porto = cluster.nodes
    assert lyon.cli("wait").stdout == "Data is safe, and any one site can be lost right now without harm.\n"
    assert [name for name in findings(lyon) if not name.startswith(("slow_disk", "disk_nearly_full"))] == []

    porto.kill()
    assert lyon.status()["safety"] != "safe", "it said yes because it had not missed porto yet"
    wait_for(
        "porto to be missed",
        lambda: first_line(lyon).endswith("losing another site would stop some requests: porto is away."),
    )
    assert "site_away:porto" in findings(lyon)
    wait_for("the log to say so", lambda: "porto is away" in lyon.log.read_text())
    assert [zone["zone"] for zone in lyon.status()["zones"] if not zone["can_be_lost"]] == ["gent", "lyon"]

    gent.kill()
    wait_for("half of gent to be missed", lambda: "32 of 64 partitions have no quorum" in first_line(lyon))
    assert findings(lyon).keys() >= {"no_quorum", "site_away:porto", f"node_away:{gent.id[:8]}"}

    other_gent.freeze()
    wait_for(
        "lyon to be alone", lambda: first_line(lyon).startswith("Cannot tell whether data is safe: lyon is cut off")
    )
    assert lyon.health() == 503


def test_with_two_sites_away_doctor_names_the_buckets_and_the_audit_log_stays_readable(new_cluster):
    cluster = new_cluster(partitions=64).form(["lyon", "gent", "gent", "porto"])
    lyon, gent, other_gent, porto = cluster.nodes
    cluster.s3(key=cluster.new_key("ada")).create_bucket(Bucket="photos")
    made = wait_for("the outcome", lambda: [it for it in lyon.json("audit")[:1] if it["outcome"] == "done"])[0]
    assert lyon.json("bucket", "list", "--out-of-reach") == []

    porto.kill()
    gent.kill()
    wait_for("half of gent to be missed", lambda: "32 of 64 partitions have no quorum" in first_line(lyon))
    assert "1 bucket of 1 member cannot be listed: photos (ada)." in findings(lyon)["no_quorum"]["advice"]
    listed = wait_for("the list", lambda: lyon.json("bucket", "list", "--out-of-reach"))
    assert [(bucket["name"], bucket["account"]) for bucket in listed] == [("photos", "ada")]
    # It has no copy of the logs that lack a quorum.
    assert made["subject"].split()[0] in other_gent.cli("audit").stdout

    other_gent.kill()
    assert "Two copies of the entries on new accounts are out of reach" in lyon.cli("audit").stderr


def test_doctor_finds_a_wrong_clock_and_a_lost_disk_on_other_nodes(new_cluster):
    cluster = new_cluster(partitions=64).form()
    lyon, gent, porto = cluster.nodes
    (faketime,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    gent.stop()
    gent.start(["env", f"LD_PRELOAD={faketime}", "FAKETIME=-3d", "FAKETIME_DONT_FAKE_MONOTONIC=1"])
    porto.stop()
    with open(porto.dir / "cobble.toml", "a") as settings:
        settings.write('data_disks = ["/dev/null/gone"]\n')
    porto.start()
    cluster.wait_ready()

    expected = {f"wrong_clock:{gent.id[:8]}", f"disk_set_aside:{porto.id[:8]}:/dev/null/gone"}
    found = wait_for("both findings", lambda: (found := findings(lyon)).keys() >= expected and found)
    assert "about 3 days behind" in found[f"wrong_clock:{gent.id[:8]}"]["problem"]
    assert sum(name.startswith("wrong_clock") for name in found) == 1
    Members(cluster).work(cluster.nodes, steps=5)


def test_every_operation_is_described_and_wants_the_token(cluster):
    node, other = cluster.nodes[:2]
    text = http(f"{node.admin_url}/openapi.json")[1]
    description = json.loads(text)
    operations = [(method.upper(), path) for path, methods in description["paths"].items() for method in methods]
    assert {("GET", "/v1/status"), ("POST", "/v1/keys"), ("POST", "/v1/layout/apply")} <= set(operations)
    assert set(re.findall(r'#/components/schemas/([^"]+)', text)) <= description["components"]["schemas"].keys()
    for method, path in operations:
        url = node.admin_url + re.sub(r"\{\w+\}", other.id, path)
        assert [http(url, token, method)[0] for token in (None, other.admin_token)] == [401, 401], path
    status = json.loads(http(f"{node.admin_url}/v1/status", node.admin_token)[1])
    assert status.keys() == description["components"]["schemas"]["Status"]["properties"].keys()


def test_the_alert_rules_name_only_metrics_that_exist(cluster):
    Members(cluster).work(cluster.nodes, steps=2)
    metrics = http(f"{cluster.nodes[0].admin_url}/metrics")[1]
    assert 'cobble_partitions{state="whole"} 4096' in metrics and metrics.endswith("# EOF\n")
    named = set(re.findall(r"cobble_\w+", (ROOT / "packaging/alerts.yml").read_text()))
    assert named - set(re.findall(r"^cobble_\w+", metrics, re.MULTILINE)) == set()


def test_the_log_is_quiet_while_all_is_well(cluster):
    before = [node.log.read_text() for node in cluster.nodes]
    assert not any("ERROR" in log for log in before)
    Members(cluster).work(cluster.nodes)
    assert [node.log.read_text() for node in cluster.nodes] == before


@pytest.fixture
def webhook():
    """Its address, and the messages that it took. It fails the first one, as a chat server may."""
    messages, statuses = queue.Queue(), iter([500])

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            message, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), next(statuses, 204)
            if status == 204:
                messages.put(message)
            self.send_response(status)
            self.send_header("Content-Length", "0")
            self.end_headers()

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/secret-path", messages
        server.shutdown()


def test_the_webhook_hears_when_a_person_is_needed_and_when_it_is_over(new_cluster, webhook):
    url, messages = webhook
    cluster = new_cluster(partitions=64).form()
    lyon, gent, porto = cluster.nodes
    lyon.stop()
    with open(lyon.dir / "cobble.toml", "a") as settings:
        settings.write(f'webhook = "{url}"\nwebhook_delay = "3s"\n')
    gent.stop()
    porto.stop()
    lyon.start()

    alarm = messages.get(timeout=PATIENCE)
    assert [finding["name"] for finding in alarm["findings"]] == ["cut_off:lyon"] and "router" in alarm["text"]
    gent.start()
    porto.start()
    wait_for("the all-clear", lambda: messages.get(timeout=PATIENCE)["findings"] == [])
    assert "cannot call the webhook" in lyon.log.read_text() and "secret-path" not in lyon.log.read_text()


def test_a_webhook_of_the_cluster_is_called_by_whichever_node_is_left_and_stays_secret(new_cluster, webhook):
    url, messages = webhook
    cluster = new_cluster(partitions=64).form()
    *others, last = sorted(cluster.nodes, key=lambda node: node.id)
    shown = others[0].cli("settings", "set", f"webhook={url}", "webhook_delay=3s").stdout
    assert "secret-path" not in shown + last.cli("audit").stdout + last.cli("settings", "show").stdout
    for node in others:
        node.stop()
    assert f"cut_off:{last.zone}" in [finding["name"] for finding in messages.get(timeout=PATIENCE)["findings"]]
    for node in others:
        node.start()
    wait_for("the all-clear", lambda: messages.get(timeout=PATIENCE)["findings"] == [])


def test_a_failed_request_is_in_the_log_of_the_node_that_its_id_names(new_cluster):
    cluster = new_cluster(partitions=64).form()
    (lyon, *others), bucket = cluster.nodes, cluster.new_bucket()
    for node in others:
        node.kill()
    with pytest.raises(ClientError) as caught:
        cluster.s3().get_object(Bucket=bucket, Key="private-name")
    request_id = caught.value.response["ResponseMetadata"]["RequestId"]
    assert request_id.startswith(lyon.id[:8])
    [line] = [line for line in lyon.log.read_text().splitlines() if request_id in line]
    assert "GetObject" in line and "status=503" in line and "no quorum" in line and "private-name" not in line


def test_the_list_of_metrics_is_what_a_node_serves(cluster):
    Members(cluster).work(cluster.nodes, steps=2)
    served = re.findall(r"^# HELP (\w+) (.*?)\.?$", http(f"{cluster.nodes[0].admin_url}/metrics")[1], re.MULTILINE)
    listed = re.findall(r"^\| `(\w+?)(?:_total)?(?:\{.*\})?` \| (.*) \|$", (ROOT / "docs/operators/metrics.md").read_text(), re.MULTILINE)
    assert sorted(listed) == sorted(served)
