"""Uploads that are refused before their bodies have been read."""

import os
import socket
import time
from collections import Counter

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from support.harness import UNSIGNED_PAYLOAD, finish, known_issue, need, slow, with_control
from support.homes import MIB
from support.steps import done, texts


@slow
@known_issue(2335, r"with 0 for no answer: .*\b0: ")
@with_control
def test_a_connection_that_a_refusal_has_left_open_answers_the_next_upload(lyon, control):
    """An upload of 200 kB is refused before its body is read, or in the control one of 5 kB. Unless the answer says
    `Connection: close`, the client sends its next upload on that connection."""
    body, outcomes = bytes(5000 if control else 200_000), Counter()
    for _ in range(20):
        connection = lyon.begin("PUT", "/no-such-bucket/film", len(body))
        connection.send(body)
        refusal = connection.getresponse()
        need(refusal.read() and refusal.status == 404, "a refusal")
        if not refusal.will_close:
            request = AWSRequest("PUT", f"http://127.0.0.1:{lyon.port}/photos/film")
            request.context["client_config"] = UNSIGNED_PAYLOAD
            S3SigV4Auth(lyon.cluster.key, "s3", "us-east-1").add_auth(request)
            connection.request("PUT", "/photos/film", headers={**request.headers, "Content-Length": len(body)})
            outcomes[finish(connection, body).status] += 1
    assert outcomes.keys() <= {200}, f"by status, with 0 for no answer: {dict(outcomes)}"


@slow
@known_issue(2284, "MiB were sent for a part of 40", by_chance=True)
@with_control
def test_a_part_of_an_ended_upload_is_refused_before_its_body_crosses_a_line(new_cluster, control):
    """The control sends it to a node that has not seen the upload."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, gent, porto = cluster.nodes
    upload, size = "/photos/film?uploadId=" + texts(lyon.s3("POST", "/photos/film?uploads"), "UploadId")[0], 40 * MIB
    done(gent.s3("DELETE", upload))
    time.sleep(1)
    before = cluster.traffic()[0]
    connection = (porto if control else lyon).begin("PUT", f"{upload}&partNumber=1", size, {"Expect": "100-continue"})
    time.sleep(1)
    if b" 100 " in connection.sock.recv(100, socket.MSG_PEEK):
        try:
            connection.send(os.urandom(size))
            need(connection.getresponse().status == 404, "the part to be refused")
        except OSError:
            pass
    moved = (cluster.traffic()[0] - before) / MIB
    assert moved < 20, f"{moved:.0f} MiB were sent for a part of 40 whose upload had been aborted"
