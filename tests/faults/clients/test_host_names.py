"""Many tools put a bucket's name before their endpoint's. Such a request is served as meant, or refused."""

import pytest
from support.harness import eventually, need
from support.steps import done, put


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
