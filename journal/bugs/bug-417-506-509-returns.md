# Bugs 417, 506 and 509: a node's return was worse than its absence

**Found by** models, on real nodes of 0.4.0.

## 417: a return over a thin line took quorums away

**How it showed.** A node returned from stand-ins over 20 Mbit/s while members uploaded, and another replica was cut off or refilling. 8 of 16 partitions then had no quorum, for as long as they were watched.

**Cause.** The new quorum needed the node from the moment that it had its places. But it voted only after one more mirror, which fetched all new writes at the pace of repair.
Each refused write came again with its body ten times a second, which filled the line and slowed that mirror further. And the node asked only whether the other replicas were up.

| Option | Why not, or why |
|---|---|
| Ask for the places only after a short pass | A node on a busy line would never return |
| Call the move off after some seconds | It needs most sites, and a stand-in that is still in the layout |
| Vote without the last mirror | What was deleted and purged since the pass would come back |
| **Only drop** | Chosen. A learner may hold any part of what an owner holds. So the last step has to drop what differs, and need fetch nothing |

**Fix.**
- The node **prunes** before it votes: it descends the owner's tree, and drops each span of up to 24 entries that differs. It pulls afterwards, as any learner does. The model of moves has that step,
  and showed a lost write until its node also forgot its resolved watermark, as the real one does.
- If it has pruned for 2 s and one of the other two replicas does not say that it counts, the node erases the partition and votes at once.
- It asks for a place only where both other replicas say that they count.
- A replica that has refused a change because it does not count is asked a short question before it is sent that change again.

**Cost.** Up to 24 entries are copied again for each that changed after the last pass. If a replica fails while a node prunes, that node may copy the whole partition.
A write that has to wait for a replica to count takes one trip more. Other requests are unchanged.

## 509: a restart amid a return erased all entries

A node remembered only in memory where it had caught up, and started from nothing elsewhere: 19 MB crossed the lines in place of 0.8. That record is gone. Every learner that holds old entries prunes them.

## 506: with four sites, a returned node and a dead one blocked each other

The returned node waited for the dead replica. That one could get no stand-in, since the only candidate was absent. So 12 of 16 partitions stayed on two nodes while three sites ran.

An absent node that has recovered now offers to stand in, and is chosen last. Where no site is left, one version gives it its place back, and makes its stand-in the dead node's.
Both live owners stay replicas, so no quorum waits for the node. Handing the place back first would have made it vital while it entered.

**Tests.** `blocks/returns.rs` and `with_four_sites_a_node_that_returns_after_another_has_died_makes_three_replicas_again` in the simulator, and `tests/faults/layout/test_returns.py`.
