"""What is counted beside a replica that has missed deletions, and in a bucket whose move waits for a site."""

import json
import os
import pty
import subprocess
import time

import pytest
from support.data_disks import BadDisk
from support.harness import each, eventually, need, with_control
from support.small_machines import limit_uplinks
from support.steps import answered, done, kill


@pytest.mark.slow
@with_control
def test_an_emptied_bucket_has_room_beside_a_read_only_meta(new_cluster, control):
    """gent's `meta/` turns read-only, or in the control gent is stopped. A member then deletes all that she has."""
    cluster = new_cluster(delays_ms=(10, 5, 30))
    lyon, gent, porto = cluster.nodes
    key = cluster.new_member("backups", "1MB")
    for number in range(9):
        need(lyon.s3("PUT", f"/backups/{number}", os.urandom(100_000), key=key).status == 200, "an upload")
    disk = BadDisk(gent, gent.dir / "meta")
    gent.restart()
    gent.stop() if control else disk.set("read_only")
    for number in range(9):
        need(lyon.s3("DELETE", f"/backups/{number}", key=key).status == 204, "a deletion")
    time.sleep(20)
    need(b"<Key>" not in lyon.s3("GET", "/backups", key=key).body, "an empty listing")
    replies = [node.s3("PUT", "/backups/new", os.urandom(200_000), key=key) for node in (lyon, porto)]
    assert [reply.status for reply in replies] == [200, 200], (replies[0], lyon.cli("bucket", "show", "backups"))


@pytest.mark.slow
@with_control
def test_an_emptied_bucket_has_room_beside_two_replicas_that_catch_up(new_cluster, control):
    """Gent is away, and then porto, while other members write. Each misses half of her deletions. Lyon then goes away
    while they catch up over lines of 20 Mbit/s. In the control gent misses all of the deletions, and porto none."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, gent, porto = cluster.nodes
    key = cluster.new_member("backups", "1MB")
    for number in range(18):
        done(lyon.s3("PUT", f"/backups/{number}", os.urandom(50_000), key=key))
    time.sleep(3)

    def while_away(node, count, numbers):
        node.stop()
        put = lambda number: lyon.s3("PUT", f"/photos/{node.zone}{number}", os.urandom(16_000))
        each(lambda number: done(answered(lambda: put(number))), range(count), 64)
        for number in numbers:
            done(answered(lambda: lyon.s3("DELETE", f"/backups/{number}", key=key)))

    while_away(gent, 8000, range(18 if control else 9))
    limit_uplinks(cluster, ("lyon", "gent", "porto"), 20)
    gent.start()
    while_away(porto, 2000, range(18 if control else 9, 18))
    porto.start()
    lyon.stop()
    for node in [gent, porto] * 3:
        reply = answered(lambda: node.s3("PUT", "/backups/new", os.urandom(800_000), key=key))
        assert reply.status == 200, reply
        done(answered(lambda: node.s3("DELETE", "/backups/new", key=key)))


def stall_a_move(cluster, bucket, control):
    """gent dies amid the bucket's move, or in the control with no move."""
    lyon, gent, _ = cluster.nodes
    if not control:
        need(lyon.cli("bucket", "move", bucket, "--shards", 2), "a move")
        moving = lambda: json.loads(lyon.cli("bucket", "show", bucket, "--json"))["shards"]["moving"]
        need(eventually(lambda: moving()["stage"] == "draining", 30), "its second stage")
    kill(gent)
    time.sleep(6)


@with_control
def test_bucket_delete_says_what_it_will_destroy_amid_a_move(new_cluster, control):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    lyon.store("old", 50, 10_000)
    stall_a_move(cluster, "photos", control)
    lyon.store("new", 50, 10_000)
    ours, theirs = pty.openpty()
    os.write(ours, b"no\n")
    command = [os.environ["COBBLE"], "bucket", "delete", "photos", "--dir", lyon.dir]
    said = subprocess.run(command, stdin=theirs, capture_output=True, text=True, timeout=60)
    assert "100 objects" in said.stdout + said.stderr, said.stdout + said.stderr


def test_key_show_and_the_list_of_accounts_count_both_sets_of_a_move(new_cluster):
    cluster = new_cluster()
    lyon = cluster.nodes[0]
    lyon.store("old", 50, 100)
    stall_a_move(cluster, "photos", control=False)
    lyon.store("new", 50, 100)
    for command in (["key", "show", cluster.key.access_key], ["account", "list"]):
        assert "100 objects" in (said := lyon.cli(*command)), said


@pytest.mark.slow
@with_control
def test_an_emptied_bucket_has_room_amid_a_move(new_cluster, control):
    cluster = new_cluster()
    lyon, key = cluster.nodes[0], cluster.new_member("backups", "1MB")
    for number in range(9):
        need(lyon.s3("PUT", f"/backups/{number}", os.urandom(100_000), key=key).status == 200, "an upload")
    stall_a_move(cluster, "backups", control)
    for number in range(9):
        need(lyon.s3("DELETE", f"/backups/{number}", key=key).status == 204, "a deletion")
    time.sleep(15)
    reply = lyon.s3("PUT", "/backups/new", os.urandom(200_000), key=key)
    assert reply.status == 200, reply
