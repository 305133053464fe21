"""A completion whose blocks must cross a thin line holds up no other write of its key."""

import hashlib
import os
import time

from support.cuts import thin_downlink
from support.harness import each, eventually, finish, need, slow, with_control
from support.steps import MB, done, enable_versioning, texts


@slow
@with_control
def test_a_versioned_key_is_written_beside_a_slow_completion(new_cluster, control):
    """The control has no versioning."""
    lyon, gent, porto = new_cluster().nodes
    if not control:
        enable_versioning(lyon)
    porto.stop()
    film, [upload] = os.urandom(40 * MB), texts(lyon.s3("POST", "/photos/film?uploads"), "UploadId")
    done(lyon.s3("PUT", f"/photos/film?partNumber=1&uploadId={upload}", film))
    part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(film).hexdigest()}</ETag></Part>"
    thin_downlink(porto)
    gent.stop()
    porto.start()
    need(eventually(lambda: not lyon.failed_writes(), 30), "other writes to work")

    def send(job):
        wait, method, query, body = job
        time.sleep(wait)
        connection = lyon.begin(method, f"/photos/film{query}", len(body))
        connection.sock.settimeout(90)
        return finish(connection, body.encode()).status

    completion = (0, "POST", f"?uploadId={upload}", f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>")
    got = each(send, [completion, (5, "PUT", "", "x"), (8, "DELETE", "", "")])
    assert got == [200, 200, 204], f"the completion and two writes beside it get {got}"
