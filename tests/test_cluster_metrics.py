"""One node serves the metrics of all, to a token that can do nothing else, and a real Prometheus reads them."""

import json
import os
import re
import subprocess
import time
from urllib.parse import urlencode

import pytest
from harness import ROOT, conda_program, http, private_address, wait_for
from members import Members
from test_mixed_releases import previous_release, upgrade

DASHBOARD = (ROOT / "packaging/grafana.json").read_text()


def token_of(node):
    return node.cli("metrics-token").stdout.strip()


def scrape(node):
    began = time.monotonic()
    status, page = http(f"{node.admin_url}/metrics/cluster", token_of(node))
    assert status == 200 and page.endswith("# EOF\n")
    assert time.monotonic() - began < 10, "Prometheus would have given up"
    return page


def values(page, name):
    """By the node and its site."""
    found = re.findall(rf'^cobble_{name}\{{node="(\w+)",site="(\w+)".*\}} (\S+)$', page, re.MULTILINE)
    return {(node, site): float(value) for node, site, value in found}


def label(node):
    return node.id[:8], node.zone


def names(page):
    return set(re.findall(r"^cobble_\w+", page, re.MULTILINE))


def test_its_token_opens_nothing_else_and_no_other_token_opens_it(cluster):
    node, other = cluster.nodes[:2]
    token = token_of(node)
    assert [http(f"{node.admin_url}/metrics/cluster", it)[0] for it in (None, token_of(other), token)] == [
        401,
        401,
        200,
    ]
    for path, methods in json.loads(http(f"{node.admin_url}/openapi.json")[1])["paths"].items():
        for method in methods:
            assert http(node.admin_url + re.sub(r"\{\w+\}", "x", path), token, method.upper())[0] == 401, path


def test_it_has_each_nodes_own_numbers_and_every_metric_that_the_dashboard_names(cluster, bucket):
    lyon, gent, porto = cluster.nodes
    for _ in range(3):
        cluster.s3(porto).get_bucket_location(Bucket=bucket)
    counted = re.compile(
        r'requests_total\{node="(\w+)",site="(\w+)",operation="GetBucketLocation",status="200"\} (\d+)'
    )
    page = wait_for("a new scrape", lambda: (page := scrape(gent)) and counted.search(page) and page)
    assert counted.findall(page) == [(*label(porto), "3")]
    assert values(page, "node_up") == dict.fromkeys(map(label, cluster.nodes), 1)
    assert names(page) >= names(http(f"{lyon.admin_url}/metrics")[1]) | set(re.findall(r"cobble_\w+", DASHBOARD))
    series = [line.rsplit(" ", 1)[0] for line in page.splitlines() if not line.startswith("#")]
    assert len(series) == len(set(series)) and all("{node=" in it and ",site=" in it for it in series)


def test_a_node_or_a_site_that_does_not_answer_is_down_and_the_rest_is_served(new_cluster):
    cluster = new_cluster(partitions=64).form(["lyon", "lyon", "gent", "gent", "porto", "porto"])
    lyon = cluster.nodes[0]
    assert "Inquiry" not in http(f"{cluster.nodes[2].admin_url}/metrics/line")[1], "nobody has asked yet"
    # Of gent, the one that would be asked first.
    away = [cluster.nodes[1], min(cluster.nodes[2:4], key=lambda node: node.id), *cluster.nodes[4:]]
    expected = {label(node): node not in away for node in cluster.nodes}
    for node in away:
        node.freeze()
    page = scrape(lyon)
    assert values(page, "node_up") == expected
    assert values(page, "entries").keys() == {it for it, is_up in expected.items() if is_up}
    assert values(page, "safe") == {label(lyon): 0}
    for node in away:
        node.thaw()
    wait_for("all to be up", lambda: all(values(scrape(lyon), "node_up").values()))


@pytest.mark.skipif("COBBLE_PREVIOUS" not in os.environ, reason="it needs the program of the last release")
def test_a_node_of_the_last_release_is_not_called_down_and_is_named_as_keeping_no_log(new_cluster):
    cluster = previous_release(new_cluster)
    lyon, gent, porto = cluster.nodes
    for node in (lyon, gent):
        upgrade(cluster, node)
    page = wait_for("both", lambda: len(values(page := scrape(lyon), "entries")) == 2 and page)
    assert values(page, "node_up") == dict.fromkeys(map(label, cluster.nodes), 1)
    bucket = cluster.new_bucket()
    cluster.s3(gent).put_object(Bucket=bucket, Key="new", Body=b"x")
    for command, shown in [(("changes", bucket), f"{bucket}/new"), (("account", "usage"), "1 B and 1 object")]:
        done = lyon.cli(*command)
        assert shown in done.stdout and f"keeps no record: {porto.id[:8]} in porto" in done.stderr


def test_prometheus_scrapes_by_the_guides_recipe_and_answers_every_query_of_the_dashboard(cluster, tmp_path):
    node, address = cluster.nodes[0], f"{private_address()}:19090"
    (tmp_path / "cobble.token").write_text(node.cli("metrics-token").stdout)
    recipe = re.search(r"```yaml\n(.*?)```", (ROOT / "docs/operators/watching.md").read_text(), re.DOTALL)[1]
    here = {
        "/etc/prometheus": str(tmp_path),
        "/usr/share/doc/cobble": str(ROOT / "packaging"),
        "localhost:9001": node.admin_url.removeprefix("http://"),
        "interval: 1m": "interval: 6s",
    }
    (tmp_path / "prometheus.yml").write_text(re.sub("|".join(here), lambda it: here[it[0]], recipe))
    Members(cluster).work(cluster.nodes, steps=5)

    def ask(path, **query):
        status, text = http(f"http://{address}/api/v1/{path}?{urlencode(query)}")
        assert status in (None, 200, 503), text
        return json.loads(text)["data"] if status == 200 else {}

    with subprocess.Popen([conda_program("prometheus"), f"--web.listen-address={address}"], cwd=tmp_path) as prometheus:
        try:
            wait_for("two scrapes", lambda: ask("query", query="count_over_time(cobble_safe[1m]) > 1").get("result"))
            assert [(it["health"], it["lastError"]) for it in ask("targets")["activeTargets"]] == [("up", "")]
            assert ask("rules")["groups"][0]["name"] == "cobble"
            instances = {it["metric"]["instance"] for it in ask("query", query="cobble_node_up")["result"]}
            assert instances == {node.id[:8] for node in cluster.nodes}
            for panel in json.loads(DASHBOARD)["panels"]:
                for query in (target["expr"].replace("$site", ".*") for target in panel["targets"]):
                    wait_for(query, lambda query=query: ask("query", query=query)["result"], patience=30)
        finally:
            prometheus.kill()
