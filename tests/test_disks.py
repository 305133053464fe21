"""`cobble disk`, on a node that keeps running."""

import os
import shutil
import tomllib

import pytest
from harness import wait_for


@pytest.fixture
def filled(new_cluster):
    """A node that holds some blocks, and a check that it holds them all."""
    cluster = new_cluster(partitions=16).form()
    node, bucket = cluster.nodes[0], cluster.new_bucket()
    bodies = {f"photo-{number}": os.urandom(300_000) for number in range(24)}
    for key, body in bodies.items():
        cluster.s3().put_object(Bucket=bucket, Key=key, Body=body)
    has_all = lambda: [entry["blocks_missing"] for entry in node.entries()] == [0] * len(bodies)
    wait_for("every block", has_all)

    def check():
        wait_for("every block", has_all)
        assert all(cluster.s3().get_object(Bucket=bucket, Key=key)["Body"].read() == bodies[key] for key in bodies)

    return node, check


def settings(node):
    return tomllib.loads((node.dir / "cobble.toml").read_text())


def listed(node):
    return [(disk["path"], disk["state"], disk["used"]) for disk in node.json("disk", "list")]


def test_blocks_go_to_a_new_disk_and_back_with_no_restart(filled, tmp_path):
    node, check = filled
    [(own, _, used)] = listed(node)
    node.cli("disk", "add", tmp_path, "--capacity", "200GB")
    assert (settings(node)["data_disks"], settings(node)["capacity"]) == ([str(tmp_path)], "200.0 GB")
    assert "# This node's settings" in (node.dir / "cobble.toml").read_text()
    resized = node.json("layout", "show")["change"]["resized"]
    assert [it["capacity"] for it in resized] == [200_000_000_000]

    assert "takes no more blocks" in node.cli("disk", "drain", own).stdout
    drained = [(own, "drained", 0), (str(tmp_path), "in_use", used)]
    assert listed(node) == drained
    node.kill()
    node.start()
    node.wait_ready()
    wait_for("the drain to be remembered", lambda: listed(node) == drained)
    check()

    assert "no room" in node.cli("disk", "drain", tmp_path, check=False).stderr
    node.cli("disk", "add", own)
    assert "can be taken out" in node.cli("disk", "drain", tmp_path).stdout
    assert listed(node) == [(own, "in_use", used)] and settings(node)["data_disks"] == []
    check()


def test_a_disk_that_is_let_go_by_force_is_refilled_from_other_sites(filled, tmp_path):
    node, check = filled
    (disk := tmp_path / "disk").mkdir()
    node.cli("disk", "add", disk)
    node.cli("disk", "drain", node.dir / "blocks")
    node.cli("disk", "add", node.dir / "blocks")
    node.cli("disk", "drain", disk, "--force")
    assert list(disk.glob("*.pack"))
    shutil.rmtree(disk, ignore_errors=True)
    check()


def test_a_wrong_folder_is_refused_and_changes_nothing(new_cluster, tmp_path):
    node, other, _ = new_cluster(partitions=16).form().nodes
    (tmp_path / "index").write_text("the operator's own")
    (empty := tmp_path / "empty").mkdir()
    for words, why in [
        (("add", tmp_path / "absent"), "is no folder"),
        (("add", tmp_path), "holds other files"),
        (("add", node.dir / "meta"), "already uses"),
        (("add", other.dir / "blocks"), "a running node"),
        (("add", empty, "--capacity", "8"), "give it a unit"),
        (("drain", empty), "not a disk of this node"),
        (("drain", node.dir / "blocks"), "no room"),
        (("drain", node.dir / "blocks", "--force"), "its own folder"),
    ]:
        done = node.cli("disk", *words, check=False)
        assert done.returncode == 1 and why in done.stderr, (words, done.stderr)
    assert not settings(node).get("data_disks") and [state for _, state, _ in listed(node)] == ["in_use"]
    assert sorted(path.name for path in tmp_path.rglob("*")) == ["empty", "index"]
