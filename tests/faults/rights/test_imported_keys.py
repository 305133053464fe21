"""Keys from another store, beside rotations, revocations and restarts."""

import json
import zipfile

import pytest
from botocore.credentials import Credentials
from support.harness import Node, eventually, need, with_control
from support.steps import answered, cut_off, kill

ADA = Credentials("ada", "the-first-secret")


def import_ada(node: Node, status="enabled", actions="s3:*"):
    """From a file such as MinIO exports. Returns the output, if the command succeeds."""
    statement = {"Effect": "Allow", "Action": [actions], "Resource": ["arn:aws:s3:::ada-*"]}
    files = dict.fromkeys(("svcaccts", "groups", "group_mappings"), {}) | {
        "users": {"ada": {"secretKey": ADA.secret_key, "status": status}},
        "policies": {"own": {"Statement": [statement]}},
        "user_mappings": {"ada": {"policy": "own"}},
    }
    with zipfile.ZipFile(export := node.cluster.root / "export.zip", "w") as archive:
        for name, content in files.items():
            archive.writestr(f"iam-assets/{name}.json", json.dumps(content))
    return node.cli("import", "accounts", "--minio-iam", export, "--yes")


def write_as(key, node):
    return answered(lambda: node.s3("PUT", "/ada-notes/a", b"x", key=key)).status


def bring_ada(node):
    need(import_ada(node), "an import")
    need(answered(lambda: node.s3("PUT", "/ada-notes", key=ADA)).status == 200, "her bucket")


@with_control
@pytest.mark.parametrize("change", [{"status": "disabled"}, {"actions": "s3:GetObject"}], ids=["disabled", "read-only"])
def test_a_right_that_the_old_store_has_taken_away_ends_here_after_a_rotation_too(lyon, change, control):
    """In the control her key is not rotated. The command may also fail, and so leave it to the operator."""
    bring_ada(lyon)
    key = ADA
    if not control:
        made = json.loads(need(lyon.cli("key", "rotate", "ada", "--json"), "a rotation"))
        key = Credentials(made["access_key_id"], made["secret_access_key"])
    need(write_as(key, lyon) == 200, "her key to work")
    said = import_ada(lyon, **change)
    assert not said or write_as(key, lyon) == 403, f"she can still write, and the command has succeeded with: {said}"


def test_a_key_that_is_revoked_while_a_node_is_off_works_there_no_more_and_no_import_revives_it(new_cluster):
    cluster = new_cluster()
    lyon, _, porto = cluster.nodes
    bring_ada(lyon)
    need(write_as(ADA, porto) == 200, "her key to work at porto")
    kill(porto)
    need(eventually(lambda: lyon.cli("key", "revoke", "ada"), 60), "a revocation")
    with cut_off(porto):
        porto.start()
        need(eventually(porto.status, 60), "porto to start")
        assert porto.s3("GET", "/", key=ADA).status != 200
    assert write_as(ADA, porto) == 403
    need(eventually(lambda: import_ada(porto), 60), "a second import")
    kill(*cluster.nodes)
    for node in cluster.nodes:
        node.start()
    assert [write_as(ADA, node) for node in cluster.nodes] == [403] * 3
