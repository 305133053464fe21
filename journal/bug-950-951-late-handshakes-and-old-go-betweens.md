# Bugs 950 and 951: holes in the fixes of 878 and 793

A model found both on real nodes, as it tried to break those fixes.

## 950: a request that reaches the proxy with its handshake

**How it showed.** Plain HTTP through the guide's HAProxy. The line broke before the last packet of TCP's handshake, and the client sent its request, waited 8 s and left. Later writes got 200.
Then the request got through, without the end of the connection, and undid them. It had to be presigned, or signed by a clock that was ahead. With TLS it cannot happen, since the client must answer the node before it sends a request.

**Cause.** HAProxy connects to the node only once it has accepted the client. So the connection looked new, and [the fix of 878](bug-877-878-given-up-behind-a-proxy.md) took that for proof that the request was.

**Fix** (`s3/src/presence/mod.rs`). If the first date on such a connection is over 3 s in the future, the request counts as 64 s old, which is how long Linux waits for that packet.

**Cost.** A client whose clock is that far ahead, on plain HTTP through a proxy that passes TCP, pays a read for its first change on each connection. It gets 503 if the key was written in the last 66 s, and a retry on the same connection passes.
The same goes behind a proxy that ends TLS and adds no header.

**What stays open:** a presigned request, and a clock whose lead is too small to outlast the delay. The node gets the same bytes at the same times as from a client that has just connected, and the proxy acknowledges every probe.
So it could only refuse every first overwrite for a minute. `curl` opens a connection for each request and does not retry, so two uploads to one URL would fail on a sound line. That was not built.

**Tests.** `test_late_handshakes_behind_proxies.py`, whose presigned case is marked, and a unit test in `presence/tests.rs`.

## 951: a node that reaches only a site of release 0.4

**How it showed.** With the two partial cuts of bug 793, amid an upgrade, the node that was cut off from its voter answered all 128 uploads with 503. With 0.4 it had served half of them, as it does once the site in reach is upgraded.

**Cause.** Such a node gives up its leases, since the fix of 373, and has another node look keys up for it. Release 0.4 does not know that call.

**It is open, and no fix was built.** No call of 0.4 reads a register by quorum for another node. Keeping the lease, as 0.4 does, is what let a revoked key work in bug 373.
Where several sites are in reach, one is drawn for each lookup, so a retry finds an upgraded one if there is any.

**Test.** `test_partial_cuts_amid_an_upgrade.py`, marked.
