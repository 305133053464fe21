"""Stand-ins fetch the blocks that have one copy left."""

import os
import time
from contextlib import suppress

import pytest
from harness import ZONES, wait_for
from programs import said, with_control


def contents(folder):
    """The bytes of all its files, but for the ballast."""
    found = []
    for file in folder.rglob("*"):
        with suppress(OSError):
            found += [] if "ballast" in file.name else [file.read_bytes()]
    return b"".join(found)


@pytest.mark.slow
@pytest.mark.known_issue(2253, "of 60 objects still have one copy")
@with_control
def test_a_stand_in_fetches_last_copies_after_the_delay_that_is_in_force(new_cluster, control):
    """`stand_in_after` was 30 days while the nodes started, and has been put back. In the control it never was."""
    cluster = new_cluster(partitions=16).form([*ZONES, "riga"])
    lyon, gent, porto, riga = cluster.nodes
    lyon.cli("settings", "set", f"stand_in_after={'1m' if control else '30d'}")
    for node in cluster.nodes:  # Five minutes of waiting do the same.
        node.stop()
        node.start()
        node.cli("wait")
    lyon.cli("settings", "set", "stand_in_after=1m")
    s3, bucket = cluster.s3(), cluster.new_bucket()
    bodies = [os.urandom(200_000) for _ in range(60)]
    for number, body in enumerate(bodies):
        s3.put_object(Bucket=bucket, Key=str(number), Body=body)
    lyon.cli("wait")
    riga.kill()
    wait_for("stand-ins", lambda: "others stand in" in said(lyon, "status"), 200)
    wait_for("them to count", lambda: "any one site can be lost" in said(lyon, "status"))
    porto.kill()

    def with_one_copy():
        held = [contents(node.dir) for node in (lyon, gent)]
        return sum(not all(body[100_000:100_032] in it for it in held) for body in bodies)

    assert with_one_copy(), "the test needs blocks that only the absent sites and one other hold"
    deadline = time.monotonic() + 180
    while (left := with_one_copy()) and time.monotonic() < deadline:
        time.sleep(10)
    assert not left, f"{left} of 60 objects still have one copy"
