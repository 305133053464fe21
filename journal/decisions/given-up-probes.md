# A request that was given up replaced a write of five minutes later

This follows [bug 2](../bugs/bug-02-given-up-requests.md), whose last look stays. What has changed is how that look learns whether the client is there.

## How it showed

At `f7d41da` a node was frozen, and its kernel took a PUT on a new connection. The client's line broke, it gave up after a minute, and the key was written elsewhere.
At the thaw the old PUT replaced that write. boto3's defaults were enough, and so was a presigned URL.

## The causes

| Cause | Found by |
|---|---|
| A connection's age counted from `accept`, so a request that had waited in the kernel seemed new | the stress test |
| No reset within 1.5 s passed for an answer to TCP's probes, which an unacknowledged `100 Continue` had kept from being sent | the stress test |
| **TCP's probes prove nothing.** A machine answers them for a connection that its program has closed, while the lost FIN waits up to two minutes to be sent again | reading; the test's `end_was_lost` shows it |
| Each piece of a body counted as a sign of life, although it may have lain in buffers | reading |
| A client's clock that is ahead, or an earlier request that was late too, hid the delay of a signed date | reading |
| A node that hands a connection on answered for the client | it was documented |

## The options

| Option | Verdict |
|---|---|
| Demand an acknowledgement that is newer than the doubt, from `TCP_INFO` | It leaves the third cause |
| Refuse every request of over 10 s whose key was written meanwhile | Safe and simple. But a presigned PUT has no date, so one on a connection that was idle would be refused after the client's own last write. So would every slow upload that meets a rival |
| Answer such a request with 200, as if it had come first | It loses a write whenever clocks misjudge which came first |
| Have the kernel probe all connections all the time | A line that fails for 9 s would end every download, and a phone's radio would never rest |
| Send a byte of urgent data, which no program reads | Routers that clear the flag put it into the response |
| Send `100 Continue` | HTTP obliges every client to take it. From memory, and not tried: Node's undici and older nginx fail on one that they did not ask for |
| **Send the next byte of the response** | Chosen |

None but the last was built.

## The fix

A machine acknowledges *new* bytes only while a program has the connection open, and otherwise resets it. So the look sends a **probe**, and waits until the kernel counts it as acknowledged (`s3/src/presence/probe.rs`).
Each look that needs one sends its own, after its stamp is fixed. So a client that takes it can give up only afterwards, and what it then writes is stamped later.

Every response begins with `HTTP/1.`, so seven probes are invisible. Further ones spell out `HTTP/1.1 100 Continue`, which is then finished before the answer. That was first done for every client. Then a completion that kept losing its key for 20 s got such a response, and the outside checker's client could not read it. Nor can Node's `fetch`.
So only a client that sent `Expect`, and a batch of deletions, now gets more than seven probes. Any other request that needs an eighth gets 503. Bug 2's journal had dropped this idea for two faults.
Unacknowledged bytes silence TCP's probes, which are no longer used. And a browser takes half a status line for an answer, so a request with an `Origin` that no proxy has passed on gets whole interim responses.

A request's age is now an upper bound, which nothing renews: since the connection was made or last answered, by the kernel's count, and narrowed by a signed date only as far as earlier requests have shown the client's clock.
`TCP_INFO` is read through `nix`, so the project still writes no `unsafe`.

A connection that is handed on carries a ticket, from format 8 on. The receiver asks the node that carries it how many bytes the client has acknowledged. One that has waited over a second to be accepted is not handed on.
HTTP/2 serves only websites, which change nothing.

The protocol between replicas is as it was, so no model has changed.

## What it costs

By reading. One system call more for each connection and each change. A change of over 10 s takes one trip more, which now includes every long upload. If its key was written since it began, or in the minute before,
each look also takes a round trip to the client, and gets 503 after 4 s without one. A waiting client's connection is no longer reset when its line fails for 9 s.

## What must be assumed

- **A client waits for 10 s before it gives up on a broken line.** Otherwise every write would need a trip to learn what it replaces, and every overwrite of a busy key a round trip to its client.
- **A proxy passes on that its client has left.** [No program can tell](../bugs/bug-02-given-up-requests.md#why-a-window-must-remain) otherwise. The bound of 30 s stays for that case, and now counts the wait in the kernel too.
- A write that was made meanwhile is recognised by its stamp, which may look up to a minute older than it is.

## Tests

`tests/faults/late_writes/test_given_up.py` has seven kinds of request, each with a client that waits, one whose line breaks and one whose FIN alone is lost: plain, over TLS and handed on.
The unit tests of `probe.rs` run the HTTP server with up to 60 probes before an answer.
