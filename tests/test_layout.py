"""Growing, shrinking and replacing nodes, with the commands that an operator types."""

import os
import re
from concurrent.futures import ThreadPoolExecutor

from harness import ZONES, wait_for


def fill(cluster):
    """Small and large objects, and one that was deleted. Returns a check that all of it reads the same later."""
    bucket, s3 = cluster.new_bucket(), cluster.s3()
    bodies = {f"object-{number}": os.urandom(300_000 if number % 2 else 300) for number in range(40)}
    for key, body in bodies.items():
        s3.put_object(Bucket=bucket, Key=key, Body=body)
    s3.delete_object(Bucket=bucket, Key=bodies.popitem()[0])

    def check(node):
        s3 = cluster.s3(node)
        assert [found["Key"] for found in s3.list_objects_v2(Bucket=bucket)["Contents"]] == sorted(bodies)
        assert all(s3.get_object(Bucket=bucket, Key=key)["Body"].read() == body for key, body in bodies.items())

    return check


def seen_from(witness, node):
    wanted = node.id
    return next(listed for listed in witness.status()["nodes"] if listed["id"] == wanted)


def settle(node, version):
    def is_settled():
        status = node.status()
        return status["layout_version"] == version and status["moving_partitions"] == 0

    wait_for(f"the moves of version {version}", is_settled)


def test_every_node_is_exchanged_and_the_old_ones_end_up_empty(new_cluster):
    cluster = new_cluster(partitions=64).form()
    check, old = fill(cluster), list(cluster.nodes)
    new = [cluster.add(zone) for zone in ZONES]
    for node in old:
        old[0].cli("layout", "remove", node.id)
    transfers = old[0].json("layout", "show")["change"]["transfers"]
    assert {(link["from"], link["to"], link["replicas"]) for link in transfers} == {(zone, zone, 64) for zone in ZONES}
    assert not any(node["safe_to_stop"] for node in old[0].status()["nodes"] if node["in_layout"])

    cluster.apply()
    check(new[0])
    for node in old:
        wait_for("it to be safe to stop", lambda node=node: seen_from(new[0], node)["safe_to_stop"])
        assert node.entries() == []
        assert sum(file.stat().st_blocks * 512 for file in (node.dir / "blocks").rglob("*") if file.is_file()) < 300_000
    for node in [*old, new[1]]:
        node.kill()
    check(new[2])


def test_operators_who_apply_a_new_capacity_at_once_make_one_version(new_cluster):
    cluster = new_cluster(partitions=64).form(ZONES * 2)
    check, grown = fill(cluster), cluster.nodes[0]
    grown.stop()
    settings = grown.dir / "cobble.toml"
    settings.write_text(re.sub(r"(?m)^capacity = .*$", 'capacity = "300GB"', settings.read_text()))
    grown.start()
    for node in cluster.nodes:
        wait_for("the new capacity to be known", lambda node=node: node.json("layout", "show")["change"])

    with ThreadPoolExecutor(len(cluster.nodes)) as operators:
        said = list(operators.map(lambda node: node.cli("layout", "apply", "--yes").stdout, cluster.nodes))
    assert all("version 2 " in line for line in said), said
    settle(grown, 2)
    assert {node["id"]: node["partitions"] for node in grown.json("layout", "show")["nodes"]}[grown.id] == 48
    check(grown)


def test_a_dead_node_is_replaced_by_itself_and_can_be_taken_back(new_cluster):
    cluster = new_cluster(partitions=64, settings='[tuning]\nreplace_node_after = "10s"').form([*ZONES, ZONES[0]])
    check, (dead, witness, *_) = fill(cluster), cluster.nodes
    dead.kill()
    settle(witness, 2)
    assert dead.id not in [node["id"] for node in witness.status()["nodes"]]

    dead.start()
    settle(dead, 2)
    check(dead)
    dead.cli("layout", "restore", dead.id)
    dead.cli("layout", "apply", "--yes")
    settle(dead, 3)
    assert seen_from(dead, dead)["in_layout"]
    cluster.nodes[3].kill()
    check(dead)


def test_two_sites_that_are_gone_for_good_need_an_explicit_command(new_cluster):
    cluster = new_cluster(partitions=64).form()
    check, (survivor, *gone) = fill(cluster), cluster.nodes
    wait_for("the third copies", lambda: sum(entry["blocks_missing"] == 0 for entry in survivor.entries()) == 40)
    wait_for("the deletion", lambda: any(entry["deleted"] for entry in survivor.entries()))
    for node in gone:
        node.kill()
    new = [cluster.add(zone) for zone in ("turin", "oslo")]
    for node in gone:
        survivor.cli("layout", "remove", node.id)
    refusal = survivor.cli("layout", "apply", "--yes", check=False)
    assert refusal.returncode != 0 and "gent, porto" in refusal.stderr

    accept = ["layout", "accept-loss", "--yes"]
    for flag in (["--shut-out", ",".join(node.id for node in gone)], ["--without-majority"]):
        refusal = survivor.cli(*accept, check=False)
        assert refusal.returncode != 0 and flag[0] in refusal.stderr
        accept += flag
    assert "64 partitions" in survivor.cli(*accept).stdout
    settle(new[0], 2)
    survivor.kill()
    check(new[1])


def test_a_newcomer_copies_first_and_goes_on_after_it_was_killed(new_cluster):
    cluster = new_cluster(partitions=64, settings="[tuning]\ncopy_first_from = 0").form()
    check, (first, second, leaver) = fill(cluster), cluster.nodes
    newcomer = cluster.add(leaver.zone)
    first.cli("layout", "remove", leaver.id)
    first.cli("layout", "apply", "--yes")
    wait_for("the first handovers", lambda: first.gauge("planned_moves") < 64)
    newcomer.kill()
    assert first.gauge("partitions_changing_hands") <= 16
    check(first)

    newcomer.start()
    for waiting in [32, 16, 0]:
        wait_for(f"at most {waiting} moves to wait", lambda waiting=waiting: first.gauge("planned_moves") <= waiting)
    wait_for("it to be safe to stop", lambda: seen_from(first, leaver)["safe_to_stop"])
    for node in [leaver, second]:
        node.kill()
    check(newcomer)
