"""What operators are told of an account that an interrupted deletion has left suspended."""

import time
from concurrent.futures import ThreadPoolExecutor

from support.harness import need, slow, with_control
from support.steps import kill


@slow
@with_control
def test_bucket_show_tells_of_a_suspension_that_a_deletion_has_left(new_cluster, control):
    """Lyon dies amid `account delete`. In the control an operator then also runs `suspend`."""
    cluster = new_cluster(delays_ms=(150,) * 3)
    lyon, gent, _ = cluster.nodes
    with ThreadPoolExecutor() as pool:
        deletion = pool.submit(lyon.cli, "account", "delete", "photos", "--yes")
        while gent.s3("GET", "/").status == 200 and not deletion.done():
            time.sleep(0.01)
        kill(lyon)
    need(not control or gent.cli("account", "suspend", "photos"), "a suspension")
    shown = need(gent.cli("bucket", "show", "photos"), "the bucket")
    need(b"suspended" in gent.s3("GET", "/photos").body, "the account to be left suspended")
    assert "account is suspended" in shown, f"every request gets 403, and it says only {shown!r}"
