# Suspending, deleting by force, and who did it

## The problem

Operators keep members' files in their own homes, and had no say over them. A revoked member's website went on serving. An operator could grant
himself a bucket, but a policy that denied deletes to everybody stopped him too. And among twelve operators nobody could tell who had done what.

## Where a suspension lives

| | A register of its own | A field of the bucket's record |
|---|---|---|
| Cost to a request | one more lookup in the gossip map | none |
| A node with an empty disk, which reads the bucket by quorum | serves it until gossip has brought the other register, unless it pays a second trip | knows at once |
| A pull of gossip that has come half way | the same hole | none |
| Format | nothing old changes | needs the record's second form |

We planned the first, to keep out of the way of other changes to the record, and dropped it on thinking of the empty disk. `test_a_node_that_was_away_or_emptied_refuses_too` asks such a node from its
first moment. The check lies in the two functions from which every request gets its bucket, so it comes before the policy, and covers websites, forms, preflights and the source of a copy.

An account's suspension is in the account's record. Copying it to each bucket would be up to 1,000 changes that can stop half way. So a request by anybody but the owner looks up
the owner, in memory. A node that has not heard of the owner asks a quorum, and does not guess.

**Gossip alone was not enough.** The command waits for every site that answers, but a node that had been away served the bucket until its first pull. Asking the register would cost every GET a trip.
Instead a suspension [seals](seals.md) the shards, as an attempt to delete does. Every reply carries the seal anyway, so a gateway learns of it from the very read that it was about to answer.
A write through such a gateway has landed by the time that it learns, and is acknowledged: a 403 would say that it had not. An account's suspension is only as prompt as gossip, like a revoked key.

**A revoked member** is an account with no working key. Its buckets are closed to the public, but not to members with grants. Release 0.2 told operators to replace a lost key by granting
its buckets to a new one with `--owner`. Those sites must outlive the upgrade, so such a grantee counts as the owner.

## Deleting by force

| Option | Why not |
|---|---|
| Mark the bucket deleted, and let housekeeping clear it | Only the tombstone knows the shards. It leaves gossip in two hours, and a new bucket of that name replaces it at once. A million objects take hours |
| The command lists and deletes, as a client would | It stops when the operator's laptop closes |
| An order in a register; close, empty, then delete as an owner would | chosen |

The last step is [the ordinary deletion](seals.md), so its promise holds: no write is acknowledged into a deleted bucket. A late write only makes the worker empty the bucket again.
Emptying is the eraser that moves use, so it takes every kind of entry that a bucket has, and works on frozen shards. The simulator deletes at each stage of a move, with late writers.
The name stays taken until the end, which also keeps the member from putting the same site up again meanwhile.

## The audit log

Gossip would put the whole log on every node, and a log on each node would go with that node. So it is ordinary entries in one partition, numbered, with the oldest removed by whoever adds one.

A suspension or deletion is logged **before** it is done, and its outcome is added afterwards. So a crash leaves "unknown", and never an act with no record. The price is that the act needs a second partition's quorum,
and about five more trips. Expelling a node or changing the layout must work when the store does not, so those are logged afterwards, if they can be. Making keys, setting quotas and rotating are not logged: one
script over 40,000 accounts would push everything else out.

"Who" is the name that the client gives, and the node whose token it used. Every operator has root on a node that may write anything, so accounts for operators would prove no more.
