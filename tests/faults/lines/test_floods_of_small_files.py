"""One member's small uploads fill a site's line."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import each, known_issue, slow, with_control
from support.homes import Home
from support.steps import done, failures


@slow
@known_issue(2003, "reads of the quiet member got .503|her typical read took", by_chance=True)
@with_control
def test_a_quiet_member_is_served_beside_one_who_fills_the_line_with_small_files(new_cluster, control):
    """The uplink has 5 Mbit/s, which is what members leave of the thinnest at the peak. One member uploads files of 12
    kB with 256 workers, as s5cmd does by default. The control has four."""
    node = Home(new_cluster, 5).node
    busy, until = node.cluster.new_member("busy"), time.monotonic() + 25
    done(node.s3("PUT", "/photos/page", b"hello"))

    def upload(worker):
        time.sleep(worker / 100)
        while time.monotonic() < until:
            if node.s3("PUT", f"/busy/{os.urandom(8).hex()}", os.urandom(12_000), key=busy).status != 200:
                time.sleep(1)

    def read(number):
        time.sleep(5 + number / 2)
        began = time.monotonic()
        return node.s3("GET", "/photos/page"), time.monotonic() - began

    with ThreadPoolExecutor(256) as pool:
        pool.map(upload, range(4 if control else 256))
        replies, waits = zip(*each(read, range(40), threads=40))

    assert not failures(replies), f"40 reads of the quiet member got {failures(replies)}"
    assert sorted(waits)[20] < 1.5, f"her typical read took {sorted(waits)[20]:.1f} s"
