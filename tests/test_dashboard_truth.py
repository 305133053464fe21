"""What the dashboard shows is so now, or it says that it may not be."""

import json

import pytest
from harness import http, iam_client, wait_for
from test_dashboard_members import dashboard, handed_over, open_page  # noqa: F401
from wire import works


def test_a_deletion_is_counted_when_asked_and_refused_if_there_is_more(cluster, dashboard):  # noqa: F811
    dashboard.press("Accounts")
    dashboard.press("New account")
    s3 = cluster.s3(key=handed_over(dashboard, "Make the account", name=" ada ", size="2"))
    assert cluster.nodes[0].json("account", "show", "ada")["quota"] == {"bytes": 2 * 10**9, "objects": None}
    open_page(dashboard, "account", "ada")
    s3.create_bucket(Bucket="first")
    dashboard.press("Delete")
    dashboard.wait_for("dialog", "in 1 bucket")
    s3.create_bucket(Bucket="second")
    dashboard.type("dialog [name=typed]", "ada")
    dashboard.click("dialog button.danger")
    dashboard.wait_for("dialog [role=alert]", "more than you were shown")
    dashboard.press("Cancel")
    assert len(s3.list_buckets()["Buckets"]) == 2

    cluster.nodes[1].cli("account", "suspend", "ada")
    open_page(dashboard, "bucket", "first")
    dashboard.wait_for("#bucket-view h1", "account suspended")


def test_the_audit_log_opens_at_its_newest_acts(cluster, dashboard):  # noqa: F811
    node = cluster.nodes[0]
    for number in range(51):
        assert http(f"{node.admin_url}/v1/default-quota", node.admin_token, "POST", {"objects": None})[0] == 200, number
    dashboard.press("Audit log")
    dashboard.wait_for("#act-list .pager", "1 to 50")
    dashboard.press("Next")
    dashboard.wait_for("#act-list .pager", "51 to")
    dashboard.press("Nodes")
    dashboard.wait_for("#node-list", "porto")
    node.cli("account", "create", "newest")
    dashboard.press("Audit log")
    dashboard.wait_for("#act-list", "newest")


def test_the_audit_log_puts_the_fields_of_an_act_into_words(cluster, dashboard, bucket):  # noqa: F811
    cluster.nodes[0].cli("bucket", "quota", bucket, "--size", "50GB", "--objects", "none")
    cluster.nodes[0].cli("key", "create", "a b=1", "--account", "tests", "--only", bucket)
    dashboard.press("Audit log")
    dashboard.wait_for("#act-list", f"{bucket} (size: 50 GB) (objects: none)", "(name: a b=1)", f"only: {bucket}")


def test_a_key_shows_its_end_and_a_rotation_says_whom_it_signs_out(cluster, dashboard):  # noqa: F811
    iam = iam_client(cluster.nodes[0].s3_url, cluster.new_key("grace"))
    iam.create_access_key(UserName="name=trial,until=2999-01-01")
    sign_in = iam.create_access_key(UserName="name=members-page,until=2998-01-01")["AccessKey"]
    s3 = cluster.s3(key={"access_key_id": sign_in["AccessKeyId"], "secret_access_key": sign_in["SecretAccessKey"]})
    open_page(dashboard, "account", "grace")
    dashboard.wait_for("#account-view .badge", "until 2999-01-01")
    dashboard.press("Rotate", beside="grace")
    dashboard.wait_for("dialog", "is signed out at once")
    dashboard.keep_picture("rotating")
    handed_over(dashboard, "Rotate", seconds="in a week")
    assert not works(s3.list_buckets)


@pytest.mark.parametrize("is_locked", [True, False])
def test_a_buckets_page_shows_its_object_lock(cluster, dashboard, is_locked):  # noqa: F811
    cluster.s3().create_bucket(Bucket=(name := f"lock-{int(is_locked)}"), ObjectLockEnabledForBucket=is_locked)
    open_page(dashboard, "bucket", name)
    facts = dict(zip(dashboard.texts("#bucket-view dt"), dashboard.texts("#bucket-view dd"), strict=True))
    assert facts["Object lock"].startswith("on" if is_locked else "off")
    dashboard.keep_picture(name)


@pytest.mark.parametrize(
    ("address", "why"),
    [("bucket/none-such", "bucket"), ("bucket/50%", "names no account or bucket"), ("accounts", "does not answer")],
)
def test_a_view_that_fails_to_load_does_not_leave_the_last_one(dashboard, bucket, address, why):  # noqa: F811
    open_page(dashboard, "bucket", bucket)
    dashboard.driver.execute_cdp_cmd("Network.enable", {})
    dashboard.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/accounts*"]})
    dashboard.driver.execute_script("location.hash = arguments[0]", address)
    dashboard.wait_for("#stale", why)
    assert dashboard.texts("#dashboard button") == [] and "What you see" not in dashboard.texts("#stale")[0]
    dashboard.keep_picture("failed-view")
    open_page(dashboard, "bucket", bucket)


def test_a_quota_beyond_what_a_node_can_hold_is_refused_in_its_field(dashboard, bucket):  # noqa: F811
    open_page(dashboard, "bucket", bucket)
    dashboard.press("Set quota")
    dashboard.type("dialog [name=size]", "1e12")
    assert len(dashboard.texts("dialog input:out-of-range")) == 1


def test_a_refused_plan_shows_what_is_staged_and_a_hung_node_is_not_green(cluster, dashboard):  # noqa: F811
    _, gent, porto = cluster.nodes
    gent.cli("layout", "remove", porto.id)
    assert json.loads(http(f"{gent.admin_url}/v1/layout", gent.admin_token)[1])["refusal"]
    dashboard.press("Nodes")
    dashboard.wait_for("#node-list", "to be removed")
    dashboard.press("Take back")
    dashboard.confirm("Take back")
    wait_for("it to stay", lambda: "to be removed" not in dashboard.texts("#node-list")[0])

    gent.freeze()
    try:
        dashboard.wait_for("#stale", "Still waiting", "What you see is from")
    finally:
        gent.thaw()
