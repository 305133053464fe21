# Leases on rights

## The problem

After [bug 13](../bugs/bug-13-returning-node.md) a node trusted its gossip map while some other site kept answering it, and a change of rights waited 4 s for a node that did not answer. The two sides
timed different things, which left three windows of a second or more in which a revoked key was obeyed:

- A node was cut off from its own site and from the changing one, but not from the rest. Nobody waited for it. That was known issue 13.
- Heartbeats got through, and the change took over 4 s.
- Sites that were cut off together noticed it a moment after the rest had stopped waiting.

In all three an answer counted although it said nothing of what the answering node knew.

## The options

Only the chosen one was built. The figures of the others are by reckoning.

| Option | Why not, or why |
|---|---|
| Pass a change on to single nodes | It closes the first window only, and only if the node that passes it on is the one that the other hears |
| Replicas refuse a gateway whose rights are old | No clock, so it would cover a frozen machine too. But every call grows, a revocation needs a quorum of every partition, and a request that reads no object is not covered |
| Leases from a quorum of the layout's voters | It also covers a split site. But 36 voters would answer every node, so their load grows with the cluster |
| One lease, from any other site | No more traffic, but two nodes that are cut off together keep each other going. `nor_do_two_that_have_leases_of_each_other` shows it |
| Notes at the grantors of who has missed what | A grantor that restarts, or has missed the change itself, has no note. So a lease compares contents |
| Compare only a digest, and pull if it differs | While rights keep changing it always differs, and the pulls outlast the lease. Without the list of changes, `nodes_keep_their_leases_while_rights_keep_changing_and_a_site_goes_away` fails at ten changes a second |
| **Leases of most sites, which list the grantor's latest changes** | Built |

## What was built

`cluster/src/gossip/leases.rs`, in format 8.

- A node judges by its map only while it holds leases of so many sites that with its own they are most. A lease lasts 3.5 s from when it was **asked for**, by the monotonic and the wall clock alike. It counts once the holder has each change
  that the grantor has taken since the last one. Only a node that is caught up grants.
- Without leases, each record is read from its register. A lapse needs no new catching up, so it ends with the next renewal.
- A change that has missed any node has a second step. Every node takes it, and then pushes it to those missed nodes that hold its lease, until they have it or 3.9 s have passed since the grant. Most sites must have done that.
  A node that has long been dead holds no lease, and costs no wait. A node that has just started assumes that everybody holds one.

## What it costs

By the code:

- Each node asks the nearest sites that make most, and one to spare, every 1.5 s. That is 1.3 small calls a second with three sites, and 4.7 with twelve, beside one heartbeat. Each change of rights adds its name to one reply from each.
- While any node is away or retired, a change of rights takes one more round trip, and a second copy of its record goes to every node.
- A node whose calls to most sites take over about 2 s pays a quorum read for each key and bucket. So does one that is not caught up, which used to keep the results of its lookups.

## What is assumed

- **A machine's kernel [counts the time](../bugs/bug-clock-step-slows-requests.md) for which it stands still.** A virtual machine that is frozen with its clocks goes on with the lease that it had, for up to 3.5 s of its own time. Nothing in it can tell that time has passed.
  The only cure is to ask others before each answer, which is the second option above.

Counting by sites also assumed that no cut goes through one. [Bug 373](../bugs/bug-373-leases-by-node.md) ended that, by the third option above.

**Tests.** The model `testing/proofs/src/leases.rs`, the scenarios of `leases.rs`, and `nor_does_a_node_that_its_own_site_cannot_reach_either`. Every random run keeps changing one right, and judges it at every node (`explore/rights.rs`).
