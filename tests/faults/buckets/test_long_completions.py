"""Takes minutes: an upload must really have thousands of parts. They are equal, so they take next to no disk."""

import time

import boto3
from botocore.config import Config
from botocore.exceptions import ReadTimeoutError
from support.harness import each, eventually, need, slow

PARTS, PART = 7000, bytes(5 << 20)


@slow
def test_a_long_upload_can_be_completed_with_the_timeout_that_the_guide_recommends(new_cluster):
    """The control comes last: the same request from a client that waits for longer."""
    cluster = new_cluster()
    lyon, name = cluster.nodes[0], {"Bucket": "photos", "Key": "disk.img"}

    def client(timeout):
        config = Config(read_timeout=timeout, retries={"total_max_attempts": 1})
        keys = {"aws_access_key_id": cluster.key.access_key, "aws_secret_access_key": cluster.key.secret_key}
        return boto3.client("s3", "us-east-1", endpoint_url=f"http://127.0.0.1:{lyon.port}", config=config, **keys)

    upload = name | {"UploadId": client(60).create_multipart_upload(**name)["UploadId"]}

    def store(number):
        path = f"/photos/disk.img?partNumber={number}&uploadId={upload['UploadId']}"
        return eventually(lambda: cluster.nodes[number % 3].s3("PUT", path, PART).status == 200, 60)

    need(all(each(store, range(1, PARTS + 1), 12)), "its parts")
    etag = client(60).list_parts(**upload, MaxParts=1)["Parts"][0]["ETag"]
    parts = {"Parts": [{"PartNumber": number, "ETag": etag} for number in range(1, PARTS + 1)]}
    for node in cluster.nodes:  # The parts were stored without the distance only to save time.
        node.env["SHIM_DELAY_MS"] = "125"
        node.restart()
    time.sleep(10)

    def complete(timeout):
        began = time.monotonic()
        try:
            client(timeout).complete_multipart_upload(**upload, MultipartUpload=parts)
            return True
        except ReadTimeoutError:
            time.sleep(5)
            return False
        finally:
            print(f"attempt with a timeout of {timeout} s took {time.monotonic() - began:.0f} s")

    if not any(complete(15) for _ in range(6)):
        time.sleep(20)
        shown = lyon.s3("HEAD", "/photos/disk.img").status
        need(complete(300), "the control to succeed")
        raise AssertionError(f"six attempts timed out, and HEAD then gave {shown}")
