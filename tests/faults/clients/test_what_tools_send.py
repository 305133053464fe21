"""Requests that other stores answer otherwise."""

import gzip
import json
import os
import re
import subprocess
from http.client import HTTPConnection
from urllib.parse import unquote

from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from support.buckets import versions_and_markers
from support.harness import STRANGER, eventually, finish, need, slow, with_control
from support.locks import WITH_LOCK
from support.packages import needs_program
from support.steps import done

RETENTION = "<Mode>GOVERNANCE</Mode><RetainUntilDate>2099-01-01T00:00:00Z</RetainUntilDate>"


@with_control
def test_a_transfer_coding_is_undone_or_refused(lyon, control):
    """A transfer coding belongs to the connection, and is no part of the object. The control has only `chunked`."""
    body = b"dear diary\n" * 100
    sent, coding = (body, "chunked") if control else (gzip.compress(body), "gzip, chunked")
    request = AWSRequest("PUT", f"http://127.0.0.1:{lyon.port}/photos/diary")
    S3SigV4QueryAuth(lyon.cluster.key, "s3", "us-east-1").add_auth(request)
    connection = HTTPConnection("127.0.0.1", lyon.port, timeout=20)
    connection.request("PUT", request.url.split(str(lyon.port), 1)[1], headers={"Transfer-Encoding": coding})
    status = finish(connection, b"%x\r\n%s\r\n0\r\n\r\n" % (len(sent), sent)).status
    stored = lyon.s3("GET", "/photos/diary")
    is_refused = status in (400, 501) and stored.status == 404 and not control
    assert is_refused or (status, stored) == (200, (200, body)), f"{status}, and the object begins {stored.body[:4]}"


@with_control
def test_a_file_that_holds_a_field_of_its_form_is_stored_whole_or_refused(lyon, control):
    """The file is the record of an earlier form, with the same boundary or in the control another."""
    allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:PutObject", "Resource": "arn:aws:s3:::photos/*"}
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": allow}).encode()))
    field = lambda boundary, name, text: (
        b'--%s\r\nContent-Disposition: form-data; name="%s"\r\n\r\n%s\r\n' % (boundary, name, text)
    )
    file = b"a request:\r\n" + field(b"rim" if control else b"edge", b"comment", b"text" * 1000)
    form = field(b"edge", b"key", b"log") + field(b"edge", b"file", file) + b"--edge--\r\n"
    posted = lyon.s3("POST", "/photos", form, {"Content-Type": "multipart/form-data; boundary=edge"}, key=STRANGER)
    stored = lyon.s3("GET", "/photos/log")
    is_refused = not control and (posted.status, stored.status) == (400, 404)
    assert is_refused or stored.body == file, (
        f"the form got {posted.status}, and {len(stored.body)} of {len(file)} bytes were stored"
    )


def visit(node, host, path, headers):
    connection = HTTPConnection("127.0.0.1", node.port, timeout=20)
    connection.request("GET", path, headers={"Host": host, **headers})
    return connection.getresponse()


@with_control
def test_a_website_tells_the_size_when_it_refuses_a_range(lyon, control):
    """A visitor resumes a download that is already whole. The control asks the S3 address."""
    need(lyon.cli("settings", "set", "website_domains=web.example.org"), "a domain")
    site = b"<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos?website", site))
    done(lyon.s3("PUT", "/photos/film.mp4", bytes(5000), {"x-amz-acl": "public-read"}))
    place = ("127.0.0.1", "/photos/film.mp4") if control else ("photos.web.example.org", "/film.mp4")
    need(eventually(lambda: visit(lyon, *place, {}).status == 200, 10), "the file to be served")

    answer = visit(lyon, *place, {"Range": "bytes=5000-"})

    assert (answer.status, answer.getheader("Content-Range")) == (416, "bytes */5000"), (
        f"the answer has {answer.getheaders()}"
    )


@with_control
def test_locking_a_delete_marker_does_not_deny_that_it_exists(lyon, control):
    """A tool extends the retention of all that a listing of versions shows. The control tags the marker."""
    done(lyon.s3("PUT", "/vault", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/vault/block", b"data"))
    done(lyon.s3("DELETE", "/vault/block"))
    (_, _, marker), (_, _, version) = versions_and_markers(lyon, "vault")
    call, body = (
        ("tagging", "<Tagging><TagSet/></Tagging>") if control else ("retention", f"<Retention>{RETENTION}</Retention>")
    )

    replies = [lyon.s3("PUT", f"/vault/block?{call}&versionId={it}", body.encode()) for it in (marker, version)]

    assert [reply.status for reply in replies] == [405, 200], replies[0].body


@with_control
def test_the_header_of_an_expiry_encodes_its_rules_id(lyon, control):
    name = "scratch" if control else 'the "scratch" folder, 100%25'
    rule = f"<Rule><ID>{name}</ID><Status>Enabled</Status><Filter/><Expiration><Days>30</Days></Expiration></Rule>"
    done(lyon.s3("PUT", "/photos?lifecycle", f"<LifecycleConfiguration>{rule}</LifecycleConfiguration>".encode()))
    done(lyon.s3("PUT", "/photos/note", b"x"))

    header = lyon.begin("HEAD", "/photos/note", 0).getresponse().getheader("x-amz-expiration")

    assert unquote(re.search(r'rule-id="([^"]*)"', header)[1]) == name, header


@with_control
def test_many_short_fields_of_metadata_are_stored(lyon, control):
    """They take 1.5 kB of the 8 KiB that are allowed. The control has 80 of them, and not 100."""
    fields = {f"x-amz-meta-k{number}": "v" for number in range(80 if control else 100)}
    status = lyon.s3("PUT", "/photos/tagged", b"x", fields).status
    assert status == 200, f"the upload got {status}"


@with_control
def test_the_roots_that_an_older_sdk_gives_its_documents_are_taken(lyon, control):
    """Release 3.10 of Amazon's JavaScript SDK names these roots as it names `CompletedMultipartUpload`."""
    done(lyon.s3("PUT", "/vault", headers=WITH_LOCK))
    done(lyon.s3("PUT", "/vault/block", b"data"))
    rule = "<Rule><Status>Enabled</Status><Filter/><Expiration><Days>30</Days></Expiration></Rule>"
    documents = [
        ("/vault/block?legal-hold", "ObjectLock", "LegalHold", "<Status>ON</Status>", "ON"),
        ("/vault/block?retention", "ObjectLock", "Retention", RETENTION, "2099"),
        ("/vault?lifecycle", "Bucket", "LifecycleConfiguration", rule, "<Days>30<"),
    ]
    failed = {}

    for path, start, name, content, sign in documents:
        root = name if control else start + name
        status = lyon.s3("PUT", path, f"<{root}>{content}</{root}>".encode()).status
        if status != 200 or sign.encode() not in lyon.s3("GET", path).body:
            failed[root] = status

    assert not failed, f"these are refused: {failed}"
    assert lyon.s3("PUT", "/vault/block?legal-hold", b"<Tagging><Status>OFF</Status></Tagging>").status == 400


@slow
@needs_program("s3fs")
@with_control
def test_a_file_is_copied_with_its_date_into_a_bucket_that_s3fs_has_mounted(lyon, control):
    """It needs Debian 12's s3fs, 1.90. The control is a plain `cp`, which keeps no date."""
    root, key = lyon.cluster.root, lyon.cluster.key
    (mount := root / "mount").mkdir()
    (source := root / "letter").write_bytes(b"today's letter")
    done(lyon.s3("PUT", "/photos/old", b"yesterday's letter"))
    env = {"PATH": os.environ["PATH"], "AWSACCESSKEYID": key.access_key, "AWSSECRETACCESSKEY": key.secret_key}
    options = f"url=http://127.0.0.1:{lyon.port},use_path_request_style"
    s3fs = subprocess.Popen(["s3fs", "photos", mount, "-f", "-o", options], env=env, stdout=subprocess.DEVNULL)
    try:
        need(eventually(mount.is_mount, 20), "s3fs to mount the bucket")
        flags = [] if control else ["-p"]
        copy = lambda name: subprocess.run(
            ["cp", *flags, source, mount / name], capture_output=True, text=True, timeout=60
        )
        errors = [copy(name).stderr for name in ("new", "old")]
    finally:
        subprocess.run(["umount", mount])
        s3fs.terminate()
        s3fs.wait()

    stored = {name: lyon.s3("GET", f"/photos/{name}") for name in ("new", "old")}
    stored = {name: reply.body if reply.status == 200 else reply.status for name, reply in stored.items()}
    assert stored == {"new": b"today's letter", "old": b"today's letter"}, (stored, errors)
