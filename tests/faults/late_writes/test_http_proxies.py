"""Proxies that speak HTTP pick their connection to the node only once a request is there, or all of its body."""

import re
import time

import pytest
from support.broken_lines import (
    arrive_late,
    check_requests_that_come_late,
    presigned,
)
from support.failed_writes import held
from support.harness import eventually, known_issue, need, slow, with_control
from support.proxies import proxy_to
from support.raw_requests import status_of, wire
from support.steps import done, enable_versioning


@pytest.mark.parametrize(
    ("kind", "seconds"),
    [("haproxy_http", 6)]
    + [pytest.param(*it, marks=slow) for it in [("haproxy_http", 60), ("nginx", 15), ("caddy", 15)]],
)
def test_a_signed_request_that_was_given_up_undoes_nothing(lyon, kind, seconds):
    check_requests_that_come_late(lyon, kind, seconds)


@slow
def test_nor_in_a_bucket_with_versions(lyon):
    enable_versioning(lyon)
    check_requests_that_come_late(lyon, "haproxy_http", 15)


@slow
def test_nor_does_a_batch_of_deletions_whose_first_keys_pass(lyon):
    gent, names = lyon.cluster.nodes[1], [f"k{number:03}" for number in range(200)]
    enable_versioning(lyon)
    keys = "".join(f"<Object><Key>{name}</Key></Object>" for name in names)
    with proxy_to(lyon, "haproxy_http") as connect:
        time.sleep(5)
        line, request = connect(), wire(lyon, "POST", "/photos?delete", f"<Delete>{keys}</Delete>".encode())
        time.sleep(8)
        done(gent.s3("PUT", "/photos/k199", b"later"))
        arrive_late([line], [request])
        need(eventually(lambda: b"<DeleteMarker>" in held(gent, "/photos?versions"), 20), "the batch to begin")
        assert not eventually(lambda: held(gent, "/photos/k199") != b"later", 10), "the later write was undone"


@slow
@known_issue(530, "acknowledged writes were undone")
@with_control
def test_nor_does_a_presigned_one(lyon, control):
    """The control has the guide's proxy."""
    check_requests_that_come_late(lyon, "guide" if control else "haproxy_http", 15, presigned)


@slow
@pytest.mark.parametrize(("what", "seconds"), [("object", 6), ("version", 13), ("part", 13)])
def test_a_slow_upload_arrives_through_a_proxy_that_buffers_it(lyon, what, seconds):
    path, body = "/photos/k", bytes(600_000)
    if what == "version":
        enable_versioning(lyon)
    elif what == "part":
        path += f"?uploadId={begin_upload(lyon)}&partNumber="
    with proxy_to(lyon, "nginx") as connect:
        for number in range(1, 5):
            request = wire(lyon, "PUT", f"{path}{number}", body)
            with connect() as line:
                for at in range(0, len(request), 10_000):
                    line.sendall(request[at : at + 10_000])
                    time.sleep(seconds / 60)
                assert status_of(line) == 200
            assert what == "part" or held(lyon, f"{path}{number}") == body


def begin_upload(node):
    return re.search(rb"<UploadId>(.*?)<", done(node.s3("POST", "/photos/k?uploads")).body)[1].decode()


@pytest.mark.parametrize("has_versions", [False, True])
def test_a_client_whose_clock_is_behind_stores_new_keys(lyon, has_versions):
    if has_versions:
        enable_versioning(lyon)
    time.sleep(20)  # A change of the bucket counts as one of its keys.
    with proxy_to(lyon, "haproxy_http") as connect:

        def send(*request):
            with connect() as line:
                line.sendall(wire(lyon, *request, clock=-8))
                return status_of(line)

        upload = f"/photos/k?uploadId={begin_upload(lyon)}"
        assert [send("PUT", path, b"new") for path in ("/photos/small", f"{upload}&partNumber=1")] == [200, 200]
        tag = re.search(rb"<ETag>.*?</ETag>", held(lyon, upload))[0]
        parts = b"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>%s</Part></CompleteMultipartUpload>" % tag
        assert send("POST", upload, parts) == 200
    assert [held(lyon, path) for path in ("/photos/small", "/photos/k")] == [b"new"] * 2
