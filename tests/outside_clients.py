#!/usr/bin/env python3
"""What clients outside the sites wait for: a gallery in Chromium, or small requests while downloads fill a site's line.

    sudo target/venv/bin/python tests/outside_clients.py gallery
    sudo target/venv/bin/python tests/outside_clients.py uplink --mbit 20

The clients and the three sites are all one round trip apart, and each has a line of that rate.
It needs the packages of `./run test`, and `cobble-lab` beside `cobble`.
"""

import argparse
import os
import re
import statistics
import tempfile
import time
from collections import defaultdict

from harness import s3_client
from internet import ADDRESSES, HOME, Internet, Machine

SITE = "https://ada-site.web.example.org"
# The name would lead clients away from a site whose line is full.
CURL = f"curl --no-progress-meter --resolve {HOME}:443:{ADDRESSES['lyon']}"
PICTURES, PICTURE_BYTES = 200, 26_000
PLAIN_SERVER = """
const fs = require("fs");
const options = { key: fs.readFileSync("plain.key"), cert: fs.readFileSync("plain.crt") };
require("http2").createSecureServer(options, (request, response) => {
  const type = request.url.endsWith(".html") ? "text/html" : "image/gif";
  fs.readFile("site" + request.url, (error, body) => {
    response.writeHead(error ? 404 : 200, { "content-type": type, "cache-control": "no-store" }).end(body);
  });
}).listen(443);
"""
# A browser reads on past the end of a picture, but gives up on what is none.
ONE_PIXEL = bytes.fromhex("47494638396101000100800000000000ffffff2c00000000010001000002024401003b")
# Longer than a node takes to read its settings again, and TCP to fill a line.
SETTLING_SECONDS = 5


def presign(member: Machine, endpoint: str, keys: list[str]) -> list[str]:
    key = {name: member.environment[f"AWS_{name.upper()}"] for name in ("access_key_id", "secret_access_key")}
    signer = s3_client(endpoint, key, signature_version="s3v4", s3={"addressing_style": "virtual"})
    return [signer.generate_presigned_url("get_object", {"Bucket": "ada-site", "Key": name}) for name in keys]


def serve_plainly(server: Machine, member: Machine) -> None:
    server.run(
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=plain "
        "-addext subjectAltName=DNS:plain.example -keyout plain.key -out plain.crt"
    )
    member.run(f"certutil -d sql:.pki/nssdb -A -t C,, -n plain -i {server.home}/plain.crt")
    (server.home / "site").symlink_to(member.home / "site")
    (server.home / "plain.js").write_text(PLAIN_SERVER)
    server.start("node plain.js")
    server.internet.publish("plain.example. A 10.7.0.1\n")


def gallery(internet: Internet) -> None:
    member, names = internet["services"], [f"{number}.gif" for number in range(PICTURES)]
    (site := member.home / "site").mkdir()
    for name in names:
        (site / name).write_bytes(ONE_PIXEL + os.urandom(PICTURE_BYTES))
    pages = {"public": names} | {at: presign(member, f"https://{at}.example.org", names) for at in ("web", "s3")}
    for page, urls in pages.items():
        (site / f"{page}.html").write_text(
            "<title>whole</title>" + "".join(f'<img src="{url}" onerror="document.title=0">' for url in urls)
        )
    member.run("aws s3 sync site s3://ada-site --acl public-read --cache-control no-store")
    serve_plainly(internet["visitor"], member)
    visits = {
        "A plain server": "https://plain.example/public.html",
        "A website": f"{SITE}/public.html",
        "Presigned for the website's name": f"{SITE}/web.html",
        "Presigned for the S3 name": f"{SITE}/s3.html",
    }
    times = defaultdict(list)
    for what, url in list(visits.items()) * 3:
        visit = internet.browser("services")
        visit("about:blank")
        for which in ("first", "later"):
            loaded = visit(url)
            assert loaded["title"] == "whole" or "timeout" in loaded.get("error", ""), loaded
            times[f"{what}, {which} visit"].append(loaded.get("ms", float("inf")))
        member.end(member.programs[-1])
    for what, all_ms in times.items():
        print(f"{what:<48}{statistics.median(all_ms):5.0f} ms ({min(all_ms):.0f} to {max(all_ms):.0f})")


def small_waits(member: Machine, request: str) -> str:
    """Of 400 requests on four connections that are open already."""
    sign = '--aws-sigv4 aws:amz:us-east-1:s3 -u "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY"'
    report = "-w '%{stderr}%{http_code} %{num_connects} %{time_total}\\n'"
    curl = f"{CURL} -Z --parallel-max 4 {sign} -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' {report}"
    answers = [line.split() for line in member.run(f"{curl} {request} > /dev/null").stderr.splitlines()]
    waits = [float(seconds) * 1000 for _, connections, seconds in answers if connections == "0"]
    centiles, failed = statistics.quantiles(waits, n=100), sum(status != "200" for status, *_ in answers)
    return f"p50 {centiles[49]:3.0f}, p99 {centiles[98]:4.0f} ms, {failed} failed"


def uplink(internet: Internet) -> None:
    member, bucket = internet["member"], f"https://{HOME}/ada-site"
    visitors = [internet["visitor"], internet["other-member"]]
    member.run(
        "mkdir files; head -c 5000 /dev/urandom > files/small; head -c 6000000 /dev/urandom > files/film\n"
        "aws s3 sync files s3://ada-site --acl public-read"
    )

    def received() -> int:
        return sum(int(each.out("grep wan: /proc/net/dev").split()[1]) for each in visitors)

    for phase, (cap, each_starts) in enumerate([('"none"', 0), ('"none"', 3), ("16", 3), ("5", 3)]):
        for name in ("lyon", "lyon2", "lyon3"):
            file = internet[name].home / "node/cobble.toml"
            file.write_text(re.sub(r"(?m)^(# )?site_send_mbit = .*", f"site_send_mbit = {cap}", file.read_text()))
        download = f"{CURL} '{bucket}/film?x-id=[1-999]' > /dev/null"
        downloads = [(visitor, visitor.start(download)) for visitor in visitors * each_starts]
        time.sleep(SETTLING_SECONDS)
        began, before = time.monotonic(), received()
        reads = small_waits(member, f"{bucket}/small " * 404)
        writes = small_waits(member, f"-T files/small '{bucket}/{phase}-[1-404]'")
        mbit = (received() - before) * 8e-6 / (time.monotonic() - began)
        print(f"Cap {cap:>6}, {len(downloads)} downloads at {mbit:4.1f} Mbit/s: GET {reads}; PUT {writes}", flush=True)
        for visitor, program in downloads:
            visitor.end(program)


def main() -> None:
    loads = {"gallery": gallery, "uplink": uplink}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("load", choices=loads)
    parser.add_argument("--round-trip-ms", default="100")
    parser.add_argument("--mbit", default="100")
    options = parser.parse_args()
    with Internet(tempfile.mkdtemp()) as internet:
        links = ["--limit", "lines", "--loss-percent", "0.05", "--round-trip-ms", options.round_trip_ms]
        internet.start(*links, "--mbit", options.mbit).follow_guide()
        loads[options.load](internet)


if __name__ == "__main__":
    main()
