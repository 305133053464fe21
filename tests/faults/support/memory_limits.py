# mypy: allow-untyped-defs, no-check-untyped-defs
"""Nodes that see little memory, and their clients."""

import os
import re
import subprocess

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

from support.harness import eventually, need


def restart_with_memory(node, mib):
    """The node sees a machine of this size. Nothing else does."""
    figures = node.dir.with_suffix(".meminfo")
    with open("/proc/meminfo") as real:
        figures.write_text(re.sub(r"(MemTotal|MemFree|MemAvailable): +\d+", rf"\1: {mib << 10}", real.read()))
    node.stop()
    wrapper = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /proc/meminfo && exec "$@"', figures]
    command = [*wrapper, os.environ["COBBLE"], "serve", "--supervised", "--threads", "2", "--dir", node.dir]
    with node.log.open("a") as log:
        node.process = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log, env=os.environ | node.env)
    need(eventually(node.cluster.is_whole, 60), f"{node.zone} to restart")


def client(node, chain=None, region="us-east-1"):
    """boto3 with its defaults, but that it does not retry. With a certificate it uses HTTPS."""
    return boto3.client(
        "s3",
        endpoint_url=f"{'https' if chain else 'http'}://127.0.0.1:{node.port}",
        aws_access_key_id=node.cluster.key.access_key,
        aws_secret_access_key=node.cluster.key.secret_key,
        region_name=region,
        verify=chain and str(chain),
        config=Config(retries={"total_max_attempts": 1}),
    )


def answer(call, **arguments):
    try:
        return call(**arguments)["ResponseMetadata"]["HTTPStatusCode"]
    except ClientError as error:
        return error.response["Error"]["Code"]
