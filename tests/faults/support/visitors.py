# mypy: allow-untyped-defs, no-check-untyped-defs
"""Shared links, certificates and a browser, for a visitor who has no key."""

import shutil
from contextlib import contextmanager

from selenium import webdriver

from support.harness import need
from support.iam_calls import call, key_in, presigned
from support.steps import MB, PUBLIC, done, run


def shared_film(node, bucket, key, is_public=False):
    """The path by which a visitor downloads it: through a shared link, or as a public object."""
    done(node.s3("PUT", f"/{bucket}/film", bytes(8 * MB), PUBLIC if is_public else {}, key))
    link = key_in(call(node, key, "CreateLink", Bucket=bucket, Path="film", Seconds=3600))
    return f"/{bucket}/film" if is_public else presigned(node, link, f"/{bucket}/film")


def give_certificate(node):
    chain, key = node.dir.with_suffix(".crt"), node.dir.with_suffix(".key")
    new_key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes", "-keyout", key]
    names = "subjectAltName=IP:127.0.0.1,DNS:*.web.test"
    run("openssl", "req", "-x509", *new_key, "-out", chain, "-subj", "/CN=node", "-addext", names)
    with (node.dir / "cobble.toml").open("a") as settings:
        print(f'\n[[s3.certificates]]\nchain = "{chain}"\nkey = "{key}"', file=settings)
    return chain


@contextmanager
def chromium():
    options = webdriver.ChromeOptions()
    options.binary_location = need(shutil.which("chromium"), "Chromium")
    flags = "headless disable-gpu disable-quic no-sandbox no-proxy-server ignore-certificate-errors"
    for flag in (*flags.split(), "host-resolver-rules=MAP *.test 127.0.0.1, MAP * ~NOTFOUND"):
        options.add_argument(f"--{flag}")
    with webdriver.Chrome(options, webdriver.ChromeService(shutil.which("chromedriver"))) as driver:
        yield driver
