"""A bucket's first versioning behind the guide's proxy, with a site away. The control has no proxy."""

import time
from contextlib import closing

from support.harness import slow, with_control
from support.proxies import proxy_to
from support.raw_requests import connect, status_of, wire
from support.steps import cut_off, done

ENABLED = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def status_through(new_connection, request):
    with closing(new_connection()) as line:
        line.settimeout(90)
        line.sendall(request)
        return status_of(line)


@slow
@with_control
def test_a_bucket_under_a_used_name_gets_versioning(new_cluster, control):
    lyon, gent, _ = new_cluster(delays_ms=(150,) * 3).nodes
    for method, path in [("DELETE", "/photos"), ("PUT", "/photos"), ("PUT", "/photos/k")]:
        done(lyon.s3(method, path))
    with proxy_to(lyon, "guide") as proxy, cut_off(gent):
        time.sleep(20)
        status = status_through(
            (lambda: connect(lyon)) if control else proxy, wire(lyon, "PUT", "/photos?versioning", ENABLED)
        )
    assert status == 200, f"it got {status}"
