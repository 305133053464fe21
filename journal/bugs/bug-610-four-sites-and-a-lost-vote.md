# Bug 610: with four sites, a dead one and a new disk froze the layout until somebody acted

**Found by** a model, with the simulator's random runs that begin with a dead node (`--absence`, seeds 12 and 50).

**How it showed.** One of four sites was dead and had stand-ins. Another site's voter got an empty disk, and refilled. The dead site was then never replaced, and a second empty disk did not refill.
After that, not even the dead node's return helped. `doctor` named the lost votes, and only `accept-loss` gave them back.

**Cause.** Giving a vote back took three sites of four, as in [401](bug-401-lost-votes.md).

**Fix.** Half of an even number of sites share a voter with every quorum, so their promises and acceptances are all that Paxos needs. What must not happen is that both halves decide.
So only a voter that has lost its vote may propose with half of the sites, and only if it would have made them a quorum (`Voters::suffice_for_rebirth`). Its own answer still counts for nothing.

For both halves to succeed, each proposer must have voted in the other's ballot before it lost its disk, and have lost its disk before it began its own. That is a circle in time.
It assumes, as the rest of the protocol does, that a life which has ended does not come back.

**Tests.** `only_one_half_of_four_sites_can_give_a_vote_back` in the model `agreement.rs`, `with_four_sites_a_dead_one_is_replaced_although_another_has_had_a_new_disk`, and `tests/faults/layout/test_lost_votes.py`.

**Cost.** None for requests. If half of the sites have lost all three of their voters, `doctor` still asks for `accept-loss`.
