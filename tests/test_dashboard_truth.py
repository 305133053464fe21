"""What the dashboard shows is so now, or it says that it may not be."""

import json

from harness import http, wait_for
from test_dashboard_members import dashboard, handed_over, open_page  # noqa: F401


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
