"""What a sign-in to the members' page needs, may do, and leaves behind."""

import time
import json
import re
from html import unescape
from urllib.parse import parse_qs, urlsplit

import pytest
from harness import client_environment, run, wait_for
from page_faults import Outage
from page_name import call, key_in
from selenium.webdriver import Keys
from test_page_sign_in import provider, provider_process  # noqa: F401
from wire import works


@pytest.fixture
def host(person, provider):  # noqa: F811
    person.devtools("Network.clearBrowserCookies", {})
    person.devtools("Security.setIgnoreCertificateErrors", {"ignore": True})
    return provider


def test_going_back_from_the_provider_ends_the_key_that_the_tab_kept_for_it(cluster, person, host):
    person.join(person.be_invited())
    person.press("Keys")
    person.script("addEventListener('pagehide', () => sessionStorage.seen = sessionStorage['cobble-visit'])")
    person.press(f"Connect {host}")
    person.wait_for("button", "Sign-in")
    person.driver.back()
    person.wait_for("header", person.name)
    spare = json.loads(person.script("return sessionStorage.seen"))["errand"]["connectsWith"]
    s3 = cluster.s3(key={"access_key_id": spare["id"], "secret_access_key": spare["secret"]})
    wait_for("the key to end", lambda: not works(s3.list_buckets))
    assert person.script("return sessionStorage['cobble-visit']") is None
    assert works(cluster.s3(key=person.session_key()).list_buckets)


@pytest.mark.parametrize("is_heeded", [True, False])
def test_a_sign_in_makes_keys_only_if_the_provider_tells_of_a_recent_login(cluster, person, host, is_heeded):
    node, verifier = cluster.nodes[0], {"Verifier": "v" * 50}

    def sign_in():
        url = unescape(re.search("<Url>(.*?)<", call(node, {"Action": "BeginProviderSignIn"} | verifier)[1])[1])
        person.devtools("Network.clearBrowserCookies", {})
        person.visit(url if is_heeded else url.replace("max_age=", "unknown="))
        person.type("[name=login]", person.name)
        person.type("[name=password]", "any")
        person.press("Sign-in")
        person.press("Continue")
        [code] = wait_for("the code", lambda: parse_qs(urlsplit(person.driver.current_url).query).get("code"))
        return key_in(call(node, {"Action": "SignIn", "Code": code} | verifier)[1])

    person.set(oidc_sign_up="true")
    sign_in()  # This makes the account.
    key = sign_in()
    assert works(cluster.s3(key=key).list_buckets)
    status, answer = call(node, {"Action": "CreateAccessKey"}, key)
    assert (status, "SignInAgain" in answer) == ((200, False) if is_heeded else (403, True))


def test_a_typed_key_signs_in_while_no_key_can_be_made_and_makes_none_unattended(person):
    person.visit(person.origin)
    person.script("""const send = XMLHttpRequest.prototype.send;
        XMLHttpRequest.prototype.send = function (body) {
            if (String(body).includes("CreateAccessKey")) Object.defineProperty(this, "status", { value: 503 });
            send.call(this, body);
        }""")
    person.type("[name=id]", person.key["access_key_id"])
    person.type("[name=secret]", person.key["secret_access_key"] + Keys.ENTER)
    person.wait_for("main", person.bucket)
    assert person.script("return sessionStorage.length") == 0
    person.press("Keys")
    person.press("New key")
    person.wait_for("dialog", "The secret that you signed in with")
    person.script("const now = Date.now; Date.now = () => now() + 600_000")
    person.wait_for("body", "Your sign-in has ended")


def test_the_settings_of_a_second_key_leave_rclone_the_first(cluster, person, tmp_path):
    home, ids = {"PATH": client_environment("", person.key)["PATH"], "HOME": str(tmp_path)}, []
    person.join(person.be_invited())
    person.press("Keys")
    for name in ("photos", "backups"):
        person.press("New key")
        person.confirm("Make key", name=name)
        key_id, _, _, rclone, _ = person.texts("dialog pre")
        run("bash", "-ec", rclone, env=home)
        ids.append(key_id)
        person.press("Close")
    assert ids[0] in run("rclone", "config", "dump", env=home).stdout, "the first key is gone"


@pytest.mark.parametrize("is_rotated", [True, False], ids=["fault", "control"])
def test_a_key_in_the_overlap_of_its_rotation_stays_signed_in_for_over_ten_minutes(cluster, person, is_rotated):
    """Nodes let such a key make nothing, so its tab is no more use to a passer-by than a limited key's."""
    if is_rotated:
        cluster.nodes[0].cli("key", "rotate", person.key["access_key_id"], "--overlap", "7d")
    person.visit(person.origin)
    person.type("[name=id]", person.key["access_key_id"])
    person.type("[name=secret]", person.key["secret_access_key"] + Keys.ENTER)
    person.wait_for("main", person.bucket)
    person.script("const now = Date.now; Date.now = () => now() + 600_000")
    time.sleep(3)
    assert "Your sign-in has ended" not in person.script("return document.body.innerText"), "she is signed out"


@pytest.mark.parametrize("keys", [19, 0], ids=["fault", "control"])
def test_the_tenth_minute_of_a_sign_in_cuts_no_deletion_short_unsaid(person, keys):
    for _ in range(keys):
        person.iam.create_access_key()
    person.put({"old/a": b"a", "old/b": b"b"})
    person.driver.get(person.origin)
    person.type("[name=id]", person.key["access_key_id"])
    person.type("[name=secret]", person.key["secret_access_key"] + "\n")
    person.press(person.bucket)
    person.select("old")
    person.press("Delete")
    person.wait_for("dialog", "in 2 files")
    outage = Outage(person, holds=True)
    person.press("Delete")
    outage.wait_for_a_try()
    person.script("const now = Date.now; Date.now = () => now() + 600_000")
    time.sleep(3)
    outage.end()

    def is_deleted():
        return not person.s3.list_objects_v2(Bucket=person.bucket)["KeyCount"]

    wait_for("its end or a warning", lambda: is_deleted() or "may have been done" in person.texts("body")[0])
