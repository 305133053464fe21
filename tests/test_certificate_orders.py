"""Orders from a real ACME server, when the node that orders hangs and when the authority refuses."""

import signal
import time

from harness import wait_for
from internet import ADDRESSES, AUTHORITY, NEEDS_ROOT

pytestmark = NEEDS_ROOT

HOSTS = ("s3.example.org", "www.ada.example")
# Stands before pebble, which has no limits, and refuses each order as Let's Encrypt would.
LIMITING_PROXY = f"""
listen authority
  bind {AUTHORITY}:14001 ssl crt both.pem
  mode http
  timeout connect 5s
  timeout client 1m
  timeout server 1m
  log stdout format raw daemon
  log-format "limiting proxy: %ST %HP"
  http-request return status 429 content-type application/problem+json hdr Retry-After 3600 \
    string '{{"type": "urn:ietf:params:acme:error:rateLimited", "detail": "too many orders"}}' if {{ path /order-plz }}
  server pebble {AUTHORITY}:14000 ssl verify none
"""


def test_another_node_takes_over_an_order_and_the_authoritys_limit_is_kept(internet):
    internet.start("--round-trip-ms", 40).follow_guide()
    services, orders, old = internet["services"], internet.orders(), internet.serial(HOSTS[0], "gent")
    internet["gent"].run("cobble certificate renew '*.example.org'")
    wait_for("an order", lambda: internet.orders() > orders)
    (orderer,) = [node for node in internet.nodes() if node.out("ss -Ht state established dport = 14000")]
    orderer.node.send_signal(signal.SIGSTOP)
    internet.wait_for_new_certificate(HOSTS[0], old, [site for site in ADDRESSES if site != orderer.name])
    assert internet.orders() == orders + 2
    orderer.node.send_signal(signal.SIGCONT)

    (services.home / "proxy.cfg").write_text(LIMITING_PROXY)
    services.run("cat pebble.crt pebble.key > both.pem")
    services.start("haproxy -db -f proxy.cfg")
    internet["gent"].run(f"cobble settings set acme_directory=https://{AUTHORITY}:14001/dir")
    wait_for("doctor to tell", lambda: "too many orders" in internet["porto"].out("cobble doctor"))
    # Without the authority's word, the other name would be ordered at once, and this one again after 20 seconds.
    time.sleep(25)
    assert (services.home / "log").read_text().count("limiting proxy: 429") == 1
    assert all(internet.serial(host, site) for host in HOSTS for site in ADDRESSES)
