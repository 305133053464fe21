# Bugs 950 and 952: delays that a proxy hides

A model found both on real nodes, as it tried to break the fixes of 877 and 878. In each, an acknowledged write was undone.

## 950: a request that reaches the proxy with its handshake

**How it showed.** Plain HTTP through the guide's HAProxy. The line broke before the last packet of TCP's handshake, and the client sent its request, waited 8 s and left. Later writes got 200.
Then the request got through, without the end of the connection, and undid them. It had to be presigned, or signed by a clock that was ahead. With TLS it cannot happen, since the client must answer the node before it sends a request.

**Cause.** HAProxy connects to the node only once it has accepted the client. So the connection looked new, and [the fix of 878](bug-877-878-given-up-behind-a-proxy.md) took that for proof that the request was.

**Fix** (`s3/src/presence/mod.rs`). If the first date on such a connection is over 3 s in the future, the request counts as 64 s old, which is how long Linux waits for that packet.

**Cost.** A client whose clock is that far ahead, on plain HTTP through a proxy that passes TCP, pays a read for its first change on each connection. It gets 503 if the key was written in the last 66 s, and a retry on the same connection passes.
The same goes behind a proxy that ends TLS and adds no header.

**What stays open:** a presigned request, and a clock whose lead is too small to outlast the delay. The node gets the same bytes at the same times as from a client that has just connected, and the proxy acknowledges every probe.
So it could only refuse every first overwrite for a minute. `curl` opens a connection for each request and does not retry, so two uploads to one URL would fail on a sound line. That was not built.

A proxy that speaks HTTP hides any delay in the same way, with TLS too. The fix covers HAProxy's `mode http`, which connects anew for a client. It does not cover a proxy that adds a header and shares its connections:
no connection then belongs to one clock, so every overwrite within a minute would be refused, retries included.

**Tests.** `test_fast_clocks_behind_proxies.py`, whose case of a lead that equals the delay is marked. Its earlier PUTs now go to keys of their own, since the fix refused them. Also `test_late_handshakes_behind_proxies.py`, whose presigned case is marked, and a unit test in `presence/tests.rs`.

## 952: an upload in the proxy's buffers

**How it showed.** The proxy reached the node at 1 Mbit/s. A client handed it 4 MB, lost its line, and left after 6 s. A later PUT or DELETE was acknowledged, and 10 s on the old upload replaced it.

**Cause.** Each piece that the node read counted as a sign of the client, though it had lain in the proxy.

**Fix** (`s3/src/presence/mod.rs`). Behind a proxy, a piece shows only that the client was there 32 MiB earlier. An upload that has taken over 3 s is refused if its key was written since, but for its first second.
That look goes back 15 minutes at most. A key that was never written seems half an hour old, so a very slow upload to it would otherwise be refused for ever.

Renewing the client's silence only in that way was weighed. It would also refuse every long upload during which its node was cut off, and one that follows its client's own write within 2 s.

**Cost.** Through a proxy, an upload of over 3 s pays a read, where one of over 10 s did before. Of slow uploads that race for one key, the later ones get 503. A unit test had asserted that such an upload passes, and now asserts that of a direct or a very large one.

**Tests.** `test_uploads_in_a_proxys_buffers.py`, and that unit test.

## 957: what that fix broke

A model found on real nodes that a slow upload of a new key got 503 if its bucket's record changed meanwhile. Amid a move the AWS CLI was refused 17 times for one file of 80 MB.
For a bucket that has moved, was made by 0.4 or has a used name, any change of the record counts as a change of each key.

**A fix was undone, and 957 is open.** It had the new rule look at the key alone. A model then lost an acknowledged PUT in three runs of three: the bucket began to move, and its new shard knew nothing of that write.
A refusal is the lesser harm. `test_changed_buckets_behind_proxies.py` is marked, and `test_moves_amid_a_proxys_buffers.py` shows the loss with that fix. Its staging fails now and then, for an untraced reason.
