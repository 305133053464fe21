"""Answers that a tool acts on: the time, a condition on a date, and that an object's bytes are already stored."""

import os
import time
from email.utils import parsedate_to_datetime

import pytest
from support.boto import client, status
from support.harness import eventually, need
from support.machine import restarted_on_a_machine

# These have the same MD5.
FIRST = b"TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak"
SECOND = FIRST.replace(b"4hAc", b"4hEc")


def test_answers_are_dated_by_the_clusters_time_and_not_by_the_machines(lyon):
    """Amazon's JavaScript SDK signs by the `Date` of the last answer."""
    restarted_on_a_machine(lyon).shift_clock(3600)
    time.sleep(3)

    def error(path):
        return parsedate_to_datetime(lyon.begin("GET", path, 0).getresponse().headers["Date"]).timestamp() - time.time()

    assert eventually(lambda: all(abs(error(path)) < 60 for path in ("/photos", "/photos/none")), 20), error("/photos")


def in_parts(s3, key, *bodies):
    """Returns what completes the upload."""
    upload = {"Bucket": "photos", "Key": key}
    upload["UploadId"] = s3.create_multipart_upload(**upload)["UploadId"]
    etags = [s3.upload_part(**upload, PartNumber=at, Body=body)["ETag"] for at, body in enumerate(bodies, 1)]
    parts = {"Parts": [{"PartNumber": at, "ETag": etag} for at, etag in enumerate(etags, 1)]}
    return lambda: status(s3.complete_multipart_upload, Key=key, UploadId=upload["UploadId"], MultipartUpload=parts)


def test_a_date_that_two_objects_have_shown_is_no_proof_of_the_later(lyon):
    s3 = client(lyon)

    def shown(key):
        return s3.head_object(Bucket="photos", Key=key)["LastModified"]

    def begun_in_the_second_of_a_put():
        s3.put_object(Bucket="photos", Key="k", Body=b"old")
        complete = in_parts(s3, "k", b"new")
        began = s3.list_multipart_uploads(Bucket="photos")["Uploads"][-1]["Initiated"]
        return began.replace(microsecond=0) == shown("k") and complete

    completions = [need(eventually(begun_in_the_second_of_a_put, 60), "two requests in one second")]
    completions.append(in_parts(s3, "alone", b"new"))
    date = shown("k")
    time.sleep(2)
    need([complete() for complete in completions] == [200, 200] and shown("k") == date, "the completions")
    for key, expected in ("k", [412, 412, 412]), ("alone", [200, 200, 204]):
        date, source = shown(key), f"photos/{key}"
        read = status(s3.get_object, Key=key, IfUnmodifiedSince=date)
        copied = status(s3.copy_object, Key="copy", CopySource=source, CopySourceIfUnmodifiedSince=date)
        assert [read, copied, status(s3.delete_object, Key=key, IfMatchLastModifiedTime=date)] == expected, key


@pytest.mark.parametrize("way", ["put", "copy", "parts"])
def test_an_add_only_key_is_not_told_that_other_bytes_with_the_same_md5_are_stored(lyon, way):
    made = client(lyon, "iam").create_access_key(UserName="add-only")["AccessKey"]
    s3 = client(lyon, key=(made["AccessKeyId"], made["SecretAccessKey"]))
    s3.meta.config.request_checksum_calculation = "when_required"

    def store(body):
        if way == "parts":
            return in_parts(s3, "note", body)()
        key = "note" if way == "put" else os.urandom(4).hex()
        stored = status(s3.put_object, Key=key, Body=body)
        return stored if way == "put" else status(s3.copy_object, Key="note", CopySource=f"photos/{key}")

    assert [store(FIRST), store(SECOND), store(FIRST)] == [200, 403, 200]
    assert lyon.s3("GET", "/photos/note").body == FIRST
