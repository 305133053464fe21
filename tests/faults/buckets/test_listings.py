"""Listings that leave something out, or cost without bound."""

import os
import re
import time
from collections import Counter
from urllib.parse import quote
from xml.etree import ElementTree

import pytest
from support.harness import STRANGER, each, eventually, finish, need, slow, with_control
from support.steps import PUBLIC, delete_in_batches, done, listing, outcome, set_versioning, settle_versioning


def folders(node, bucket):
    listing = done(node.s3("GET", f"/{bucket}?delimiter=%2F&list-type=2"))
    return re.findall(r"<CommonPrefixes><Prefix>([^<]*)<", listing.body.decode())


@with_control
@pytest.mark.parametrize("versioning", [False, True], ids=["plain", "versioned"])
def test_a_folder_is_listed_after_the_empty_object_of_its_name_is_deleted(lyon, versioning, control):
    """File managers make an empty object `2027/` for a folder."""
    done(lyon.s3("PUT", "/album", headers={"x-cobble-shards": "1"}))
    if versioning:
        enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
        done(lyon.s3("PUT", "/album?versioning", enabled))
    deleted = "/album/2027/.keep" if control else "/album/2027/"
    done(lyon.s3("PUT", deleted))
    done(lyon.s3("DELETE", deleted))
    for number in range(20):
        done(lyon.s3("PUT", f"/album/2027/{number}.jpg", b"a photo"))

    assert folders(lyon, "album") == ["2027/"], f"2027/ holds 20 photos, and the listing shows {folders(lyon, 'album')}"


@with_control
@pytest.mark.parametrize("moving", [False, True], ids=["at_rest", "moving"])
def test_every_folder_is_listed_in_a_bucket_of_many_shards(lyon, moving, control):
    """200 folders are removed with their empty objects, and then get one photo each. A move waits for porto meanwhile."""
    names = [f"{number:03}/" for number in range(200)]
    if moving:
        need(lyon.cli("bucket", "move", "photos", "--shards", 8), "the move to begin")
        time.sleep(5)
        lyon.cluster.nodes[2].stop()

    def remove_and_fill(name):
        deleted = f"/photos/{name}{'.keep' if control else ''}"
        for method, path in ("PUT", deleted), ("DELETE", deleted), ("PUT", f"/photos/{name}cat.jpg"):
            done(lyon.s3(method, path))

    each(remove_and_fill, names)
    missing = sorted(set(names) - set(folders(lyon, "photos")))
    need(not moving or "is moving" in (lyon.cli("bucket", "show", "photos") or ""), "the bucket to be moving still")
    assert not missing, f"{len(missing)} of 200 folders are not listed, such as {missing[:3]}"


def null_versions(node):
    """How often a listing shows a null version of each key. A page may end early, if it says where to go on."""
    found, markers = Counter(), ""
    for _ in range(100):
        reply = node.s3("GET", f"/photos?versions{markers}")
        assert reply.status == 200, f"a listing got {outcome(reply)}"
        page = ElementTree.fromstring(re.sub(rb' xmlns="[^"]*"', b"", reply.body))
        found.update(f"/photos/{it.findtext('Key')}" for it in page.iterfind("Version[VersionId='null']"))
        if page.findtext("IsTruncated") == "false":
            return found
        markers = f"&key-marker={quote(page.findtext('NextKeyMarker'))}"
        if version := page.findtext("NextVersionIdMarker"):
            markers += f"&version-id-marker={quote(version)}"
    raise AssertionError("a listing has not ended after 100 pages")


def keep_doing(actions, seconds):
    """Repeats each action in a thread of its own, and counts what each returns."""
    deadline = time.monotonic() + seconds

    def repeat(action):
        return Counter(action() for _ in iter(lambda: time.monotonic() < deadline, False))

    return each(repeat, actions, threads=len(actions))


@with_control
def test_a_listing_of_versions_shows_a_null_version_that_is_replaced_meanwhile(new_cluster, control):
    """Each key has a null version all the time, so a listing must show the old one or the new. In the control, none is replaced."""
    lyon, _, porto = new_cluster(delays_ms=(0, 0, 200)).nodes
    keys = lyon.store("k", 40, 10)
    need(set_versioning(lyon, "Enabled").status == 200, "versioning")
    lyon.store("k", 40, 10)
    need(set_versioning(lyon, "Suspended").status == 200, "versioning to be suspended")
    waiting = [] if control else list(keys)

    def replace_one():
        time.sleep(0.2)
        return waiting and lyon.s3("PUT", waiting.pop(), b"new").status or 200

    def keys_without_one_null():
        shown = null_versions(porto)
        return sum(shown[key] != 1 for key in keys)

    puts, listings = keep_doing([replace_one, keys_without_one_null], 10)
    need(set(puts) == {200}, f"its uploads to succeed, and got {puts}")
    assert set(listings) == {0}, f"listings, by how many keys had no null version, or several: {dict(listings)}"


@with_control
def test_a_members_listings_take_no_more_memory_than_her_share(new_cluster, control):
    """With a quota of 1 MB she deletes 50,000 long keys that never existed, and then lists one key, 16 times at once.
    In the control she lists under a prefix that none of them has. All members' requests may hold 512 MiB at most."""
    cluster = new_cluster()
    lyon, mallory = cluster.nodes[0], cluster.new_member("mallory", quota="1MB")

    def delete(number):
        keys = "".join(f"<Object><Key>{os.urandom(500).hex()}</Key></Object>" for _ in range(1000))
        body = f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode()
        return cluster.nodes[number % 3].s3("POST", "/mallory?delete", body, key=mallory)

    each(delete, range(50), threads=3)
    lyon.restart()
    before, path = lyon.memory_mib("VmHWM"), "/mallory?max-keys=1" + ("&prefix=z" if control else "")
    each(lambda _: lyon.s3("GET", path, key=mallory), range(16))
    grown = lyon.memory_mib("VmHWM") - before
    assert grown < 512, f"16 listings of one key took {grown} MiB"


@with_control
def test_a_stranger_pays_for_the_rows_that_a_listing_of_uploads_fetches(lyon, control):
    """An address may make a node fetch 256 kB a second, and two seconds' worth at once. A public bucket has 1,000
    unfinished uploads and as many objects, and a stranger asks for one upload, or in the control for one object."""
    need(lyon.s3("PUT", "/open", headers=PUBLIC | {"x-cobble-shards": "1"}).status == 200, "a public bucket")
    names = [f"/open/{os.urandom(500).hex()}" for _ in range(1000)]
    made = each(lambda name: (lyon.s3("PUT", name).status, lyon.s3("POST", f"{name}?uploads").status), names)
    need(set(made) == {(200, 200)}, "objects and uploads")
    time.sleep(5)
    (before, _), began, count = lyon.cluster.traffic(), time.monotonic(), 0
    path = "/open?max-keys=1" if control else "/open?uploads&max-uploads=1"
    while time.monotonic() < began + 4 and count < 100:
        count += lyon.s3("GET", path, key=STRANGER).status == 200
    sent, allowed = lyon.cluster.traffic()[0] - before, 256_000 * (2 + time.monotonic() - began)
    assert count and sent < 4 * allowed + 2e6, f"{count} requests made {sent / 1e6:.0f} MB of traffic"


@slow
def test_the_work_of_one_listing_does_not_grow_with_the_number_of_deleted_keys(lyon):
    """Delete markers stay for good. The page may be short or empty, if it says where to go on."""
    settle_versioning(lyon, "Enabled")

    def mark(batch):
        keys = "".join(f"<Object><Key>deleted/{batch:03}-{number:03}.jpg</Key></Object>" for number in range(500))
        document = f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode()
        need(eventually(lambda: lyon.s3("POST", "/photos?delete", document).status == 200, 60), "delete markers")

    def megabytes_between_nodes():
        time.sleep(10)
        before = lyon.cluster.traffic()[0]
        listing(lyon, "delimiter=%2F&list-type=2&max-keys=10")
        return round((lyon.cluster.traffic()[0] - before) / 1e6, 1)

    each(mark, range(40), threads=2)
    fewer = megabytes_between_nodes()
    each(mark, range(40, 160), threads=2)
    more = megabytes_between_nodes()
    assert more < 2 * fewer + 1, f"one LIST of 10 keys moved {fewer} MB with 20,000 markers, and {more} MB with 80,000"


@slow
@with_control
def test_a_bucket_can_be_listed_over_a_thin_line_after_a_large_deletion(new_cluster, control):
    """lyon's line takes 20 Mbit/s, and every site is up. 64,000 long keys have been deleted, or in the control 1,000.
    The listing may come in any number of pages."""
    cluster = new_cluster(delays_ms=(20, 20, 20))
    lyon, gent, _ = cluster.nodes
    gent.store("kept", 20, 100)
    delete_in_batches(gent, [f"gone{number:06}{'x' * 1000}" for number in range(1000 if control else 64_000)])
    settings = lyon.dir / "cobble.toml"
    settings.write_text(settings.read_text().replace("# site_receive_mbit = 100", "site_receive_mbit = 20"))
    lyon.restart()
    time.sleep(10)
    keys, token, tokens = 0, "", set()
    while token is not None:
        assert token not in tokens, "the listing goes round in a circle"
        tokens.add(token)
        connection = lyon.begin("GET", f"/photos?{token}list-type=2", 0)
        connection.sock.settimeout(120)
        status, body = finish(connection, b"")
        assert status == 200, f"LIST gave {status}: {body[-200:]}"
        keys += body.count(b"<Key>")
        more = re.search(r"<NextContinuationToken>(.*?)<", body.decode())
        token = more and f"continuation-token={quote(more[1], safe='')}&"
    assert keys == 20


@pytest.mark.parametrize("key", ["", "a"], ids=["fault", "control"])
def test_a_batch_deletion_leaves_no_marker_that_no_listing_shows(lyon, key):
    """A batch names the empty key, under versioning. The owner then deletes all that is listed, and the bucket."""
    enabled = b"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
    need(lyon.s3("PUT", "/photos?versioning", enabled).status == 200, "versioning")
    lyon.s3("POST", "/photos?delete", f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode())
    for version in re.findall(r"<VersionId>(\w+)</VersionId>", lyon.s3("GET", "/photos?versions").body.decode()):
        target = f"<Object><Key>{key}</Key><VersionId>{version}</VersionId></Object>"
        lyon.s3("POST", "/photos?delete", f"<Delete>{target}</Delete>".encode())
    status = lyon.s3("DELETE", "/photos").status
    assert status == 204, f"the listing is empty, and DeleteBucket got {status}"
