"""Long requests behind the guide's proxy, most of them given up on a broken line. The controls have no proxy."""

import hashlib
import os
import time

import pytest
from support.broken_lines import break_lines
from support.cuts import thin_downlink
from support.harness import eventually, need, slow, with_control
from support.proxies import proxy_to
from support.raw_requests import connect, status_of, wire
from support.steps import MB, answered, done, enable_versioning, run, set_versioning, texts


def give_up(line, request, seconds=6):
    line.sendall(request)
    time.sleep(seconds)
    break_lines([line])
    line.close()


@slow
@with_control
@pytest.mark.parametrize("versioned", [True, False], ids=["versioned", "plain"])
@pytest.mark.parametrize("gateway", [0, 2], ids=["same", "other"])
def test_a_slow_completion_that_was_given_up_undoes_no_later_write(new_cluster, control, versioned, gateway):
    """The key was written after the upload began, and long before its completion was sent."""
    lyon, gent, porto = new_cluster().nodes
    if versioned:
        enable_versioning(lyon)
    porto.stop()
    film, [upload] = os.urandom(35 * MB), texts(lyon.s3("POST", "/photos/film?uploads"), "UploadId")
    done(lyon.s3("PUT", f"/photos/film?partNumber=1&uploadId={upload}", film))
    done(lyon.s3("PUT", "/photos/film", b"older"))
    time.sleep(5)
    part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(film).hexdigest()}</ETag></Part>"
    body = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()
    thin_downlink(porto)
    gent.stop()
    porto.start()
    need(eventually(lambda: not lyon.failed_writes(), 60), "other writes to work")

    def first_bytes():
        return answered(lambda: lyon.s3("GET", "/photos/film", headers={"Range": "bytes=0-4"})).body

    with proxy_to(lyon, "guide") as proxy:
        give_up(connect(lyon) if control else proxy(), wire(lyon, "POST", f"/photos/film?uploadId={upload}", body))
        time.sleep(4)
        done(answered(lambda: lyon.cluster.nodes[gateway].s3("PUT", "/photos/film", b"later")))
        acknowledged = time.monotonic()
        need(first_bytes() == b"later", "the later write to show")
        undone = eventually(lambda: first_bytes() != b"later", 65)
    assert not undone, f"the later write was undone, {time.monotonic() - acknowledged:.0f} s after its 200"


@slow
@with_control
def test_a_first_versioning_that_was_given_up_undoes_no_later_one(new_cluster, control):
    lyon, gent, porto = new_cluster().nodes
    lyon.store("photo", 2000, 15_000)
    time.sleep(3)
    gent.stop()
    time.sleep(15)
    thin_downlink(porto)
    run("tc", *f"filter add dev lo parent 1: protocol ip u32 match ip dport {gent.port + 2} 0xffff flowid 1:2".split())
    body = b"<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"

    def state():
        return texts(answered(lambda: gent.s3("GET", "/photos?versioning")), "Status")

    with proxy_to(lyon, "guide") as proxy:
        give_up(connect(lyon) if control else proxy(), wire(lyon, "PUT", "/photos?versioning", body))
        gent.start()
        time.sleep(8)
        done(answered(lambda: set_versioning(gent, "Enabled"), 100))
        acknowledged = time.monotonic()
        undone = eventually(lambda: state() != ["Enabled"], 110)
    assert not undone, f"versioning is {state()}, {time.monotonic() - acknowledged:.0f} s after Enabled got its 200"


@slow
@with_control
def test_a_bucket_gets_versioning_through_a_proxy_just_after_a_site_has_stopped(lyon, control):
    """The control has no proxy."""
    lyon.store("photo", 10, 100)
    body = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    with proxy_to(lyon, "guide") as proxy:
        lyon.cluster.nodes[1].stop()
        line = connect(lyon) if control else proxy()
        line.sendall(wire(lyon, "PUT", "/photos?versioning", body))
        assert (status := status_of(line)) == 200, f"it got {status}"
