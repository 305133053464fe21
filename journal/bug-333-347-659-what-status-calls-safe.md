# Bugs 333, 347 and 659: `status` spared sites and nodes that were needed

**Found by** models, on real nodes.

| How it showed | Cause | Fix |
|---|---|---|
| One data disk of many was dead. Without a spare site, up to 26 of 80 versioned writes got 503 (333) | The verdict assumed that a block can go to any of 16 partitions. An archived version's blocks cannot | A replica that lacks blocks and takes none does not count for that partition |
| Two other sites exchanged no full packets. Without the third, no upload ended (333) | A survey tried only the paths of the node that made it | One node of each site tries its own (`cluster/src/paths.rs`). The assessment is repeated as each hampered site sees the cluster |
| After a crash amid an `apply`, a site that had never joined counted for ever, and CreateBucket failed without a spare site (333) | The verdict counted the layout's sites, and requests the announced ones too. An `apply` with nothing to change made no version | Both use `counted_sites`. Such an `apply` makes a version while an announcement is open |
| Removed nodes were safe to stop, and all reads failed without them (347) | They were the only relays | They are needed while they can relay for a pair of sites for which no node of the layout can |
| A removed node was off with the only copy of 180 objects, and nothing named it (659) | Its row was dropped as soon as it was down | It is listed while it is a holder, unless the verdict is "safe". `doctor` names it once data is at risk or out of reach |

A lost quorum also hid blocks at risk from the headline. It now says both. Hung and read-only disks, and a dead one under btrfs, are noticed since [the probe writes](bug-347-433-436-564-hung-disks.md).

**What we did not do.**
- Dropping the announcement is unsafe, since its layout may have been chosen. The vote on the next version finds that out.
- Keeping only the relay in use would let two removed relays be called spare in turn.
- Warning of every removed node that is off would raise an alarm for each dead node that was replaced.

**Tests.** `tests/faults/test_spare_sites.py`, `test_absent_leavers.py`, the simulator's `blocks/safety.rs`, and unit tests beside the code.

**Cost.** One more call to each site in a survey. While surveys go on, each site sends each other one echo in 30 s: by arithmetic 12 kB/s among 12 sites. So a path that has just turned narrow shows up to 30 s late.
Only one pair of nodes is tried for two other sites, and a node of 0.4 tries none. A full node that lacks blocks now makes its partners needed, however few partitions it has.

**What stays open.** A second model showed three remainders on real nodes, and no fix was tried. A site that gives no paths counts as needing no relay (347, `test_removed_relays.py`). Only one pair of nodes is tried between two sites (333, `test_spare_sites_beside_narrow_paths.py`).
The third was that claims waited for their bytes, which [is mended](bug-63-versions-waited-for-their-bytes.md).
