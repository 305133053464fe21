"""An object that replaces another over a second later is never taken for it by its date."""

import time
from collections import Counter
from contextlib import closing

from support.harness import each
from support.machine import restarted_on_a_machine
from support.raw_requests import upload_of
from support.steps import done


def test_a_cache_gets_no_304_for_an_upload_in_parts_while_stamps_lead_by_under_a_second(new_cluster):
    """The clocks have been 0.9 s ahead for a moment, and are right again."""
    lyon, *_ = nodes = new_cluster().nodes
    machines = [restarted_on_a_machine(node) for node in nodes]
    for seconds in (0.9, 0):
        for machine in machines:
            machine.shift_clock(seconds)
        time.sleep(6)

    def revalidate(number):
        time.sleep(number / 20)
        done(lyon.s3("PUT", path := f"/photos/k{number}", b"old"))
        with closing(lyon.begin("HEAD", path, 0)) as connection:
            date = connection.getresponse().getheader("Last-Modified")
        time.sleep(1.1)
        done(lyon.s3("POST", *upload_of(lyon, path)))
        return lyon.s3("GET", path, headers={"If-Modified-Since": date}).status

    statuses = Counter(each(revalidate, range(40), threads=40))
    assert set(statuses) == {200}, f"requests by the date of the old object got {dict(statuses)}"
