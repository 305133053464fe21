# An expelled node got back in through a node that was away

**How it showed.** A stolen node was expelled while another site was off. The thief then invited a node of his own. The absent site came back, pulled that node's record from the stolen one, and
spread it. Everybody trusted the new node for good, and gave it every key.

**The cause.** A node's record was believed whoever had admitted it. And a node that returned listened to whoever answered first.

**The fix.**

- An expulsion carries a **roll** of the nodes that belonged at the time (`cluster/src/gossip/expulsions.rs`). Any other node is trusted only if the records of who admitted whom lead from it to the roll, and
  not to the expelled node. One whose admission has yet to arrive is a stranger meanwhile. This needs no clock, and holds however long an absent site has talked to the thief. Each such
  expulsion is then recorded by itself, so that release 0.2 heeds it, and it stays if the stolen node is taken back. An expulsion by release 0.2 has no roll, and dates decide.
- After a start or an absence, a node asks every site for its expulsions before it takes gossip or answers another node's calls (`gossip/screening.rs`). If sites accuse each other, it believes the
  greater number, or else the earlier expulsion. So a nearer thief can neither use it for a quorum, nor expel honest nodes through it.
- A pull of more than one page fetches the expulsions first.

**What it costs.** A node that returns answers as a replica one round trip later, or 1.5 s later while some site is away. While no other site answers at all, calls within the site wait 3 s. An expulsion's
name grows by 12 bytes for each node. There is one new call, which release 0.2 can do without. These figures are the code's limits, and not measured.

## Most sites, on one side only

**How it showed.** Four sites were cut in halves, and one half expelled a node of the other. It then had two sites of three, and acknowledged revocations. The other half still counted four, stayed caught up, and obeyed the keys.
The same could happen while sites joined. An AI tester also found that a named pair, if it was half of the sites, took all changes of rights with it. And a thief could make keys with a single node that had missed his expulsion.

**The fix.**

- **Most sites** are more than half, or just half with the first site by name that is in no named pair (`model/src/layout/sites.rs`). A node is caught up only while it hears most. An expelled site counts
  as silent until it has left the layout, so both sides count the same sites. A change of rights needs most, or else every site that is not expelled.
- Other sites are announced to every node before they are proposed, like a change of rights. A node that has no later layout needs most of both (`cluster/src/gossip/most_sites.rs`).
- A node that is not caught up gives no right until every node of most sites has answered it. It checks that before it changes the register. An operator's revocation does not wait for this.

**What it costs.** If half of the sites are away and have the one that breaks the tie, the rest judge each key and bucket by its quorum, and cannot change rights. The same holds while a thief's sites are half of the
layout. A change of layout that adds or removes a site takes a round trip more, and up to 5 s if a node has just fallen silent. If it then fails, its sites count until the next version. A node that is not caught up calls every
node of the layout before a change of rights.

## What is assumed

A node that can reach the thief and no node that knows of the expulsion cannot know better. It trusts him until it does, and what he does to data, the layout or other nodes' standing with its help stays. Only the nodes
that he invites are put out again. If whole sites have missed the expulsion, and with his are most, he can also make keys. They see just what they would if the other sites were merely away, so no rule of theirs
can tell. `expel` could only refuse to work without most sites, which would keep nobody out. The records are not signed, so a changed program needs a trust list, as before.
Keys and admissions that an operator signs would limit the harm, but [no command may need such a key](bug-71-thiefs-move.md#why-the-move-cannot-be-prevented).

**What was tried for 0.5.** In a prototype, a node gave no right until every site that is not expelled had answered it since its return. Each row is one run on real nodes, which asks for a key in each of 12 accounts.

| | Keys made without that rule | With it |
|---|---|---|
| Four sites. Two have expelled the thief, and are away when he and the fourth start | 9 | 0 |
| Three sites and no thief. One is away, and a node restarts | 12 | 0 |

It stops the thief just as it stops everybody after any reboot with a site away, which must keep working. So it was not kept. Signed records were not built: his node's signature is good wherever the expulsion is unknown.
This stays a [known issue](../../docs/known-issues.md).

**Tests.** The scenarios of `expulsions.rs` and `most_sites.rs`, of which the last shows that a rotation ends the keys which he makes in this way. In `tests/faults/`: `test_an_expelled_node_cannot_come_back_through_a_site_that_was_away`,
`test_half_of_the_sites_that_are_cut_off_with_a_stolen_node_obey_no_revoked_key` and `test_a_thief_makes_no_key_through_a_node_that_missed_his_expulsion`.
