"""Measures what watching a large cluster costs. It is no test: `journal/decisions/watching.md` has its figures.

python tests/watching_costs.py scrape FOLDER      three sites of ten nodes: the bytes of a scrape
python tests/watching_costs.py usage FOLDER N     three nodes, and N accounts with a bucket and an object each
"""

import json
import re
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness import ZONES, Cluster, Node, http
from members import Members
from wire import signed


def line_bytes(node: Node, call: str) -> float:
    """In both directions."""
    page = http(f"{node.admin_url}/metrics/line")[1]
    return sum(map(float, re.findall(rf'^cobble_line_bytes\{{call="{call}".* (\S+)$', page, re.MULTILINE)))


def scrape(cluster: Cluster) -> None:
    cluster.form([zone for zone in ZONES for _ in range(10)])
    members, node = Members(cluster), cluster.nodes[0]
    for gateway in cluster.nodes:
        members.work([gateway], steps=25)
    token = node.cli("metrics-token").stdout.strip()
    for _ in range(3):
        time.sleep(6)
        inquiry, everything, began = line_bytes(node, "Inquiry"), line_bytes(node, r"\w+"), time.monotonic()
        page = http(f"{node.admin_url}/metrics/cluster", token)[1]
        took = time.monotonic() - began
        inquiry, everything = line_bytes(node, "Inquiry") - inquiry, line_bytes(node, r"\w+") - everything
        print(f"{took:.2f} s, {page.count('{node=')} series in {len(page)} B.", end=" ")
        print(f"For each other site: {inquiry / 2:.0f} B of the inquiry, {everything / 2:.0f} B of all calls")


def usage(cluster: Cluster, accounts: int) -> None:
    cluster.form()

    def make(number: int) -> None:
        node = cluster.nodes[number % 3]
        key = json.loads(http(f"{node.admin_url}/v1/accounts", node.admin_token, "POST", {"name": f"m{number}"})[1])
        for path, body in [(f"of-{number}", b""), (f"of-{number}/k", bytes(number % 100))]:
            while signed(key, "PUT", f"{node.s3_url}/{path}", body=body).status != 200:
                time.sleep(0.2)

    with ThreadPoolExecutor(24) as pool:
        for number, _ in enumerate(pool.map(make, range(accounts))):
            if number % 5000 == 0:
                print(number, time.strftime("%T"), flush=True)
    node = cluster.nodes[0]
    for _ in range(3):
        before, began = line_bytes(node, "(?:Bundle|Inquiry)"), time.monotonic()
        report = json.loads(node.cli("account", "usage", "--json", timeout=1800).stdout)
        took, sent = time.monotonic() - began, line_bytes(node, "(?:Bundle|Inquiry)") - before
        found = {it["account"]: (it["bytes"], it["objects"], it["uploaded_bytes"]) for it in report["items"]}
        right = sum(found[f"m{number}"] == (number % 100, 1, number % 100) for number in range(accounts))
        peak = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[0]
        print(f"{took:.1f} s, {sent / 1e6:.1f} MB between sites, {right} right, {peak} kB at most", flush=True)


if __name__ == "__main__":
    what, folder, *numbers = sys.argv[1:]
    with closing(Cluster(Path(folder))) as made:
        scrape(made) if what == "scrape" else usage(made, int(numbers[0]))
