"""Everyday work with the newest boto3 and CRT client. test_newest_clients.py runs it with those on its path."""

import io
import os
import sys
from pathlib import Path
from urllib.parse import urlsplit

import boto3
from awscrt import auth, http, s3
from boto3.s3.transfer import TransferConfig
from botocore.exceptions import ClientError

ENDPOINT = os.environ["AWS_ENDPOINT_URL"]
SIZES = (0, 40, 17 << 20)


def with_crt(bucket: str, folder: Path) -> None:
    keys = auth.AwsCredentialsProvider.new_static(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
    signing = s3.create_default_s3_signing_config(region="us-east-1", credential_provider=keys)
    client = s3.S3Client(
        region="us-east-1", tls_mode=s3.S3RequestTlsMode.DISABLED, signing_config=signing, throughput_target_gbps=1
    )
    host = ("Host", urlsplit(ENDPOINT).netloc)
    for size in SIZES:
        path, sent, got = f"/{bucket}/{size}", folder / f"sent-{size}", folder / f"got-{size}"
        sent.write_bytes(os.urandom(size))
        put = http.HttpRequest("PUT", path, http.HttpHeaders([host, ("Content-Length", str(size))]))
        client.make_request(
            type=s3.S3RequestType.PUT_OBJECT, request=put, send_filepath=str(sent)
        ).finished_future.result()
        get = http.HttpRequest("GET", path, http.HttpHeaders([host]))
        client.make_request(
            type=s3.S3RequestType.GET_OBJECT, request=get, recv_filepath=str(got)
        ).finished_future.result()
        assert got.read_bytes() == sent.read_bytes(), size


def with_boto3(bucket: str, _: Path) -> None:
    client, config = boto3.client("s3"), TransferConfig(preferred_transfer_client="classic")
    for size in SIZES:
        body, back = os.urandom(size), io.BytesIO()
        client.upload_fileobj(io.BytesIO(body), bucket, "first", {"Tagging": "a=b"}, Config=config)
        client.copy({"Bucket": bucket, "Key": "first"}, bucket, "copy", Config=config)
        client.download_fileobj(bucket, "copy", back, Config=config)
        assert back.getvalue() == body, size
    client.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "first"}]})
    assert [it["Key"] for it in client.list_objects_v2(Bucket=bucket)["Contents"]] == ["copy"]

    # It knows operations that are newer than the node's S3 library. None may be answered as another.
    part = {"Bucket": bucket, "Key": "film", "PartNumber": 1}
    part["UploadId"] = client.create_multipart_upload(Bucket=bucket, Key="film")["UploadId"]
    client.upload_part(**part, Body=b"a reel")
    for operation, arguments in (client.get_part, part), (client.get_bucket_default_storage_class, {"Bucket": bucket}):
        try:
            code = repr(operation(**arguments))
        except ClientError as error:
            code = error.response["Error"]["Code"]
        assert code == "NotImplemented", code


if __name__ == "__main__":
    {"crt": with_crt, "boto3": with_boto3}[sys.argv[1]](sys.argv[2], Path(sys.argv[3]))
