"""Requests that are given up, repeated or overtaken. None may undo a write that was acknowledged meanwhile."""

import hashlib
import os
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from http.client import HTTPConnection

import pytest
from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from support.harness import each, eventually, finish, need, with_control
from support.steps import MB, add_setting, done, kill, put, settle_versioning, versions
from support.uploads import PORTO_IS_FAR, Upload, held

# What a tool sends twice, what it sends next, and what the key must then hold.
STORIES = {
    "put_then_put": (("PUT", b"first"), ("PUT", b"second"), (200, b"second")),
    "put_then_delete": (("PUT", b"first"), ("DELETE", b""), (404, b"")),
    "delete_then_put": (("DELETE", b""), ("PUT", b"second"), (200, b"second")),
}
LATER_WRITES = {"PUT": (b"newer", (200, b"newer")), "DELETE": (b"", (404, b""))}  # The body, and what then is held.


@contextmanager
def frozen(node):
    node.process.send_signal(signal.SIGSTOP)
    yield
    node.process.send_signal(signal.SIGCONT)


@contextmanager
def unplugged(node):
    """Its line drops every packet, members' and other nodes' alike."""
    ports = f"{{ {node.port}, {node.port + 2} }}"
    rules = f"type filter hook input priority 0; th dport {ports} drop; th sport {ports} drop;"
    subprocess.run(["nft", f"table inet line {{ chain cut {{ {rules} }}; }}"], check=True)
    yield
    subprocess.run(["nft", "delete table inet line"], check=True)


@pytest.mark.parametrize("away", [frozen, unplugged])
@pytest.mark.parametrize("story", [*STORIES, "control"])
def test_an_attempt_that_timed_out_at_a_site_that_was_away_undoes_no_later_write(new_cluster, story, away):
    """A tool times out at lyon, hangs up, retries at gent with success, and writes again. Then lyon is back."""
    lyon, gent, _ = new_cluster().nodes
    (method, body), (next_method, next_body), expected = STORIES.get(story, STORIES["put_then_put"])
    done(gent.s3("PUT", "/photos/note", b"before"))
    path = "/photos/other" if story == "control" else "/photos/note"
    request = AWSRequest(method, f"http://127.0.0.1:{lyon.port}{path}", data=body)
    S3SigV4Auth(lyon.cluster.key, "s3", "us-east-1").add_auth(request)
    kept_alive = HTTPConnection("127.0.0.1", lyon.port, timeout=15)
    kept_alive.connect()
    with away(lyon):
        kept_alive.request(method, path, body, request.headers)
        need(finish(kept_alive, b"").status == 0, "the first attempt to time out")
        done(gent.s3(method, "/photos/note", body))
        done(gent.s3(next_method, "/photos/note", next_body))
        need(held(gent, "/photos/note") == expected, "the last write to show")
        time.sleep(20)

    changed = eventually(lambda: held(gent, "/photos/note") != expected, 40)
    assert not changed, f"the last write left {expected}, and the key now holds {held(gent, '/photos/note')}"


@with_control
def test_an_upload_that_was_given_up_on_a_slow_line_does_not_replace_a_later_one(new_cluster, control):
    """No node fails. lyon sends 2 Mbit/s. A member hangs up on a slow upload, and stores another file under its key."""
    lyon, gent, _ = new_cluster().nodes
    add_setting(lyon, "site_send_mbit = 2")
    lyon.restart()
    body = b"the wrong file" + os.urandom(7 * MB)
    upload = lyon.begin("PUT", "/photos/other" if control else "/photos/film", len(body))
    upload.sock.settimeout(15)
    need(finish(upload, body).status == 0, "the upload to time out")
    done(lyon.s3("PUT", "/photos/film", b"the right file"))
    need(held(gent, "/photos/film") == (200, b"the right file"), "the last write to show")

    began = time.monotonic()
    changed = eventually(lambda: held(gent, "/photos/film") != (200, b"the right file"), 75)
    assert not changed, f"{time.monotonic() - began:.0f} s after its 200, the key holds {held(gent, '/photos/film')}"


def uploaded(node, path):
    """Begins an upload of one part. Returns what completes it through any node."""
    upload = re.search(r"<UploadId>(.*?)<", node.s3("POST", f"{path}?uploads").body.decode())[1]
    need(node.s3("PUT", f"{path}?partNumber=1&uploadId={upload}", b"uploaded").status == 200, "a part")
    etag = re.search(r"<ETag>(.*?)<", node.s3("GET", f"{path}?uploadId={upload}").body.decode())[1]
    parts = f"<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{etag}</ETag></Part></CompleteMultipartUpload>"
    return lambda through: through.s3("POST", f"{path}?uploadId={upload}", parts.encode())


@with_control
def test_an_upload_that_was_completed_and_then_deleted_stays_deleted(new_cluster, control):
    """A slow attempt through a far site is repeated through a near one, which succeeds, and the object is then deleted.
    In the control the slow attempt has ended before the deletion."""
    lyon, _, porto = new_cluster(delays_ms=(0, 0, 300)).nodes
    returned = []
    with ThreadPoolExecutor() as pool:
        for number, head_start in enumerate([0.4, 0.5, 0.6, 0.7, 0.8, 1.0]):
            complete = uploaded(lyon, path := f"/photos/film{number}")
            slow = pool.submit(complete, porto)
            time.sleep(head_start)
            need(complete(lyon).status == 200, "the second attempt to succeed")
            if control:
                slow.result()
            need(lyon.s3("DELETE", path).status == 204, "the deletion to succeed")
            gone = lyon.s3("GET", path).status == 404
            slow.result()
            returned += [head_start] * (gone and lyon.s3("GET", path).status != 404)
    assert not returned, f"the deleted object came back where the first attempt had a head start of {returned} s"


@with_control
def test_completing_twice_gives_the_same_answer_though_the_key_was_written_between(lyon, control):
    """A tool that lost the first answer is otherwise told that a saved upload has failed."""
    complete = uploaded(lyon, "/photos/film")
    need((first := complete(lyon)).status == 200, "the upload to be completed")
    need(control or lyon.s3("PUT", "/photos/film", b"newer").status == 200, "a later PUT")
    assert (second := complete(lyon)) == first, f"the second completion got {second}"
    assert lyon.s3("GET", "/photos/film").body == (b"uploaded" if control else b"newer")


@with_control
@pytest.mark.parametrize("method", LATER_WRITES)
def test_a_completion_that_is_repeated_after_its_gateway_died_undoes_no_later_write(new_cluster, method, control):
    """porto dies as soon as the object can be read, and in the control after its answer. The tool then asks lyon."""
    lyon, _, porto = new_cluster(delays_ms=PORTO_IS_FAR).nodes
    (body, expected), upload = LATER_WRITES[method], Upload(lyon, "/photos/film")
    with ThreadPoolExecutor() as pool:
        first = pool.submit(upload.complete, porto)
        while held(lyon, "/photos/film")[0] != 200 and not first.done():
            time.sleep(0.01)
        if control:
            first.result()
        kill(porto)
    need(held(lyon, "/photos/film") == (200, b"uploaded"), "the first completion to take effect")
    done(lyon.s3(method, "/photos/film", body))
    time.sleep(10)
    status = upload.complete(lyon).status
    assert held(lyon, "/photos/film") == expected, f"the repetition got {status}, and the key holds {held(lyon, '/photos/film')}"


@with_control
def test_an_upload_whose_abort_succeeded_replaces_nothing(new_cluster, control):
    """A member cancels an upload of the wrong file while it is being completed. In the control, completion begins later."""
    lyon, _, porto = new_cluster(delays_ms=PORTO_IS_FAR).nodes
    replaced = []
    with ThreadPoolExecutor() as pool:
        for number, head_start in enumerate([0.2, 0.4, 0.6, 0.8, 1.0, 1.2]):
            done(porto.s3("PUT", path := f"/photos/film{number}", b"precious"))
            upload = Upload(lyon, path)
            completion = None if control else pool.submit(upload.complete, porto)
            time.sleep(head_start)
            is_called_off = upload.abort(lyon).status == 204 and held(lyon, path) == (200, b"precious")
            upload.complete(porto) if control else completion.result()
            replaced += [head_start] * (is_called_off and held(lyon, path) != (200, b"precious"))
    assert not replaced, f"after 204 and a read of the old object, that was replaced where completion had a head start of {replaced} s"


@with_control
def test_an_upload_that_is_completed_twice_at_once_makes_one_version(new_cluster, control):
    """A client repeats a completion that is slow to answer. In the control it waits for the first answer."""
    lyon, gent, _ = new_cluster(delays_ms=(40,) * 3).nodes
    settle_versioning(lyon, "Enabled")
    upload = re.search(rb"<UploadId>(\w+)", lyon.s3("POST", "/photos/backup?uploads").body)[1].decode()
    body = os.urandom(100_000)
    put(lyon, f"/photos/backup?partNumber=1&uploadId={upload}", body)
    part = f"<Part><PartNumber>1</PartNumber><ETag>{hashlib.md5(body).hexdigest()}</ETag></Part>"
    document = f"<CompleteMultipartUpload>{part}</CompleteMultipartUpload>".encode()

    def complete(node):
        return node.s3("POST", f"/photos/backup?uploadId={upload}", document).status

    statuses = each(complete, [lyon, gent], threads=1 if control else 2)
    need(200 in statuses, "a completion")
    made = versions(lyon)["backup"]
    assert len(made) == 1, f"the completions got {statuses}, and made {len(made)} versions"


@with_control
@pytest.mark.parametrize("method", LATER_WRITES)
def test_a_change_of_metadata_by_a_copy_undoes_no_acknowledged_write(new_cluster, method, control):
    """In whichever order a copy onto itself and a write are put, the old bytes are gone. In the control they do not overlap."""
    lyon, _, porto = new_cluster(delays_ms=PORTO_IS_FAR).nodes
    (body, expected), undone = LATER_WRITES[method], []
    with ThreadPoolExecutor() as pool:
        for number, head_start in enumerate([0.1, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8]):
            done(porto.s3("PUT", path := f"/photos/page{number}", b"older" * 10_000))
            headers = {"x-amz-copy-source": path, "x-amz-metadata-directive": "REPLACE", "Cache-Control": "max-age=60"}
            copy = pool.submit(porto.s3, "PUT", path, headers=headers)
            copy.result() if control else time.sleep(head_start)
            done(lyon.s3(method, path, body))
            need(copy.result().status, "an answer to the copy")
            undone += [head_start] * (held(lyon, path) != expected)
    assert not undone, f"the old bytes came back where the copy had a head start of {undone} s"
