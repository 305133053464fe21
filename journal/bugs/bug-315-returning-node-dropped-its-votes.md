# Bug 315: a returning node dropped writes for which it had voted

**Found by** a model, in reading the code, and then on real nodes of 0.4.0.

**How it showed.** A node had had stand-ins, and was catching up over a thin line. A new version of the layout, an operator's or the cluster's own, gave it its places back.
Uploads got 200 with its vote while another site was cut off. Once that site was back and a third was away, up to 148 of 590 got 404.

**Cause.** Two mirrors of one partition ran at once: the join's, and a further pass of catching up. The join's ended first, and the node voted. The other had tested that the node
does not vote only as it began. Seconds later it dropped all that was newer than its snapshot.

**Fix.** Every transaction of a mirror tests it (`Terms::check_for`), both those that drop and those that put an older entry over a newer. And catching up covers only
placements in which the node is absent. A join runs under no such placement, and a pull ends with its placement, so two mirrors cannot overlap.

**The judge.** The simulator saw a dropped write only if a site failed before repair had copied it again. `testing/sim/src/custody.rs` now watches the disks in every scenario and random run.
No node may drop a version that a quorum has held if that leaves a quorum without it, nor free the last copy of a block that such a version refers to.
Its first form failed two of 859 scenarios, both for what a refilling node held or dropped while it had no vote. So it leaves out a node whose disk a scenario has changed, for as long as that node does not count or is damaged.

**The other places that drop entries.**

| Place | Its proof | Tested in the transaction |
|---|---|---|
| A learner that starts from nothing | The placement, and that it has not entered | Yes |
| What a join's source has purged | The placement and both incarnations | Yes |
| Untrusted entries in a damaged range | The same, and that the range is still open | Yes |
| Tombstones | The cleared watermark | Yes |
| A partition that the node has left | Its layout | Yes. The layout may be days old, but harm takes two dead disks |

**Tests.** `a_node_that_gets_its_places_back_while_it_catches_up_keeps_the_writes_for_which_it_votes` fails without the two rules.
The first two of `tests/faults/layout/test_returns.py` are the cases that showed it, by chance.
The first could no longer be staged in 0.5.0, and the test was at fault. It cut off a site and then waited for a dead node to be replaced. A later rule, `hung_site_is_a_fault`, replaces nobody while one site is away and another has stand-ins.
It also took any new layout for the replacement, though the returning node takes some partitions back early. The cut now follows the replacement's line in the log, and the backlog that keeps the node catching up is deleted only then.

**Cost.** None.
