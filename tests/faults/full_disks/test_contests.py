"""What a contest for one key leaves behind, and changes of tags on full nodes."""

import os
import random
import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import each, eventually, need, slow, with_control
from support.steps import done, enable_versioning, outcome, put, set_versioning

TAG = "<Tag><Key>%s</Key><Value>%s</Value></Tag>"
TAGS = "<Tagging><TagSet>%s</TagSet></Tagging>"
RIVALS = pytest.mark.parametrize("rival", ["tags", "if_match"])


def compete(node, path, rival):
    if rival == "tags":
        node.s3("PUT", f"{path}?tagging", (TAGS % (TAG % ("kept", "yes"))).encode())
    else:
        node.s3("PUT", path, b"rival", {"If-Match": "*"})


@RIVALS
def test_a_write_that_was_given_up_just_after_a_contest_undoes_no_later_one(new_cluster, rival):
    """A PUT through lyon, which is far, meets a rival through gent. Once both have ended, a client sends a PUT to lyon, hangs up,
    and sends another to gent. All clocks are right, and nothing fails."""
    lyon, gent, porto = new_cluster(delays_ms=(120, 3, 3)).nodes

    def story(number):
        time.sleep(number * 0.15)
        path = f"/photos/state{number}"
        put(gent, path, b"first")
        with ThreadPoolExecutor(1) as pool:
            second = pool.submit(put, lyon, path, b"second")
            time.sleep(0.17)
            compete(gent, path, rival)
            second.result()
        connection = lyon.begin("PUT", path, 8)
        connection.send(b"given up")
        time.sleep(0.14 + number % 5 * 0.01)
        connection.close()
        time.sleep(0.02)
        done(gent.s3("PUT", path, b"last"))
        time.sleep(2)
        return porto.s3("GET", path).body

    found = Counter(each(story, range(60), 60))
    assert set(found) == {b"last"}, f"the last write got 200, and the keys read as {dict(found)}"


@RIVALS
def test_one_rival_does_not_hold_up_a_busy_key_for_good(new_cluster, rival):
    """18 clients at three sites keep overwriting a key. After 2 s comes one other request."""
    nodes, path = new_cluster(delays_ms=(10, 20, 30)).nodes, "/photos/heartbeat"
    put(nodes[0], path)
    end, answers = time.monotonic() + 12, []

    def client(number):
        if number == 18:
            time.sleep(2)
            return compete(nodes[0], path, rival)
        while time.monotonic() < end:
            answers.append(outcome(nodes[number % 3].s3("PUT", path, b"x")))

    each(client, range(19), 19)
    assert set(answers) == {200}, dict(Counter(answers))


@slow
@with_control
def test_a_client_that_waits_through_many_lost_turns_is_not_taken_for_gone(new_cluster, control):
    """porto is far, and its clients delete a `null` version that the other sites keep replacing. In the control they are boto3,
    which can take any number of probes."""
    lyon, gent, porto = new_cluster(delays_ms=(5, 5, 60)).nodes
    enable_versioning(lyon)
    done(set_versioning(lyon, "Suspended"))
    end, refusals = time.monotonic() + (40 if control else 240), []

    def client(node):
        while time.monotonic() < end and not refusals:
            if node is not porto:
                node.s3("PUT", "/photos/state", b"x")
                continue
            reply = node.s3("DELETE", "/photos/state?versionId=null", headers={"User-Agent": "Boto3/1" if control else "tests"})
            if b"could not confirm" in reply.body:
                refusals.append(reply)

    each(client, [lyon, gent, porto] * 2)
    assert not refusals, refusals[0].body.decode()


def test_new_tags_do_not_use_up_the_reserve_of_full_nodes(new_cluster):
    cluster = new_cluster(partitions=4, disk="160m")
    lyon = cluster.nodes[0]
    paths = list(lyon.store("small", 7000, 10))
    for node in cluster.nodes:
        with open(node.dir / "hog", "wb") as hog:
            os.posix_fallocate(hog.fileno(), 0, max(shutil.disk_usage(node.dir).free - 20 * 10**6, 1))
    need(eventually(lambda: lyon.s3("PUT", "/photos/probe", b"x").status == 507, 30), "the nodes to be full")
    text = lambda length: "".join(chr(random.randrange(0x4E00, 0x9F00)) for _ in range(length))
    bodies = [(TAGS % "".join(TAG % (text(128), text(256)) for _ in range(10))).encode() for _ in range(50)]
    tag = lambda path: lyon.s3("PUT", f"{path}?tagging", random.choice(bodies)).status
    for at in range(0, len(paths), 100):
        if 200 not in each(tag, paths[at : at + 100], 25):
            break
    deletions = Counter(each(lambda path: lyon.s3("DELETE", path).status, paths[-200:], 100))
    assert set(deletions) == {204}, dict(deletions)
