# Versioning for a new bucket while a site is away

**The problem** is part of known issue 67. The first PutBucketVersioning [fences](versions.md) all three replicas of each shard, since a failed plain write on one of them could later replace a key's whole history.
Sixteen shards touch most sites, and some site is away most weeks. So tools that make a bucket and turn versioning on, as Terraform and backup programs do, often failed.

| Option | Verdict |
|---|---|
| **Make the bucket with versioning on** | Built, as the header `x-cobble-versioning`. No gateway can know the bucket without knowing that, so there is nothing to fence. But ordinary tools do not send it |
| Fence two replicas, and stamp versions above all that a gateway without a lease can send | It rests on time: a gateway that freezes between reading the record and taking its stamp defeats it. And a failed DELETE on the third could still destroy an object after versioning was acknowledged |
| Delete the empty bucket and make it again, in one change of its register | A new id. A change of the policy at the same moment, as Terraform makes, would get 404, and a rival DeleteBucket would be told that it had succeeded |
| **Keep the id, and drop the first set of shards** | Built, as the fresh start |

A fresh start is an attempt at deletion whose last step gives the bucket a new prefix and its versioning. Whatever failed writes lie on the absent replica are under the old prefix, which nobody reads again. It differs from a deletion in two rules:
an upload in parts makes it fail, and a gateway that finds the attempt over must still look whether its set was dropped. `proofs/src/fresh_start.rs` needs both.

The new prefix is the complement of the id, and the fence names it. So the record has no new field, and a later move does not hide which set was dropped.

**What it costs.** Nothing while all replicas are there, since the fence is tried first. If a site has gone unnoticed, that takes its 10 s. A request that is under way at the last step begins again, or if it is a listing, may get 503.

**What is left.** A bucket that holds anything, or has moved, is [fenced by a quorum](../bugs/bug-67-versioning-by-quorum.md), which came later.
