# Bug 373: a revoked key worked where a cut went through a site

**Found by** a model, from the simulator's seeds 834041 and 834102 of `--locks --deaths`, and then on real nodes of 0.4.0.

**How it showed.** A cut put one of Porto's two nodes with Lyon and the other with Gent. `key revoke` succeeded on one side, and ten seconds later the key deleted objects on the other.
Where two partial cuts met, a node obeyed it for about a second.

**The cause.** The [proof of the leases](../decisions/leases.md) needs a site that has both given a lease and outlasted it. But a site counted through any one of its nodes, and a node counted its own site with no lease at all.
So two sets of most sites could have no node in common. The model had one node in each site, and assumed the rest away.

## The options

Only the chosen one was built. The others are judged by reasoning.

| Option | Why not, or why |
|---|---|
| Pass the second step on to the sites that the change has missed | It does nothing for a clean cut through a site |
| A lease counts only if every node of its site stands behind it | With a dead node in most sites, which is an ordinary day, every request would pay a trip |
| Leases from the replicas of each record's register | No change would fail that has its quorum. But a node would need the word of two thirds of all nodes |
| A majority of all of a site's nodes | Six calls for each site instead of two, and dead nodes would count until an operator removes them |
| **A majority of each site's voters** | Built. A site has one or three, a dead one is replaced when it gets stand-ins, and layouts need such a quorum already |

## The fix

The layout's voters are the **grantors**. A node needs leases from most grantors of most sites, its own included. A change needs the same quorum, and a relay's reply now names the nodes that have outlasted their leases.
That also deleted the special rule for a node that has just returned.

Grantors change with the layout, so the model `grantors.rs` was written first. It shows that announcing new ones, as for new sites, is not enough: a quorum of them can lack an earlier change.
So the proposer pulls from a quorum of the old ones, and a quorum of the new ones pulls from it. A change that comes later learns of the new ones from the old ones' replies.

A grantor waits up to a second for its disk to save a change. One that comes back with another disk gives no lease until it holds those of a quorum of the others, has the records of them all, or has got its vote back.

The replies and the handover need format 9. Until the switch, a relay still speaks for its whole site.

## What it costs

By the code, unless a run is named:

- Where sites have three nodes or more, a node asks two grantors in each instead of one node. With twelve sites that is about 10 small calls a second instead of 4.7. No request waits for them.
- A site no longer counts while its only voter, or two of its three, are down. If too few sites are left, changes of keys and buckets fail, and each request reads its key and bucket by quorum.
  With three sites of two nodes, a site away and the wrong node dead are enough, until that node has stand-ins. That cannot be helped: the others see just what the smaller side of a cut through that site sees. `status` counts in the same way.
  On real nodes in that state 12 of 96 objects could be read, against 53 with 0.4, in one run each. [Bug 640](bug-640-votes-follow-failures.md) narrowed that to failures that come at once.
- A layout with new voters takes a few round trips more, and leaves 1.3 kB in the gossip map.

## Tests

The models `leases.rs` and `grantors.rs`, the scenarios of `grantors.rs`, and `tests/faults/rights/test_partial_cuts.py`.
The two seeds pass, but show nothing any more: other changes had drawn their runs anew, and they passed before this fix too.
