# Certificates with nobody on call

HTTPS meant putting files on 120 nodes and editing each one's settings, for every member's domain. One missing file stopped
a node, and `doctor` called an expired certificate fine.

## Who orders

| Option | Why not |
|---|---|
| certbot on one machine, and copying | That machine is a coordinator, and its site is away some weeks |
| Each node orders its own | Let's Encrypt gives five certificates a week for the same names, and we have 120 nodes |
| A node chosen from the layout | It needs a second rule for when that node is up but cannot reach the authority |
| **Whoever first sees one due, under a lease** | Chosen. It is one compare-and-set register, which we had |

The lease lasts 30 s and only saves orders. Two nodes that overlap each store a certificate that works, so no clock needs to be
right. `tests/test_certificate_orders.py` freezes the node in the middle of its order: another finishes, at the cost of one
more order. An order is counted against the limits before it is made, so nodes that die in turn cannot run into them.

`instant-acme` speaks the protocol. It drops `Retry-After`, so we give it an HTTP client that keeps it. pebble has no limits, and the
test puts HAProxy before it to answer 429.

## Which proof

Wildcards need DNS-01, and the cluster is its own name server, so the TXT values go into a register. A member's domain is in
somebody else's zone, so it gets HTTP-01. The authority may come to any node of any site, from several places. Its answer is
the token from the URL and the account's thumbprint, so every node can give it with nothing sent to it first. The token is
not checked: only the holder of the account's key gains anything by it.

## Where they lie

Every node keeps the whole of the gossiped map, in memory and on disk. A chain and its key are about 3 kB. For 10,000 domains:

| | In the gossip | **As entries** |
|---|---|---|
| Each node holds, and a new node fetches | 30 MB | a summary of under 2.5 kB |
| One renewal sends | 3 kB to every node | 3 kB to three, and the summary to every node twice or more |
| A node's first handshake for a name | no trip | one quorum read |
| Without a quorum | works | only for names that the node has served |

That is arithmetic, but for the summary, whose size a test checks with 40,000 certificates. So entries save memory and the first
fetch, and not the bytes of a renewal, which come to a few a second either way. A website needs a quorum for its pages anyway.
The cluster's own certificate is gossiped as well, so that a node which starts in a cut-off site can still say 503 over HTTPS.

The node that renews lists every certificate's status, about 60 bytes each, once for each pass. At the authority's limit of a
pass a minute, 10,000 domains cost it 10 kB/s.

## Private keys

Whoever has root on a node has them, as they have all access keys. Members and strangers have no way to name one: S3 reaches only
entries of a bucket and registers under its own prefixes, the admin API returns statuses, and the types that hold a key cannot be
printed. Each order has a new key. `cobble certificate renew --all` closes the account and replaces everything after a theft.
It does not revoke, which is a gap, though few clients would check.

## Settings

The domain, the authority and the S3 settings are one register of text keys, so a node passes over a key of a later release
without losing it. `[s3]` in a node's file still adds to them, and `doctor` compares a digest of the result.
