"""Members' domains, the cluster's own, and its name server."""

import re
import time

import pytest
from support.harness import STRANGER, eventually, need, slow, with_control
from support.iam_calls import call, fields
from support.names import output_of
from support.steps import PUBLIC, cut_off, done


@slow
@with_control
def test_a_domain_whose_removal_is_acknowledged_is_no_longer_served(new_cluster, control):
    """The domain is added while porto is cut off. Its owner removes it through porto as the line returns, or in the
    control eight seconds later."""
    cluster = new_cluster(delays_ms=(100,) * 3)
    (lyon, _, porto), host = cluster.nodes, "www.ada.test"
    site = b"<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos/index.html", b"her page", PUBLIC))
    done(lyon.s3("PUT", "/photos?website", site))

    def visit():
        return lyon.s3("GET", "/index.html", headers={"Host": host}, key=STRANGER).body

    with cut_off(porto):
        time.sleep(1)
        need(lyon.cli("bucket", "domain", "photos", host) and visit() == b"her page", "a domain")
        time.sleep(12)
    time.sleep(8 if control else 0)
    removal = lambda: call(porto, cluster.key, "DeleteDomain", Bucket="photos", Host=host).status == 200
    assert eventually(removal, 60), "the domain cannot be removed"
    time.sleep(6)
    listed = fields(call(lyon, cluster.key, "ListDomains", Bucket="photos"), "Host")
    assert not listed and visit() != b"her page", (
        f"DeleteDomain got 200, but the list has {listed}, and a visitor gets {visit()}"
    )


def served_or_refused(cluster, setting, host, path):
    """What a visitor gets with this line in the first node's file, or None if the node refuses the line."""
    lyon = cluster.nodes[0]
    with (lyon.dir / "cobble.toml").open("a") as settings:
        print(f"[s3]\n{setting}", file=settings)
    lyon.stop()
    lyon.start()
    need(eventually(lambda: lyon.process.poll() is not None or cluster.is_whole(), 60), "lyon to start or to stop")
    return lyon.s3("GET", path, headers={"Host": host}, key=STRANGER) if lyon.process.poll() is None else None


@pytest.mark.parametrize(
    "domain", ["s3.example.org.", "https://s3.example.org", pytest.param("s3.example.org", id="control")]
)
def test_a_domain_in_a_nodes_file_works_or_is_refused(lyon, domain):
    """`cobble settings set` takes the first of these, and refuses the second."""
    done(lyon.s3("PUT", "/photos/cat.jpg", b"a photo", {"x-amz-acl": "public-read"}))
    read = served_or_refused(lyon.cluster, f'domains = ["{domain}"]', "photos.s3.example.org", "/cat.jpg")

    assert read in (None, (200, b"a photo")), f"the node starts, and a bucket's host name gets {read}"


def test_the_name_server_copies_the_dnssec_bit_of_a_query(named_cluster):
    """RFC 3225, section 3. It holds for a zone that is not signed, too."""
    lyon = named_cluster().nodes[0]
    reply = output_of("dig", "+norecurse", "+dnssec", f"@{lyon.address}", "example.org", "SOA")

    assert "do" in need(re.search(r"EDNS: version: 0, flags:([^;]*)", reply), "an answer with EDNS")[1].split(), (
        f"the bit is missing: {reply}"
    )


@slow
def test_the_name_server_does_not_fail_for_a_site_that_never_was(named_cluster):
    """A SERVFAIL has the resolver ask every other name server, and count each as broken."""
    lyon = named_cluster().nodes[0]
    need(eventually(lambda: lyon.look_up("s3.example.org")[1], 30), "addresses")

    assert lyon.look_up("nowhere.ns.example.org")[0] in ("NOERROR", "NXDOMAIN"), lyon.look_up("nowhere.ns.example.org")
