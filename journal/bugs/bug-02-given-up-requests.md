# A request that its client had given up undid later writes

TCP's probes, which this page describes, have since been [replaced](../decisions/given-up-probes.md).

## How it showed

A PUT or DELETE timed out at a node that was frozen, cut off or behind a thin line. The tool hung up, retried through another site, and later
wrote the key again. The first attempt then took effect: it replaced the newer object, deleted it, or brought a deleted one back. On a line of
2 Mbit/s this needed no fault at all. The judges accepted it, since their clients never retry, and a request without an answer may take effect at any time.

## The cause

The server carried on with a request whose connection had been closed, and stamped it whenever it got round to it.

## The fix

A changing request runs with a **requester** (`peers/src/requester.rs`), and takes a **last look** at it wherever its content gets a place in the order of
writes: after a fast write's stamp, before a write's second trip, and after the promises of each ballot of a swap, an edit or a register. The stamp
or ballot is fixed before the look. So if the client was still there, what it writes after giving up is stamped later, however long the
first attempt's messages then take. A refusal is an error between two steps, which every protocol already survives as a gateway's death; none has changed, and
so no model has. The node's own bookkeeping, and the remainder of a change that is decided, run `regardless`.

`s3/src/presence.rs` answers the look in three steps.

| The request | What happens |
|---|---|
| any | The kernel is asked whether the client's end has come. HTTP's own reading would see that only after all that precedes it, or a moment too late |
| its client has been silent for 10 s, and the key was written since | The client's machine must have answered TCP's probes, which begin 4 s after its last byte. If they have only just begun, the request waits 1.5 s |
| it has stood still for 30 s, and the key was written since | 503, since a proxy answers probes for a client that has left |

A request can also be old when it arrives. Its signed date tells that, less what earlier requests on the connection have shown of the client's clock. A clock that is behind looks the
same, so the date alone only causes the wait. It refuses only if the connection has been idle for as long, which the retry's has not.

A node that hands a connection on passes the end of a request and the end of its connection in one packet, if it has both. HTTP/2 serves only websites, and changes nothing.

## Wrong guesses

- **Turning `half_close` off.** A small PUT would race with HTTP's next read, and a body that breaks off would get no answer.
- **An age counted from the body's last byte.** On a thin line the last blocks leave half a minute after that, and their client still waits. Each stored block therefore counts as progress.
- **Probing only at the look.** A swap holds its key's turn meanwhile, and a crowd of old requests would each have waited for 1.5 s.

## What an attempt to break it found

| What happened | What mends it |
|---|---|
| The deletion of a bucket looked only when it began. Settings and uploads that were stored after its client had left went with the bucket | It looks again before it ends. If that fails, the attempt stays open, and the bucket cannot move until an object is stored in it (known issue 51) |
| Each new bucket or larger document that was refused kept its holding, so that about 50 refused policies used up their owner's budget | A change that is withdrawn at its first ballot removes its holding. One that is withdrawn at a later ballot may yet be chosen, and keeps it |
| A key with no entry seemed to have been written when the watermarks last rose, on the hour. So an upload that had once stood still for 30 s was refused if it spanned an hour's end | No tombstone is purged within half a collection delay. And 32 MiB of body, which no buffers hold, show that the client was there before they came |
| Reading 10,000 parts from afar, or deleting a key's versions in many steps, did not count as progress. After 30 s the request was refused if anything had written its key, its own steps included | Both count now. This one is by reading, and has no test |
| HAProxy in `mode http` keeps a client's end to itself. A given-up PUT replaced a later one after 3 s | Nothing in Cobble can. The guides name `option abortonclose`, which was tried, as was `mode tcp` |

## What it cost

By reading, and not measured. A change makes one system call more, and no trip or sync more. No format has changed.
One whose client has been silent for 10 s takes three trips in place of one, and 1.5 s more if it replaces a newer write. That includes the first write on each connection from a clock that is
over 10 s behind, and a presigned upload on a connection that was idle for as long. A client that shuts its half of the connection and waits for the answer now gets 503 for a change. One whose line fails for 9 s while it waits has its connection reset.
A gateway that was frozen for over 30 s fails those of its writes that were overtaken.

[The guide](../../docs/members/s3.md#requests-that-are-given-up) says what window is left.

## Why a window must remain

Take two clients behind a proxy that passes on neither ends nor resets. Each sends the same request, which reaches the node some seconds later. One still waits, and the other has left and written the key again elsewhere, where
in the first case somebody else wrote it. The node gets the same bytes at the same times in both. The first must be served, and must replace the other write if it began after that was acknowledged, which the node
cannot rule out either: a signed date may be minutes off. So some bound on age is all that can be had, and a client that gives up sooner than that bound is not covered.

One way to narrow it was built, and dropped: writing a few bytes to a doubted client, so that a proxy finds its end. Testers showed two new faults. Bytes that nobody acknowledges keep the kernel from probing,
and a browser took those bytes, on port 80, for a whole answer.

## Tests

`tests/faults/late_writes/test_last_look.py`, the scenarios in `last_look.rs`, and the unit tests of `presence.rs`.
`test_an_attempt_that_timed_out_at_a_site_that_was_away_undoes_no_later_write` and `test_an_upload_that_was_given_up_on_a_slow_line_does_not_replace_a_later_one` first showed it.
