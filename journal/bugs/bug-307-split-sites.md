# Bugs 307 and 820: one node spoke for its site's stamp clocks

**Found by** models: 307 in the simulator, and 820 by reading while that was mended.

## How it showed

The [stamp clock](../decisions/stamp-clock.md) jumped ahead, and some nodes missed that. A write failed, and lay on one replica. A later write through such a node got a smaller stamp, was acknowledged, and was then undone.

| Bug | Who had missed the jump | Why nothing stopped it |
|---|---|---|
| 307 | One node in each site | They gave each other leases, as most sites |
| 307 | Two of the key's replicas | Their mates had witnessed the stamp in their place |
| 820 | Three of five sites, of one node each. A restart in the other two made the jump | Those two were the key's quorum, and witnessed the stamp. The later gateway's lease came from the three |

## The cause

The proof needs a node that has both witnessed the failed stamp and been heard by the later gateway. Two sets of most sites have only a site in common. Most sites and a key's quorum need not even have that.

## The options

Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| Leases from a quorum of the voters, as for rights | A side without that quorum could write nothing, where it has its keys' replicas. And a gateway without a lease still asks replicas that may have missed the jump |
| Each vote carries the replica's clock, and a gateway that is behind gives 503 | Every small write grows, and a reply's delay hides as large a lag. The refused write may also be read, and then undone |
| Heartbeats to every replica | They grow with the cluster |
| **A heartbeat's reply names the mates for which it speaks** | Chosen. Each node calls its mates in turn anyway |

## The fix

A stamp's cover, a gateway's lease and an error's hold now each need **a quorum of the key's replicas, node by node**, besides most sites. Two such quorums share a node.
A reply names a mate only if that was heard within a **round**, and was then within a quarter of a second of the speaker (`peers/src/clock/stamps/nodes.rs`). The hold after a jump includes the round, since a lease may rest on a word that old.

The reply is a new call of format 9. Until the switch a node speaks for its site, as in 0.4.

## What it costs

By the code. Nothing was measured.

- A heartbeat's reply between sites has about 25 bytes more, and a bit for each node of the site. No other message has grown, and there are no more of them.
- A round is half a second for each node of the largest site, and one more. For that much longer, writes take extra trips after a jump or a start, errors are held after a jump, and a first PutBucketVersioning waits if a replica is away.
- A gateway that has no word of two of a key's replicas asks them first, although it hears most sites.

## What stays open (known issue 307)

**A witness that restarts.** It gets its clock back from most sites, and passes its reservation only if it cannot. If it has changed sides meanwhile, and hears only nodes that have missed the jump, it forgets the jump.
The model and `nor_when_a_replica_restarts_among_nodes_that_have_missed_it` show that. Likewise, a key's new replicas know of a jump only by most sites. No test shows that case.

| Option | Why it was not built |
|---|---|
| Pass the reservation unless every node answers | Beside one dead node, each restart would add five minutes to the stamps' lead. An upgrade of 120 nodes would add hours, in which requests that were held up get 503 |
| Do so only if a jump has not been seen to reach every node | That must be on disk before the node witnesses the jump. It needs a new record, and a bound that tells a jump from drift |

## Tests

The model `split_sites.rs`, and in `stamp_clock.rs` the four scenarios from `nor_when_only_half_of_each_sites_nodes_have_heard_of_it` on. Each fails without its rule.
