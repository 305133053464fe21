# Bug 895: a voter with a hung disk kept its vote

**Found by** a model that tested the fix of [bug 722](bug-720-722-rights-that-outlast-their-end.md) on real nodes.

**How it showed.** Three sites of two nodes. One voter's disk hung, and 150 s later the layout was unchanged. Then another site, or only
its voter, died, and 0 of 16 keys could be revoked. With the first voter killed instead, 10 could. Before the fix of 722, 8 and 15 could.

**Cause.** Since that fix a voter counts only for changes that it has saved. But `layout/reappoint.rs` and `layout/voter.rs` went by
`is_up`, which a node with a hung disk passes. So its vote did not move while there was a quorum to move it.

**Test.** `tests/faults/test_hung_voters.py`.

## A fix that was tried, and is not in the product

Only the node itself knows that its store fails (`is_failing`). So it told the layout's nodes every 5 s, by a new call of format 9, and they
believed it for 16 s. It then counted as silent in `fittest_voters`, `candidates` and `reappoint.rs`, with no need for witnesses.

On real nodes both cases of the test passed, once each. So did the existing scenarios of voters, grantors, leases and agreement. Two things were
not settled in time:

- `a_node_whose_disk_has_hung_is_replaced_and_then_says_that_it_cannot_serve` failed: before its replacement is due, the hung node must be
  neither retired nor stuck with an old layout. Probably it cannot save the version that takes its vote, and so stops serving after a minute,
  not once it has stand-ins. That cost must be weighed first.
- A new scenario with `Disk::hang` failed under all five draws, since the vote did not move. Probably the simulated store, unlike the real one,
  does not count as failing while only a read hangs. With `stall_syncs` in place of `hang` it passed, and needed its rule.
