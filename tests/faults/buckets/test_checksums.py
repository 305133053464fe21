"""Checksums of uploads whose completion takes more than one turn."""

import time

import pytest
from support.boto import client
from support.harness import eventually, need, with_control
from support.steps import move, stage


@with_control
@pytest.mark.parametrize("story", ["begun_in_a_move", "long"])
def test_an_upload_in_parts_keeps_the_checksum_that_its_completion_has_shown(new_cluster, story, control):
    """A long upload is one that outlasts a few collection delays, so by default one of some hours."""
    lyon = new_cluster(tuning='collection_delay = "3s"' if story == "long" and not control else "").nodes[0]
    s3, name = client(lyon), {"Bucket": "photos", "Key": "film"}
    if story == "begun_in_a_move" and not control:
        need(move(lyon, 3) and eventually(lambda: stage(lyon), 10), "a move")
        time.sleep(2)
    name["UploadId"] = s3.create_multipart_upload(**name, ChecksumAlgorithm="SHA256")["UploadId"]
    part = s3.upload_part(**name, PartNumber=1, Body=b"a film", ChecksumAlgorithm="SHA256")
    parts = {"Parts": [{"PartNumber": 1, "ETag": part["ETag"], "ChecksumSHA256": part["ChecksumSHA256"]}]}
    time.sleep(20 if story == "long" else 0)

    shown = need(s3.complete_multipart_upload(**name, MultipartUpload=parts).get("ChecksumSHA256"), "a checksum")
    kept = s3.head_object(Bucket="photos", Key="film", ChecksumMode="ENABLED").get("ChecksumSHA256")
    repeated = s3.complete_multipart_upload(**name, MultipartUpload=parts).get("ChecksumSHA256")

    assert (kept, repeated) == (shown, shown), f"it showed {shown}, kept {kept}, and repeated {repeated}"
