"""A node that has missed a new domain serves nothing else under it."""

import time
from collections import Counter

from support.boto import client
from support.harness import STRANGER, each, finish, need, with_control
from support.steps import PUBLIC, cut_off, done

HOST = "www.ada.example"
FILES = {"index.html": b"Ada's home", "about.html": b"about Ada", "assets/app.js": b"Ada's script"}


def site(new_cluster):
    cluster = new_cluster(delays_ms=(100, 100, 100))
    lyon = cluster.nodes[0]
    for name, body in FILES.items():
        done(lyon.s3("PUT", f"/photos/{name}", body, PUBLIC))
    client(lyon).put_bucket_website(Bucket="photos", WebsiteConfiguration={"IndexDocument": {"Suffix": "index.html"}})
    done(lyon.s3("PUT", "/assets/app.js", b"another member's script", PUBLIC, key=cluster.new_member("assets")))
    time.sleep(5)
    return cluster


def add_domain(cluster):
    need(cluster.nodes[0].cli("bucket", "domain", "photos", HOST), "the domain to be added")


def wrong_answers(node, seconds):
    """Whatever is neither the site's own file, nor a 5xx, nor a port that is still closed."""
    wrong, deadline = Counter(), time.monotonic() + seconds

    def visit(name):
        reply = finish(node.begin("GET", f"/{name}", 0, {"Host": HOST, "Accept": "text/html,*/*"}, STRANGER), b"")
        if 0 < reply.status < 500 and reply != (200, FILES[name or "index.html"]):
            wrong[f"/{name}", reply.status, reply.body[:72]] += 1

    while time.monotonic() < deadline:
        each(visit, ["", "about.html", "assets/app.js"])
        time.sleep(0.03)
    return dict(wrong)


@with_control
def test_a_node_that_was_off_when_a_domain_was_added_serves_nothing_else_under_it(new_cluster, control):
    """The control adds the domain before the node stops."""
    cluster = site(new_cluster)
    porto = cluster.nodes[2]
    if control:
        add_domain(cluster)
    porto.stop()
    if not control:
        add_domain(cluster)
    porto.start()
    assert not (wrong := wrong_answers(porto, 8)), wrong


@with_control
def test_a_node_that_is_cut_off_when_a_domain_is_added_serves_nothing_else_under_it(new_cluster, control):
    """The control adds the domain before the cut."""
    cluster = site(new_cluster)
    porto = cluster.nodes[2]
    if control:
        add_domain(cluster)
    with cut_off(porto):
        if not control:
            add_domain(cluster)
        wrong = wrong_answers(porto, 8)
    assert not (wrong := wrong | wrong_answers(porto, 8)), wrong
