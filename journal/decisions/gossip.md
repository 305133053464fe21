# What one member's buckets cost every node

Every node keeps every bucket's record, so that a request pays no trip for it. Three things followed that we had not
thought through. `tests/faults/clients/test_gossip.py` reproduces the first two.

1. A reply held whole leaves of the hash tree, and a member chooses bucket names, and so the leaf. Fifty buckets with large
   documents made one leaf larger than a message. No pull got past it: a returning site accepted a revoked key for good, an
   emptied node never found its cluster, and `doctor` saw nothing.
2. One key could make 1,000 buckets with five documents of 20 KiB each: 200 MiB on every node.
3. A deleted bucket stayed on every node for ever, so making and deleting buckets had no bound at all.

## Replies

| Option | Why not, or why |
|---|---|
| Salt the hash | Leaves still grow with the cluster, and nothing bounds them |
| Pages that may end within a leaf | Bounded. But one change in a crowded leaf sends the whole leaf, and a pull that is cut short starts it again |
| **Pages, and the request names what its sender has** | 8 bytes for each record of a leaf that differs. Whatever arrives is progress |

A request names at most 4,096 records, and a reply ends at 256 KiB. With 140,000 records of 120 bytes (40,000 keys and
100,000 buckets), a node that has nothing fetches 19.4 MB, and one that missed a hundredth of them 525 kB. The unit
tests in `bulletin/map.rs` count both.

A node notes when a site first shows another digest, and forgets it when a pull ends or brings news. After a minute
`doctor` names it.

## A budget for each member

| Option | Why not, or why |
|---|---|
| Gossip only a hash of the documents, and fetch them when needed | A trip on a member's first request through each node. And a stranger who walks over 1,000 such buckets defeats the cache, and makes each request cost a quorum read of 100 kB |
| Add up the owner's buckets in the local copy | Free, but 120 nodes each admit a whole budget at once |
| One register for each owner | Exact, but all of an owner's creations then contend in Paxos |
| **Write a holding, then add up the owner's holdings** | The entries that list an owner's buckets were there already. Exact, with no lock, for one more trip |

The budget is 1 MiB. A holding never shrinks while its bucket lives: we found no simple way to lower it that a change
running beside it could not undercut. So a member who removes a document gets that room back only in the same bucket.

Each change also sends the whole record to every site, so a tiny request could cost 1 MB of uplink. A node now takes 16 kB of
changed records a second from one member. That is for each node, so a member who uses all of them gets 120 times as much.

Registers whose names start with `stored/` gossip only their version. They are for values that are large and many.

## Forgetting deleted buckets

The entries' way, floors that all replicas agree on, would need all 120 nodes, and one is always away. A grace period alone
brings a bucket back from a site that was away for longer. But gossip is only a cache, and the register never forgets. So a node
drops tombstones after one to two hours, and remembers the highest version that it has dropped. A record at or below that, for a name
that it lacks, it reads from the register instead of believing its peer, and if the name is deleted it tells the peer. No clock
decides an answer: a wrong one only causes more reads.

Our first thought was to doubt every record older than the grace period. A new node would then have read 100,000 registers.
So a node drops nothing, and doubts nothing, until it has finished one pull.

A deleted bucket counts against its owner's budget for as long as its tombstone lasts, which bounds the churn.

What stays: the register, and a seal in each shard, on three disks. That is some 18 small entries for each deleted bucket, and
one member can make 2,000 of those an hour. A deleted bucket used to be searched for leftovers daily for a week. Now it is
every 20 minutes while its tombstone lasts.
