"""A link that was made before format 9, which records no maker."""

import os

import pytest
from support.harness import eventually, known_issue, need, slow, with_control
from support.iam_calls import call, key_in
from support.steps import change_setting, put


@slow
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@known_issue(663, "its link gets 200")
@with_control
def test_a_link_from_an_older_format_ends_with_its_key(new_cluster, monkeypatch, control):
    """The last release makes it while it is held to format 8, or in the control to its own."""
    held = f"newest_format = {9 if control else 8}"
    with monkeypatch.context() as older:
        older.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster(tuning=held)
        lyon = cluster.nodes[0]
        put(lyon, "/photos/diary")
        link = key_in(call(lyon, cluster.key, "CreateLink", Bucket="photos", Path="", Seconds=86400))
        for node in cluster.nodes:
            change_setting(node, held, "")
            node.restart()
        need(eventually(lambda: lyon.cli("upgrade", "finish", "--yes"), 60), "the upgrade to format 9 to end")
        need(eventually(lambda: all(node.status().get("format") == 9 for node in cluster.nodes), 60), "format 9")
    for node in cluster.nodes:
        node.restart()
    need(lyon.s3("GET", "/photos/diary", key=link).status == 200, "the link to outlast the upgrade")
    need(lyon.cli("key", "revoke", cluster.key.access_key), "a revocation")
    status = lyon.s3("GET", "/photos/diary", key=link).status
    assert status == 403, f"after the key's revocation, its link gets {status}"
