"""An imported key does with its uploads and copies what it did in MinIO, or the import says what it loses."""

from contextlib import closing

import pytest
from harness import s3_client
from moving import Move, add_user, allow, both_ways, import_accounts, key_of, outcome_of
from other_store import Minio, expect_nothing, import_buckets

USUAL = "ListBucket GetObject PutObject DeleteObject"


def copy_a_tagged_object(s3, owner, it):
    s3.copy_object(**it, Key="copy", CopySource=it | {"Key": "report"})
    return owner.get_object_tagging(**it, Key="copy")["TagSet"]


def upload_with_a_hold(s3, _, it):
    return outcome_of(s3.put_object, **it, Key="held", Body=b"x", ObjectLockLegalHoldStatus="ON")


def replace_if_unchanged(s3, owner, it):
    etag = owner.head_object(**it, Key="report")["ETag"]
    return outcome_of(s3.put_object, **it, Key="report", Body=b"x", IfMatch=etag)


@pytest.mark.slow
@pytest.mark.known_issue(2632, "became .* and the import said")
@both_ways
@pytest.mark.parametrize(
    ("step", "actions", "more"),
    [
        (copy_a_tagged_object, USUAL, "GetObjectTagging"),
        (upload_with_a_hold, USUAL, "PutObjectLegalHold"),
        (replace_if_unchanged, "PutObject", "GetObject"),
    ],
    ids=["tags", "hold", "condition"],
)
def test_a_write_has_the_same_effect_after_a_move_or_the_loss_is_told(cluster, tmp_path, step, actions, more, trigger):
    """In the control her policy also has the action that Amazon would ask for."""
    with closing(Minio(tmp_path)) as minio:
        move = Move(cluster, minio)
        move.make(ObjectLockEnabledForBucket=True)
        move.put("report", Tagging="keep=forever")
        member = add_user(minio, allow(actions if trigger else f"{actions} {more}", move.arn, f"{move.arn}/*"))
        said = import_accounts(cluster, minio).stdout
        said += import_buckets(move.node, minio.url, "--grants", "--owner", member, move.name).stdout
        move.node.cli("bucket", "grant", move.name, "tests", "--read")

        old, new = (s3_client(url, key_of(member)) for url in (minio.url, move.node.s3_url))
        old.meta.events.register("before-send.s3", expect_nothing)
        before, after = step(old, move.old, move.it), step(new, cluster.s3(move.node), move.it)
        assert before == after or "cannot express" in said, f"{before} became {after}, and the import said: {said}"
