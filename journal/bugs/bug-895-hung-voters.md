# Bug 895: a voter with a hung disk kept its vote

**Found by** a model that tested the fix of [bug 722](bug-720-722-rights-that-outlast-their-end.md) on real nodes.

**How it showed.** Three sites of two nodes. One voter's disk hung, and 150 s later the layout was unchanged. Then another site, or only
its voter, died, and 0 of 16 keys could be revoked. With the first voter killed instead, 10 could. Before the fix of 722, 8 and 15 could.

**Cause.** Since that fix a voter counts only for changes that it has saved. But `layout/reappoint.rs` and `layout/voter.rs` went by
`is_up`, which a node with a hung disk passes. So its vote did not move while there was a quorum to move it.

**Fix.** Only the node itself knows that its store fails (`is_failing`, by which `status` says "unable to write"). While it does, it tells
the voters every 5 s, and they believe it for 16 s (`layout/failing.rs`). Wherever voters are chosen, it then counts as silent. So a site
that holds nothing [loses its votes](bug-890-894-idle-nodes-and-leftovers.md) too. Its own word needs no witnesses. Polling the voters
instead would have cost traffic in every healthy cluster.

**Cost.** One new call, sent only in format 9. A hang, or a disk too full to save anything, can cost a version of the layout, with no move.
The node cannot save that version, and goes on serving. A second failure within about a minute still meets the old voters, as after a death (640).

**Tests.** `tests/faults/layout/test_hung_voters.py`, `so_it_can_beside_one_whose_disk_hangs` in `idle_nodes.rs`, and in `reappointing.rs`
`so_they_can_before_a_voter_whose_disk_hangs_has_any` and the scenario after it.

## What held up the first attempt

- `a_node_whose_disk_has_hung_is_replaced_and_then_says_that_it_cannot_serve` demanded that the hung node has no unsaved layout before its
  replacement is due. A voter now has one. We feared that it would then stop serving, but [that rule is gone](bug-852-859-admitted-shortfalls.md) (859).
  The scenario now runs for a voter and for another node. It allows just the one version that takes a vote, with no move, and adds a read through the hung node.
- With `Disk::hang` the vote did not move. The simulated store failed only while it had something to save. Now it notices any hang, as the real one's probe does.

## 923: a vote that moves from a node which cannot save

A model found it while it mended 895. The proofs let a vote move from a live node, but that node could always save. `testing/proofs/src/grantors.rs` now has disks that hang, and restarts.
It shows that an old grantor must have **saved** the announcement of its successors before its records are pulled. Otherwise it forgets them in a
restart, and confirms a change that they never get. The code took a mere receipt for enough, and now waits for the save. That costs nothing, since a
voter that cannot save cannot vote on the proposal either. It was not seen on real nodes.
Test: `an_old_grantor_hands_over_only_once_it_has_saved_who_follows_it`.
