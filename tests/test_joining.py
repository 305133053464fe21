"""A join that fails says why, in the log and in `status`, and the same folder takes a new token."""

import time

from harness import private_address, wait_for
from members import Members


def start_with(cluster, zone, *flags):
    node = cluster.blank(zone)
    node.init(*flags, settings='[tuning]\ncollection_delay = "2h"')
    node.start()
    return node


def says(node, *words):
    problem = wait_for("a reason", lambda: node.status()["join_problem"])
    status, doctor = node.cli("status").stdout, node.cli("doctor", check=False).stdout
    assert status.startswith("This node has not joined its cluster.")
    for text in (problem, status, doctor, node.log.read_text()):
        assert all(word in text for word in words), text


def has_joined(node, other):
    wait_for("each to list the other", lambda: other.id in node.cli("status", "--json", check=False).stdout)
    assert node.id in {listed["id"] for listed in other.status()["nodes"]}
    assert node.status()["join_problem"] is None
    assert 'collection_delay = "2h"' in (node.dir / "cobble.toml").read_text()


def invite(node, *flags):
    return node.cli("invite", *flags).stdout.strip()


def test_each_way_to_fail_is_named_and_mended_in_the_same_folder(new_cluster):
    cluster = new_cluster(partitions=64)
    lyon = cluster.add("lyon")
    once, brief = invite(lyon), invite(lyon, "--valid-for", "1s")
    gent = start_with(cluster, "gent", "--join", once)
    has_joined(gent, lyon)

    # While it runs.
    porto = start_with(cluster, "porto", "--join", once)
    says(porto, "used up", "cobble join")
    identity = porto.id
    time.sleep(1)
    refused = porto.cli("join", brief, check=False)
    assert refused.returncode == 1 and "expired" in refused.stderr
    porto.cli("join", invite(gent), check=False)
    has_joined(porto, lyon)
    assert porto.id == identity

    # While it is stopped, by the command that made it. Nothing answers at the address in its first token.
    from_gent = invite(gent)
    gent.stop()
    graz = start_with(cluster, "graz", "--join", from_gent)
    says(graz, "does not answer", f"{gent.host}:{gent.port}", "advertise")
    graz.stop()
    settings = (graz.dir / "cobble.toml").read_text()
    graz.init("--join", invite(lyon), capacity="200GB")
    assert len((graz.dir / "cobble.toml").read_text().split()) == len(settings.split())
    graz.start()
    has_joined(graz, lyon)
    gent.start()

    misspelt = start_with(cluster, "Lyon", "--join", invite(lyon))
    says(misspelt, "there is a site lyon")
    file = misspelt.dir / "cobble.toml"
    file.write_text(file.read_text().replace('"Lyon"', '"lyon"'))
    has_joined(misspelt, lyon)

    # Whoever forgets --join has founded a cluster of one, with another number of partitions.
    forgetful = start_with(cluster, "bern")
    forgetful.cli("join", invite(lyon), check=False)
    has_joined(forgetful, lyon)

    wait_for("all to know all", lambda: all(len(node.status()["nodes"]) == 6 for node in cluster.nodes))
    cluster.apply()
    cluster.key = cluster.new_key("tests")
    members = Members(cluster)
    members.work(cluster.nodes)
    members.check(cluster.nodes)


def test_a_node_that_is_in_a_cluster_takes_no_token(new_cluster):
    token, node = invite(new_cluster().add("elsewhere")), new_cluster(partitions=64).form().nodes[1]
    file = node.dir / "cobble.toml"
    before = file.read_text()
    for step in (lambda: None, node.stop, node.wipe):
        step()
        for command in (["join", token], ["init", "--zone", "gent", "--capacity", "1GB", "--join", token]):
            refused = node.cli(*command, check=False)
            assert refused.returncode == 1 and "is in a cluster" in refused.stderr
    assert file.read_text() == before


def test_nodes_that_all_have_new_addresses_find_each_other_by_a_token(new_cluster):
    cluster = new_cluster(partitions=16).form()
    lyon, *others = cluster.nodes
    members = Members(cluster)
    members.work(cluster.nodes)
    for node in cluster.nodes:
        node.stop()
    host = private_address()
    for node in cluster.nodes:
        file = node.dir / "cobble.toml"
        file.write_text(file.read_text().replace(node.host, host))
        node.s3_url, node.admin_url = (url.replace(node.host, host) for url in (node.s3_url, node.admin_url))
        node.host = host
        node.start()
    token = invite(lyon)
    assert [node.status()["safety"] for node in cluster.nodes] == ["cut_off"] * 3
    assert "its own" in lyon.cli("join", token, check=False).stderr
    for node in others:
        node.cli("join", token)
    wait_for("all to hear all", lambda: all(node.status()["safety"] == "safe" for node in cluster.nodes))
    members.check(cluster.nodes)
