"""Long requests that are given up on a broken line behind the guide's proxy. The controls have no proxy."""

import hashlib
import os
import time

import pytest
from harness import eventually, need, slow, with_control
from proxies import proxy_to
from steps import MB, answered, done, enable_versioning, texts
from test_broken_lines import break_lines
from test_last_look import connect, wire
from test_spare_sites_beside_a_backlog import thin_downlink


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
