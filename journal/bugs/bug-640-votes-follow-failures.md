# Bug 640: a site away and a dead voter

**Found by** a model, by reading the fix of [373](bug-373-leases-by-node.md).

**How it showed.** With three sites of two nodes, that left one voter of three. No lease was given, no change of rights was acknowledged, and no stand-ins could be agreed.
On real nodes 12 of 96 objects could be read, against 53 with 0.4.

## What is impossible

Call the sites A, B and C. With B away and `a1` dead, `a2` and C are left. With C away and `a2` dead, `a1` and B are left. These are also the two sides of one cut, and neither can tell which case it is in.
If one side obeys a key without the other, the other must not acknowledge its revocation. And only one side may decide a layout.

The twelve ways to lose a site and a node form six such pairs. So no rule keeps everything working in more than six, and one voter in each site already does. `testing/proofs/src/votes.rs` counts them.
The proof needs both failures to come before the cluster has reacted to either.

## The options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Both sides get leases | All reads would be served. But with a site away and any node dead, no revocation would be acknowledged, where half of those cases allow it now |
| Leases from the replicas of each register | Each side could revoke half of the keys, and would refuse the other half's requests. Reads would be as poor as before, in all twelve cases |
| A voter's mate takes over by itself | It cannot tell a dead voter from a cut, which is bug 373 |
| **Appoint voters anew after the first failure** | Chosen. A site is away for days, and a machine seldom dies in the same minute |

## The fix

Each site has two votes. While a site is away, every site of two nodes gives one to each, and of two halves the one without the absent site wins. So any three of the four remaining nodes are a quorum.
Any two whole sites still are, so nothing needs to change when the site returns.

Half a minute after a voter falls silent, the others work out how many further failures would cost the quorum. If newly appointed voters would survive more, and a quorum also misses that voter, they decide a version in which nothing moves.
That also moves a dead voter's votes to its mate, a quarter of an hour before it has stand-ins. It uses the handover of bug 373, and needs format 9.

A short cut between the last two sites would still have ended all leases, since no node could catch up again. But leases need only that a grantor has what it acknowledged.
So one that was only cut off goes on giving them. The model is `forgetful_grantors.rs`.

On real nodes, with a site away and then one or the other node of a second site dead, 53 and 43 of 96 objects could be read, in one run each. About half have a quorum.

## What it costs

A version of the layout, and 1.3 kB in the gossip map, when a site or voter of a small cluster fails. A node then asks two grantors in a site in place of one. No request waits for either.
Nothing changes where the voters that answer can spare any site and any node.
While a site is away, a change of layout that pairs the voters needs gossip for its handover. With all gossip lost it is refused, and succeeds once gossip is back.
`a_version_that_only_its_proposer_knows_of_is_not_made_again` allows that refusal.

## A pause or a restart among the rest

A model found that a pause of 8 s, or a cut and then a restart, still ended the leases of the three that were left. That grantor had to catch up first, and no node was caught up.

Since [722](bug-720-722-rights-that-outlast-their-end.md) a grantor's disk has all that it has confirmed. Any other change has reached every node, so another grantor's lease brings it.
So a grantor that has failed to catch up, whose disk is not in doubt, and which has got such a lease, gives leases again. It first pulls from all in reach, so a snapshot that nothing reveals is outvoted by any node that remembers.
It costs no message. The model is `forgetful_grantors.rs`, and the tests are `so_they_do_after_one_of_them_was_paused_or_has_restarted_and_it_obeys_no_revoked_key` and `test_moved_votes.py`.

## Still open

After such a pause or cut no node is caught up, so none gives a right or makes a bucket until the dead node has stand-ins. That rule guards against a missed expulsion, which a lease does not rule out, so it was left.
`test_moved_votes.py` shows it.

Failures within about a minute of each other, or before the switch to format 9. `some_keys_can_be_revoked_if_a_voter_dies_while_another_of_three_sites_is_away` shows the first.
And if all remaining nodes restart while some partitions lack a quorum, none can [catch up](bug-402-catching-up-beside-dead-nodes.md), as with 0.4.

**Tests.** The scenarios of `reappointing.rs`, and `tests/faults/layout/test_votes.py`. The model `leases.rs` now uses the product's quorums, with pairs and with five sites too.
