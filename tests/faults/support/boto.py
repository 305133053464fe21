# mypy: allow-untyped-defs, no-check-untyped-defs
"""boto3 as a client."""

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError


def client(node, service="s3", key=None):
    access, secret = key or (node.cluster.key.access_key, node.cluster.key.secret_key)
    return boto3.client(
        service,
        "us-east-1",
        endpoint_url=f"http://127.0.0.1:{node.port}",
        aws_access_key_id=access,
        aws_secret_access_key=secret,
        config=Config(retries={"total_max_attempts": 1}),
    )


def status(call, **parameters):
    try:
        return call(Bucket="photos", **parameters)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["ResponseMetadata"]["HTTPStatusCode"]
