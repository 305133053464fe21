"""The dashboard in a real browser."""

from harness import wait_for
from members import Members
from selenium.webdriver.common.by import By


def test_it_shows_nothing_without_the_token(cluster, browser):
    node = cluster.nodes[1]
    browser.driver.get(node.admin_url)
    for token, shown in (
        (cluster.nodes[0].admin_token, ("#refusal", "not this node's token")),
        (node.admin_token, ("#viewpoint", "gent")),
    ):
        assert browser.texts("#dashboard") == []
        browser.wait_for("#login", "Sign in")
        field = browser.driver.find_element(By.ID, "token")
        field.clear()
        field.send_keys(token + "\n")
        browser.wait_for(*shown)
    browser.press("Sign out")
    browser.wait_for("#login", "Sign in")
    assert browser.texts("#dashboard") == [] and browser.driver.execute_script("return sessionStorage.token") is None
    browser.keep_picture("sign-in")


def test_it_tells_the_truth_as_sites_go_and_says_what_it_cannot_see(new_cluster, browser):
    cluster = new_cluster().form()
    lyon, gent, porto = cluster.nodes
    members, markup = Members(cluster), "<img src=x onerror=alert(1)>"
    cluster.new_key(markup)
    members.work(cluster.nodes)

    browser.driver.get(lyon.cli("dashboard").stdout.strip())
    browser.wait_for_answers("Yes", "Nothing would stop")
    assert lyon.admin_token not in browser.driver.current_url
    browser.press("Buckets")
    browser.wait_for("#bucket-list", members.bucket)
    browser.press("Accounts")
    browser.wait_for("#account-list", "tests", markup)
    browser.press("Overview")
    browser.wait_for("#waits", "slowest 1%")
    wait_for("six measured links", lambda: sum("ms" in cell for cell in browser.texts("#links td")) == 6)
    browser.driver.execute_script("document.querySelector('.stone').click()")
    browser.wait_for("#node", gent.id, str(gent.dir / "blocks"))
    browser.keep_picture("healthy")

    porto.kill()
    browser.wait_for_answers("Yes", "Requests would fail")
    browser.wait_for("#findings", "No node in porto answers")
    browser.keep_picture("site-away")

    gent.freeze()
    browser.wait_for_answers("Cannot tell", "Cannot tell")
    browser.wait_for("#findings", "cannot see their nodes")
    assert browser.texts("#links td").count("cannot see") == 4
    browser.keep_picture("cut-off")
    browser.press("Buckets")
    browser.wait_for("#bucket-list", members.bucket)
    browser.press("Overview")

    assert browser.driver.get_log("browser") == []
    loaded = browser.driver.execute_script("return performance.getEntriesByType('resource').map(entry => entry.name)")
    assert loaded and all(url.startswith(lyon.admin_url) for url in loaded)

    lyon.kill()
    browser.wait_for("#stale", "does not answer")
