"""One member's batches of deletions, on nodes with too little CPU."""

import os
import time
from collections import Counter
from contextlib import suppress

from support.harness import each, need, slow

QUIET, DELETERS, WRITERS = 9, 27, 870


@slow
def test_one_members_flood_of_batches_has_no_other_member_refused(new_cluster):
    """All three nodes share one core."""

    def send(client, number):
        node = cluster.nodes[client % 3]
        if client < QUIET:
            time.sleep(0.3)
            return node.s3("PUT", f"/quiet/{client}", b"x", key=quiet)
        if client < QUIET + DELETERS:
            objects = "".join(f"<Object><Key>d{client}-{number}-{key}</Key></Object>" for key in range(1000))
            return node.s3("POST", "/photos?delete", f"<Delete>{objects}</Delete>".encode())
        return node.s3("PUT", f"/photos/{client}-{number}", bytes(3000), {"If-None-Match": "*"} if client % 2 else {})

    def repeat(client):
        statuses = Counter()
        while time.monotonic() < deadline:
            statuses[send(client, statuses.total()).status] += 1
        return statuses

    cluster = new_cluster(delays_ms=(5, 10, 15))
    quiet = cluster.new_member("quiet")
    for node in cluster.nodes:
        for thread in os.listdir(f"/proc/{node.process.pid}/task"):
            with suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {max(os.sched_getaffinity(0))})
    deadline, clients = time.monotonic() + 20, QUIET + DELETERS + WRITERS
    counts = each(repeat, range(clients), clients)
    of_quiet, of_flood = sum(counts[:QUIET], Counter()), sum(counts[QUIET:], Counter())
    need(of_flood[503], "an overload")
    assert set(of_quiet) == {200}, f"the quiet member got {dict(of_quiet)}, and the flood {dict(of_flood)}"
