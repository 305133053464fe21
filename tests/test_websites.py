"""Websites, over plain HTTP and in a real browser."""

import gzip
import json
import random

import pytest
from browser import Browser
from harness import run, s3_client, wait_for
from selenium.webdriver.common.by import By
from wire import MIB, keys, read, send

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'
DOMAIN = "www.ada.test"
HTML = {"ContentType": "text/html; charset=utf-8"}
FILM = random.randbytes(3 * MIB)
PAGES = {
    "index.html": HTML
    | {"Body": '<link rel="stylesheet" href="/site.css"><h1>Home</h1><a href="/old/%C3%A9t%C3%A9">Summer</a>'},
    "site.css": {"Body": "h1 { color: rgb(1, 2, 3) }", "ContentType": "text/css", "CacheControl": "max-age=300"},
    "blog/été/index.html": HTML | {"Body": "<h1>Été</h1>".encode()},
    "404.html": HTML | {"Body": "<h1>Lost</h1>"},
    "film.mp4": {"Body": FILM},
    "moved": {"WebsiteRedirectLocation": "https://elsewhere.test/page"},
}
CONFIGURATION = {
    "IndexDocument": {"Suffix": "index.html"},
    "ErrorDocument": {"Key": "404.html"},
    "RoutingRules": [
        {"Condition": {"KeyPrefixEquals": "old/"}, "Redirect": {"ReplaceKeyPrefixWith": "blog/"}},
        {
            "Condition": {"KeyPrefixEquals": "img/", "HttpErrorCodeReturnedEquals": "404"},
            "Redirect": {"HostName": "cdn.test", "HttpRedirectCode": "307"},
        },
    ],
}


def publish(cluster, pages):
    s3, bucket = cluster.s3(), cluster.new_bucket()
    for key, options in pages.items():
        s3.put_object(Bucket=bucket, Key=key, **options)
    statement = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": f"arn:aws:s3:::{bucket}/*"}
    s3.put_bucket_policy(Bucket=bucket, Policy=json.dumps({"Statement": statement}))
    s3.put_bucket_website(Bucket=bucket, WebsiteConfiguration=CONFIGURATION)
    return bucket


def visit(cluster, path, headers=(), method="GET", host=DOMAIN, node=0):
    return send(method, cluster.nodes[node].s3_url + path, {"Host": host} | dict(headers))


@pytest.fixture(scope="module")
def site(cluster):
    bucket = publish(cluster, PAGES)
    cluster.nodes[0].cli("bucket", "domain", bucket, DOMAIN)
    return bucket


@pytest.fixture(scope="module")
def browser(cluster):
    browser = Browser(f"host-resolver-rules=MAP *.test {cluster.host}")
    yield browser
    browser.driver.quit()


def test_pages_and_redirects(cluster, s3, site):
    assert {name: s3.get_bucket_website(Bucket=site)[name] for name in CONFIGURATION} == CONFIGURATION
    assert (
        visit(cluster, "/").body
        == visit(cluster, "/index.html?any=query", host=f"{site}.web.test:80").body
        == PAGES["index.html"]["Body"].encode()
    )
    wait_for("another site to serve it", lambda: visit(cluster, "/", node=2).status == 200)
    for path, status, location in [
        ("/blog/%C3%A9t%C3%A9", 302, "/blog/%C3%A9t%C3%A9/"),
        ("/old/a?b=c", 301, "/blog/a?b=c"),
        ("/img/cat.jpg", 307, "http://cdn.test/img/cat.jpg"),
        ("/moved", 301, "https://elsewhere.test/page"),
    ]:
        answer = visit(cluster, path)
        assert (answer.status, answer.headers["Location"]) == (status, location)
    lost = visit(cluster, "/absent", {"Range": "bytes=0-1"})
    assert (lost.status, lost.body) == (404, b"<h1>Lost</h1>")
    assert [visit(cluster, "/", method="DELETE").status, visit(cluster, "/", host="nobody.web.test").status] == [
        405,
        404,
    ]


def test_caching_and_ranges(cluster, site):
    style = visit(cluster, "/site.css", method="HEAD")
    for condition in (
        {"If-None-Match": f'"other", W/{style.headers["ETag"]}'},
        {"If-Modified-Since": style.headers["Last-Modified"]},
    ):
        again = visit(cluster, "/site.css", condition)
        assert (again.status, again.body, again.headers["Cache-Control"]) == (304, b"", "max-age=300")
    rest = {"Range": f"bytes={MIB - 1}-"}
    resumed = visit(
        cluster, "/film.mp4", rest | {"If-Range": visit(cluster, "/film.mp4", method="HEAD").headers["ETag"]}
    )
    assert (resumed.status, resumed.body) == (206, FILM[MIB - 1 :])
    assert visit(cluster, "/film.mp4", rest | {"If-Range": '"an older film"'}).body == FILM


def test_a_whole_site_can_redirect(cluster, s3, bucket):
    s3.put_bucket_website(
        Bucket=bucket, WebsiteConfiguration={"RedirectAllRequestsTo": {"HostName": DOMAIN, "Protocol": "https"}}
    )
    assert visit(cluster, "/a%20b", host=f"{bucket}.web.test").headers["Location"] == f"https://{DOMAIN}/a%20b"


def test_a_domain_does_not_pass_to_the_next_holder_of_a_buckets_name(cluster, s3, bucket):
    cluster.nodes[0].cli("bucket", "domain", bucket, "lapsed.test")
    s3.delete_bucket(Bucket=bucket)
    squatter = cluster.s3(key=cluster.new_key("squatter"))
    squatter.create_bucket(Bucket=bucket)
    squatter.put_bucket_website(
        Bucket=bucket, WebsiteConfiguration={"RedirectAllRequestsTo": {"HostName": "evil.test"}}
    )
    assert visit(cluster, "/", host="lapsed.test").status == 404


def test_without_a_quorum_a_page_is_unavailable_and_not_missing(new_cluster):
    cluster = new_cluster(settings=SETTINGS).form()
    host = f"{publish(cluster, PAGES)}.web.test"
    for node in cluster.nodes[1:]:
        node.kill()
    assert visit(cluster, "/", host=host).status == 503


def test_a_browser_follows_the_site(cluster, site, browser):
    home = f"http://{DOMAIN}:{cluster.nodes[0].s3_port}"
    browser.driver.get(home)
    assert browser.driver.find_element(By.TAG_NAME, "h1").value_of_css_property("color") == "rgba(1, 2, 3, 1)"
    browser.driver.find_element(By.LINK_TEXT, "Summer").click()
    browser.wait_for("h1", "Été")
    assert browser.driver.current_url == f"{home}/blog/%C3%A9t%C3%A9/"
    browser.driver.get(f"{home}/nowhere")
    browser.wait_for("h1", "Lost")


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_browser_uploads_by_presigned_url_only_where_cors_allows(cluster, s3, site, bucket, browser, version):
    home = f"http://{DOMAIN}:{cluster.nodes[0].s3_port}"
    url = cluster.s3(signature_version=version).generate_presigned_url(
        "put_object", {"Bucket": bucket, "Key": "note", "ContentType": "text/x-note"}
    )

    def upload_from(origin):
        browser.driver.get(origin)
        script = """const [url, done] = arguments;
            fetch(url, {method: "PUT", body: "hello", headers: {"Content-Type": "text/x-note"}})
                .then(reply => done(reply.headers.get("ETag")), () => done("blocked"))"""
        return browser.driver.execute_async_script(script, url)

    assert upload_from(home) == "blocked"
    rule = {
        "AllowedOrigins": [home],
        "AllowedMethods": ["PUT"],
        "AllowedHeaders": ["content-*"],
        "ExposeHeaders": ["ETag"],
    }
    s3.put_bucket_cors(Bucket=bucket, CORSConfiguration={"CORSRules": [rule]})
    assert (upload_from(home.replace(DOMAIN, f"{site}.web.test")), keys(s3, bucket)) == ("blocked", [])
    assert upload_from(home) == s3.head_object(Bucket=bucket, Key="note")["ETag"]


def test_a_browser_uploads_by_form(cluster, s3, site, bucket, browser, tmp_path):
    home = f"http://{DOMAIN}:{cluster.nodes[0].s3_port}"
    fixed = {"acl": "public-read", "Content-Type": "video/mp4", "success_action_redirect": f"{home}/"}
    form = s3.generate_presigned_post(
        bucket, "up/${filename}", dict(fixed), [{name: value} for name, value in fixed.items()]
    )
    inputs = "".join(f'<input type="hidden" name="{name}" value="{value}">' for name, value in form["fields"].items())
    page = f'<form action="{form["url"]}" method="post" enctype="multipart/form-data">{inputs}<input type="file" name="file"><input type="submit" name="go"></form>'
    s3.put_object(Bucket=site, Key="upload.html", Body=page, **HTML)
    (tmp_path / "mon été.mp4").write_bytes(FILM)

    browser.driver.get(f"{home}/upload.html")
    browser.driver.find_element(By.NAME, "file").send_keys(str(tmp_path / "mon été.mp4"))
    browser.driver.find_element(By.NAME, "go").click()
    browser.wait_for("h1", "Home")
    assert read(s3, bucket, "up/mon été.mp4") == FILM
    assert send("GET", f"{form['url']}/up/mon%20%C3%A9t%C3%A9.mp4").headers["Content-Type"] == "video/mp4"


def prose(length):
    return " ".join(random.choices(["ada", "été", "photo", "garden", "cat"], k=length)).encode()[:length]


@pytest.mark.parametrize("length", [2000, 2 * MIB + 1])
def test_text_is_compressed_as_the_visitor_asks(cluster, length):
    text, packed = prose(length), {"Accept-Encoding": "gzip"}
    bucket = publish(cluster, {name: HTML | {"Body": text} for name in ("index.html", "404.html")})

    def get(headers, path="/", method="GET"):
        return visit(cluster, path, headers, method, f"{bucket}.web.test")

    def compressed(headers, path="/"):
        """A node that is short of time sends it plain."""
        wait_for("compressed text", lambda: get(headers, path).headers["Content-Encoding"])
        return get(headers, path)

    plain, first = get({}), compressed(packed)
    assert (plain.body, plain.headers["Content-Encoding"], plain.headers["Vary"]) == (text, None, "Accept-Encoding")
    assert gzip.decompress(first.body) == text
    assert len(first.body) < length / 3
    expected = {"Content-Encoding": "gzip", "Vary": "Accept-Encoding", "ETag": "W/" + plain.headers["ETag"]}
    expected |= {"Accept-Ranges": "none", "Content-Length": str(len(first.body))}
    for reply in first, get(packed, method="HEAD"):
        assert {name: reply.headers[name] for name in expected} == expected

    kept = get(packed | {"If-None-Match": expected["ETag"]})
    assert (kept.status, kept.headers["ETag"], kept.headers["Vary"]) == (304, expected["ETag"], "Accept-Encoding")
    part = get(packed | {"Range": "bytes=10-19"})
    assert (part.status, part.body, part.headers["Content-Encoding"]) == (206, text[10:20], None)
    resumed = get(packed | {"Range": "bytes=10-", "If-Range": expected["ETag"]})
    assert (resumed.status, resumed.body) == (200, text)

    assert compressed({"Accept-Encoding": "gzip, br, zstd"}).headers["Content-Encoding"] == "zstd"
    headers = ["-H", "Accept-Encoding: zstd", "-H", f"Host: {bucket}.web.test"]
    curl = ["curl", "--silent", "--noproxy", "*", "--compressed", *headers, "-o", cluster.nodes[0].dir.parent / "page"]
    run(*curl, cluster.nodes[0].s3_url)
    assert curl[-1].read_bytes() == text
    lost = compressed(packed, "/nowhere")
    assert (lost.status, gzip.decompress(lost.body)) == (404, text)
    assert send("GET", f"{cluster.nodes[0].s3_url}/{bucket}/index.html", packed).body == text


def test_what_a_node_has_compressed_is_neither_stale_nor_public_for_longer(cluster, s3):
    bucket = publish(cluster, {})

    def get():
        return visit(cluster, "/", {"Accept-Encoding": "gzip"}, host=f"{bucket}.web.test")

    for text in prose(3000), prose(3000):
        s3.put_object(Bucket=bucket, Key="index.html", Body=text, **HTML)
        wait_for("compressed text", lambda: get().headers["Content-Encoding"])
        assert gzip.decompress(get().body) == text
    s3.delete_bucket_policy(Bucket=bucket)
    assert get().status == 403


def test_other_files_are_sent_as_they_are(cluster):
    text = HTML | {"Body": prose(3000)}
    pages = {
        "picture": text | {"ContentType": "image/jpeg"},
        "packed": text | {"ContentEncoding": "br"},
        "forbidden": text | {"CacheControl": "public, No-Transform"},
        "short": text | {"Body": prose(999)},
        "long": text | {"Body": b"a" * (4 * MIB + 1)},
    }
    host = f"{publish(cluster, pages)}.web.test"
    for name, page in pages.items():
        reply = visit(cluster, f"/{name}", {"Accept-Encoding": "gzip, br"}, host=host)
        assert (reply.body, reply.headers["Content-Encoding"]) == (page["Body"], page.get("ContentEncoding")), name


@pytest.mark.parametrize("version", ["s3", "s3v4"])
def test_a_private_bucket_takes_presigned_reads_at_its_websites_name(cluster, s3, version):
    bucket, other = cluster.new_bucket(), cluster.new_bucket()
    for name in bucket, other:
        s3.put_object(Bucket=name, Key="été/cat", Body=name, **HTML)
    signer = s3_client("http://web.test", cluster.key, signature_version=version, s3={"addressing_style": "virtual"})

    def follow(operation, method="GET", at=bucket, **more):
        url = signer.generate_presigned_url(operation, {"Bucket": bucket, "Key": "été/cat"} | more)
        return visit(cluster, url.removeprefix(f"http://{bucket}.web.test"), method=method, host=f"{at}.web.test")

    reply = follow("get_object", ResponseCacheControl="no-store")
    assert (reply.body, reply.headers["Cache-Control"]) == (bucket.encode(), "no-store")
    assert reply.headers["Content-Security-Policy"] == "sandbox"
    assert follow("head_object", "HEAD").status == 200
    assert follow("get_object", at=other).status == 403
    assert (follow("put_object", "PUT").status, follow("delete_object", "DELETE").status) == (405, 405)
    assert visit(cluster, "/%C3%A9t%C3%A9/cat", host=f"{bucket}.web.test").status == 404
    assert read(s3, bucket, "été/cat") == bucket.encode()
