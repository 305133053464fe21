"""Amazon's newest clients, with their default settings. Each release of theirs may send something new."""

import os
import sys
from pathlib import Path

import pytest
from harness import ROOT, client_environment, conda_program, run
from wire import MIB, keys, read


@pytest.mark.parametrize("cluster", ["http", "https"], indirect=True)
def test_version_2_of_the_aws_cli_copies_moves_and_syncs(cluster, s3, bucket, tmp_path):
    program, bodies = conda_program("aws"), {str(size): os.urandom(size) for size in (0, 40, 9 * MIB)}
    (sent := tmp_path / "sent").mkdir()
    for name, body in bodies.items():
        (sent / name).write_bytes(body)

    def aws(*words):
        cluster.tool(program, "s3", *words)

    aws("sync", sent, f"s3://{bucket}/first")
    aws("cp", "--recursive", f"s3://{bucket}/first", f"s3://{bucket}/second")
    aws("mv", "--recursive", f"s3://{bucket}/second", f"s3://{bucket}/third", "--copy-props", "none")
    aws("sync", f"s3://{bucket}/third", f"s3://{bucket}/fourth", "--copy-props", "metadata-directive")
    aws("sync", f"s3://{bucket}/fourth", tmp_path / "back")
    aws("cp", f"s3://{bucket}/first/40", f"s3://{bucket}/all", "--copy-props", "all")

    assert {path.name: path.read_bytes() for path in (tmp_path / "back").iterdir()} == bodies
    assert read(s3, bucket, "all") == bodies["40"]
    assert {key.split("/")[0] for key in keys(s3, bucket)} == {"all", "first", "third", "fourth"}
    aws("rb", "--force", f"s3://{bucket}")


@pytest.mark.parametrize("cluster", ["http"], indirect=True)
@pytest.mark.parametrize("client", ["crt", "boto3"])
def test_pythons_clients_move_empty_small_and_large_objects(cluster, bucket, client, tmp_path):
    environment = client_environment(cluster.endpoint(), cluster.key) | {"PYTHONPATH": str(Path(sys.prefix, "newest"))}
    run(sys.executable, ROOT / "tests/newest_python.py", client, bucket, tmp_path, env=environment)
