# Bug 803: a slow completion failed other writes of its key

A model found it on real nodes, also of release 0.4.

**How it showed.** Beside a completion that took 50 s, a PUT of one byte and a DELETE of the same key got 503 after 20 s. It needed versioning, and the same gateway.

**The cause.** A new version held its key's queue (`objects/src/versions/changes.rs`) while it waited for its blocks. So did any upload whose blocks had lost a copy.

**The fix.** Just before its step, it waits for its blocks. If that takes over a second and another request is queued, it leaves the queue, waits outside, and queues again. It gives way only once, since a long wait in the queue calls for a new count of its blocks.

| Rejected, on paper | Why |
|---|---|
| Always wait for the blocks first | Every completion under versioning would take a trip more |
| Give way even if nobody waits | A huge version would archive its predecessor twice, and count its blocks twice |
| Nobody holds the queue for over some seconds | A crowded key would get more rivals just when it has too many |

**The cost.** Each slow request holds the others up for a second. Under versioning, claiming the blocks no longer runs beside the swap's first trip, only beside the read before it.

**Tests.** `tests/faults/lines/test_slow_completions.py`, and the last scenario of `uploads/races.rs`.
