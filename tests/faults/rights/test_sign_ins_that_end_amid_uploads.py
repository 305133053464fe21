"""What the page says when a sign-in ends while files are being sent."""

import re
import time

from support.harness import eventually, need, slow, with_control
from support.homes import Home
from support.iam_calls import call, fields
from support.steps import texts
from support.visitors import chromium


@slow
@with_control
def test_a_sign_in_that_ends_tells_of_the_files_that_were_not_uploaded(new_cluster, control):
    """It runs out while twelve files are being sent, or in the control afterwards."""
    home = Home(new_cluster, 20)
    node, key = home.node, home.cluster.key
    with chromium() as browser:
        browser.implicitly_wait(60)
        browser.get(f"http://store.test:{node.port}/")
        browser.find_element("name", "id").send_keys(key.access_key)
        browser.find_element("name", "secret").send_keys(key.secret_key + "\n")
        browser.find_element("link text", "photos").click()
        picker = browser.find_element("css selector", "input[type=file]:not([webkitdirectory])")
        picker.send_keys("\n".join(map(str, home.folder("films", 12, 5).iterdir())))

        def shown():
            return browser.execute_script("return document.body.innerText")

        need(eventually(lambda: re.search("12 of 12" if control else "[1-4] of 12", shown()), 90), "uploads")
        (sign_in,) = set(fields(call(node, key, "ListAccessKeys"), "AccessKeyId")) - {key.access_key}
        need(node.cli("key", "expire", sign_in, "--in", "2s"), "an end")
        time.sleep(15)
        stored = len(texts(node.s3("GET", "/photos"), "Key"))
        told = re.search(r"The upload of (\d+) files? was not finished", shown())
        assert bool(told) != control, f"{stored} of 12 are stored, and it says: {shown()}"
        assert control or int(told[1]) >= 12 - stored
