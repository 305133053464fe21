"""Many tools put a bucket's name before their endpoint's. Such a request is served as meant, or refused."""

from contextlib import suppress

import pytest
from support.harness import eventually, known_issue, need, with_control
from support.steps import cut_off, done, put


def under(node, host, method, path, body=b""):
    return node.s3(method, path, body, {"Host": host})


@pytest.fixture
def lyon(new_cluster):
    lyon = new_cluster().nodes[0]
    need(lyon.cli("settings", "set", "domain=example.org", "name_servers=lyon.ns.example.org"), "a domain")
    need(eventually(lambda: under(lyon, "nothing.s3.example.org", "GET", "/").status == 404, 60), "host names")
    done(lyon.s3("PUT", "/letters"))
    put(lyon, "/letters/one", b"a letter")
    return lyon


def test_a_bucket_may_stand_before_the_name_of_a_site(lyon):
    for host in "photos.s3.example.org", "photos.lyon.site.example.org":
        assert under(lyon, host, "PUT", "/letters/one", host.encode()).status == 200
        assert lyon.s3("GET", "/letters/one").body == b"a letter", "it has replaced an object of another bucket"
        assert lyon.s3("GET", "/photos/letters/one").body == host.encode()
        assert all(b"<Key>letters/one<" in under(lyon, host, "GET", path).body for path in ("/", "/?list-type=2"))


def test_a_bucket_before_any_other_name_is_refused_and_the_name_itself_addresses_by_path(lyon):
    requests = [("GET", "/"), ("GET", "/?list-type=2"), ("PUT", "/empty-file")]
    requests += [(method, "/letters/one") for method in ("GET", "PUT", "DELETE")]
    endpoints = ["example.org", "lyon.ns.example.org", "elsewhere.test", "localhost"]
    for endpoint in [*endpoints, "www.example.org"]:
        assert {under(lyon, f"photos.{endpoint}", *request).status for request in requests} == {400}, endpoint
    for listing in "/?list-type=2", "/?delimiter=%2F", "/?versions=":
        assert under(lyon, "friends.elsewhere.test", "GET", listing).status == 400, listing
    for endpoint in [*endpoints, "lyon.site.example.org", "s3.example.org"]:
        assert under(lyon, endpoint, "GET", "/letters/one") == (200, b"a letter"), endpoint
        assert b"<Name>letters<" in under(lyon, endpoint, "GET", "/?prefix=l").body, endpoint


def test_buckets_are_listed_whatever_the_parameters_where_the_host_can_hide_none(lyon):
    for host in "127.0.0.1", "localhost", "example.org", "s3.example.org", "lyon.site.example.org":
        for path in "/?max-keys=1000", "/?delimiter=%2F":
            assert b"<Name>letters<" in under(lyon, host, "GET", path).body, (host, path)


def test_a_friends_bucket_before_an_unlisted_name_is_not_overlooked(lyon):
    lyon.cluster.new_member("friends")
    refused = under(lyon, "friends.elsewhere.test", "PUT", "/letters/one", b"a photo")
    assert refused.status == 400 and b"s3_domains" in refused.body, refused
    assert lyon.s3("GET", "/letters/one").body == b"a letter", "it has replaced an object of another bucket"


def test_no_members_bucket_blocks_an_address_or_a_listed_name(lyon):
    for bucket in "127", "store":
        lyon.cluster.new_member(bucket)
    assert under(lyon, "store.elsewhere.test", "GET", "/letters/one").status == 400
    assert under(lyon, "127.0.0.1", "GET", "/letters/one") == (200, b"a letter")

    need(lyon.cli("settings", "set", "s3_domains=store.elsewhere.test"), "a listed name")

    assert eventually(lambda: under(lyon, "store.elsewhere.test", "GET", "/letters/one") == (200, b"a letter"), 60)


@with_control
def test_a_bucket_that_was_made_during_a_cut_is_not_overlooked(new_cluster, control):
    """She makes `friends` at lyon while porto is cut off, and then uploads to it through porto. In the control nobody
    is cut off."""
    lyon, _, porto = new_cluster(delays_ms=(20, 60, 130)).nodes
    done(lyon.s3("PUT", "/letters"))
    put(lyon, "/letters/one", b"the letter")
    need(porto.s3("GET", "/letters/one").status == 200, "porto to know that bucket")
    with suppress() if control else cut_off(porto):
        done(lyon.s3("PUT", "/friends"))
    status = under(porto, "friends.store.test", "PUT", "/letters/one", b"for friends").status
    assert lyon.s3("GET", "/letters/one").body == b"the letter", f"the upload got {status}, and replaced the letter"


@with_control
def test_an_upload_for_a_deleted_bucket_lands_in_no_other(lyon, control):
    """A tool goes on uploading to `friends` after that was deleted. In the control it still exists."""
    done(lyon.s3("PUT", "/friends"))
    control or done(lyon.s3("DELETE", "/friends"))
    assert under(lyon, "friends.store.test", "PUT", "/letters/one", b"for friends").status == 400
    assert lyon.s3("GET", "/letters/one").body == b"a letter"


@known_issue(2313, "replaced the letter")
def test_an_upload_for_a_bucket_that_never_existed_lands_in_no_other(lyon):
    status = under(lyon, "freinds.store.test", "PUT", "/letters/one", b"for friends").status
    assert lyon.s3("GET", "/letters/one").body == b"a letter", f"the upload got {status}, and replaced the letter"


def test_no_member_can_block_the_name_that_others_use(lyon):
    """Neither by a bucket that he has deleted, nor by a new one. Once the name is listed, he can have that bucket."""
    other = lyon.cluster.new_member("store")
    done(lyon.s3("DELETE", "/store", key=other))
    assert under(lyon, "store.example.test", "PUT", "/photos/cat", b"meow").status == 200

    for node in lyon.cluster.nodes:
        assert eventually(lambda node=node: under(node, "store.example.test", "PUT", "/photos/dog").status == 200, 30)
    for bucket in "/store", "/store.example":
        refused = lyon.s3("PUT", bucket, key=other)
        assert refused.status == 409 and b"s3_domains" in refused.body, refused
    assert lyon.s3("PUT", "/shop", key=other).status == 200
    assert under(lyon, "store.example.test", "GET", "/photos/cat") == (200, b"meow")

    need(lyon.cli("settings", "set", "s3_domains=store.example.test"), "a listed name")
    assert eventually(lambda: lyon.s3("PUT", "/store", key=other).status == 200, 60)
    assert under(lyon, "store.example.test", "GET", "/photos/cat") == (200, b"meow")


def test_a_member_cannot_keep_many_names_from_others(lyon):
    names = [f"name{number}" for number in range(6)]
    for name in names:
        assert under(lyon, f"{name}.example.test", "PUT", "/photos/cat", b"meow").status == 200
    other = lyon.cluster.new_member("other")
    assert [lyon.s3("PUT", f"/{name}", key=other).status for name in names] == [409, 409, 200, 200, 200, 200]
