#!/usr/bin/env python3
"""Loads a cluster on other machines while you cut its power, then reads everything back and judges the record."""

import argparse
import json
import sys
import time
from collections import Counter
from pathlib import Path

from clients import Endpoint, Load, upload_crew
from editors import Editor, editing_crew
from history import Trouble, report, widen_windows
from swappers import begin_swaps, wrong_anywhere

# A power cut closes no connection. Its clients must give up in time to load the node again before the next one.
TIMEOUT = 6


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT", help="the S3 port of each node")
    parser.add_argument("--key", type=Path, required=True, help="what `cobble key create --json` printed")
    parser.add_argument("--seconds", type=float, required=True, help="how long the load lasts")
    parser.add_argument("--lost", nargs="*", default=[], metavar="HOST:PORT", help="nodes that you will destroy")
    parser.add_argument("--burst", action="store_true", help="send only uploads, as fast as they are taken")
    parser.add_argument("--swaps", type=Path, metavar="KEY", help="add conditions and versions; takes an add-only key")
    parser.add_argument("--record", type=Path, required=True, help="a file for the record")
    options = parser.parse_args()
    endpoints = [Endpoint(address, "", address) for address in options.nodes]
    crew = upload_crew if options.burst else editing_crew
    load = Load(json.loads(options.key.read_text()), crew, Editor, TIMEOUT)
    load.create_bucket(endpoints[0])
    for endpoint in endpoints:
        load.start(endpoint)
    if options.swaps:
        begin_swaps(load, endpoints, json.loads(options.swaps.read_text()))
    time.sleep(options.seconds)
    load.stop()
    breaches = list(load.sweep([endpoint for endpoint in endpoints if endpoint.address not in options.lost]))
    load.save(options.record)
    # You may have cut the power of any node at any time.
    widen_windows(load.requests, [Trouble(node, 0) for node in options.nodes], len(options.nodes), false_clocks=False)
    tally = Counter("acknowledged writes" for r in load.requests if r.ok and r.verb in ("PUT", "DELETE"))
    return report("machines", load.requests, [*breaches, *wrong_anywhere(load.requests, tally)], tally)


if __name__ == "__main__":
    sys.exit(not main())
