# Bug 723: a site with stand-ins kept its votes

**Found by** a model, on real nodes.

**How it showed.** Of four sites of one node, one was dead and had stand-ins, and another went away. If either was the first by name, no key or bucket could be changed.

**Cause.** An absent node stayed a voter if its site had no other, and its site counted toward most sites. So two of four were left, without the one that breaks a tie.

**Fix.** In format 9, a site whose nodes are all absent gets no voters if three other sites are left. It then does not count for changes of rights (`Sites::present_in`).
Both are announced and handed over as when a site is removed. Moving only the tie-break would still have left one site that is needed. The clocks go on counting every site, since they have no handover.

**Cost.** A site that returns has no votes until it has all its places back.

**Tests.** `any_site_can_go_away_once_others_stand_in_for_a_fourth_and_again_once_that_is_back`, and `tests/faults/layout/test_votes.py`.
