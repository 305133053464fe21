"""After a blackout stamps lie minutes ahead of the date, which no client should notice."""

import hashlib
import time
from contextlib import closing

from support.harness import eventually, need, with_control
from support.steps import answered, done, kill, texts


def last_modified(node, path):
    with closing(node.begin("HEAD", path, 0)) as connection:
        return need(connection.getresponse().getheader("Last-Modified"), "the object's date")


@with_control
def test_an_upload_in_parts_meets_a_condition_on_its_own_date(new_cluster, control):
    """The key was deleted some seconds before the upload began, so no other object can have shown that date."""
    cluster, path = new_cluster(), "/photos/film"
    lyon = cluster.nodes[0]
    for node in cluster.nodes:
        done(answered(lambda node=node: node.s3("PUT", path, b"earlier")))
    time.sleep(3)
    if not control:
        kill(*cluster.nodes)
        for node in cluster.nodes:
            node.start()
        need(eventually(cluster.is_whole, 60), "the nodes to return")
    done(answered(lambda: lyon.s3("DELETE", path)))
    time.sleep(3)
    [upload] = texts(answered(lambda: lyon.s3("POST", f"{path}?uploads")), "UploadId")
    done(answered(lambda: lyon.s3("PUT", f"{path}?partNumber=1&uploadId={upload}", b"part")))
    time.sleep(2)
    part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(b'part').hexdigest()}</ETag></Part>"
    parts = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    done(answered(lambda: lyon.s3("POST", f"{path}?uploadId={upload}", parts)))
    condition = {"If-Unmodified-Since": last_modified(lyon, path)}
    status = answered(lambda: lyon.s3("GET", path, headers=condition)).status
    assert status == 200, f"a read on condition of its own date got {status}"
