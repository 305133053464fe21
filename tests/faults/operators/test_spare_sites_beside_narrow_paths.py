"""`status` knows of a narrow path between two other sites, whichever of their nodes it joins."""

import os
import time

from support.absences import id_of
from support.harness import each, slow, with_control
from support.layouts import await_absence
from support.steps import failures, kill, run


@slow
@with_control
def test_status_calls_no_site_spare_beside_a_narrow_path_to_the_second_node_of_a_site(new_cluster, control):
    """Packets of over 1,300 bytes are dropped between gent and porto's second node. In the control it is the first."""
    lyon, gent, *porto = new_cluster(zones=("lyon", "gent", "porto", "porto")).nodes
    narrow = sorted(porto, key=id_of)[0 if control else 1]
    ports = f"{{ {gent.port + 2}, {narrow.port + 2} }}"
    rule = f"udp sport {ports} udp dport {ports} meta length > 1300 drop;"
    run("nft", f"table inet line {{ chain input {{ type filter hook input priority 0; {rule} }}; }}")
    time.sleep(35)
    if lyon.status()["safety"] != "safe":
        return
    kill(lyon)
    await_absence(lyon, gent)
    time.sleep(5)
    uploads = [(node, f"/photos/{node.port}-{number}") for node in (gent, narrow) for number in range(20)]
    failed = failures(each(lambda it: it[0].s3("PUT", it[1], os.urandom(50_000)), uploads, threads=40))
    assert not failed, f"any one site could be lost, and without lyon 40 uploads get {failed}"
