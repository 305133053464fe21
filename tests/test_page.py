"""Each job of the members' page, in Chromium. It is reached by a name over plain HTTP, where a browser offers least."""

import datetime
import os
import struct
import urllib.error
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, client_environment, run, wait_for
from page_member import Member
from selenium.webdriver import Keys

SETTINGS = '[s3]\ndomains = ["store.test"]\nwebsite_domains = ["web.test"]'
PART = 8 << 20


def picture(shade):
    def chunk(kind, data):
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    rows = b"".join(b"\0" + bytes([shade * 37 % 256, 80 + 3 * y, 200 - 2 * y]) * 64 for y in range(48))
    head = chunk(b"IHDR", struct.pack(">IIBBBBB", 64, 48, 8, 2, 0, 0, 0))
    return b"\x89PNG\r\n\x1a\n" + head + chunk(b"IDAT", zlib.compress(rows)) + chunk(b"IEND", b"")


@pytest.fixture(scope="module")
def chromium(cluster):
    member = Member(cluster)
    yield member
    member.driver.quit()


@pytest.fixture
def ada(chromium, tmp_path):
    first_tab = chromium.driver.current_window_handle
    chromium.become_new(tmp_path)
    yield chromium
    # The browser says on every page that it isolates only origins with TLS.
    complaints = [it for it in chromium.complaints() if "Cross-Origin-Opener-Policy" not in it]
    chromium.driver.close()
    chromium.driver.switch_to.window(first_tab)
    assert not complaints


def get(node, path="/", **headers):
    request = urllib.request.Request(node.s3_url + path, headers={k.replace("_", "-"): v for k, v in headers.items()})
    try:
        answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    with answer:
        return answer.status, answer.headers, answer.read()


def test_every_node_gives_the_page_to_a_browser_and_to_nothing_else(cluster, bucket):
    html, node = "text/html,*/*;q=0.8", cluster.nodes[0]
    for each in cluster.nodes:
        status, headers, body = get(each, Accept=html)
        assert (status, body) == (200, (ROOT / "page/dist/index.html").read_bytes())
        assert "default-src 'none'; script-src 'sha256-" in headers["Content-Security-Policy"]
    assert get(node, Accept=html, If_None_Match=headers["ETag"])[0] == 304
    assert get(node, "/?from=newsletter", Accept=html, Host="store.test")[0] == 200

    signed = cluster.s3(signature_version="s3v4").generate_presigned_url("list_buckets").removeprefix(node.s3_url)
    assert b"<ListAllMyBucketsResult" in get(node, signed, Accept=html)[2]
    for path, headers in [
        ("/", {}),
        ("/", {"Accept": "*/*"}),
        ("/", {"Accept": html, "Authorization": "AWS nobody:c2lnbmF0dXJl"}),
        ("/", {"Accept": html, "Host": f"{bucket}.store.test"}),
        ("/index.html", {"Accept": html}),
    ]:
        status, _, body = get(node, path, **headers)
        assert status >= 400 and b"<Error>" in body, (path, headers)
    assert b"NoSuchWebsiteConfiguration" in get(node, Accept=html, Host=f"{bucket}.web.test")[2]


def test_signing_in_trades_the_key_and_signing_out_ends_what_it_got(ada):
    ada.sign_in(ada.key | {"secret_access_key": "wrong"})
    ada.wait_for("[role=alert]", "This key does not work")
    assert ada.script("return crypto.subtle") is None
    ada.keep_picture("page-sign-in")
    ada.sign_in()
    ada.wait_for("main", ada.bucket)
    ada.driver.refresh()
    ada.wait_for("main", ada.bucket)
    kept = ada.script("return JSON.stringify([sessionStorage, localStorage, document.cookie, location.href])")
    assert ada.key["secret_access_key"] not in kept
    _, traded = ada.key_names()
    end = datetime.datetime.fromisoformat(traded.removeprefix("name=members-page,until=") + "T00:00+00:00")
    assert 11 < (end - datetime.datetime.now(datetime.UTC)) / datetime.timedelta(hours=1) <= 36

    ada.press("Sign out")
    wait_for("the page's key to end", lambda: ada.key_names() == [ada.name])
    assert ada.script("return sessionStorage.length") == 0


def test_forgotten_sign_ins_do_not_pile_up_and_an_ended_one_asks_again(ada):
    for _ in range(5):
        ada.iam.create_access_key(UserName="name=members-page,until=2999-01-01")
    ada.enter_bucket()
    assert len(ada.key_names()) == 6
    ada.iam.delete_access_key(AccessKeyId=ada.script("return JSON.parse(Object.values(sessionStorage)[0]).key.id"))
    ada.script("location.hash = 'view=keys'")
    ada.wait_for("[role=alert]", "Your sign-in has ended")


def test_a_limited_key_is_led_to_its_folder_and_never_stored(ada):
    ada.put({"shared/a.txt": b"a", "private.txt": b"p"})
    made = ada.iam.create_access_key(UserName=f"read-only,only={ada.bucket}/shared/")["AccessKey"]
    ada.sign_in({"access_key_id": made["AccessKeyId"], "secret_access_key": made["SecretAccessKey"]})
    ada.press(f"{ada.bucket}/shared/")
    ada.shows("a.txt")
    assert ada.texts("header a") == ["Files"] and ada.script("return sessionStorage.length") == 0
    ada.select("a.txt")
    ada.press("Delete")
    ada.press("Delete")
    wait_for("a refusal", lambda: ada.texts("dialog [role=alert]"))
    assert "shared/a.txt" in ada.stored()


def test_a_large_folder_comes_a_page_at_a_time_and_pictures_in_a_grid(ada):
    logs = [f"{number:03}.log" for number in range(230)]
    ada.put({f"logs/{name}": b"x" for name in logs} | {f"photos/2027/{n:02}.png": picture(n) for n in range(14)})
    ada.enter_bucket()
    ada.press("logs")
    ada.shows(*logs[:100])
    listings = "return performance.getEntriesByType('resource').filter(e => e.name.includes('prefix=logs')).length"
    assert ada.script(listings) == 1
    for button, names in [("Next", logs[100:200]), ("Next", logs[200:]), ("Previous", logs[100:200])]:
        ada.press(button)
        ada.shows(*names)
    ada.type("[type=search]", "22")
    ada.shows(*logs[220:])
    ada.keep_picture("page-list")

    ada.driver.back()
    ada.press("photos")
    ada.press("2027")
    widths = "return [...document.querySelectorAll('.grid img')].map(e => e.naturalWidth)"
    wait_for("the pictures", lambda: ada.script(widths) == [64] * 14)
    ada.keep_picture("page-grid")
    ada.press("Show as list")
    ada.wait_for(".list", "13.png")


def test_a_bucket_is_made_filled_emptied_and_deleted_by_keyboard(ada, bucket):
    ada.sign_in()
    ada.wait_for("main", ada.bucket)
    ada.keep_picture("page-buckets")
    ada.tab_to("New bucket")
    ada.keys(Keys.ENTER)
    ada.type("dialog [name=name]", "My Photos" + Keys.ENTER)
    ada.wait_for("dialog [role=alert]", "small letters")
    ada.type("dialog [name=name]", bucket + Keys.ENTER)
    wait_for("a refusal of another's name", lambda: any("small" not in it for it in ada.texts("dialog [role=alert]")))
    ada.bucket = f"{ada.name}-new"
    ada.type("dialog [name=name]", ada.bucket + Keys.ENTER)
    ada.wait_for(".empty", "Nothing here yet")
    ada.keep_picture("page-empty")
    ada.tab_to("New folder")
    ada.keys(Keys.ENTER)
    ada.type("dialog [name=name]", "Été 2027" + Keys.ENTER)
    ada.shows("Été 2027")
    assert ada.script("return document.activeElement.textContent") == "New folder"
    assert ada.stored() == {"Été 2027/": b""}

    ada.tab_to("Select Été 2027")
    ada.keys(Keys.SPACE)
    for button, verb, then in [
        ("Delete", "Delete", "Nothing here yet"),
        ("Delete this bucket", "Delete bucket", "New bucket"),
    ]:
        ada.tab_to(button)
        ada.keys(Keys.ENTER)
        ada.wait_for("dialog button:enabled", verb)
        ada.tab_to(verb)
        ada.keys(Keys.ENTER)
        ada.wait_for("main", then)
    assert [it["Name"] for it in ada.s3.list_buckets()["Buckets"]] == [ada.name]


def test_dropped_folders_arrive_whole_and_replace_nothing_unasked(ada, tmp_path):
    files = {f"trip/day {n % 2}/{n}+é%.txt": f"note {n}".encode() for n in range(6)}
    files |= {"trip/empty": b"", "trip/film.mp4": os.urandom(PART + 5), "cat.png": picture(1)}
    for name, content in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_bytes(content)
    ada.enter_bucket()
    ada.drop(tmp_path / "trip", tmp_path / "cat.png")
    ada.wait_for(".uploads", "9 of 9 files uploaded")
    ada.shows("trip", "cat.png")
    assert ada.stored() == files
    film = ada.s3.head_object(Bucket=ada.bucket, Key="trip/film.mp4")
    assert film["ContentType"] == "video/mp4" and film["ETag"].endswith('-2"')

    (tmp_path / "trip/empty").write_bytes(b"changed")
    ada.driver.find_element("css selector", "[webkitdirectory]").send_keys(str(tmp_path / "trip"))
    ada.wait_for(".uploads", "7 of 8 files uploaded (7 already there)", "1 name already in use", "trip/empty")
    ada.keep_picture("page-uploads")
    assert ada.stored() == files
    ada.press("Replace")
    ada.wait_for(".uploads", "8 of 8")
    assert ada.stored() == files | {"trip/empty": b"changed"}


def test_an_upload_retries_a_part_and_resumes_after_a_reload_only_with_the_same_bytes(ada, tmp_path):
    film, content = tmp_path / "film.mp4", os.urandom(2 * PART + 1000)
    other = ada.s3.create_multipart_upload(Bucket=ada.bucket, Key=film.name)["UploadId"]
    ada.s3.upload_part(Bucket=ada.bucket, Key=film.name, UploadId=other, PartNumber=2, Body=bytes(PART))
    film.write_bytes(content)
    ada.enter_bucket()
    ada.devtools("Fetch.enable", {"patterns": [{"urlPattern": "*partNumber=2*"}]})  # It hangs.
    ada.drop(film)
    wait_for("the other parts", lambda: sorted(ada.parts()) == [[1, 3], [2]])
    ada.wait_for(".uploads", "8.39 MB of 16.8 MB")
    ada.driver.refresh()
    ada.devtools("Fetch.disable", {})
    assert sorted(ada.parts()) == [[1, 3], [2]]

    ada.block(1, 2, 3)
    ada.drop(film)
    tries = "return performance.getEntriesByType('resource').filter(e => e.name.includes('partNumber=2')).length"
    wait_for("a try that fails", lambda: ada.script(tries))
    ada.block(1, 3)
    ada.wait_for(".uploads", "1 of 1 file uploaded")
    assert ada.stored() == {film.name: content} and ada.parts() == [[2]]


def test_odd_names_stay_text_and_are_downloaded_and_deleted_exactly(ada, tmp_path):
    markup, signs = "<img src=x onerror=alert(1)>", "a+b & c%20?#'é.txt"
    ada.put({markup: b"m", signs: b"signs", "line\r\nend": b"l", "up/../keep": b"dots", "keep": b"kept", "keep2": b"2"})
    ada.enter_bucket()
    ada.shows("up", markup, signs, "keep", "keep2", "line\r\nend")
    ada.press(signs)
    ada.press("Download")
    wait_for("the download", lambda: [it.read_bytes() for it in tmp_path.glob("a+b & c*é.txt")] == [b"signs"])
    ada.press("Close")
    for name in ("up", "..", "keep"):
        ada.press(name)
        ada.wait_for("h1, dialog h2", name)
    ada.press("Download")
    wait_for(
        "the download", lambda: [it.read_bytes() for it in tmp_path.glob("keep") if it.stat().st_size] == [b"dots"]
    )
    ada.press("Close")

    ada.press(ada.bucket)
    ada.select("up", markup, signs, "keep", "line\r\nend")
    ada.press("Delete")
    ada.wait_for("dialog", markup, "This cannot be undone")
    ada.keep_picture("page-delete")
    ada.confirm("Delete")
    ada.shows("keep2")
    assert ada.stored() == {"keep2": b"2"}


def test_an_older_version_and_a_deleted_file_come_back_until_they_are_erased(ada):
    ada.put({"plan.txt": b"first", "plan.txt.old": b"other"})
    ada.enter_bucket()
    ada.press("Keep older versions")
    ada.confirm("Keep them")
    ada.put({"plan.txt": b"the second"})
    ada.press("plan.txt")
    ada.wait_for("dialog table", "10 B, current")
    ada.keep_picture("page-versions")
    ada.press("Restore", beside="5 B")
    ada.wait_for("dialog table", "5 B, current")
    assert ada.stored()["plan.txt"] == b"first"
    ada.press("Close")

    ada.select("plan.txt")
    ada.press("Delete")
    ada.confirm("Delete")
    ada.shows("plan.txt.old")
    ada.click("[name=deleted]")
    ada.press("plan.txt")
    ada.press("Restore", beside="10 B")
    ada.wait_for("dialog table", "10 B, current")
    assert ada.stored()["plan.txt"] == b"the second"
    ada.click("dialog td button:last-child")
    ada.click("dialog dialog .danger")
    wait_for("one version less", lambda: len(ada.texts("dialog tr")) == 3)
    ada.press("Close")

    ada.select("plan.txt")
    ada.press("Delete")
    ada.click("dialog [name=versions]")
    ada.confirm("Delete")
    left = ada.s3.list_object_versions(Bucket=ada.bucket)
    assert [it["Key"] for it in left["Versions"] + left.get("DeleteMarkers", [])] == ["plan.txt.old"]


def test_one_switch_protects_what_is_there_already_and_turning_it_off_takes_the_whole_period(ada):
    def erasing_is_refused():
        ada.press("Delete")
        ada.click("dialog [name=versions]")
        ada.press("Delete")
        ada.wait_for("dialog [role=alert]", "Object lock protects this version")
        ada.keep_picture("page-protected-erasing")
        ada.press("Cancel")

    bucket = {"Bucket": ada.bucket}
    own = {"ID": "<mine>", "Status": "Enabled", "Filter": {"Prefix": "a&b/"}, "Expiration": {"Days": 3}}
    ada.s3.put_bucket_lifecycle_configuration(**bucket, LifecycleConfiguration={"Rules": [own]})
    ada.put({"backup": b"from last year"})
    ada.enter_bucket()
    ada.press("Protect my backups")
    ada.keep_picture("page-protect")
    ada.confirm("Protect", days="90 days")
    ada.wait_for(".protection:has([aria-checked=true])", "90 days")
    ada.wait_for("footer", "keeps older versions")
    ada.keep_picture("page-protected")
    configuration = ada.s3.get_object_lock_configuration(**bucket)["ObjectLockConfiguration"]
    assert configuration["Rule"] == {"DefaultRetention": {"Mode": "COMPLIANCE", "Days": 90}}
    kept, added = ada.s3.get_bucket_lifecycle_configuration(**bucket)["Rules"]
    assert (kept, added["NoncurrentVersionExpiration"]) == (own, {"NoncurrentDays": 90})
    ada.select("backup")
    erasing_is_refused()
    assert ada.stored() == {"backup": b"from last year"}

    ada.press("Protect my backups")
    ada.confirm("Turn off")
    ada.wait_for(".protection:has([aria-checked=false])", "stays protected until")
    ada.keep_picture("page-protection-ending")
    ada.s3.delete_object(**bucket, Key="backup")
    erasing_is_refused()
    assert ada.stored() == {}

    # A bucket that has versions gets no rule against them unasked.
    ada.press("Protect my backups")
    ada.confirm("Protect")
    ada.wait_for(".protection:has([aria-checked=true])", "30 days")
    assert ada.s3.get_bucket_lifecycle_configuration(**bucket)["Rules"] == [own]


def test_the_quota_is_shown_with_what_uses_it_and_a_refused_upload_can_be_retried(ada, tmp_path):
    ada.cluster.nodes[0].cli("account", "quota", ada.name, "--size", "5MB")
    ada.s3.put_bucket_versioning(Bucket=ada.bucket, VersioningConfiguration={"Status": "Enabled"})
    for size in (1_000_000, 500_000):
        ada.put({"a": bytes(size)})
    ada.s3.create_multipart_upload(Bucket=ada.bucket, Key="half")
    wait_for("the count", lambda: ada.iam.get_account_summary()["SummaryMap"]["Bytes"] == 1_500_000)
    ada.sign_in()
    ada.press("Storage")
    ada.wait_for("main", "1.5 MB of 5 MB used", "500 kB in 1 file", "1 MB in older versions", "1 unfinished upload")
    ada.keep_picture("page-storage")
    ada.press("Discard unfinished")
    ada.confirm("Discard")
    assert ada.parts() == []

    (tmp_path / "large").write_bytes(bytes(6_000_000))
    ada.press(ada.bucket)
    ada.drop(tmp_path / "large")
    ada.wait_for(".uploads", "1 file failed", "quota")
    ada.cluster.nodes[0].cli("account", "quota", ada.name, "--size", "50MB")
    ada.press("Retry")
    ada.wait_for(".uploads", "1 of 1 file uploaded")


def test_a_new_key_lasts_its_settings_work_in_each_tool_and_it_can_be_ended(ada, tmp_path):
    (tmp_path / "note").write_text("hello")
    ada.sign_in()
    ada.press("Keys")
    ada.wait_for("main", "This sign-in", "Make another full key")
    assert not ada.texts("td button")
    ada.press("New key")
    ada.wait_for("dialog [name=bucket]", ada.bucket)
    ada.keep_picture("page-new-key")
    access, secret = "Add backups, but not erase them", ada.key["secret_access_key"]
    ada.confirm("Make key", name="<b>laptop", access=access, bucket=ada.bucket, secret=secret)
    ada.keep_picture("page-settings")
    assert ada.key_names()[-1] == f"name=<b>laptop,add-only,only={ada.bucket},except={ada.bucket}/locks/"

    url = ada.cluster.nodes[0].s3_url
    _, _, aws, rclone, restic = (text.replace(ada.origin, url) for text in ada.texts("dialog pre"))
    bare = {"PATH": client_environment(url, ada.key)["PATH"], "HOME": str(tmp_path), "RESTIC_PASSWORD": "a phrase"}
    recipes = [
        f"{aws}\naws s3 cp note s3://{ada.bucket}/by-aws",
        f"{rclone}\nrclone copyto note {rclone.split()[3]}:{ada.bucket}/by-rclone",
        f"{restic}\nrestic init",
    ]
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda recipe: run("bash", "-ec", recipe, env=bare, cwd=tmp_path), recipes))
    assert {"by-aws", "by-rclone", "config"} < ada.stored().keys()

    ada.press("Close")
    ada.wait_for("table", "<b>laptop", "Read and add")
    ada.keep_picture("page-keys")
    ada.press("End", beside="<b>laptop")
    ada.confirm("End key")
    assert not [name for name in ada.key_names() if "laptop" in name]


def test_uploaded_pages_pictures_and_scripts_never_run_in_the_origin_of_the_page(ada):
    mark = "sessionStorage.setItem('ran', 'yes')"
    svg = f'<svg xmlns="http://www.w3.org/2000/svg" width="64" height="64"><script>{mark}</script></svg>'
    files = {
        "page.html": ("text/html", f"<script>{mark}</script>"),
        "drawing.svg": ("image/svg+xml", svg),
        "script.js": ("text/javascript", mark),
    }
    for name, (kind, content) in files.items():
        ada.put({name: content.encode()}, ContentType=kind, ACL="public-read")
    ada.s3.put_bucket_website(Bucket=ada.bucket, WebsiteConfiguration={"IndexDocument": {"Suffix": "page.html"}})
    ada.enter_bucket()
    ada.press("drawing.svg")
    wait_for("the drawing", lambda: ada.script("return document.querySelector('dialog img')?.naturalWidth") == 64)

    # Even if a flaw let a name become markup, the policy would run no script of a member's.
    include = """const [url, done] = arguments;
        const script = document.createElementNS("http://www.w3.org/2000/svg", "script");
        try { script.setAttribute("href", url) } catch { return done("refused") }
        script.onload = () => done("ran");
        script.onerror = () => done("refused");
        document.body.append(script)"""
    assert ada.driver.execute_async_script(include, f"/{ada.bucket}/script.js") == "refused"

    for name in ("page.html", "drawing.svg"):
        ada.driver.get(f"{ada.origin}/{ada.bucket}/{name}")
        assert ada.script("return window.origin") == "null"
    ada.driver.get(ada.origin.replace("store.test", f"{ada.bucket}.web.test"))
    assert ada.script("return Object.keys(sessionStorage)") == ["ran"]
    ada.driver.get(ada.origin)
    ada.wait_for("main", ada.bucket)
    assert ada.script("return Object.keys(sessionStorage)") == ["cobble-session"]
    assert any("sandboxed" in complaint for complaint in ada.complaints())
