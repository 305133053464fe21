# Bugs 640 to 644: leases by node beside absent nodes

**Found by** models: 640 by reading, 641 by the simulator, and the others on real nodes. The fix of [373](bug-373-leases-by-node.md) caused 642, 643 and [640](bug-640-votes-follow-failures.md), which has a page of its own.

## 642 and 643: voters that were needed for good

**How they showed.** With one site away, every change of a key or bucket got 503. In 642 a `layout apply` had failed earlier, and its new machine had been put away. In 643 two of a site's three nodes had got stand-ins under 0.4.

**Cause.** Only a new version of the layout appoints voters, or ends the announcement of proposed ones, and nothing made one.

| Option | Why not, or why |
|---|---|
| The proposer withdraws its announcement | It may have died. And a proposal that has failed may still be decided by the next proposer |
| Absent nodes do not count as grantors | Nodes with different layouts would count different quorums, with no handover |
| **A version in which nothing moves** | Chosen. It takes the path of every other version, so the protocol stays as it is |

**Fix.** A voter proposes one when an absent node is a voter and its site has another node, or when an announcement has stood for five minutes, or for half a minute with a silent voter that matters (`cluster/src/layout/reappoint.rs`).

No voters are announced unless enough of the old ones answer to decide a layout. At first that check counted grantors, of which one half of four sites is a quorum. `status` counts announced voters, and names those that are silent.

**Tests.** The last scenario of `grantors.rs`, the last two of `reappointing.rs`, `so_it_does_soon_after_an_upgrade_that_found_them_dead`, `a_silent_voter_is_counted_and_named_although_it_holds_nothing_or_is_only_proposed`, and `tests/faults/layout/test_needless_voters.py`.

## 641: nodes that keep taking themselves to have slept

In seed 5053 of `--deaths` a storm gives each machine another wrong clock. From then on most nodes stop being caught up every 8 s or so. They do that in the program from before the fixes of 373 and 402 too.

By reading, a node takes a site's time from whichever of its nodes answered last, and a late heartbeat makes it ask another. The median then jumps, which is also all that a frozen virtual machine sees of its sleep.
Smoothing the median would let such a machine obey a revoked key for longer, so it was not tried.

**Fix.** A node compares each reading with the last one of the same node. A jump of the median is left out if a site's reading has jumped and no node's has (`peers/src/clock/sleep.rs`).
To a frozen machine every node's clock has stepped, so it notices as before. A node's first reading counts as a step only while most clocks agree. It costs one reading in memory for each node. The test is the last scenario of `clock_steps.rs`.

## 644: saved timers that have missed a return

The fix of 406 caused it. Release 0.4 does not clear the saved timers of silences, so after a second upgrade most sites had missed the same return. Nor do voters whose disks are full. It cost a needless move.

| Option | Why not, or why |
|---|---|
| Save them only in format 9 | It would bring 406 back where a dead node holds up the switch, and would not help full disks |
| Tie a silence to something that its node publishes at each return | A node of 0.4 publishes nothing, and a full disk could not save it |
| **Drop them if the last run may not have kept them** | Chosen. The node's own gossiped record shows its last release, and a missing ballast shows that its disk was full |

**Cost.** A dead node is replaced later if most sites' voters go back to 0.4, or restart with full disks.
**Tests.** The scenarios of `saved_silences.rs`, and `tests/faults/layout/test_saved_silences.py`.

## Are the fixes of 373 and 402 safe together?

[402](bug-402-catching-up-beside-dead-nodes.md) adds a way to become caught up, and none to count as a grantor or to skip a handover. So the quorum of a lease still meets that of each change.
The scenarios of `blocks/second_failures.rs` try the three ways in which only a silent node may hold a revocation: a relay has spoken for its site, as before format 9; a voter has acknowledged what its disk never saved; a voter has died and its mate has taken over.
The first two fail without the comparison with the registers. The model `forgetful_grantors.rs` has both fixes. What it had to assume was [bug 722](bug-720-722-rights-that-outlast-their-end.md).
