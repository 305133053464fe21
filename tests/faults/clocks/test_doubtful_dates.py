"""Dates about which no node can be sure."""

import time
from email.utils import formatdate

import botocore.auth
from botocore.awsrequest import AWSRequest
from support.boto import client
from support.clocks import set_clients_clock
from support.harness import STRANGER, eventually, known_issue, need, slow, with_control
from support.iam_calls import call, key_in
from support.machine import Machine, restarted_on_a_machine
from support.steps import answered, kill


@known_issue(751, "hours ahead")
@with_control
def test_one_clock_of_two_does_not_date_objects_ahead_after_a_blackout(new_cluster, control):
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    kill(*cluster.nodes)
    Machine(gent).shift_clock(0 if control else 3 * 86400)
    lyon.start()
    gent.start()
    need(eventually(lambda: lyon.s3("PUT", "/photos/new", b"x").status == 200, 60), "an upload with two sites")
    ahead = client(lyon).head_object(Bucket="photos", Key="new")["LastModified"].timestamp() - time.time()
    assert ahead < 3600, f"it is dated {ahead / 3600:.0f} hours ahead"


@slow
@known_issue(752, "the URL gets 200")
@with_control
def test_a_url_that_ran_out_unused_stays_so_when_clocks_lose_some_seconds(new_cluster, control):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    (path,) = lyon.store("wedding", 1, 100)
    link = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}{path}")
    botocore.auth.S3SigV4QueryAuth(cluster.key, "s3", "us-east-1", expires=60).add_auth(link)
    time.sleep(61)
    kill(*cluster.nodes)
    for node in cluster.nodes:
        Machine(node).shift_clock(0 if control else -50)
        node.start()
    need(eventually(cluster.is_whole, 60), "the nodes to restart")
    status = lyon.s3("GET", f"/{link.url.split('/', 3)[3]}", key=STRANGER).status
    assert status == 403, f"the URL gets {status}"


@known_issue(753, "its own date gets 412")
@with_control
def test_an_upload_in_parts_is_unmodified_since_its_own_date(lyon, control):
    s3, name = client(lyon), {"Bucket": "photos", "Key": "film"}
    upload = name | {"UploadId": s3.create_multipart_upload(**name)["UploadId"]}
    if not control:
        time.sleep(2)
        s3.put_object(**name, Body=b"draft")
    part = {"PartNumber": 1, "ETag": s3.upload_part(**upload, PartNumber=1, Body=b"final")["ETag"]}
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})
    date = formatdate(s3.head_object(**name)["LastModified"].timestamp(), usegmt=True)
    status = lyon.s3("GET", "/photos/film", headers={"If-Unmodified-Since": date}).status
    assert status == 200, f"its own date gets {status}"


@known_issue(790, "the new link gets 403")
@with_control
def test_a_new_link_works_while_most_clocks_have_jumped_ahead(new_cluster, control):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    (path,) = lyon.store("wedding", 1, 100)
    for machine in [restarted_on_a_machine(node) for node in cluster.nodes[:2]]:
        need(eventually(cluster.is_whole, 60), "the nodes to restart")
        machine.shift_clock(0 if control else 3 * 86400)
    need(control or eventually(lambda: "clocks have jumped" in (lyon.cli("status") or ""), 60), "the jump to show")
    link = key_in(answered(lambda: call(lyon, cluster.key, "CreateLink", Bucket="photos", Path="", Seconds=3600)))
    status = answered(lambda: lyon.s3("GET", path, key=link)).status
    assert status == 200, f"the new link gets {status}"


def jump(cluster, seconds):
    for machine in [restarted_on_a_machine(node) for node in cluster.nodes[:2]]:
        need(eventually(cluster.is_whole, 60), "the nodes to restart")
        machine.shift_clock(seconds)
    has_shown = lambda: "clocks have jumped" in (cluster.nodes[0].cli("status") or "")
    need(not seconds or eventually(has_shown, 60), "the jump to show")


@known_issue(790, "the older URL gets 403")
@with_control
def test_so_does_an_older_url_of_version_2(lyon, control):
    (path,) = lyon.store("wedding", 1, 100)
    link = AWSRequest("GET", f"http://127.0.0.1:{lyon.port}{path}")
    botocore.auth.HmacV1QueryAuth(lyon.cluster.key, expires=3600).add_auth(link)
    jump(lyon.cluster, 0 if control else 3 * 86400)
    status = answered(lambda: lyon.s3("GET", f"/{link.url.split('/', 3)[3]}", key=STRANGER)).status
    assert status == 200, f"the older URL gets {status}"


@known_issue(856, "a request of three days ago gets 200")
@with_control
def test_an_old_request_is_refused_while_most_clocks_have_jumped_back(lyon, monkeypatch, control):
    (path,) = lyon.store("wedding", 1, 100)
    jump(lyon.cluster, 0 if control else -3 * 86400)
    set_clients_clock(monkeypatch, -3 * 86400)
    status = answered(lambda: lyon.s3("GET", path)).status
    assert status == 403, f"a request of three days ago gets {status}"
