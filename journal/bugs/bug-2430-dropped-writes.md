# Bug 2430: a PUT that a full line had dropped undid a later one

A model found it by reading, and showed it on real nodes: an uplink of 5 Mbit/s behind 850 ms of queue, and a clock 0.28 s ahead. Of 2,316 PUTs that followed a 503, 45 were undone.

## The cause

An error is [held](../decisions/stamp-clock.md) until the write's stamp can no longer win. That hold lived inside the write's own future. Admission gives up old requests by dropping them, and the hold went with them.
Any `timeout` or `select!` around a write would do the same.

## The options

| Option | Why not, or why |
|---|---|
| Never drop a write that has left | A full line then holds its clients for 20 s again |
| Wrap admission in the old hold | The inner scope hid the outer one, so it mends nothing |
| One cell for all nested scopes | A request that had written something, and was then refused by a condition, would wait half a second for no reason. And a batch reports its errors inside a 200 |
| **A scope that is dropped hands its hold to the one around it** | Chosen. The code in between needs to know nothing |

## The fix

`peers/src/clock/stamps/holds.rs`. An inherited hold delays any answer, and not only an error. There is a scope around admission, and one around each S3 request that may change something, which all droppers lie within.
The others that were looked at: `in_time` in `writes/attributes.rs`, and `put_beside` and `adopt_beside` in `blocks`, which drop a commit only before its entry leaves.

**Cost.** A request that is dropped within half a second of sending waits out the rest of that. A refusal in the queue, and a success, wait for nothing.
In the first term after a node's start the hold can last until that term ends, which is 4 s more than there are sites. Two scenarios in `lines.rs` demanded a refusal within 2 or 3 s just then, which only the bug allowed. They now begin after that term, with the same limits.

## Tests

The model `failed_writes.rs` has the step `GiveUp`. `nor_when_its_gateway_drops_it_at_any_point` drops writes at random moments under a skewed clock, and fails without `dropped_write_passes_on_its_hold`.
On real nodes: `tests/faults/late_writes/test_writes_dropped_by_a_full_line.py`.
