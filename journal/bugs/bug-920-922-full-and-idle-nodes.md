# Bugs 920 to 922: nodes that could never get stand-ins

**Found by** a model, on real nodes. All cost failed requests or healing, and none lost data.

## 920: a full node whose `meta/` hung

**How it showed.** Of four sites of one node, one filled its disk, which then hung. It got no stand-ins and was never replaced. When another site went away, half of all reads failed.

**Cause.** A node finds a dead store by trying a change (`layout/hangs.rs`). It tries none on a full disk, which must not count as dead.

**Fix.** It also asks the store's watchdog and probe (`Store::is_dead`), which a lack of room never sets off. Trying changes on a full disk too would use up the room that is kept for deletions.

**Test.** `test_a_full_node_whose_disk_dies_gets_stand_ins`. The simulator has one disk for rows and blocks, so it never showed this.

## 921 and 922: a dead node that had no share

**How they showed.** After a power cut beside two such nodes in two sites, no key or bucket could be made, while `status` said that all was well (921).
Beside one such node, no other node's share followed its disks (922).

**Cause.** That of [890](bug-890-894-idle-nodes-and-leftovers.md). Rules excused a silent node once it had stand-ins, which a node without a place never gets.

**Fix.** `Layout::does_without` names both kinds, and these rules use it:

- A voter catches up without such nodes by reading the registers. The model `catching_up.rs` now leaves out two nodes in two sites.
- Announced sites have no register, so a quorum of voters must save them whenever the layout has such a node. Release 0.4 does not see to that, so a node without a place is left out only in format 9.
- A share changes beside such a node, unless that has capacity and so could be given places.

**Cost.** Beside a node without a place, a proposal of other sites or voters takes one more round trip.

**Tests.** Two each in `idle_nodes.rs` and `tests/faults/disks/test_idle_nodes.py`.
