# Bugs 640 to 644: leases by node beside absent nodes

**Found by** models: 640 by reading, 641 by the simulator, and the others on real nodes. 643 is mended, and 642 now ends by itself within minutes. The fix of [373](bug-373-leases-by-node.md) caused those two and 640.

## 642 and 643: voters that were needed for good

**How they showed.** With one site away, every change of a key or bucket got 503. In 642 a `layout apply` had failed earlier, and its new machine had been put away. In 643 two of a site's three nodes had got stand-ins under 0.4.

**Cause.** Only a new version of the layout appoints voters, or ends the announcement of proposed ones, and nothing made one.

| Option | Why not, or why |
|---|---|
| The proposer withdraws its announcement | It may have died. And a proposal that has failed may still be decided by the next proposer |
| Absent nodes do not count as grantors | Nodes with different layouts would count different quorums, with no handover |
| **A version in which nothing moves** | Chosen. It takes the path of every other version, so the protocol stays as it is |

**Fix.** A voter proposes one when an absent node is a voter and its site has another node, or when an announcement has stood for five minutes (`cluster/src/layout/reappoint.rs`).

**What failed.** No voters are announced while the old ones lack a quorum of grantors, which was meant to spare those minutes. But one half of four sites is such a quorum, though it can decide no layout, so the first case still fails on real nodes.
The check should count as `Voters::is_quorum` does. Its scenario passed by the same tie-break, and was deleted, so the check has no test.

**Still open.** After a proposal that has failed, its voters are still needed for up to seven minutes, and `status` does not count them.

**Tests.** The last scenario of `grantors.rs`, `so_it_does_soon_after_an_upgrade_that_found_them_dead`, and `tests/faults/test_needless_voters.py`.

## 640: a site away and a dead voter

Open. With three sites of two nodes, that leaves one voter of three. No lease is given, no change of rights is acknowledged, and no stand-ins can be agreed. Before the fix of 373, the keys that had a quorum could be changed.

The three nodes that are left see just what the smaller side of a cut through a site sees, while the other side revokes keys. Only leases from the replicas of each register would let both go on, and 373 says why they were not chosen.
`some_keys_can_be_revoked_if_a_voter_dies_while_another_of_three_sites_is_away` shows it, and that it ends by itself once the site has been back and the node has stand-ins.

## 641: nodes that keep taking themselves to have slept

Open. In seed 5053 of `--deaths` a storm gives each machine another wrong clock. From then on most nodes stop being caught up every 8 s or so. They do that in the program from before the fixes of 373 and 402 too.

By reading, a node takes a site's time from whichever of its nodes answered last, and a late heartbeat makes it ask another. The median then jumps, which is also all that a frozen virtual machine sees of its sleep.
Smoothing the median would let such a machine obey a revoked key for longer, so it was not tried. The test is the last scenario of `clock_steps.rs`.

## 644: saved timers that have missed a return

Open, and caused by the fix of 406. Release 0.4 does not clear the saved timers of silences, so after a second upgrade most sites have missed the same return. Nor do voters whose disks are full. It costs a needless move.
Saving them only in format 9 would bring 406 back where a dead node holds up the switch. It would not help full disks either. Tying a silence to something that its node publishes at each return should, and was not built. The tests are in `tests/faults/test_saved_silences.py`.

## Are the fixes of 373 and 402 safe together?

[402](bug-402-catching-up-beside-dead-nodes.md) adds a way to become caught up, and none to count as a grantor or to skip a handover. So the quorum of a lease still meets that of each change.
The scenarios of `blocks/second_failures.rs` try the three ways in which only a silent node may hold a revocation: a relay has spoken for its site, as before format 9; a voter has acknowledged what its disk never saved; a voter has died and its mate has taken over.
The first two fail without the comparison with the registers. No model has both fixes in it.
