"""Well-meant requests and commands that are misread."""

import re
import time

import pytest
from support.harness import Node, eventually, need


def cases(names, control, *faults):
    return pytest.mark.parametrize(names, [*faults, pytest.param(*control, id="control")])


@cases("condition", ["<Prefix>tmp/</Prefix>"], "<Prefix><![CDATA[tmp/]]></Prefix>", "tmp/")
def test_a_lifecycle_filter_is_refused_or_spares_other_objects(lyon, condition):
    """A rule that is meant for tmp/ must not expire the whole bucket. If it is accepted, it expires tmp/."""
    scratch, wedding = lyon.store("tmp/", 1, 100), lyon.store("wedding", 1, 100)
    expiry = "<Status>Enabled</Status><Expiration><Date>2020-01-01T00:00:00Z</Date></Expiration>"
    rules = f"<LifecycleConfiguration><Rule><Filter>{condition}</Filter>{expiry}</Rule></LifecycleConfiguration>"
    if lyon.s3("PUT", "/photos?lifecycle", rules.encode()).status == 200:
        assert eventually(lambda: not lyon.wrong_reads(dict.fromkeys(scratch)), 30), "the rule expired nothing"
    time.sleep(2)
    assert not lyon.wrong_reads(wedding), "an object outside tmp/ was expired"


@cases("key", ["notes&amp;old0"], "notes<![CDATA[&old]]>0")
def test_a_batch_deletion_is_refused_or_deletes_the_key_that_it_names(lyon, key):
    """CDATA is valid XML, and its text is part of the key."""
    named, other = lyon.store("notes%26old", 1, 100), lyon.store("notes", 1, 100)
    reply = lyon.s3("POST", "/photos?delete", f"<Delete><Object><Key>{key}</Key></Object></Delete>".encode())
    assert not lyon.wrong_reads(other), "notes0 was deleted in place of notes&old0"
    assert reply.status != 200 or not lyon.wrong_reads(dict.fromkeys(named)), "notes&old0 is still there"


@cases(
    "line",
    ["PUT partNumber=1&uploadId=00"],
    *("PUT partNumber=1", "PUT uploadId=00", "PUT append&position=8"),
    *("DELETE acl", "DELETE retention", "DELETE legal-hold"),
)
def test_a_request_about_part_of_an_object_does_not_replace_or_delete_it(lyon, line):
    """docs/members/s3.md promises that nothing unsupported is ignored. An append may be honoured."""
    method, query = line.split()
    need(lyon.s3("PUT", "/photos/k", b"precious").status == 200, "an object")
    reply = lyon.s3(method, f"/photos/k?{query}", b"part" if method == "PUT" else b"")
    status, body = lyon.s3("GET", "/photos/k")
    assert body.startswith(b"precious"), f"it got {reply.status}, and the object now reads {status} {body[:4]}"


@cases("space", ["%20"], "+")
def test_a_copy_source_may_spell_a_space_as_on_amazon(lyon, space):
    """Amazon reads a bare + as a space and s5cmd sends one, while MinIO and Ceph read it as a plus. So nothing is asked
    where only `a+b` exists, and where both exist the copy may be refused. %2B is a plus everywhere."""

    def copy(source):
        status = lyon.s3("PUT", "/photos/copy", headers={"x-amz-copy-source": f"photos/{source}"}).status
        return lyon.s3("GET", "/photos/copy").body.decode() if status == 200 else status

    need(lyon.s3("PUT", "/photos/a%20b", b"space").status == 200, "an object")
    alone = copy(f"a{space}b")
    need(lyon.s3("PUT", "/photos/a%2Bb", b"plus").status == 200, "an object")
    beside = copy(f"a{space}b")
    assert alone == "space" and beside != "plus", f"copying `a b` gave {alone!r} alone, and {beside!r} beside `a+b`"
    assert copy("a%2Bb") == "plus", "%2B was not read as a plus"


@cases("character", ["%20"], "%00", "%01")
def test_a_control_character_in_a_key_does_not_break_listings(lyon, character):
    """The key may be refused, or listed somehow, or the listing may ask for encoding-type=url with a 400."""
    lyon.store("wedding", 1, 100)
    lyon.s3("PUT", f"/photos/a{character}b", b"x")
    status, body = lyon.s3("GET", "/photos?list-type=2")
    assert status == 400 or (status == 200 and b"wedding0" in body), f"the listing got {status}"


@cases("name", ["foo..bar"], "foo-.bar", "foo.-bar")
def test_a_bucket_name_that_is_no_host_name_is_refused(lyon, name):
    """No label of a host name starts or ends with a hyphen. Ceph's s3-tests expect the refusal too."""
    status = lyon.s3("PUT", f"/{name}").status
    assert status == 400, f"creating it got {status}"


@cases("permission", ["FULL_CONTROL"], "READ", "WRITE", "READ_ACP", "WRITE_ACP")
def test_an_object_acl_is_refused_or_reads_back_as_it_was_put(lyon, permission):
    """The owner's own grant is narrowed."""
    (path,) = lyon.store("wedding", 1, 100)
    acl = lyon.s3("GET", f"{path}?acl").body.decode()
    need("FULL_CONTROL" in acl, "the owner's grant")
    if lyon.s3("PUT", f"{path}?acl", acl.replace("FULL_CONTROL", permission).encode()).status == 200:
        granted = re.findall(r"<Permission>(\w+)", lyon.s3("GET", f"{path}?acl").body.decode())
        assert granted == [permission], f"it got 200, and reads back as {granted}"


@cases("spelling", ["lyon"], "Lyon")
def test_two_spellings_of_a_zone_do_not_make_two_sites(new_cluster, spelling):
    """A second node in lyon's house is refused at some step, or the cluster outlives the loss of that house."""
    cluster = new_cluster()
    lyon, gent, _ = cluster.nodes
    second = Node(cluster, spelling)
    if not second.init("--capacity", "100GB", "--join", cluster.invite()):
        return
    second.start()
    if eventually(lambda: len(gent.status()["nodes"]) == 4, 30) and gent.cli("layout", "apply", "--yes"):
        need(gent.cli("wait", "--timeout", "90s"), "the move to finish")
    lyon.stop()
    second.stop()
    failed = gent.failed_writes()
    assert not failed, f"without that house, failed writes {failed}; {gent.headline()}"
