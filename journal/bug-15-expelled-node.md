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

**What is left.** A node that can reach the thief and no node that knows of the expulsion cannot know better. It trusts him until it does, and what he does to data, keys, the layout or other nodes' standing
with its help stays. Only the nodes that he invites are put out again. No protocol can prevent that while two sites of three must be enough to serve. The records are not signed, so a changed program
needs a trust list, as before.

**Tests.** The scenarios of `expulsions.rs`, and `test_an_expelled_node_cannot_come_back_through_a_site_that_was_away` in `tests/faults/`.
`tests/faults/test_windows.py` shows what is left, and is expected to fail. There the thief and the node that was away are in two sites of three. With two of four his commands failed, but some of those keys were active afterwards all the same.
