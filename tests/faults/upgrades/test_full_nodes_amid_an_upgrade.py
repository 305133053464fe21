"""Deletions through a gateway of the last release, beside two full nodes that have been upgraded."""

import os
import shutil
import time
from contextlib import suppress

import pytest
from support.harness import each, known_issue, need, slow, with_control
from support.steps import MB, enable_versioning, failures, put, versions


@slow
@known_issue(2440, "deletions got {} and a listing 507", by_chance=True)
@pytest.mark.skipif(not os.environ.get("COBBLE_PREVIOUS"), reason="COBBLE_PREVIOUS names no earlier release")
@with_control
def test_a_gateway_of_the_last_release_lists_and_deletes_versions_beside_full_nodes(new_cluster, monkeypatch, control):
    """All nodes are up. Members have gone on trying to upload, except in the control."""
    with monkeypatch.context() as patch:
        patch.setenv("COBBLE", os.environ["COBBLE_PREVIOUS"])
        cluster = new_cluster(disk="120m")
    lyon, *upgraded = cluster.nodes
    for node in upgraded:
        node.restart()
    enable_versioning(lyon)
    for _ in range(11):
        put(lyon, "/photos/backup", os.urandom(900_000))
    _, *old = versions(lyon)["backup"]
    for _ in range(3):
        time.sleep(3)
        for node in upgraded:
            with suppress(OSError), (node.dir / "hog").open("ab") as hog:
                hog.write(bytes(max(0, shutil.disk_usage(node.dir).free - 15 * MB)))
    time.sleep(3)
    paths = [f"/photos/{'z' * 900}{number}" for number in range(1 if control else 700)]
    refused = failures(each(lambda path: lyon.s3("PUT", path, b"x"), paths, 4))
    need(refused == {507: len(paths)}, f"uploads to be refused, and got {refused}")
    failed = failures(lyon.s3("DELETE", f"/photos/backup?versionId={version}") for version in old)
    listed = lyon.s3("GET", "/photos?versions").status
    free = [shutil.disk_usage(node.dir).free // MB for node in upgraded]
    assert not failed and listed == 200, f"deletions got {failed} and a listing {listed}, with {free} MB free"
