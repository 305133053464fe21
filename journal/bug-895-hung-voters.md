# Bug 895: a voter with a hung disk kept its vote

**Found by** a model that tested the fix of [bug 722](bug-720-722-rights-that-outlast-their-end.md) on real nodes.

**How it showed.** Three sites of two nodes. One voter's disk hung, and 150 s later the layout was unchanged. Then another site, or only
its voter, died, and 0 of 16 keys could be revoked. With the first voter killed instead, 10 could. Before the fix of 722, 8 and 15 could.

**Cause.** Since that fix a voter counts only for changes that it has saved. But `layout/reappoint.rs` and `layout/voter.rs` went by
`is_up`, which a node with a hung disk passes. So its vote did not move while there was a quorum to move it.

**Test.** `tests/faults/test_hung_voters.py`.
