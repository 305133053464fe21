"""Deleting a bucket that is full of tombstones, over a thin line."""

import time

from support.harness import finish, known_issue, need, slow, with_control
from support.steps import delete_in_batches, done, run


@slow
@known_issue(2002, "it got Reply.status=503")
@with_control
def test_a_bucket_can_be_deleted_after_many_of_its_keys(lyon, control):
    """A downlink of 2 Mbit/s and 200,000 deleted keys stand for 20 Mbit/s and two million. The control deletes another
    bucket."""
    done(lyon.s3("PUT", "/other"))
    delete_in_batches(lyon, [f"2026/{number // 1000:04}/IMG_{number:08}.jpg" for number in range(200_000)])
    time.sleep(20)  # For third copies.
    need(lyon.s3("GET", "/photos?list-type=2").status == 200, "a listing")
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 2mbit quantum 1514",
        "qdisc add dev lo parent 1:2 tbf rate 2mbit burst 8k latency 300ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {lyon.port + 2} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())

    began, connection = time.monotonic(), lyon.begin("DELETE", "/other" if control else "/photos", 0)
    connection.sock.settimeout(300)
    reply = finish(connection, b"")

    assert reply.status == 204, f"after {time.monotonic() - began:.0f} s it got {reply}"
