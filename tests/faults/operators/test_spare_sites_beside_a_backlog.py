"""A site that `status` calls spare is not needed to change versions beside a replica that is still fetching blocks."""

import time

from support.cuts import thin_downlink
from support.harness import each, eventually, finish, need, slow, with_control
from support.layouts import await_absence
from support.steps import MB, enable_versioning, failures, kill


def within_a_minute(node, method, path):
    """That is how long the AWS CLI and boto3 wait."""
    connection = node.begin(method, path, 0)
    connection.sock.settimeout(60)
    return finish(connection, b"")


@slow
@with_control
def test_a_spare_site_is_not_needed_to_change_a_version_while_another_fetches_blocks(new_cluster, control):
    """Porto has missed two uploads, except in the control, and is back behind 8 Mbit/s."""
    lyon, gent, porto = new_cluster().nodes
    enable_versioning(lyon)
    if not control:
        porto.stop()
    paths = list(lyon.store("film", 2, 100 * MB))
    if control:
        time.sleep(15)
        porto.stop()
    thin_downlink(porto)
    porto.start()
    is_safe = eventually(lambda: time.sleep(5) or lyon.cluster.is_whole(), 30)
    assert is_safe or not control
    if not is_safe:
        return
    said = lyon.headline()
    kill(gent)
    await_absence(gent, lyon)
    need(eventually(lambda: lyon.s3("PUT", "/photos/new", b"x" * 50_000).status == 200, 20), "new keys to work")
    replies = each(lambda request: within_a_minute(lyon, *request), zip(["PUT", "DELETE"], paths))
    assert not failures(replies), f"after {said!r}, an empty PUT and a DELETE got {replies}"


@slow
def test_a_copy_whose_blocks_must_cross_a_thin_line_keeps_its_client_waiting(new_cluster):
    """Porto has missed the source, and gent is away. The line needs 90 s, and the client waits 60."""
    lyon, gent, porto = new_cluster().nodes
    porto.stop()
    [(source, body)] = lyon.store("film", 1, 90 * MB).items()
    thin_downlink(porto)
    gent.stop()
    porto.start()
    need(eventually(lambda: not lyon.failed_writes(), 30), "other writes to work")
    headers = {"x-amz-copy-source": source, "amz-sdk-request": "attempt=1"}
    connection = lyon.begin("PUT", "/photos/copy", 0, headers)
    connection.sock.settimeout(60)
    reply = finish(connection, b"")
    assert reply.status == 200, f"the copy got {reply}"
    assert porto.s3("GET", "/photos/copy") == (200, body)
