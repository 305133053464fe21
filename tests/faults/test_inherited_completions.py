"""Commit 6f2fd36 completed an upload in two plain writes. If it died between them, the upload stayed open."""

import hashlib
import os
import time

import pytest
from harness import each, eventually, need, slow, with_control
from steps import EVENLY_APART, answered, done, kill, texts

OLD = os.environ.get("COBBLE_6F2FD36")
PART = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(b'part').hexdigest()}</ETag></Part>"
PARTS = f"<CompleteMultipartUpload>{PART}</CompleteMultipartUpload>".encode()


@slow
@pytest.mark.skipif(not OLD, reason="COBBLE_6F2FD36 names no program of that commit")
@with_control
def test_a_completion_that_an_early_build_left_half_done_is_not_made_again(new_cluster, monkeypatch, control):
    """In the control, members return only once the nodes have looked for such uploads."""

    def begin(path):
        [upload] = texts(answered(lambda: lyon.s3("POST", f"{path}?uploads")), "UploadId")
        done(answered(lambda: lyon.s3("PUT", f"{path}?partNumber=1&uploadId={upload}", b"part")))
        return path, f"{path}?uploadId={upload}"

    def existing(paths):
        replies = each(lambda path: answered(lambda: lyon.s3("GET", path)), paths)
        return [path for path, reply in zip(paths, replies, strict=True) if reply.status == 200]

    with monkeypatch.context() as patch:
        patch.setenv("COBBLE", OLD)
        cluster = new_cluster(delays_ms=EVENLY_APART)
        lyon, connections = cluster.nodes[0], []
        uploads = dict(each(begin, [f"/photos/film{number}" for number in range(80)]))
        for target in uploads.values():
            connections.append(lyon.begin("POST", target, len(PARTS)))
            connections[-1].send(PARTS)
            time.sleep(0.02)
        kill(*cluster.nodes)
    for node in cluster.nodes:
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to return")
    time.sleep(10 if control else 0)
    seen = need(existing(uploads), "completed uploads")
    each(lambda path: done(answered(lambda: lyon.s3("DELETE", path))), seen)
    each(lambda path: answered(lambda: lyon.s3("POST", uploads[path], PARTS)), seen)
    back = existing(seen)
    assert not back, f"{len(back)} of {len(seen)} deleted objects came back"
