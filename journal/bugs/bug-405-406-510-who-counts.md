# Bugs 405, 406 and 510: a node counted because it answered

**Found by** models, on real nodes of 0.4.0.

## 405: a node with a dead disk kept its duties

**How it showed.** A bucket's move never ended after the disk had died under the node that began it. And such a node stayed its site's voter, so the next dead node in another site got no stand-ins.

**Cause.** Movers, housekeepers and voters were chosen among the nodes that answer heartbeats.

**Fix.** A node with a dead disk asks for stand-ins, so the layout already tells everybody. `Table::is_at_work` is the one test: the node answers, and is neither absent nor retired.
Moves of buckets, forced deletions, housekeeping, rebuilding, the rebalancer and alerts go by it. An absent node is a voter only if its site has no other, and it no longer keeps a node from changing its capacity.

A site of three nodes with one absent now has one voter. Three would need both living ones. Taking over a move whose stage has stood still was rejected, since a long copy looks the same.

**Cost.** None for requests. Until the stand-ins come, such a node keeps its duties.

## 406: a second dead node, and nightly restarts

**How it showed.** With seven sites of one node, only the first dead node got stand-ins. And no dead node was replaced while the others restarted every night.

**Cause.** All timers stood still while two sites were away, and they lived in memory.

**Fix.** Stand-ins and replacement have timers of their own (`cluster/src/layout/silences.rs`). A site that has stand-ins does not stop the first. It still stops the second, so nobody is retired while two sites are away.

| Option for restarts | Why not, or why |
|---|---|
| Save the date of the silence | A clock's jump, or a week in which all were off, would retire nodes |
| Save the time that was counted | A voter that sleeps through a node's return adds two silences up. The simulator shows it |
| **Save it, and act on it only if most sites' saved timers agree** | Chosen. The timers in memory stay, so nothing comes later than it did |

Every node keeps the timers, so that a new voter has them too.

**Cost.** One small row every 45 s on each node while any node is silent. Only hours in which a node runs are counted. A node that times its own hung disk still does so in memory.

## 510: a node that refills counted as a vote

**How it showed.** With one node dead and another refilling, a change of layout left partitions without a quorum.

**Cause.** The check of [403](bug-348-403-404-versions-of-the-layout.md) asked only who answers.

**Fix.** Each version asks the nodes that it concerns where they vote. One that refills, or whose store fails, is not counted on elsewhere, nor in any new place.

**Cost.** One more poll for each version. A node of 0.4 does not answer it, and counts as before.

**Tests.** `blocks/second_failures.rs` and `nor_does_a_node_that_refills_count_as_a_vote` in the simulator, `tests/faults/layout/test_second_failures.py`, and `test_a_change_of_layout_takes_no_quorum_while_a_disk_refills`.

The day of the nightly-restart test of 406 went from 8 s to 20 s, since it still failed at 8 s with the fix. By reading, the restarts, the 4 s to miss a node and the 2.5 s to confirm that do not fit into 8 s.
