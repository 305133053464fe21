"""Browsers beside large transfers on thin lines."""

import json
import os
import subprocess
import time
from contextlib import ExitStack

from support.harness import eventually, need, slow, with_control
from support.homes import Home, aws
from support.memory_limits import restart_with_memory
from support.steps import done, run, timed
from support.visitors import chromium, give_certificate

DOWNLOAD = "fetch(arguments[0]).then(reply => reply.body.pipeTo(new WritableStream()))"
ASK_FOR_A_PAGE = "fetch('/about.html').then(reply => window.about = reply.status)"


@slow
@with_control
def test_a_small_page_does_not_wait_for_a_visitors_large_downloads(new_cluster, control):
    """The node has 2 GB, and the visitor's line 20 Mbit/s. The control has six downloads, and not eight."""
    lyon, films = new_cluster().nodes[0], 6 if control else 8
    give_certificate(lyon)
    restart_with_memory(lyon, 2048)
    need(lyon.cli("settings", "set", "website_domains=web.test"), "a domain for websites")
    everybody = {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}
    done(lyon.s3("PUT", "/photos?policy", json.dumps({"Statement": everybody}).encode()))
    index = "<WebsiteConfiguration><IndexDocument><Suffix>index.html</Suffix></IndexDocument></WebsiteConfiguration>"
    done(lyon.s3("PUT", "/photos?website", index.encode()))
    done(lyon.s3("PUT", "/photos/film", os.urandom(30_000_000)))
    for page in ("index.html", "about.html"):
        done(lyon.s3("PUT", f"/photos/{page}", b"About us", {"Content-Type": "text/html"}))
    for command in (
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:2 htb rate 20mbit quantum 1514",
        f"filter add dev lo parent 1: protocol ip u32 match ip sport {lyon.port} 0xffff flowid 1:2",
    ):
        run("tc", *command.split())

    with chromium() as browser:
        browser.get(f"https://photos.web.test:{lyon.port}/")
        for number in range(films):
            browser.execute_script(DOWNLOAD, f"/film?{number}")
        time.sleep(3)
        browser.execute_script(ASK_FOR_A_PAGE)
        status, seconds = timed(lambda: eventually(lambda: browser.execute_script("return window.about"), 150))

    assert status == 200 and seconds < 20, f"a page of 8 bytes got {status} after {seconds} s"


@slow
@with_control
def test_a_photo_that_is_dropped_on_the_page_arrives_beside_the_members_other_uploads(new_cluster, control):
    """Two copies of the AWS CLI keep 20 parts waiting, which take the line 70 s. In the control they are not hers."""
    home = Home(new_cluster, 20)
    photo, key = home.folder("dropped", 1, 6) / "0", home.cluster.key
    films = home.folder("films", 1, 80)
    for number in range(1, 10):
        os.link(films / "0", films / str(number))
    # Encryption makes each copy's blocks differ.
    command = [*map(str, aws(films)), "--sse-c", "AES256", "--sse-c-key", "k" * 32]
    if control:
        other = home.cluster.new_member("films")
        home.env |= {"AWS_ACCESS_KEY_ID": other.access_key, "AWS_SECRET_ACCESS_KEY": other.secret_key}
        command = [word.replace("s3://photos", "s3://films") for word in command]

    with chromium() as browser, ExitStack() as cleanup:
        browser.implicitly_wait(60)
        browser.get(f"http://store.test:{home.node.port}/")
        browser.find_element("name", "id").send_keys(key.access_key)
        browser.find_element("name", "secret").send_keys(key.secret_key + "\n")
        browser.find_element("partial link text", "photos").click()
        chooser = browser.find_element("css selector", "input[type=file]:not([webkitdirectory])")
        tools = [subprocess.Popen(command, env=home.env) for _ in range(2)]
        for tool in tools:
            cleanup.callback(tool.kill)
        time.sleep(20)
        chooser.send_keys(str(photo))

        def shown():
            return browser.find_element("tag name", "body").text

        def is_stored():
            return home.other.s3("HEAD", "/photos/0").status == 200

        eventually(lambda: is_stored() or "does not answer" in shown(), 330)
        need(all(tool.poll() is None for tool in tools), "the tools to keep uploading")
        assert is_stored(), f"the photo was never stored, and the page says: {shown()!r}"
