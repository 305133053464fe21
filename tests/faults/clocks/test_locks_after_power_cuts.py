"""An upload's own retention ends before its completion, while the proven time lags after a power cut."""

import time

from support.harness import Node, each, eventually, need, slow, with_control
from support.locks import WITH_LOCK, default_of, version_ids
from support.steps import answered, done, texts


@slow
@with_control
def test_an_ended_retention_yields_to_the_default_after_a_power_cut(new_cluster, control):
    """All sites were off for 15 s, except in the control. Every clock is right. The default is 30 days of governance,
    and the deletion asks for no bypass."""
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    done(lyon.s3("PUT", "/vault", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/vault?object-lock", default_of(30).replace(b"COMPLIANCE", b"GOVERNANCE")))
    if not control:
        each(Node.stop, cluster.nodes)
        time.sleep(15)
        each(Node.start, cluster.nodes)
        need(eventually(cluster.is_whole, 60), "a restart")
    done(answered(lambda: lyon.s3("PUT", "/photos/probe")))
    until = time.strftime("%FT%TZ", time.gmtime(time.time() + 3))
    own = {"x-amz-object-lock-mode": "COMPLIANCE", "x-amz-object-lock-retain-until-date": until}
    [upload] = texts(lyon.s3("POST", "/vault/backup?uploads", headers=own), "UploadId")
    done(lyon.s3("PUT", f"/vault/backup?partNumber=1&uploadId={upload}", b"a backup"))
    [etag] = texts(lyon.s3("GET", f"/vault/backup?uploadId={upload}"), "ETag")
    time.sleep(7)
    part = f"<Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part>"
    parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    if lyon.s3("POST", f"/vault/backup?uploadId={upload}", parts).status == 200:
        [version] = version_ids(lyon, "vault")
        is_erased = eventually(lambda: lyon.s3("DELETE", f"/vault/backup?versionId={version}").status == 204, 30)
        assert not is_erased, "under a default of 30 days, it was erased within seconds"
