"""Conditions by date, on an upload in parts that has the date of a deleted file."""

import hashlib
import time

import pytest
from support.harness import eventually, known_issue, need, slow, with_control
from support.steps import done, entries, move, stage, texts


@slow
@known_issue(2195, "'a cache': 304")
@with_control
@pytest.mark.parametrize("fate", ["collected", "moved"])
def test_no_condition_by_date_takes_an_upload_for_a_file_that_was_deleted_meanwhile(new_cluster, fate, control):
    """A file is stored, and an upload in parts to its name begins in the same second. The file is read and deleted. The
    upload ends once that deletion has been collected, or the bucket has moved. In the control it ends at once."""
    lyon = new_cluster(tuning='collection_delay = "2s"' if fate == "collected" else "").nodes[0]
    head = lambda: lyon.begin("HEAD", "/photos/film", 0).getresponse().getheader("last-modified")
    while True:
        time.sleep(1.05 - time.time() % 1)
        done(lyon.s3("PUT", "/photos/film", b"the first film"))
        [upload], date = texts(lyon.s3("POST", "/photos/film?uploads"), "UploadId"), head()
        if time.time() % 1 < 0.8:
            break
    done(lyon.s3("PUT", f"/photos/film?partNumber=1&uploadId={upload}", body := b"A SECOND FILM, WHICH IS LONGER"))
    time.sleep(2)
    done(lyon.s3("DELETE", "/photos/film"))
    is_collected = lambda: not any(entry["key"] == "film" for node in lyon.cluster.nodes for entry in entries(node))
    if fate == "moved" and not control:
        need(
            move(lyon, 3) and eventually(lambda: stage(lyon), 30) and eventually(lambda: not stage(lyon), 240), "a move"
        )
    elif not control:
        need(eventually(is_collected, 120), "the deletion to be collected")
    part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(body).hexdigest()}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    done(lyon.s3("POST", f"/photos/film?uploadId={upload}", document))
    need(head() == date, "both files to show one date")

    answers = {
        "a cache": lyon.s3("GET", "/photos/film", headers={"If-Modified-Since": date}).status,
        "a resumed download": lyon.s3("GET", "/photos/film", headers={"If-Range": date, "Range": "bytes=9-"}).status,
        "a deletion": lyon.s3("DELETE", "/photos/film", headers={"x-amz-if-match-last-modified-time": date}).status,
    }
    assert answers == {"a cache": 200, "a resumed download": 200, "a deletion": 412}, answers
