"""Joining and signing in at the members' page: with Chromium's virtual passkeys, and through a real provider."""

import csv
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import ROOT, iam_client, run, wait_for
from page_name import call
from wire import read, send, works


def acts_on(cluster, name):
    return [(act["action"], act["outcome"]) for act in cluster.nodes[0].json("audit") if name in act["subject"]][::-1]


def works_through(cluster, key):
    return [works(cluster.s3(node, key).list_buckets) for node in cluster.nodes]


def test_a_member_joins_and_signs_in_through_every_site_and_no_key_is_stored(cluster, person):
    link = person.be_invited()
    person.visit(link)
    person.wait_for("h1", f"Welcome, {person.name}")
    person.keep_picture("page-join")
    person.press("Make a passkey")
    person.press("New bucket")
    person.confirm("Make bucket", name="zoe-first")
    assert "invitation" not in person.driver.current_url
    key = person.session_key()
    assert works_through(cluster, key) == [True] * 3
    cluster.s3(key=key).put_object(Bucket="zoe-first", Key="open", Body=b"to all", ACL="public-read")

    for node in cluster.nodes:
        key = person.session_key()
        person.press("Sign out")
        wait_for("the sign-in to end", lambda key=key: works_through(cluster, key) == [False] * 3)
        person.dns.lead_to(node)
        person.sign_in_by_passkey()
    status, refusal = call(cluster.nodes[0], person.last_sent("SignIn"))
    assert status == 403 and "has been used" in refusal
    assert cluster.nodes[0].json("account", "show", person.name)["keys"] == []
    assert send("GET", f"{cluster.nodes[1].s3_url}/zoe-first/open").body == b"to all"
    assert acts_on(cluster, person.name) == [("invite member", "done"), ("join", "done")]
    person.visit(link)
    person.wait_for("[role=alert]", "has been used")


def test_a_link_that_is_expired_replaced_cut_short_or_suspended_admits_nobody(cluster, person):
    node, expired = cluster.nodes[0], person.be_invited("--expires-in", "1s")
    replaced = person.be_invited()
    newer = node.json("account", "sign-in-link", person.name)["link"]
    node.cli("account", "suspend", person.name, "--reason", "a test")
    time.sleep(1.5)
    for link, why in [(expired, "expired"), (replaced, "replaced"), (newer[:-40], "incomplete"), (newer, "suspended")]:
        person.visit(link)
        person.wait_for("[role=alert]", why)
    assert "another account" in node.cli("account", "invite", person.name, check=False).stderr
    assert "90 days" in node.cli("account", "invite", "later", "--expires-in", "1y", check=False).stderr


def test_of_two_who_use_one_link_through_two_sites_at_once_one_joins(cluster, person):
    link, attempts, person.dns.loses = person.be_invited(), [], b"Action=Join"
    for _ in range(2):
        person.take_new_device()
        person.visit(link)
        person.press("Make a passkey")
        attempts.append(person.last_sent("Join"))
    with ThreadPoolExecutor() as pool:
        (won, _), (lost, why) = sorted(pool.map(call, cluster.nodes, attempts))
    assert (won, lost) == (200, 403) and "has been used" in why


@pytest.mark.parametrize("then", ["waits", "comes back later"])
def test_a_member_whose_answer_is_lost_is_not_locked_out(cluster, person, then):
    person.dns.loses = b"<JoinResponse"
    person.visit(person.be_invited())
    person.press("Make a passkey")
    wait_for("the answer to be lost", person.dns.has_lost.is_set)
    if then == "comes back later":
        person.visit(person.origin)
        person.sign_in_by_passkey()
    person.dns.loses = b""
    person.wait_for("header", person.name)


def test_a_sign_in_link_shuts_out_the_lost_device_and_a_rotation_spares_the_new_one(cluster, person):
    node = cluster.nodes[1]
    person.join(person.be_invited())
    lost_session, person.dns.loses = person.session_key(), b"Action=SignIn&"
    person.forget_session()
    person.press("Sign in with a passkey")
    person.wait_for("[role=alert]", "does not answer")
    lost_answer, person.dns.loses = person.last_sent("SignIn"), b""
    garbled = re.sub('(?<="signature":".{50}).', lambda it: "B" if it[0] == "A" else "A", lost_answer["Answer"])
    for fault in ({"Answer": garbled}, {"Answer": "{}"}, {"Ticket": ""}):
        assert call(node, lost_answer | fault)[0] == 403, fault

    person.take_new_device()
    person.join(node.json("account", "sign-in-link", person.name)["link"])
    assert works_through(cluster, lost_session) == [False] * 3
    assert "no account has it" in call(node, lost_answer)[1]
    assert acts_on(cluster, person.name)[2:] == [("make sign-in link", "done"), ("restore sign-in", "done")]

    unused = node.json("account", "sign-in-link", person.name)["link"].split("=")[1]
    assert node.json("key", "rotate", "--account", person.name) == []
    assert call(node, {"Action": "GetInvitation", "Invitation": unused})[0] == 403
    assert works_through(cluster, person.session_key()) == [False] * 3
    person.driver.refresh()
    person.wait_for("[role=alert]", "Your sign-in has ended")
    person.sign_in_by_passkey()


def test_the_dashboard_invites_and_restores_a_member_who_may_then_end_her_links(cluster, person, browser):
    person.name = f"{person.name} <b>invited"
    browser.driver.get(cluster.nodes[1].cli("dashboard").stdout.strip())
    browser.press("Accounts")
    browser.press("Invite a member")
    browser.keep_picture("invite-member")
    person.join(browser.confirm("Make the link", name=person.name, size="2"))
    browser.keep_picture("invited-member")
    browser.press("Done")
    browser.press(person.name)
    browser.wait_for("#account-view", "of 2")
    assert "passkey" in browser.texts("#account-view td")

    cluster.s3(key=person.session_key()).create_bucket(Bucket="shared-before")
    share = {"Action": "CreateLink", "Bucket": "shared-before", "Path": "diary/", "Seconds": "3600"}
    assert call(cluster.nodes[0], share, person.session_key())[0] == 200
    for choice, is_left in (("Cancel", True), ("End all links", False)):
        browser.press("Sign-in link")
        person.take_new_device()
        person.join(browser.confirm("Make the link"))
        browser.press("Done")
        person.wait_for("dialog", "shared-before/diary/")
        person.keep_picture("page-earlier-links")
        person.confirm(choice)
        assert ("shared-before" in call(cluster.nodes[0], {"Action": "ListLinks"}, person.session_key())[1]) == is_left


def test_a_passkey_makes_a_lasting_key_and_a_key_a_passkey_that_a_rotation_removes(cluster, person):
    person.sign_in()
    person.press("Keys")
    person.press("Add a passkey")
    person.confirm("Make a passkey", secret=person.key["secret_access_key"])
    assert "has an end" in call(cluster.nodes[0], {"Action": "BeginPasskey"}, person.session_key())[1]
    person.forget_session()
    person.sign_in_by_passkey()
    person.press("Keys")
    person.press("New key")
    person.confirm("Make key", name="laptop")
    made = dict(zip(("access_key_id", "secret_access_key"), person.texts("dialog pre"), strict=False))
    listed = iam_client(cluster.nodes[2].s3_url, made).list_access_keys()["AccessKeyMetadata"]
    assert listed[-1]["UserName"] == "name=laptop"
    person.press("Close")
    person.wait_for("main", "laptop", "Passkey")
    person.keep_picture("page-methods")
    person.press("Add a passkey")
    person.press("Make a passkey")
    person.wait_for("dialog [role=alert]", "already has a passkey")

    cluster.nodes[0].cli("key", "rotate", "--account", person.name)
    person.forget_session()
    person.press("Sign in with a passkey")
    person.wait_for("[role=alert]", "no account has it")
    assert ("add sign-in", "done") in acts_on(cluster, person.name)


def test_a_spreadsheet_gets_a_link_in_each_row(cluster, person, tmp_path):
    node, file = cluster.nodes[0], tmp_path / "members.csv"
    rows = ["Members;", "", "Name;E-mail", "Zoé Müller;z@example.org", "tests;t@example.org"]
    rows += [f"member {number};" for number in range(40)]
    windows = ("--encoding", "windows-1252")
    file.write_bytes("\r\n".join([*rows, "member 7;"]).encode("cp1252"))
    assert "lines 13 and 46" in node.cli("account", "invite", "--csv", file, *windows, check=False).stderr
    file.write_bytes("\r\n".join(rows).encode("cp1252"))
    done = node.cli("account", "invite", "--csv", file, *windows, check=False)
    assert done.returncode == 1 and "1 row got no link" in done.stderr
    zoe, taken, *others = csv.DictReader(done.stdout.removeprefix("\ufeff").splitlines(), delimiter=";")
    assert not taken["link"] and "another account" in taken["problem"]
    assert len({row["link"] for row in others}) == 40 and zoe["E-mail"] == "z@example.org"
    person.name = "Zoé Müller"
    person.join(zoe["link"])


@pytest.fixture(scope="module")
def provider_process(cluster, persons_browser, tmp_path_factory):
    files = [tmp_path_factory.mktemp("provider") / name for name in ("certificate.pem", "key.pem")]
    make = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=provider"
    make += f" -addext subjectAltName=IP:{cluster.host} -addext basicConstraints=critical,CA:FALSE"
    run(*make.split(), "-out", files[0], "-keyout", files[1])
    command = ["node", ROOT / "tests/provider/serve.js", cluster.host, f"{persons_browser.origin}/", *files]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        issuer = announced_issuer(process)
        client = {"oidc_client_id": "cobble", "oidc_client_secret": "a secret"}
        persons_browser.set(oidc_issuer=issuer, oidc_root=files[0].read_text(), **client)
        yield process, issuer


@pytest.fixture(scope="module")
def provider(provider_process):
    """Its host, as the page's buttons show it."""
    return provider_process[1].removeprefix("https://")


def announced_issuer(process):
    return next(line.strip() for line in process.stdout if line.startswith("https://"))


def pass_provider(person, button, login):
    """It comes back through another site."""
    person.devtools("Network.clearBrowserCookies", {})
    person.devtools("Security.setIgnoreCertificateErrors", {"ignore": True})
    person.press(button)
    person.type("[name=login]", login)
    person.type("[name=password]", "any")
    person.dns.lead_to(person.cluster.nodes[person.cluster.nodes.index(person.dns.node) - 1])
    person.press("Sign-in")
    person.press("Continue")


def test_a_member_joins_and_signs_in_through_the_provider_and_nobody_uninvited_does(cluster, person, provider):
    person.set(oidc_sign_up="false")
    person.visit(person.origin)
    person.wait_for("main", provider)
    person.keep_picture("page-sign-in-choices")
    pass_provider(person, f"Sign in at {provider}", "zoe")
    person.wait_for("[role=alert]", "no account yet")
    person.visit(person.be_invited())
    pass_provider(person, f"Use {provider} instead", "zoe")
    person.wait_for("header", person.name)
    person.forget_session()
    pass_provider(person, f"Sign in at {provider}", "zoe")
    person.wait_for("header", person.name)
    assert "code=" not in person.driver.current_url
    assert "invalid_grant" in call(cluster.nodes[0], person.last_sent("SignIn"))[1]

    person.forget_session()
    person.dns.loses = b"Action=SignIn&"
    pass_provider(person, f"Sign in at {provider}", "zoe")
    person.wait_for("[role=alert]", "does not answer")
    assert call(cluster.nodes[0], person.last_sent("SignIn") | {"Verifier": "0" * 64})[0] == 403
    person.dns.loses = b""

    second = person.be_invited()
    person.visit(second)
    pass_provider(person, f"Use {provider} instead", "zoe")
    person.wait_for("[role=alert]", "belongs to another account")
    person.join(second)
    person.press("Keys")
    pass_provider(person, f"Connect {provider}", "another")
    person.press("Remove", beside="Passkey")
    person.press("Remove it")
    person.wait_for("[role=alert]", "Your sign-in has ended")
    pass_provider(person, f"Sign in at {provider}", "another")
    person.wait_for("header", person.name)


def test_signing_up_through_the_provider_never_leads_into_the_account_of_a_namesake(person, provider):
    person.set(oidc_sign_up="true")
    person.visit(person.origin)
    names = []
    for login in ["1/newcomer", f"2/{person.name}", f"2/{person.name}"]:
        pass_provider(person, f"Sign in at {provider}", login)
        person.wait_for(".empty", "Make your first one")
        names += person.texts(".account")
        node, key = person.cluster.nodes[0], person.session_key()
        [method] = re.findall("<Id>(.*?)</Id>", call(node, {"Action": "ListSignInMethods"}, key)[1])
        assert call(node, {"Action": "DeleteSignInMethod", "Id": method}, key)[0] == 403
        person.forget_session()
    assert names[0] == "newcomer" and names[1] == names[2] and names[1].startswith(f"{person.name}-")


def test_signing_in_goes_on_when_the_provider_changes_its_key(person, provider, provider_process):
    process, _ = provider_process
    person.set(oidc_sign_up="true")
    person.visit(person.origin)
    # One more than there are nodes, so that the last comes back to a node that knows an earlier key.
    for _ in range(len(person.cluster.nodes) + 1):
        print(file=process.stdin, flush=True)
        announced_issuer(process)
        pass_provider(person, f"Sign in at {provider}", "3/regular")
        person.wait_for("header", "regular")
        person.forget_session()


def test_the_page_goes_on_when_its_site_falls_silent(cluster, person, tmp_path):
    silent, other = cluster.nodes[2], cluster.nodes[1]
    film, content = tmp_path / "film.mp4", bytes(range(256)) * 40_000
    film.write_bytes(content)
    person.dns.lead_to(silent)
    person.join(person.be_invited())
    person.press("New bucket")
    person.confirm("Make bucket", name="zoe-films")
    person.bucket, person.s3 = "zoe-films", cluster.s3(other, person.session_key())
    person.devtools("Fetch.enable", {"patterns": [{"urlPattern": "*partNumber=2*"}]})
    person.drop(film)
    wait_for("the first part", lambda: person.parts() == [[1]])
    silent.freeze()
    try:
        person.dns.lead_to(other)
        person.devtools("Fetch.disable", {})
        person.wait_for(".uploads", "1 of 1 file uploaded")
        assert read(person.s3, person.bucket, film.name) == content
        person.forget_session()
        person.sign_in_by_passkey()
        person.take_new_device()
        person.join(person.be_invited())
    finally:
        silent.thaw()
    cluster.wait_ready()
    person.dns.lead_to(silent)
    person.forget_session()
    person.sign_in_by_passkey()
