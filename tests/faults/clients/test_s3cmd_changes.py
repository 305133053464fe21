"""s3cmd sends the headers of a HEAD back with its copy."""

import subprocess

import pytest
from support.boto import client
from support.harness import with_control

RULE = {"ID": "old", "Status": "Enabled", "Filter": {}, "Expiration": {"Days": 365}}
COMMANDS = {
    "modify": ["modify", "--add-header=Cache-Control:max-age=60", "s3://photos/film"],
    # The setting below makes 6 MiB count as large. By default that is over 1 GiB.
    "mv": ["mv", "s3://photos/film", "s3://photos/renamed"],
}


def s3cmd(node, folder, *words):
    key, host = node.cluster.key, f"127.0.0.1:{node.port}"
    settings = {"host_base": host, "host_bucket": host, "use_https": False, "multipart_copy_chunk_size_mb": 5}
    settings |= {"access_key": key.access_key, "secret_key": key.secret_key}
    (folder / "s3cfg").write_text("[default]\n" + "".join(f"{name} = {it}\n" for name, it in settings.items()))
    return subprocess.run(["s3cmd", "-c", folder / "s3cfg", *words], capture_output=True, text=True, timeout=60)


@with_control
@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize("what", ["rule", "tag"])
def test_s3cmd_changes_and_renames_a_file_that_has_a_tag_or_a_rule(lyon, tmp_path, what, command, control):
    """The control has neither."""
    s3 = client(lyon)
    if what == "rule" and not control:
        s3.put_bucket_lifecycle_configuration(Bucket="photos", LifecycleConfiguration={"Rules": [RULE]})
    tags = "a=b" if what == "tag" and not control else ""
    s3.put_object(Bucket="photos", Key="film", Body=bytes(6 << 20), Tagging=tags)
    ran = s3cmd(lyon, tmp_path, *COMMANDS[command])
    assert (ran.returncode, "ERROR" in ran.stderr) == (0, False), f"exit {ran.returncode}: {ran.stderr}"
