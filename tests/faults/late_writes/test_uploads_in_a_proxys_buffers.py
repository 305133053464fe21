"""An upload that is given up while it lies in the buffers of the guide's proxy."""

import os
import time

import pytest
from support.broken_lines import break_lines, unsent
from support.harness import eventually, need, slow, with_control
from support.proxies import proxy_to
from support.raw_requests import wire
from support.steps import MB, answered, done, run


@slow
@with_control
@pytest.mark.parametrize("later", ["PUT", "DELETE"])
def test_an_upload_that_was_given_up_in_the_proxys_buffers_undoes_no_later_write(lyon, control, later):
    """The proxy reaches the node at 1 Mbit/s. The client has sent all, waits for 6 s, and leaves on a broken line.
    In the control its line stays sound."""
    gent = lyon.cluster.nodes[1]
    run("ip", "link", "set", "lo", "mtu", 1500)
    # Buffers that the kernel sizes by itself may hold less than the 7 s for which the upload must go on.
    run("sysctl", "-w", f"net.ipv4.tcp_wmem=4096 {3 * MB} {4 * MB}")
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 10gbit quantum 1514",
        "qdisc add dev lo parent 1:2 tbf rate 1mbit burst 4k latency 300ms",
        f"filter add dev lo parent 1: protocol ip u32 match ip dport {lyon.port} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())

    def held():
        return answered(lambda: gent.s3("GET", "/photos/film"))

    with proxy_to(lyon, "guide") as proxy:
        line = proxy()
        line.sendall(wire(lyon, "PUT", "/photos/film", os.urandom(4 * MB)))
        need(eventually(lambda: not unsent(line), 100), "the client to have sent all")
        if not control:
            break_lines([line])
        time.sleep(6)
        line.close()
        time.sleep(1)
        need(held().status == 404, "the upload to be under way")
        done(gent.s3(later, "/photos/film", b"later" if later == "PUT" else b""))
        acknowledged = time.monotonic()
        undone = eventually(lambda: len(held().body) == 4 * MB, 45)
    assert not undone, f"the later write was undone, {time.monotonic() - acknowledged:.0f} s after it was acknowledged"
