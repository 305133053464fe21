"""A stranger may lock no stored object after a move, since MinIO let none."""

from datetime import UTC, datetime, timedelta

from botocore import UNSIGNED
from harness import s3_client
from moving import Move, allow, both_ways, key_of, outcome_of


@both_ways
def test_a_stranger_cannot_lock_what_others_have_stored(cluster, minio, trigger):
    """The bucket is a drop box. In the control its policy names `PutObject` alone."""
    move = Move(cluster, minio, "--no-grants")
    [version] = move.make("report", ObjectLockEnabledForBucket=True)
    move.set_policy(allow("Put*" if trigger else "PutObject", f"{move.arn}/*"))
    move.run()

    report = move.it | {"Key": "report", "VersionId": version}
    lock = {"Mode": "COMPLIANCE", "RetainUntilDate": datetime.now(UTC) + timedelta(days=3650)}
    strangers = [s3_client(url, key_of("nobody"), signature_version=UNSIGNED) for url in (minio.url, move.node.s3_url)]
    locked = [outcome_of(s3.put_object_retention, **report, Retention=lock) for s3 in strangers]
    deleted = [outcome_of(s3.delete_object, **report) for s3 in (move.old, move.new)]
    assert (locked, deleted) == (["AccessDenied"] * 2, ["done"] * 2), move.said
