"""Reads and listings of a key's versions, while a near client keeps adding a version and deleting it by its id."""

import threading
import time
from contextlib import closing, contextmanager, suppress
from types import SimpleNamespace

import pytest
from support.harness import each, known_issue, need, slow, with_control
from support.old_stores import import_from, old_store
from support.steps import answered, done, enable_versioning, put, settle_versioning, texts, timed, versions
from support.uploads import PORTO_IS_FAR


KEY = "/photos/state"


def add_and_delete(node):
    """Stores a version, deletes it by its id, and returns that."""
    with closing(node.begin("PUT", KEY, 1)) as connection:
        connection.send(b"x")
        version = need(connection.getresponse().getheader("x-amz-version-id"), "a new version")
    done(node.s3("DELETE", f"{KEY}?versionId={version}"))
    return version


def key_with_a_past(new_cluster, deletions, control):
    """The key has one version. So many others were deleted before: each as its only one, or in the control from above
    that."""
    lyon, _, porto = new_cluster(delays_ms=PORTO_IS_FAR).nodes
    settle_versioning(lyon, "Enabled")
    if control:
        put(lyon, KEY, b"kept")
    deleted = [add_and_delete(lyon) for _ in range(deletions)]
    if not control:
        put(lyon, KEY, b"kept")
    done(answered(lambda: porto.s3("GET", KEY)))
    return lyon, porto, deleted


@contextmanager
def promotions(node, seconds):
    """One client keeps adding a version and deleting it again."""
    until = SimpleNamespace(time=time.monotonic() + seconds)

    def repeat():
        while time.monotonic() < until.time:
            add_and_delete(node)

    (writer := threading.Thread(target=repeat)).start()
    try:
        yield
    finally:
        until.time = 0
        writer.join()


@slow
@known_issue(2340, "the listing got no answer")
@with_control
def test_a_listing_of_versions_ends_although_the_key_was_once_emptied(new_cluster, control):
    lyon, porto, _ = key_with_a_past(new_cluster, 1, control)
    with promotions(lyon, 60):
        reply, seconds = timed(lambda: porto.s3("GET", "/photos?versions"))
    assert reply.status == 200, f"the listing got {reply.status or 'no answer'} after {seconds} s"
    assert "4" in texts(reply, "Size")


@slow
@known_issue(2340, "the read got no answer")
@with_control
def test_a_read_of_a_deleted_version_ends_although_it_was_the_only_one(new_cluster, control):
    lyon, porto, (deleted,) = key_with_a_past(new_cluster, 1, control)
    with promotions(lyon, 60):
        reply, seconds = timed(lambda: porto.s3("GET", f"{KEY}?versionId={deleted}"))
    assert reply.status == 404, f"the read got {reply.status or 'no answer'} after {seconds} s"


@slow
@known_issue(2341, "the listing of one version got no answer")
@with_control
def test_a_listing_does_not_fetch_each_deleted_version(new_cluster, control):
    """The key is at rest from the listing's second second on."""
    lyon, porto, _ = key_with_a_past(new_cluster, 100, control)
    with promotions(lyon, 1):
        reply, seconds = timed(lambda: porto.s3("GET", "/photos?versions"))
    assert reply.status == 200, f"the listing of one version got {reply.status or 'no answer'} after {seconds} s"
    assert "4" in texts(reply, "Size")


@slow
@known_issue(2315, "statuses and seconds", by_chance=True)
@pytest.mark.parametrize("version", ["purged", "unknown", "control"])
def test_a_get_of_a_version_that_is_gone_ends_while_others_delete_current_ones(new_cluster, version):
    """A client in lyon keeps writing a version of one key, and deleting it. The reader is far away. In the control none
    is deleted."""
    cluster = new_cluster(delays_ms=(2, 2, 150), tuning='collection_delay = "4s"')
    lyon, _, porto = cluster.nodes
    enable_versioning(lyon)

    def write(path):
        connection = lyon.begin("PUT", path, 0)
        with suppress(OSError):
            return connection.getresponse().getheader("x-amz-version-id")

    gone = write("/photos/lock" if version == "purged" else "/photos/other")
    write("/photos/lock")
    if version == "purged":
        done(lyon.s3("DELETE", f"/photos/lock?versionId={gone}"))
        write("/photos/lock")
        time.sleep(45)
    stop = threading.Event()

    def churn():
        while not stop.is_set():
            if (made := write("/photos/lock")) and version != "control":
                lyon.s3("DELETE", f"/photos/lock?versionId={made}")

    (writer := threading.Thread(target=churn)).start()
    try:
        time.sleep(1)
        replies = each(
            lambda _: timed(lambda: porto.s3("GET", f"/photos/lock?versionId={gone}").status), range(6), threads=2
        )
    finally:
        stop.set()
        writer.join()
    assert all(status == 404 and seconds < 5 for status, seconds in replies), f"statuses and seconds: {replies}"


def key_in_an_imported_bucket(new_cluster, control):
    """The old store's bucket has another file, whose version id looks like one of ours. In the control it has no
    versions. The key is written here, after the import is finished."""
    cluster = new_cluster(delays_ms=PORTO_IS_FAR)
    (lyon, _, porto), old = cluster.nodes[:3], old_store(cluster)
    if not control:
        settle_versioning(old, "Enabled")
    put(old, "/photos/other")
    need((run := import_from(old, lyon)).returncode == 0, f"an import, which said {run.stdout}{run.stderr}")
    need(lyon.cli("import", "finish", "photos", "--yes"), "the import to be finished")
    settle_versioning(lyon, "Enabled")
    for body in (b"oldest", b"older", b"kept"):
        put(lyon, KEY, body)
    done(answered(lambda: porto.s3("GET", KEY)))
    return lyon, porto, versions(lyon)["state"]


@slow
@known_issue(2343, "beside promotions they got .*503", by_chance=True)
@with_control
def test_an_old_version_is_read_and_listed_beside_promotions_after_an_import(new_cluster, control):
    lyon, porto, (_, older, oldest) = key_in_an_imported_bucket(new_cluster, control)
    paths = {
        "read": f"{KEY}?versionId={oldest}",
        "next page": f"/photos?versions&key-marker=state&version-id-marker={older}",
    }
    with promotions(lyon, 60):
        got = {name: porto.s3("GET", path).status for name, path in paths.items()}
    assert set(got.values()) == {200}, f"beside promotions they got {got}"
