"""rclone renames a file above its `copy_cutoff` by copying parts of that size, and goes by no sign of life."""

import os
import subprocess

from support.harness import eventually, known_issue, need, slow, with_control
from support.homes import MIB, Home
from support.steps import done, run


@slow
@known_issue(954, "rclone's status is None")
@with_control
def test_rclone_renames_a_large_file_over_a_thin_line(new_cluster, control):
    """The defaults, 4.66 GiB and 5 minutes, are scaled to 150 MiB and 30 s. The control has a higher cutoff."""
    home = Home(new_cluster, 10_000)
    done(home.node.s3("PUT", "/photos/film", os.urandom(160 * MIB)))
    need(eventually(lambda: home.sent_in(3) < 0.1, 120), "an object to have all its copies")
    run("tc", *"qdisc replace dev lo parent 1:2 tbf rate 20mbit burst 8k latency 300ms".split())
    before, cutoff = home.sent_mib(), "170M" if control else "150M"
    command = [
        "rclone",
        "moveto",
        "--timeout",
        "30s",
        "--s3-copy-cutoff",
        cutoff,
        ":s3:photos/film",
        ":s3:photos/holiday",
    ]
    with subprocess.Popen(command, env=home.env) as rclone:
        eventually(lambda: rclone.poll() is not None, 240)
        outcome = rclone.poll()
        rclone.kill()
    assert outcome == 0, f"rclone's status is {outcome} after {home.sent_mib() - before:.0f} MiB have crossed the line"
