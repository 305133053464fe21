"""The page uploads films while other members' backups fill the site's line."""

import os
import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.harness import eventually, finish, slow
from support.homes import MIB, Home
from support.steps import timed
from support.visitors import chromium


def back_up(node, bucket, key, over, statuses):
    """Parts of 8 MiB, one after another."""
    while not over.is_set():
        upload = node.begin("PUT", f"/{bucket}/{os.urandom(4).hex()}", 8 * MIB, key=key)
        upload.sock.settimeout(300)
        statuses.append(finish(upload, os.urandom(8 * MIB)).status)


@slow
@pytest.mark.parametrize("others", [0, 12])
def test_the_page_uploads_beside_other_members_backups(new_cluster, others):
    home, over, statuses = Home(new_cluster, 20), threading.Event(), []
    node, key = home.node, home.cluster.key
    keys = {f"backups{number}": home.cluster.new_member(f"backups{number}") for number in range(others)}
    films = {home.cluster.root / name: os.urandom(24 * MIB) for name in ("a.mp4", "b.mp4")}
    for path, body in films.items():
        path.write_bytes(body)
    with chromium() as browser, ThreadPoolExecutor(32) as pool:
        browser.implicitly_wait(60)
        browser.get(f"http://store.test:{node.port}/")
        browser.find_element("name", "id").send_keys(key.access_key)
        browser.find_element("name", "secret").send_keys(key.secret_key + "\n")
        browser.find_element("link text", "photos").click()
        picker = browser.find_element("css selector", "input[type=file]:not([webkitdirectory])")

        def panel():
            return browser.find_element("css selector", ".uploads").text

        try:
            for bucket in keys:
                pool.submit(back_up, node, bucket, keys[bucket], over, statuses)
            time.sleep(5)
            picker.send_keys("\n".join(map(str, films)))
            _, seconds = timed(lambda: eventually(lambda: time.sleep(2) or re.search("2 of 2|failed", panel()), 600))
            shown = panel()
        finally:
            over.set()
    assert "2 of 2" in shown, f"after {seconds} s: {shown}"
    assert not home.other.wrong_reads({f"/photos/{path.name}": body for path, body in films.items()})
