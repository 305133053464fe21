"""One client at a node of 2 GB."""

import json
import os
import subprocess
from collections import Counter

from support.harness import each, need, slow, with_control
from support.memory_limits import answer, client, restart_with_memory
from support.steps import done
from support.visitors import give_certificate


@slow
@with_control
def test_a_lone_visitor_gets_every_photo_of_a_gallery(new_cluster, control):
    """The node has the 2 GB that the guide asks for. The control is a browser's six connections of HTTP/1.1."""
    lyon = new_cluster(delays_ms=(20, 20, 20)).nodes[0]
    chain = give_certificate(lyon)
    restart_with_memory(lyon, 2048)
    need(lyon.cli("settings", "set", "website_domains=web.test"), "a domain for websites")
    everybody = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": everybody}).encode()))
    index = "<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos?website", index.encode()))
    done(lyon.s3("PUT", "/photos/0.jpg", os.urandom(2_500_000)))
    copy = {"x-amz-copy-source": "photos/0.jpg"}
    each(lambda number: done(lyon.s3("PUT", f"/photos/{number}.jpg", headers=copy)), range(1, 60), threads=4)

    site = f"photos.web.test:{lyon.port}"
    manner = ["--http1.1", "--parallel-max", "6"] if control else ["--http2", "--parallel-max", "100"]
    command = ["curl", "--silent", "--parallel", *manner, "--cacert", chain, "--resolve", f"{site}:127.0.0.1"]
    command += ["--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code} %{size_download}\n"]
    visit = subprocess.run([*command, f"https://{site}/[0-59].jpg"], capture_output=True, text=True, timeout=60)

    got = Counter(visit.stdout.splitlines())
    assert got == {"200 2500000": 60}, f"he got {got}"


@slow
@with_control
def test_tiny_uploads_over_https_count_as_small_requests(new_cluster, control):
    """A node of 2 GB has room for a thousand of one member's small requests. The control sends them over HTTP."""
    lyon = new_cluster(delays_ms=(140, 140, 140)).nodes[0]
    chain = give_certificate(lyon)
    restart_with_memory(lyon, 2048)
    clients = [client(lyon, None if control else chain) for _ in range(48)]

    def upload(at):
        return [answer(clients[at].put_object, Bucket="photos", Key=f"{at}-{n}", Body=b"x" * 1000) for n in range(10)]

    answers = Counter(sum(each(upload, range(48), threads=48), []))

    assert answers == {200: 480}, f"the uploads got {answers}"
