"""What the dashboard says of a change of the layout that is held up, and of an account's keys."""

import os
import re
import time

import pytest
from harness import iam_client, wait_for
from programs import with_control

pytestmark = pytest.mark.slow
known_issue = pytest.mark.known_issue


def open_dashboard(browser, node):
    browser.driver.get(node.cli("dashboard").stdout.strip())
    browser.wait_for("#viewpoint", node.zone)


def add_a_slow_node(new_cluster, zone, objects, size):
    """It fetches these objects at 1 Mbit/s. In porto it replaces the node there. Returns all, amid that change."""
    cluster = new_cluster(partitions=256).form()
    (lyon, _, porto), s3, bucket = cluster.nodes, cluster.s3(), cluster.new_bucket()
    for number in range(objects):
        s3.put_object(Bucket=bucket, Key=str(number), Body=os.urandom(size))
    new = cluster.add(zone)
    new.stop()
    (file := new.dir / "cobble.toml").write_text(f"site_receive_mbit = 1\n{file.read_text()}")
    new.start()
    if zone == "porto":
        lyon.cli("layout", "remove", porto.id)
    wait_for("the change", lambda: lyon.cli("layout", "apply", "--yes", check=False).returncode == 0)
    return cluster.nodes


@known_issue(2405, "a node that hands over is shown as .*not in the layout")
@with_control
def test_a_node_that_hands_over_is_not_shown_as_idle(new_cluster, browser, control):
    """The control looks at a node that stays."""
    lyon, gent, porto, _ = add_a_slow_node(new_cluster, "porto", 600, 12_000)
    open_dashboard(browser, lyon)
    browser.press("Nodes")
    name = (gent if control else porto).id[:8]
    [row] = wait_for("its row", lambda: [it for it in browser.texts("#node-list tr") if name in it])
    assert "not in the layout" not in row or "keep it running" in row, f"a node that hands over is shown as {row}"


@known_issue(2404, "the move shows .* about", by_chance=True)
@with_control
def test_a_move_has_a_time_left_only_while_its_newcomer_runs(new_cluster, browser, control):
    """It dies once the empty partitions have moved, except in the control."""
    lyon, *_, new = add_a_slow_node(new_cluster, "riga", 100, 1_000_000)
    open_dashboard(browser, lyon)
    wait_for("a part of the move", lambda: 0 < lyon.status()["moving_partitions"] < 150)
    browser.wait_for("#work", " · about")
    if not control:
        new.kill()
    time.sleep(20)
    [shown] = [it for it in browser.texts("#work p") if it.startswith("Moving")]
    assert (" · about" in shown) == control, f"the move shows {shown}"


@known_issue(2411, "MB are shown as stored", by_chance=True)
@with_control
def test_what_is_stored_does_not_grow_in_a_move(new_cluster, browser, control):
    """Members hold 20 MB. The control looks before much is copied."""
    lyon, *_ = add_a_slow_node(new_cluster, "riga", 20, 1_000_000)
    open_dashboard(browser, lyon)
    shown = lambda: re.search(r"([\d.]+) MB stored, counting one", browser.texts("body")[0])
    sizes = [time.sleep(2) or float(wait_for("the size", shown)[1]) for _ in range(1 if control else 40)]
    assert max(sizes) < 21, f"{max(sizes)} MB are shown as stored"


@known_issue(2412, "it has 2 active keys")
@with_control
def test_a_sign_in_does_not_count_as_an_active_key(cluster, browser, control):
    """In the control nobody has signed in."""
    key = cluster.new_key(name := f"grace-{int(control)}")
    if not control:
        iam_client(cluster.nodes[0].s3_url, key).create_access_key(UserName="name=members-page,until=2998-01-01")
    open_dashboard(browser, cluster.nodes[0])
    browser.press("Accounts")
    browser.type("#account-search", name)
    wait_for("the search", lambda: browser.texts("#account-list td:first-child") == [name])
    assert (keys := browser.texts("#account-list td")[4]) == "1", f"it has {keys} active keys"
