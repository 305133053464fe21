"""What members open to others from their page: links, websites and domains. And what large folders cost a browser."""

import base64
import datetime
import json
import re
import socketserver
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import iam_client, wait_for
from page_name import call, key_in
from wire import keys, read, refused, send, works

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'


def share(person, **choices):
    person.press("Share")
    link = person.confirm("Make link", **choices)
    person.keep_picture("page-link")
    person.press("Close")
    return link


def test_a_shared_file_is_downloaded_and_opens_nothing_else_until_its_link_is_ended(cluster, person, tmp_path):
    name, bucket = "<i>plan, é*.txt", person.bucket
    person.s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    older = person.s3.put_object(Bucket=bucket, Key=name, Body=b"a draft")["VersionId"]
    person.put({name: b"the plan", f"{name}.old": b"private"})
    person.enter_bucket()
    person.press(name)
    link = share(person)
    person.forget_session()
    person.dns.lead_to(cluster.nodes[1])
    person.visit(link)
    person.wait_for("main", name, "8 B")
    person.press("Download")
    wait_for("the download", lambda: [it.read_bytes() for it in tmp_path.glob("*.txt")] == [b"the plan"])
    assert person.script("return sessionStorage.length + localStorage.length") == 0

    guest = cluster.s3(key=key_in(link))
    for attempt, more in [
        (guest.get_object, {"Key": f"{name}.old"}),
        (guest.get_object, {"Key": f"{name}.absent"}),
        (guest.get_object, {"Key": name, "VersionId": older}),
        (guest.list_objects_v2, {"Prefix": name}),
        (guest.put_object, {"Key": name}),
        (guest.delete_object, {"Key": name}),
    ]:
        assert not works(attempt, Bucket=bucket, **more), more
    with refused("AccessDenied"):
        iam_client(cluster.nodes[0].s3_url, key_in(link)).get_user()

    person.sign_in()
    person.press("Links")
    person.press("Show", beside=name)
    person.wait_for("dialog pre", link)
    person.press("Close")
    person.keep_picture("page-links")
    person.press("End", beside=name)
    person.confirm("End link")
    assert not any(works(cluster.s3(it, key_in(link)).get_object, Bucket=bucket, Key=name) for it in cluster.nodes)
    person.visit(link)
    person.wait_for("[role=alert]", "was ended")


def test_a_shared_folder_is_browsed_and_nothing_beside_it(cluster, person):
    album = {f"trip/day 1/{number}.jpg": photo(person, number) for number in range(8)}
    person.put(album | {"trip/notes.txt": b"n", "trip2/secret": b"s"})
    person.enter_bucket()
    whole = cluster.s3(key=key_in(share(person)))
    assert len(keys(whole, person.bucket)) == 10
    for attempt in (whole.list_object_versions, whole.list_multipart_uploads, whole.get_bucket_acl):
        assert not works(attempt, Bucket=person.bucket)
    person.press("trip")
    person.wait_for("h1", "trip")
    link = share(person, lasts="A day")
    (end,) = re.findall("<Expiration>(.*?)<", call(cluster.nodes[2], {"Action": "ListLinks"}, key_in(link))[1])
    assert 23 < (datetime.datetime.fromisoformat(end).timestamp() - time.time()) / 3600 < 24.1

    person.forget_session()
    person.visit(link)
    person.shows("day 1", "notes.txt")
    person.press("day 1")
    wait_for("the pictures", lambda: widths(person) == [160] * 8)
    person.keep_picture("page-shared")
    person.visit(f"{link}&folder=trip2/")
    person.wait_for("[role=alert]", "Access Denied")
    cluster.nodes[0].cli("key", "rotate", "--account", person.name)
    person.visit(link)
    person.wait_for("[role=alert]", "was ended")


def test_links_expire_are_bounded_and_need_a_full_key(cluster, person):
    def create(path, seconds, key=person.key):
        fields = {"Action": "CreateLink", "Bucket": person.bucket, "Path": path, "Seconds": str(seconds)}
        return call(cluster.nodes[0], fields, key)

    person.put({"a": b"a"})
    brief, lasting = (cluster.s3(cluster.nodes[1], key_in(create("a", seconds)[1])) for seconds in (2, 600))
    wait_for("the link to expire", lambda: not works(read, brief, person.bucket, "a"))
    assert read(lasting, person.bucket, "a") == b"a"
    limited = cluster.nodes[0].json("key", "create", "limited", "--account", person.name, "--read-only")
    assert create("a", 600, limited)[0] == 403
    assert [create("a", seconds)[0] for seconds in (0, -1, "soon", 2**64 - 1)] == [400] * 4
    assert [create("x" * 1024, 600)[0] for _ in range(12)] == [200] * 11 + [400]


def visit_site(cluster, host, path="/"):
    answer = send("GET", cluster.nodes[1].s3_url + path, headers={"Host": host})
    return answer.body if answer.status == 200 else answer.status


def publish(person, name=None):
    person.press("Website")
    if name:
        person.type("dialog [name=name]", name)
    person.press("Publish")


def test_a_folder_becomes_a_website_and_the_rest_of_its_bucket_stays_private(cluster, person):
    person.put(
        {"site/index.html": b"<h1>Hello</h1>", "site/a b/é.html": b"old", "diary": b"d"}, ContentType="text/html"
    )
    person.enter_bucket()
    person.press("site")
    person.wait_for("h1", "site")
    publish(person, person.bucket)
    person.wait_for("dialog [role=alert]", "holds something else")
    person.keep_picture("page-publish")
    person.press("Cancel")
    publish(person)
    host = f"{person.bucket}-site.web.test"
    person.wait_for("dialog a", host)
    address = person.script("return document.querySelector('dialog a').href")
    assert [visit_site(cluster, host, path) for path in ("/a%20b/%C3%A9.html", "/diary")] == [b"old", 404]
    assert send("GET", f"{cluster.nodes[0].s3_url}/{person.bucket}/diary").status == 403

    person.press("Close")
    person.s3.delete_object(Bucket=person.bucket, Key="site/a b/é.html")
    person.put({"site/index.html": b"<h1>Again</h1>"}, ContentType="text/html")
    publish(person)
    person.wait_for("dialog a", host)
    assert keys(person.s3, f"{person.bucket}-site") == ["index.html"] and len(person.stored()) == 2
    person.visit(address)
    person.wait_for("h1", "Again")
    assert person.script("return sessionStorage.length") == 0


@pytest.fixture
def zone(cluster, person):
    """The TXT records of a DNS server that the cluster asks, by name."""
    records = {}

    class Answer(socketserver.BaseRequestHandler):
        def handle(self):
            (query, port), labels, at = self.request, [], 12
            while length := query[at]:
                labels.append(query[at + 1 : at + 1 + length].decode())
                at += 1 + length
            texts = [text.encode() for text in records.get(".".join(labels), [])]
            head = query[:2] + struct.pack(">5H", 0x8180 if texts else 0x8183, 1, len(texts), 0, 0)
            answers = [struct.pack(">3HIHB", 0xC00C, 16, 1, 60, len(it) + 1, len(it)) + it for it in texts]
            port.sendto(b"".join([head, query[12 : at + 5], *answers]), self.client_address)

    with socketserver.UDPServer((cluster.host, 0), Answer) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        person.set(resolver="{}:{}".format(*server.server_address))
        yield records
        server.shutdown()


def test_a_domain_is_added_only_once_its_dns_names_the_account(cluster, person, zone, bucket):
    own = {"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{person.bucket}/no"}
    person.s3.put_bucket_policy(Bucket=person.bucket, Policy=json.dumps({"Version": "2012-10-17", "Statement": own}))
    person.put({"index.html": b"home"})
    person.enter_bucket()
    publish(person)
    host, others = "www.xn--zo-cja.test", f"cobble-account={cluster.key['access_key_id']}"
    person.type("dialog [name=host]", "https://WWW.Zoé.test/")
    person.wait_for("dialog pre", f"{host}  CNAME")
    name, _, proof, *_ = person.texts("dialog pre")[0].split()
    zone[name] = [others]
    person.press("Check and add")
    person.wait_for("dialog [role=alert]", "has no TXT record")
    person.keep_picture("page-domain")
    assert visit_site(cluster, host) == 403
    zone[name].append(proof)
    person.press("Check and add")
    person.wait_for("dialog table", host)
    assert visit_site(cluster, host) == b"home"
    assert [it["outcome"] for it in cluster.nodes[0].json("audit") if host in it["subject"]] == ["done"]
    for action, answer in (("DeleteDomain", 403), ("AddDomain", b"home")):
        fields = {"Action": action, "Bucket": person.bucket, "Host": host.upper()}
        assert call(cluster.nodes[0], fields, person.key)[0] == 200
        wait_for(action, lambda answer=answer: visit_site(cluster, host) == answer)

    zone |= {f"_cobble.{it}": [others] for it in ("store.localhost", "x.web.test", "other.test")}
    for wanted, where, why in [
        (host, bucket, "another bucket has"),
        ("store.localhost", bucket, "own names"),
        ("x.web.test", bucket, "own names"),
        ("other.test", person.bucket, "owner"),
        ("unknown.test", bucket, "no TXT"),
        ("a b", bucket, "not a host name"),
    ]:
        assert why in call(cluster.nodes[2], {"Action": "AddDomain", "Bucket": where, "Host": wanted}, cluster.key)[1]

    person.press("Remove", beside=host)
    person.press("Remove domain")
    wait_for("the domain to go", lambda: not person.texts("dialog tr"))
    assert visit_site(cluster, host) == 403
    person.press("Stop publishing")
    person.press("Stop")
    person.wait_for("dialog", "The website is off")
    assert send("GET", f"{cluster.nodes[0].s3_url}/{person.bucket}/index.html").status == 403
    assert json.loads(person.s3.get_bucket_policy(Bucket=person.bucket)["Policy"])["Statement"] == [own]


def photo(person, shade, has_thumbnail=True):
    """300 kB, and 800 pixels wide. As from a camera that was held upright, with a thumbnail that is 160 wide."""
    draw = """const [width, shade] = arguments, canvas = document.createElement("canvas");
        Object.assign(canvas, {width, height: width * 0.75});
        const pen = canvas.getContext("2d");
        for (const [left, colour] of [[0, "skyblue"], [width / 2, `hsl(${shade * 40} 50% 40%)`]]) {
            pen.fillStyle = colour;
            pen.fillRect(left, 0, width, width);
        }
        return canvas.toDataURL("image/jpeg").split(",")[1]"""
    small, large = (base64.b64decode(person.script(draw, width, shade)) for width in (160, 800))
    first = struct.pack("<HHHIII", 1, 0x112, 3, 1, 6, 26)
    second = struct.pack("<HHHIIHHIII", 2, 0x201, 4, 1, 56, 0x202, 4, 1, len(small), 0)
    exif = b"Exif\0\0II*\0\x08\0\0\0" + first + second + small
    segment = b"\xff\xe1" + struct.pack(">H", len(exif) + 2) + exif if has_thumbnail else b""
    return (large[:2] + segment + large[2:]).ljust(300_000, b"\0")


def widths(person):
    return person.script("return [...document.querySelectorAll('.grid img')].map(e => e.naturalWidth)")


def fetched(person, part):
    """The size of each answer whose URL has this part."""
    entries = "performance.getEntriesByType('resource').filter(e => e.name.includes(arguments[0]))"
    return person.script(f"return {entries}.map(e => e.encodedBodySize)", part)


def test_a_grid_fetches_thumbnails_or_three_pictures_at_a_time_and_only_near_the_screen(person):
    for folder, content in [("camera", photo(person, 3)), ("plain", photo(person, 1, has_thumbnail=False))]:
        person.put({f"{folder}/{number:02}.jpg": content for number in range(70)})
    person.enter_bucket()
    person.press("camera")
    wait_for("the first rows", lambda: widths(person)[:12] == [160] * 12)
    assert len(fetched(person, ".jpg")) < 50
    person.script("scrollTo(0, document.body.scrollHeight)")
    wait_for("the last", lambda: person.script("return document.querySelector('.grid li:last-child img')?.complete"))
    assert max(fetched(person, ".jpg")) < 70_000

    person.devtools("Fetch.enable", {"patterns": [{"urlPattern": "*/plain/*", "resourceType": "Image"}]})  # They hang.
    person.press(person.bucket)
    person.press("plain")
    wait_for("three pictures to begin", lambda: len(widths(person)) >= 3)
    time.sleep(0.5)
    assert widths(person) == [0] * 3
    person.devtools("Fetch.disable", {})
    wait_for("the first rows", lambda: widths(person)[:12] == [800] * 12)


@pytest.mark.slow
@pytest.mark.timeout(3600)
def test_a_folder_of_100_000_objects_costs_one_small_listing_for_each_step(cluster, person):
    names, clients = (
        [f"{number:06}.log" for number in range(100_000)],
        [cluster.s3(it, person.key) for it in cluster.nodes],
    )
    with ThreadPoolExecutor(24) as pool:
        list(
            pool.map(lambda n: clients[n % 3].put_object(Bucket=person.bucket, Key=f"logs/{names[n]}"), range(100_000))
        )
    person.sign_in()
    for step, shown in [(person.bucket, ["logs"]), ("logs", names[:100]), ("Next", names[100:200])]:
        person.press(step)
        person.shows(*shown)
    assert len(sizes := fetched(person, "list-type")) == 3 and max(sizes) < 50_000
    person.type("[type=search]", "09999")
    person.shows(*names[-10:])
    listings = "performance.getEntriesByType('resource').filter(e => e.name.includes('list-type'))"
    print("milliseconds of each listing:", person.script(f"return {listings}.map(e => Math.round(e.duration))"))
