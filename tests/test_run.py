"""`cobble run`: nodes that are made and started by their environment alone, as in containers."""

import os

import pytest
from containers import environment, launch, launch_all
from harness import PATIENCE, ZONES, Cluster, cobble, http, wait_for


@pytest.fixture
def blank(tmp_path):
    cluster = Cluster(tmp_path)
    for zone in ZONES:
        cluster.blank(zone)
    yield cluster
    cluster.close()


@pytest.fixture
def three(blank):
    launch_all(blank)
    blank.key = blank.new_key("me")
    return blank


def test_three_sites_form_a_cluster_and_keep_it_when_they_start_again(three):
    bucket, body = three.new_bucket(), os.urandom(100_000)
    three.s3().put_object(Bucket=bucket, Key="photo", Body=body)
    wait_for("the used token to go", lambda: not (three.dir / "token").exists())
    ids, settings = [node.id for node in three.nodes], three.nodes[1].dir / "cobble.toml"
    for node in three.nodes:
        node.stop()
    settings.write_text(f"# Mine.\nthreads = 2\n{settings.read_text()}")

    launch_all(three, CAPACITY="20GB")
    assert [node.id for node in three.nodes] == ids
    assert three.s3(three.nodes[2]).get_object(Bucket=bucket, Key="photo")["Body"].read() == body
    assert three.nodes[0].status()["layout_version"] == 1
    assert settings.read_text().startswith("# Mine.\nthreads = 2\n") and 'capacity = "20GB"' in settings.read_text()


def test_a_token_moves_a_node_that_is_alone_and_no_other(three):
    gent, stranger, late = three.nodes[1], three.blank("graz"), three.blank("oslo")
    launch(stranger)
    launch(late)
    wait_for("both to listen", lambda: stranger.health() and late.health())
    for node in (gent, late):
        node.stop()
        launch(node, JOIN=stranger.cli("invite").stdout.strip())

    wait_for("the lone node to join", lambda: len(stranger.status()["nodes"]) == 2)
    gent.wait_ready()
    assert {node["zone"] for node in gent.status()["nodes"]} == set(ZONES)
    assert {node["zone"] for node in stranger.status()["nodes"]} == {"graz", "oslo"}


def test_a_token_is_trimmed_is_never_logged_and_is_judged_only_by_a_node_that_needs_it(three):
    lyon, gent, _ = three.nodes
    token, new = lyon.cli("invite").stdout.strip(), three.blank("gent")
    for spoilt in ("", f"{token}!"):
        launch(new, JOIN=spoilt)
        assert new.process.wait(timeout=PATIENCE) == 1 and "not a join token" in new.log.read_text()
    gent.stop()
    launch(gent, JOIN="")
    launch(new, JOIN=f"{token}\n")
    wait_for("the old node to listen", lambda: http(f"{gent.admin_url}/health")[0])
    wait_for("the new node to join", lambda: len(lyon.json("status")["nodes"]) == 4)
    assert token not in new.log.read_text()


@pytest.mark.parametrize(
    "setting, complaint",
    [
        ({"CAPACITY": "lots"}, "--capacity"),
        ({"JOIN": ""}, "--join"),
        ({"FIRST_NODES": 3}, "--join-file"),
        ({"FIRST_NODES": 2, "JOIN_FILE": "token"}, "--first-nodes"),
        ({"JOIN_FILE": "/"}, "cannot read /"),
        ({"JOIN_FILE": os.devnull}, f"correct {os.devnull}"),
    ],
)
def test_a_setting_that_cannot_work_founds_no_cluster(blank, setting, complaint):
    node = blank.nodes[0]
    said = cobble("run", check=False, env=environment(node, **setting))
    assert said.returncode != 0 and complaint in said.stderr
    assert not (node.dir / "cobble.toml").exists()
