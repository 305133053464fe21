#!/usr/bin/env python3
"""How long a first and a later request take from far away, from the name to the last byte.

    sudo target/venv/bin/python tests/first_request.py

The member, whose resolver is beside them, and the three sites are all one round trip apart. The object is 5 kB.
It needs the packages of `./run test`, and `cobble-lab` beside `cobble`.
"""

import argparse
import statistics
import tempfile
import time
from collections import defaultdict

from internet import HOME, Internet

PICTURES = 30
URLS = {
    "S3": f"https://{HOME}/ada-site/0.svg",
    "A website": "https://ada-site.web.example.org/0.svg",
    "A member's domain": "https://www.ada.example/0.svg",
    "The same, redirected from HTTP": "http://www.ada.example/0.svg",
}
PAGES = {"HTTP/2": "https://ada-site.web.example.org/page.html", "HTTP/1.1": "https://ada-site.s3.example.org/page.html"}
# Longer than a resolver keeps an answer.
PAUSE = 6


def measure(internet, runs):
    member, times = internet["services"], defaultdict(list)
    (site := member.home / "site").mkdir()
    (site / "page.html").write_text("<title>Page</title>" + "".join(f'<img src="{n}.svg">' for n in range(PICTURES)))
    for n in range(PICTURES):
        (site / f"{n}.svg").write_text('<svg xmlns="http://www.w3.org/2000/svg"/>'.ljust(5000))
    member.run("aws s3 sync site s3://ada-site --acl public-read --cache-control no-store")
    for _ in range(runs):
        for what, url in URLS.items():
            time.sleep(PAUSE)
            twice = member.run(f"curl -sfL -w '%{{time_total}} ' -o first {url} -o later {url}; cmp later site/0.svg")
            for which, seconds in zip(("first", "later"), twice.stdout.split()):
                times[f"{what}, {which}"].append(float(seconds) * 1000)
        for protocol, url in PAGES.items():
            visit = internet.browser("services")
            visit("about:blank")
            time.sleep(PAUSE)
            for which in ("first", "later"):
                times[f"A page of {PICTURES} pictures, {protocol}, {which}"].append(visit(url)["ms"])
            member.end(member.programs[-1])
    for what, all_ms in times.items():
        print(f"{what:<44}{statistics.median(all_ms):5.0f} ms ({min(all_ms):.0f} to {max(all_ms):.0f})")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--round-trip-ms", default="150")
    parser.add_argument("--runs", type=int, default=5)
    options = parser.parse_args()
    with Internet(tempfile.mkdtemp()) as internet:
        internet.start("--round-trip-ms", options.round_trip_ms, "--mbit", 100).follow_guide()
        measure(internet, options.runs)


if __name__ == "__main__":
    main()
