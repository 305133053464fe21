# Bug 320: two replicas in one site acknowledged writes alone

**Found** by a model that changed a node's `zone` on 0.4.0, as after carrying its machine to another site, and did not apply the layout.

**How it showed.** With that site cut off, half of the uploads there got 200, with both copies in one house.

**Cause.** A quorum counts nodes, and trusts the layout for their sites.

**The fix.** A round that saves something also waits until its votes are not all of one site, by the nodes' own gossiped records (`Votes::would_save`). That holds for plain, fast and conditional
writes, for write-backs, and for placing and adopting blocks. What a quorum is stays as it was, since nodes must agree on that, and gossip reaches them at different times.
A round that waits for more votes is one that the models already allow, so they are unchanged.

**Tests.** `two_replicas_that_say_they_are_in_one_site_save_no_block_and_no_entry_alone` needs the rule `write_leaves_its_site`, once for blocks and once for entries.
`tests/faults/layout/test_carried_machines.py` shows it on real nodes.

**Cost.** Every round looks up its voters' sites, under a read lock. Until the layout is applied, partitions with two replicas in one site take no writes while their third is away.

## Before gossip has told the gateway

The carried node knows at once that it is not where the layout has it. So it now names its site in each vote, by a digest after the incarnations (`State::admit`), and the gateway goes by that.
It does the same where the layout has another voter in its site, which covers the move that follows. Release 0.4 reads incarnations by their index, and passes over it.

| Rejected, on paper | Why |
|---|---|
| The node pushes its record to each caller before it votes | A round under way has looked the sites up already, and votes on blocks are relayed |
| It does not count until all have heard | The gateway that matters is the one that it cannot reach |
| It refuses writes where it shares a site | Its vote still saves them beside the third's |

**Cost.** Each vote compares three ids with those of its site's nodes, and is up to five bytes longer in those two cases.

**Tests.** `nor_do_they_before_gossip_has_told_the_gateway`, and `test_nor_before_the_gateway_has_heard_of_the_move`.
