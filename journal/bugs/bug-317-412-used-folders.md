# Bugs 317 and 412: a cluster that was founded in a used folder merged with the old one

**Found** by a model that tried mishaps which operators of other stores have had, on real nodes of 0.4.0.

**How it showed.** An operator deleted what `init` objected to, and founded a new cluster. When a machine of the old one came in reach, the cluster with the lower version
of its layout erased its entries, and the other's keys worked in it. On a cloned machine, `init --join` made a second node with the first one's id, whose sound disk then counted as old.
A node that had lost only its key never showed its token.

**Cause.** `init` kept `node.key` and `peers`, and a node trusted every line of `peers`. Nodes never compared their clusters.

**The fix** has two parts.

- `init` always makes a new key. It moves the old one, the contacts, the trust list and the admin token into a folder of their own (`cobble/src/former.rs`).
- A contact that the store does not know is vetted before it is answered or believed (`cluster/src/membership/vetting.rs`). That covers folders which 0.4 made.
  It must name the same cluster. If both nodes have a layout, it must also hold one of this node's records of admissions. A node that has caught up forgets a contact that fails.

**What was rejected,** by reasoning and not by runs.

| Idea | Why not |
|---|---|
| Compare the cluster's number in every handshake | A node that 0.4 made anew, and that went back to its old cluster, has a wrong number, as have those it invited. They would be shut out at the upgrade |
| Only compare numbers | A founder whose `meta/` and `blocks/` are deleted keeps its number, and can found a second cluster. That erased entries on 0.4.0 too, and is now one of the tests. Nor does 0.4 tell its number |
| Trust a contact that knows one of this node's members | Two machines of the trial may both have been used again |
| Drop all contacts once there is a layout | An old backup needs them, if the nodes that its store knows have gone |

**Tests.** `tests/faults/restores/test_used_folders.py`. Its eight cases for this cause fail on 0.4.0. No model in `testing/proofs` covers the vetting.

**Cost.** One new call, which needs no switch of the format. A node with an empty disk pays one more round trip before it pulls gossip.
A node with a wrong number that loses its disk has to be given the right one, and says so.

**What remains.** The node in the used folder must itself run this release, or the other cluster must be in format 9. Contacts that run 0.4 cannot name their cluster.
A founder without a layout therefore waits until one of them is upgraded, also if it has merely lost its disk. An invited node still joins them, or no empty disk would refill early in an upgrade.
