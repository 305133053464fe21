"""Publishing from the members' page: it takes nothing over unasked, and says of a website what visitors get."""

import json

import pytest
from harness import wait_for
from wire import keys, read, refused, send

SETTINGS = '[s3]\nwebsite_domains = ["web.test"]'
INDEX = {"IndexDocument": {"Suffix": "index.html"}}


def visit(person, site, path="/"):
    return send("GET", person.cluster.nodes[0].s3_url + path, headers={"Host": f"{site}.web.test"})


def open_website(person, folder=None):
    person.enter_bucket()
    if folder:
        person.press(folder)
        person.wait_for("h1", folder)
    person.press("Website")


def publish(person):
    person.press("Publish")
    person.wait_for("dialog", "It is published")


def stop(person):
    person.press("Stop publishing")
    person.press("Stop")
    person.wait_for("dialog", "The website is off")


@pytest.fixture
def site(person):
    """The folder `blog` is published under a name of the member's own, and its dialog has been opened anew."""
    site = f"diary-of-{person.name}"
    person.put({"blog/index.html": b"home", "blog/old": b"old"})
    open_website(person, "blog")
    person.type("dialog [name=name]", site)
    publish(person)
    person.press("Close")
    person.press("Website")
    return site


def test_publishing_does_not_take_over_an_empty_private_bucket(person):
    person.s3.create_bucket(Bucket=(nightly := f"{person.name}-nightly"))
    person.put({"blog/index.html": b"home"})
    open_website(person, "blog")
    person.type("dialog [name=name]", nightly)
    person.press("Publish")
    person.wait_for("dialog [role=alert]", "Choose a name that is not in use")
    assert keys(person.s3, nightly) == []
    with refused("NoSuchBucketPolicy"):
        person.s3.get_bucket_policy(Bucket=nightly)


@pytest.mark.parametrize("choice", ["keep", "erase"])
def test_publishing_again_asks_about_files_that_the_page_has_not_put_there(person, site, choice):
    stop(person)
    person.s3.put_object(Bucket=site, Key="index.html", Body=b"edited there")
    person.s3.copy_object(Bucket=site, Key="saved", CopySource=f"{site}/old")
    person.s3.delete_object(Bucket=person.bucket, Key="blog/old")
    person.press("Publish")
    person.wait_for("dialog", "holds 2 files", "saved", "The website is off")
    person.s3.put_object(Bucket=site, Key="cv", Body=b"after the question")
    person.click(f"dialog [value={choice}]")
    person.press("Publish")
    person.wait_for("dialog", "holds 3 files", "The website is off")
    person.keep_picture("page-other-files")
    assert keys(person.s3, site) == ["cv", "index.html", "old", "saved"] and visit(person, site).status != 200

    person.click(f"dialog [value={choice}]")
    publish(person)
    left = (["cv", "index.html", "saved"], b"edited there") if choice == "keep" else (["index.html"], b"home")
    assert (keys(person.s3, site), read(person.s3, site, "index.html")) == left


def test_a_folders_website_is_found_again_and_stopped_without_publishing_more(person, site):
    person.put({"blog/draft": b"not yet"})
    person.wait_for("dialog a", site)
    stop(person)
    assert visit(person, site, "/old").status != 200 and keys(person.s3, site) == ["index.html", "old"]


def test_the_page_shows_that_a_copy_is_public(person, site):
    person.wait_for("dialog a", site)
    person.press("Close")
    person.press(person.bucket)
    person.select("blog")
    person.press("Delete")
    person.wait_for("dialog", f"{site} stay public")
    person.press("Cancel")
    person.press("Your buckets")
    wait_for("the mark", lambda: person.texts(".buckets li:has(small) bdi") == [site])
    person.keep_picture("page-public-bucket")


def test_a_full_quota_keeps_no_withdrawn_file_public(person, site):
    person.s3.delete_object(Bucket=person.bucket, Key="blog/old")
    person.put({"blog/film": bytes(2_000_000)})
    person.cluster.nodes[0].cli("account", "quota", person.name, "--size", "1MB")
    person.press("Publish")
    person.wait_for("dialog [role=alert]", "quota")
    assert keys(person.s3, site) == ["index.html"]


def test_publishing_that_is_cut_short_tells_what_is_live_and_holds_pages_back(person, site):
    person.wait_for("dialog", "has the same files")
    person.put({"blog/index.html": b"see the film", "blog/video": bytes(2_000_000)})
    person.cluster.nodes[0].cli("bucket", "quota", site, "--size", "1MB")
    person.press("Publish")
    person.wait_for("dialog", "quota", "lacks 1 file", "another version of 1 file")
    person.keep_picture("page-published-in-part")
    assert person.texts("dialog .names li") == ["video", "index.html"] and visit(person, site).body == b"home"
    person.cluster.nodes[0].cli("bucket", "quota", site, "--size", "1GB")
    person.press("Publish")
    person.wait_for("dialog", "has the same files", "Copying finished")
    assert visit(person, site).body == b"see the film"


@pytest.mark.parametrize("through", ["its bucket", "the folder above"])
def test_a_folder_is_said_to_be_public_through_what_holds_it(person, through):
    person.put({"blog/drafts/plan": b"plan"})
    person.enter_bucket()

    def look_at_drafts():
        person.script("location.hash = arguments[0]", f"bucket={person.bucket}&folder=blog/drafts/")
        person.wait_for("h1", "drafts")
        person.press("Website")
        person.wait_for("dialog form", "Publish")

    look_at_drafts()
    assert person.texts("dialog [role=alert]") == []
    person.press("Cancel")
    person.press(above := person.bucket if through == "its bucket" else "blog")
    wait_for("the folder above", lambda: person.texts("h1") == [above])
    person.press("Website")
    publish(person)
    person.press("Close")
    look_at_drafts()
    place = f"its bucket {person.bucket}" if through == "its bucket" else "the website of the folder blog/"
    person.wait_for("dialog [role=alert]", "This folder is public through", place)
    assert person.texts("dialog .names li") == ["plan"]
    person.keep_picture(f"page-public-through-{through.split()[1]}")


def test_a_large_private_bucket_is_not_said_to_have_a_public_file(person):
    person.put({str(number): b"" for number in range(21)})
    open_website(person)
    person.wait_for("dialog", "The website is off", "Only the first 20 files were checked")
    assert "is still public" not in person.texts("dialog")[0]


def test_a_key_for_a_public_bucket_comes_with_a_warning(person, site):
    for button in ("Close", "Keys", "New key"):
        person.press(button)
    person.wait_for("dialog [name=bucket]", site)
    person.type("dialog [name=bucket]", site)
    person.wait_for("dialog [role=alert]", "open to the public")
    person.type("dialog [name=bucket]", person.bucket)
    wait_for("the warning to go", lambda: not person.texts("dialog [role=alert]"))
    person.confirm("Make key", name="viewer", access="Only read", secret=person.key["secret_access_key"])
    person.wait_for("dialog", "password", "--no-lock")


def test_a_suspended_website_is_called_suspended(person, site):
    person.wait_for("dialog", "It is published")
    person.press("Close")
    person.cluster.nodes[0].cli("bucket", "suspend", site)
    person.press("Website")
    person.wait_for("dialog", f"has suspended {site}")
    person.type("dialog [name=name]", site)
    person.press("Publish")
    person.wait_for("dialog [role=alert]", f"has suspended the bucket {site}")
    person.keep_picture("page-suspended-website")
    person.press("Cancel")
    person.press("Your buckets")
    person.wait_for(".buckets li:has(small)", site, "Suspended")


def test_publishing_again_passes_on_a_corrected_content_type(person, site):
    person.put({"blog/index.html": b"home"}, ContentType="text/html")
    person.type("dialog [name=name]", site)
    publish(person)
    assert person.s3.head_object(Bucket=site, Key="index.html")["ContentType"] == "text/html"


def test_publishing_again_asks_about_a_copy_whose_type_the_member_has_corrected(person, site):
    page = {"Bucket": site, "Key": "index.html"}
    person.s3.copy_object(**page, CopySource=page, MetadataDirective="REPLACE", ContentType="text/html")
    person.press("Publish")
    person.wait_for("dialog", "holds 1 file")
    assert person.s3.head_object(**page)["ContentType"] == "text/html"


@pytest.mark.parametrize("obstacle", ["no policy", "a block"])
def test_a_website_that_refuses_visitors_is_not_called_published(person, obstacle):
    bucket = {"Bucket": person.bucket}
    person.put({"index.html": b"home"})
    person.s3.put_bucket_website(**bucket, WebsiteConfiguration=INDEX)
    if obstacle == "a block":
        files = f"arn:aws:s3:::{person.bucket}/*"
        allow = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": files}
        person.s3.put_bucket_policy(**bucket, Policy=json.dumps({"Version": "2012-10-17", "Statement": [allow]}))
        person.s3.put_public_access_block(**bucket, PublicAccessBlockConfiguration={"RestrictPublicBuckets": True})
    open_website(person)
    person.wait_for("dialog", "visitors are refused")
    assert visit(person, person.bucket).status == 403
    person.s3.delete_public_access_block(**bucket)
    publish(person)
    assert visit(person, person.bucket).body == b"home"


def test_stopping_shows_the_rules_that_it_erases_and_the_files_that_stay_public(person):
    rule = {"Condition": {"KeyPrefixEquals": "old/"}, "Redirect": {"ReplaceKeyPrefixWith": "new/"}}
    person.put({"index.html": b"home"})
    person.put({"by-acl": b"open"}, ACL="public-read")
    person.s3.put_bucket_website(Bucket=person.bucket, WebsiteConfiguration=INDEX | {"RoutingRules": [rule]})
    open_website(person)
    person.press("Stop publishing")
    person.wait_for("dialog dialog", "erases the website's own rules", "<KeyPrefixEquals>old/")
    person.press("Stop")
    person.wait_for("dialog", "The website is off", "Anybody can still read")
    assert person.texts("dialog .names li") == ["by-acl"]


def test_the_dashboard_does_not_promise_that_revoking_a_key_ends_a_website(cluster, person):
    person.visit(cluster.nodes[0].cli("dashboard").stdout.strip())
    for button in ("Accounts", person.name, "Revoke"):
        person.press(button)
    person.wait_for("dialog", "no passkey", "suspend its bucket")


@pytest.mark.parametrize("control", [False, True], ids=["fault", "control"])
def test_publishing_again_asks_about_a_copy_that_the_member_has_made_a_redirect(person, site, control):
    """She takes a page out of the folder, and keeps its address alive. In the control she changes the copy's type."""
    page = {"Bucket": site, "Key": "old"}
    retyped = {"MetadataDirective": "REPLACE", "ContentType": "text/html"}
    person.s3.copy_object(**page, CopySource=page, **(retyped if control else {"WebsiteRedirectLocation": "/"}))
    person.s3.delete_object(Bucket=person.bucket, Key="blog/old")
    person.press("Publish")
    wait_for("an outcome", lambda: "holds 1 file" in person.texts("dialog")[0] or "old" not in keys(person.s3, site))
    assert "old" in keys(person.s3, site), "her redirect was erased unasked"
