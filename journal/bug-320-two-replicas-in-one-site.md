# Bug 320: two replicas in one site acknowledged writes alone

**Found** by a model that changed a node's `zone` on 0.4.0, as after carrying its machine to another site, and did not apply the layout.

**How it showed.** With that site cut off, half of the uploads there got 200, with both copies in one house.

**Cause.** A quorum counts nodes, and trusts the layout for their sites.

**The fix.** A round that saves something also waits until its votes are not all of one site, by the nodes' own gossiped records (`Votes::would_save`). That holds for plain, fast and conditional
writes, for write-backs, and for placing and adopting blocks. What a quorum is stays as it was, since nodes must agree on that, and gossip reaches them at different times.
A round that waits for more votes is one that the models already allow, so they are unchanged.

**Tests.** `two_replicas_that_say_they_are_in_one_site_save_no_block_and_no_entry_alone` needs the rule `write_leaves_its_site`, once for blocks and once for entries.
`tests/faults/test_carried_machines.py` shows it on real nodes.

**Cost.** Every round looks up its voters' sites, under a read lock. Until the layout is applied, partitions with two replicas in one site take no writes while their third is away.

**What remains.** A gateway knows of the move only once gossip has brought the node's new record.
