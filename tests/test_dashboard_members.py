"""Each of the dashboard's actions on accounts, keys and buckets, in a real browser, and what must not be able to act.

Set ACCOUNTS=40000 to search and page through that many.
"""

import json
import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import HTTPServer, BaseHTTPRequestHandler

import pytest
from harness import http, wait_for
from members import refusal
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from test_suspensions import SETTINGS, Site, soon  # noqa: F401
from wire import keys, read, refused, send

ACCOUNTS = int(os.environ.get("ACCOUNTS", 130))
MARKUP = "<img src=x onerror=alert(1)>\"'`/../?#%\u202eada"


@pytest.fixture
def dashboard(cluster, browser):
    browser.driver.get(cluster.nodes[1].cli("dashboard", env={"SUDO_USER": "Zoë"}).stdout.strip())
    browser.wait_for("#viewpoint", "gent")
    return browser


def first_cells(browser, selector):
    return browser.texts(f"{selector} td:first-child")


def open_page(browser, kind, name, search=None):
    browser.press(f"{kind.title()}s")
    browser.type(f"#{kind}-search", search or name)
    wait_for("the search", lambda: first_cells(browser, f"#{kind}-list") == [name])
    browser.click(f"#{kind}-list a")
    browser.wait_for(f"#{kind}-view h1", name)


def handed_over(browser, verb, **fields):
    lines = re.fullmatch(r"AWS_ACCESS_KEY_ID=(\S+)\nAWS_SECRET_ACCESS_KEY=(\S+)", browser.confirm(verb, **fields))
    browser.press("Done")
    wait_for("the secret to leave the page", lambda: lines[2] not in browser.driver.page_source)
    return {"access_key_id": lines[1], "secret_access_key": lines[2]}


def test_a_click_is_not_lost_if_the_list_is_fetched_again_meanwhile(dashboard):
    dashboard.press("Accounts")
    dashboard.wait_for("#account-list", "tests")
    link = dashboard.driver.find_element(By.CSS_SELECTOR, "#account-list a")
    name = link.text
    ActionChains(dashboard.driver).click_and_hold(link).perform()
    dashboard.driver.execute_script("dispatchEvent(new Event('refresh'))")
    time.sleep(0.5)
    ActionChains(dashboard.driver).release().perform()
    dashboard.wait_for("#account-view h1", name)


def test_accounts_are_searched_and_paged_with_their_usage(new_cluster, browser):
    cluster = new_cluster(partitions=64).form()
    names = [f"member-{number:05}" for number in range(ACCOUNTS)]

    def create(number):
        node = cluster.nodes[number % 3]
        return json.loads(http(f"{node.admin_url}/v1/accounts", node.admin_token, "POST", {"name": names[number]})[1])

    with ThreadPoolExecutor(24) as pool:
        made = list(pool.map(create, range(ACCOUNTS)))
    for number in range(49, 104):
        cluster.s3(key=made[number]).create_bucket(Bucket=f"photos-{number:03}")
    for number in 50, 52:
        cluster.s3(key=made[number]).put_object(Bucket=f"photos-{number:03}", Key="a", Body=os.urandom(number * 60_000))
    lyon = cluster.nodes[0]
    lyon.cli("account", "quota", names[52], "--size", "4MB")
    lyon.cli("account", "suspend", names[53])

    browser.driver.get(lyon.cli("dashboard").stdout.strip())
    browser.press("Accounts")
    browser.wait_for(".pager", f"1 to 50 of {ACCOUNTS + 1:,}")
    assert first_cells(browser, "#account-list") == names[:50]
    browser.press("Next")
    browser.wait_for(".pager", "51 to 100")
    assert first_cells(browser, "#account-list") == names[50:100]
    assert browser.texts("#account-list [data-heading=Stored]")[:3] == ["3 MB", "0 B", "3.1 MB of 4 MB"]
    browser.keep_picture("accounts")
    browser.press("Previous")
    browser.wait_for(".pager", "1 to 50 ")
    browser.press("Next")

    # A search starts again from its own first page.
    for search, found in (names[-1][:-1].upper(), names[-10:]), (made[7]["access_key_id"], [names[7]]), ("nobody", []):
        browser.type("#account-search", search)
        wait_for(f"the search for {search}", lambda: first_cells(browser, "#account-list") == found)
    browser.wait_for("#account-list", "No account has that")

    browser.press("Buckets")
    browser.wait_for(".pager", "1 to 50 of 55")
    browser.press("Next")
    wait_for("the rest", lambda: first_cells(browser, "#bucket-list") == [f"photos-{n:03}" for n in range(99, 104)])
    browser.keep_picture("buckets")
    assert browser.driver.get_log("browser") == []


def test_an_account_from_its_first_key_to_its_deletion(cluster, dashboard):
    lyon = cluster.nodes[0]
    dashboard.press("Accounts")
    dashboard.press("New account")
    first = handed_over(dashboard, "Make the account", name=MARKUP)
    s3 = cluster.s3(key=first)
    s3.create_bucket(Bucket="adas")
    s3.put_object(Bucket="adas", Key="a", Body=b"a", ACL="public-read")
    public = lambda: send("GET", f"{lyon.s3_url}/adas/a").status

    dashboard.press("New account")
    dashboard.type("dialog [name=name]", MARKUP)
    dashboard.press("Make the account")
    dashboard.wait_for("dialog [role=alert]", "<img src=x")
    dashboard.press("Cancel")
    dashboard.driver.get_log("browser")

    open_page(dashboard, "account", MARKUP, search="<img")
    dashboard.press("Set quota")
    dashboard.confirm("Set quota", size="1.5", objects="2")
    dashboard.wait_for("#account-view dl", "1 B of 1.5 GB", "1 of 2", "adas")
    assert lyon.json("account", "show", MARKUP)["quota"] == {"bytes": 1_500_000_000, "objects": 2}

    dashboard.press("New key")
    dashboard.keep_picture("new-key")
    laptop = handed_over(dashboard, "Make the key", name="laptop", access="only read", only="adas")
    assert read(cluster.s3(key=laptop), "adas", "a") == b"a"
    assert refusal(lambda: cluster.s3(key=laptop).delete_object(Bucket="adas", Key="a"))[0] == 403
    dashboard.press("Rotate", beside=laptop["access_key_id"])
    rotated = handed_over(dashboard, "Rotate", seconds="at once")
    assert read(cluster.s3(key=rotated), "adas", "a") == b"a"
    dashboard.wait_for("#account-view", rotated["access_key_id"])
    dashboard.keep_picture("account")
    dashboard.press("Revoke", beside=rotated["access_key_id"])
    dashboard.confirm("Revoke")
    for key in laptop, rotated:
        assert refusal(lambda: read(cluster.s3(cluster.nodes[1], key), "adas", "a"))[0] == 403

    dashboard.press("Suspend")
    dashboard.confirm("Suspend", reason="<b>spam</b>")
    dashboard.wait_for("#account-view h1", "suspended")
    soon("403", lambda: public() == 403)
    assert refusal(s3.list_buckets)[0] == 403
    dashboard.press("Restore")
    dashboard.confirm("Restore")
    soon("200", lambda: public() == 200)

    dashboard.press("Delete")
    dashboard.type("dialog [name=typed]", "ada")
    assert dashboard.texts("dialog button:disabled") == ["Delete"]
    dashboard.confirm("Delete", typed=MARKUP)
    dashboard.wait_for("#account-list", "No account has that")
    wait_for("its bucket to go", lambda: public() == 404)

    dashboard.press("Audit log")
    dashboard.wait_for("#act-list", f"delete account {MARKUP}", "<b>spam</b>", "revoke key")
    assert dashboard.texts("#act-list [data-heading=Who]")[:4] == ["Zoë"] * 4
    dashboard.keep_picture("audit")
    assert dashboard.texts("main img, main b b") == [] and dashboard.driver.get_log("browser") == []


def test_a_bucket_is_shown_limited_suspended_restored_and_deleted(cluster, dashboard):
    site = Site(cluster)
    cluster.nodes[0].cli("bucket", "grant", site.name, "tests", "--read")
    open_page(dashboard, "bucket", site.name)
    dashboard.wait_for("#bucket-view", "public-read", "s3:Delete*", "tests: read", f"{site.name}.example")
    dashboard.press("Set quota")
    dashboard.confirm("Set quota", objects="1")
    with refused("QuotaExceeded"):
        cluster.s3(cluster.nodes[1], site.key).put_object(Bucket=site.name, Key="more")

    dashboard.press("Suspend")
    dashboard.confirm("Suspend")
    soon("403", lambda: site.visits() == {403})
    dashboard.wait_for("#bucket-view h1", "suspended")
    dashboard.keep_picture("bucket")
    dashboard.press("Restore")
    dashboard.confirm("Restore")
    soon("200", lambda: site.visits() == {200})

    dashboard.press("Delete")
    dashboard.keep_picture("delete")
    dashboard.press("Cancel")
    assert keys(site.s3, site.name) == ["index.html"]
    dashboard.press("Delete")
    dashboard.confirm("Delete", typed=site.name)
    wait_for("it to go", lambda: site.s3.list_buckets()["Buckets"] == [])
    assert dashboard.driver.get_log("browser") == []


def test_no_call_works_without_the_token_and_no_other_page_can_make_one(cluster, dashboard):
    gent, site = cluster.nodes[1], Site(cluster)
    paths = json.loads(http(f"{gent.admin_url}/openapi.json")[1])["paths"]
    assert "/v1/accounts/{name}/delete" in paths
    for path, methods in paths.items():
        url = gent.admin_url + re.sub(r"\{\w+\}", site.name, path)
        for token in None, site.key["secret_access_key"], cluster.nodes[0].admin_token:
            assert {http(url, token, method.upper(), {"reason": ""})[0] for method in methods} == {401}, path

    # The operator is signed in, and follows a link to a member's page in the same tab.
    assert dashboard.driver.get_cookies() == []

    class Page(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()

    with HTTPServer((cluster.host, 0), Page) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        dashboard.driver.get(f"http://{cluster.host}:{server.server_port}/")
        attack = """const [admin, path, done] = arguments;
            const post = (options) => fetch(admin + path, { method: "POST", body: "{}", credentials: "include", ...options });
            const frame = Object.assign(document.createElement("iframe"), { src: admin });
            const framed = new Promise((resolve) => (frame.onload = resolve));
            document.body.append(frame);
            Promise.allSettled([post({ mode: "no-cors" }), post({ headers: { "Content-Type": "application/json" } }), framed])
                .then(() => done(sessionStorage.length));"""
        assert dashboard.driver.execute_async_script(attack, gent.admin_url, f"/v1/buckets/{site.name}/suspend") == 0
        server.shutdown()
    assert any("frame-ancestors" in entry["message"] for entry in dashboard.driver.get_log("browser"))
    assert site.visits() == {200}


@pytest.mark.parametrize("doubt, words", [("usage_is_a_bound", "up to 0 B"), ("usage_is_disputed", "roughly 0 B")])
def test_an_inexact_usage_is_marked_in_the_list(cluster, dashboard, doubt, words):
    """A real doubt takes a stalled move of 5,000 objects, as in the scenarios. Here the node's answer is altered."""
    cluster.nodes[1].cli("account", "create", doubt)
    mark = """const [doubt, real] = [arguments[0], fetch];
        window.fetch = async (...request) => {
          const answer = await real(...request);
          return new Response((await answer.text()).replaceAll(`"${doubt}":false`, `"${doubt}":true`), answer);
        };"""
    dashboard.driver.execute_script(mark, doubt)
    dashboard.press("Accounts")
    dashboard.type("#account-search", doubt)
    dashboard.wait_for("#account-list", words)
