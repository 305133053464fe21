# Bugs 801 and 810: who decides the layout after a loss

A model found 801 on real nodes, and suspected 810 from the code. Both are mended.

**801.** `accept-loss` failed with "no quorum" if only nodes without a vote survived.

**810.** The command could make a second layout of one version, in three ways. The first two need two commands at once.

1. The last two voters were a pair. Once the absent site was struck off, each half won the tie.
2. If every voter had a new disk, the operator's word gave the votes back, with no election.
3. A stopped node had a later layout, which only it and the dead voters knew. The survivors decided that version again.

The model `survivors.rs` shows each kind, with the product's quorums. None was staged on real nodes.

**The cause.** Lost voters were struck off, and a quorum of the rest decided. Such a quorum may be empty, and need not meet an earlier one.

| Who decides | What the model finds |
|---|---|
| A quorum of the voters that are left, and else the operator | Two layouts, by 1 or 2 |
| Most survivors | Two layouts, by 3 |
| All survivors, with a vote or without | Two layouts, if one of them is amid a higher ballot that has the votes of the dead. We had not foreseen that |
| The same, once each has ended its proposals | Built, and deleted. A late message of such a ballot still misled a second command |
| **The same, with ballots above any date** | Chosen. Two such elections share every node, and a node that has a later layout shows it |

**The fix** (`cluster/src/layout/agree.rs`). Once the voters can make no quorum, the same Paxos runs among all nodes that are not gone, and each must accept. Every node could always answer a request for a vote, so no message or row is new.
The command refuses beforehand, and shuts nobody out, while one of them is silent. Striking voters off is deleted, and so is the operator's word.

**The cost.** If votes are lost, every node must run or be removed, and must be able to save its vote. With 4,096 partitions nearly every node was needed anyway, as a holder. The layout goes to each survivor, so a round may take 8 s for every 36 of them.

**What is not covered.** The model lets a proposer hold a layout as soon as its last vote is cast. It assumes that no reply of a dead voter is still on its way by the time an operator has named that voter.
A node that is removed, or of which no survivor has heard, is not asked. If it comes back with a later layout, that is [309](bug-309-loss-or-cut.md).

**Tests.** The scenarios of `survivors.rs`, and `test_a_loss_is_accepted_on_a_site_that_has_no_votes`.
