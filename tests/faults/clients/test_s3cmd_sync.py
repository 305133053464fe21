"""s3cmd, which docs/members/guide.md names, takes a page that is truncated and empty for the last."""

import subprocess

from support.harness import need, slow, with_control
from support.steps import delete_in_batches, put


@slow
@with_control
def test_s3cmd_sees_the_objects_behind_many_deleted_keys(lyon, tmp_path, control):
    """Last year's files were deleted. In the control there were 2,000 of them, and not 40,000."""
    key, mirror, host = lyon.cluster.key, tmp_path / "mirror", f"127.0.0.1:{lyon.port}"
    mirror.mkdir()

    def s3cmd(*args):
        flags = [f"--access_key={key.access_key}", f"--secret_key={key.secret_key}", f"--host={host}"]
        flags += [f"--host-bucket={host}", "--no-ssl", "--region=us-east-1", "-c", "/dev/null"]
        done = subprocess.run(["s3cmd", *flags, *map(str, args)], capture_output=True, text=True, timeout=60)
        need(done.returncode == 0, f"s3cmd to work, which said {done.stderr}")
        return done.stdout

    for name in ["2024/kept.jpg"] + [f"2026/{number}.jpg" for number in range(20)]:
        put(lyon, f"/photos/{name}")
    s3cmd("sync", "s3://photos/", f"{mirror}/")
    need(len(list(mirror.rglob("*.jpg"))) == 21, "a local copy")
    delete_in_batches(lyon, [f"2025/holidays/IMG_{number:06}.jpg" for number in range(2000 if control else 40000)])

    found = {"ls": len(s3cmd("ls", "s3://photos/").splitlines())}
    found["ls -r"] = len(s3cmd("ls", "-r", "s3://photos/").splitlines())
    s3cmd("sync", "--delete-removed", "s3://photos/", f"{mirror}/")
    found["local files after sync"] = len(list(mirror.rglob("*.jpg")))
    assert found == {"ls": 2, "ls -r": 21, "local files after sync": 21}, found
