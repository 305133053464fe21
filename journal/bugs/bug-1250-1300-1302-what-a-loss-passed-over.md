# Bugs 1250, 1300 and 1302: what an accepted loss passed over

`accept-loss` promises to keep whatever any disk can still read, and a move promises not to give up its old set before there are three copies. Moves broke both.

## 1302: a newcomer's copy

The heir gathered from a placement's holders, and a newcomer that [copies first](../decisions/copy-first.md) is none. It is now one more source. Its copy may be stale or partial, but so may an absent node's, and the same two facts cover both.
A mirror has no resolved watermark, so its gaps prove nothing. And the heir takes nothing that its own watermark proves dead. The model `heirs.rs` has the copy as a fourth disk, and fails without either.

**Gathering was not enough.** `accept-loss` first applies the operator's removals. That replaces the plan, and a newcomer that was no longer in it would erase its copy within half a second.
This was found by reading, and only a unit test needs the rule. In the scenario the newcomer is the rebalancer, and begins its own move first.

| Option | Verdict |
|---|---|
| Gather before the layout changes | The heir is not known until then. An ordinary `layout apply` would still erase the copy |
| Keep plans in a rescue | The same gap, and a special case |
| **A newcomer whose plan ends becomes a draining replica** | Chosen. A learner whose move is redirected does so already. It costs one more epoch when a change is taken back |

## 1300: a backup from before a bucket's move

Its entries lie under the old set's prefix, which the bucket's record no longer named. Only a bucket's first prefix can be told from its id.

| Option | Verdict |
|---|---|
| Take the backup's old record of the bucket | Gossip replaces it at the start. It would also drop whatever another disk has of the new set |
| Put a hash of the bucket's id and the time into each new prefix | No new format. But with 32 bits, 100,000 buckets and 1,000 stray sets, one loss in fifty would give a member another's objects |
| Move the bucket again after the loss | A DELETE could get 204 first, and the object appear afterwards |
| **The record lists the sets that it has left, and the heir forwards them before it counts** | Chosen. 17 bytes for each move, for the last 16 |

The hard part is to bring back nothing that was deleted after the move. The move's hold gives the test: the new shard's resolved watermark stays below the move's base until all copies are made, and every later tombstone is above it.
So an heir below the base has purged nothing of the set, and one above it has had every copy. The record keeps each base for that.

- **Tombstones are left out,** since the move erases its old set with them. They are forwarded only to hide an even earlier set.
- **A forwarded head can be older than the new set's archive,** whose versions reconciling would then take for deleted. It goes into the archive instead.
- **A forwarded entry is stamped below the true copy.** Under the copy's stamp, two different values would share one.

It adds three calls and four rules, and deletes none: gathering cannot rename, and underlaying needs a move that is under way. The old entries stay, with their claims on blocks (known issue 701).

**What is left** is known issue 1310. A restored node catches up at once in each partition that has two sound replicas, and drops the old set there. Nothing tells it that another partition will need those entries.

## 1250: a promotion's tombstone is no copy, and no deletion

A move asked only whether each replica had some entry under the name. For a key with versions it now asks whether each has the version, in the head or the archive, or whether a quorum says that it is deleted.
A replica that has once held a version [keeps it aside](bug-851-961-one-replicas-versions.md), so the two reads need not be of one moment. Keys that did not change during the move cost nothing more.

Having each replica pull from the others once more, as first proposed, would need a new call. It would also prove nothing about a promotion just after the pull.

**The random runs had a second way to the same loss:** `--versions --shards --loss`, seeds 118 and 139 of 916cc127. A move that is short of room erases each old entry that lies under a tombstone, and took a promotion's for a deletion.

An upload whose completion had begun was ended by a loss because only heads were underlaid beneath a swap's promise. Uploads now are too.

**Wrong guess:** that the scenarios of these two rules would still need them. Forwarding now saves the object too, if the survivor has missed the erasure. They run without it.
