# Requests that were given up undid later writes, for the third time

Models found these, as testers of release 0.4.0. It follows [bug 2](bug-02-given-up-requests.md) and [its probes](../decisions/given-up-probes.md).

## How it showed

A request lies on a broken line, or in a frozen node. Its client gives up, and writes the key again elsewhere. The old request then replaces that write.
In 3.3 million recorded requests, 80 acknowledged writes were undone so.

| Bug | When | Why no probe was sent |
|---|---|---|
| 305 | The bucket had moved, been made again, or started afresh; or collection delays differed | The key's past was gone, so it looked old |
| 305 | The later write was still under way | It had its stamp, and no quorum yet |
| 319 | The clocks were set forward | The later write looked minutes old |
| 319 | The connection had been slow to open | Its first request "proved" that the client's clock was behind, which was taken off every later age |
| 319 | The line broke within the handshake (found while mending) | The connection was new to the node, and a presigned request has no date |
| 310 | The client waited for under 10 s | Nothing younger was doubted |
| 310 | A proxy stood between them | It was sent, and the proxy took it |

## The cause

The probe was sound. Whether to send it rested on two guesses, the key's age and the client's clock, and each earlier fix had made a guess better.

## The rule

**A change takes its place in the order of writes only while its client is known to wait.** Two things show that, and nothing else does.

- The client's machine has acknowledged a byte that left after the stamp or ballot was fixed.
- The connection was made, or last answered, under half a second ago, so the request is no older. That counts the handshake, and the wait before a connection is handed on. It does not hold for a request that was sent ahead of the last answer.

A key's age and a signed date can now only add a probe or a refusal. So moves, new buckets, collection and wall clocks have no part in it, and neither has any other node's release. No format has changed.

A doubted write used to take three trips, since it asked for the key's age. Now a fast write takes its stamp, probes, and leaves: still one trip between sites.

## Behind a proxy

A proxy acknowledges for its client. So a node that knows of one refuses instead. It knows by the usual headers, or by the PROXY protocol's preamble, which the guide's recipe now sends.
A change gets 503 if it came over 3 s late, or its client has been silent for 3 s while the node was away, whatever its key. After such a silence it also gets 503 if its key has been written since.

That last test, and the one after 30 s, still need the key's age. It now counts a later change of the bucket's record as a write, and goes by the steady time too.

## What was weighed

| Option | Verdict |
|---|---|
| Date each set of shards | It leaves the write under way, the clocks and the delays. Kept only for the refusals, through the record's version |
| Probe all requests of over 10 s | It leaves timeouts of 5 s, which are common |
| Probe every change, however young | It closes the first window below and leaves the second, of the same size. Every write on a busy connection would wait for a delayed acknowledgement |
| Stamp a request with the time of its connection's last answer, and never probe | A write that failed after that answer could then undo it |
| A setting for nodes behind a proxy | It would burden their direct clients too, and the guide's proxy leads to all sites |
| Have the proxy drop a client that leaves a byte unacknowledged (`tcp-ut`), and wait that long after the probe | Exact. But every slow change waits for seconds, and by our reading Linux then also drops a reader that pauses |
| Behind a proxy, refuse whatever has stood still for 10 s | Uploads that share a thin line would never arrive |

None of these was built.

## What must remain

**The first half second (known issue 310).** Take two clients that send the same request. One waits, and the other has closed its connection and written elsewhere, while its FIN is still on the way. The node has seen the same in both.
Only a trip to the client tells them apart, and a small write is promised to take one round trip. So this window is that promise's price. A batch of deletions has it after each probe, since its keys share one for half a second.

**The clocks' half second (310 too).** A write without an answer may lie on one replica, and [only time](../decisions/stamp-clock.md#one-trip-cannot-do-without-time) can put it before the next. Take a node whose line needs 290 ms out and 10 ms back, with a clock that is
280 ms ahead, and one whose line needs 10 ms out and 290 ms back, with a right clock. Both see the same messages at the same readings, so they stamp alike, and one is 280 ms wrong. If it is ahead, its unanswered write undoes a later one. If it is
behind, its own write is undone. Only waiting out that doubt before each stamp closes both, and that is a second trip's time.

One case of it is mended. A clock that is ahead by more than the round trip is known to be wrong, and was still believed as far as the round trip allowed. Now it is believed less the further off it is.
Such a node lags by its downlink's delay instead. That is the smaller harm, since the stamp clock keeps the greatest lead that any heartbeat gives it, and only the least lag.

**Behind a proxy (known issue 530).** [No program can tell](bug-02-given-up-requests.md#why-a-window-must-remain) a proxy whose client has left from one whose client waits, so only a bound on age can be had. A signed date cannot show one under about 3 s.
A request that is merely slow, or has no date, must be served if nothing is newer. A later write that is under way, or whose tombstone is purged within seconds, then goes unseen.

## What it costs

- A change that may be older than half a second waits for a round trip to its client, and for the client's delayed acknowledgement. That is every change on a connection that was idle, most large uploads, and slow conditional or versioned writes.
  On a busy machine's loopback, the median of 40 small PUTs went from 6 to 6.5 ms back to back, and from 11 to 12.5 ms with pauses of 0.7 s. It was not measured over a real line.
- It gets 503 if no acknowledgement comes within 4 s, or 20 s for a plain write that replaces nothing newer.
- Each lost ballot costs a probe, and most clients can take nine (it was seven). So a change that keeps losing gets 503 sooner than before.
- A batch of deletions that takes over about 5 s gets a `100 Continue`. It was 10 s at the least.
- A change of settings from a client over 100 ms away cannot ride in another's ballot, and waits for its own.
- A PUT of one block that is probed takes its look before the block leaves. If its right ends just then, it can get 503 in place of 403.
- Behind a proxy, a request that waits for 3 s while its key is written gets 503, though its client may be there.

## Tests

`tests/faults/late_writes/test_broken_lines.py`, `test_proxies.py` and `test_failed_writes_on_slow_lines.py`; the scenario `a_probe_adds_no_trip_between_sites`; the unit tests of `presence`.
`testing/proofs/src/given_up.rs` has moves, buckets that are made again, jumps, lagging gateways and a proxy. It finds each failure of the old rule, and shows that each remaining window is real.

The checker that had found the 80 lost writes was run again with new seeds, once in each of the three scenarios that had shown them and in four others. It found no write undone.
