# What Dynamo, Riak, Cassandra and Garage taught us

All four keep three copies, ask two, and mend the rest in the background. They differ in what they give up, and their
known failures sit in the same four places: clocks, tombstones, moves and repair queues.

| | Dynamo (2007) | Riak KV | Cassandra | Garage 2 | Cobble |
|---|---|---|---|---|---|
| Placement | ring of equal partitions | the same, claimed by nodes | token ranges, aware of racks | 256 partitions in a versioned layout, aware of zones | 4,096 partitions: zone first, then node |
| Who may vote | any healthy node, as a stand-in | the same by default | only the replicas | only the replicas | only replicas that have forgotten nothing |
| Concurrent writes | vector clocks; the client merges | siblings, or CRDTs | the later timestamp | CRDTs ordered by timestamp | the greater stamp, chosen after asking a quorum |
| A read that finds a difference | mends it afterwards | mends it afterwards | mends it before answering | mends it afterwards | mends it before answering |
| A missed write | hints, then hash trees | hints, then stored hash trees | hints, then repair that an operator schedules | hash trees by key, fed from a queue | a hash tree by stamp, with no queue |
| Forgetting a deletion | deleted items could return | 3 s after all replicas show it, or never | after 10 days, repaired or not | after all replicas have it, and 24 hours | after the marks prove it safe |
| Moving data | hand-off | hand-off | writes also go to the future replica | quorums in every live layout | quorums in both layouts, checked by replicas |

## What we take

- **From Dynamo:** every node the same, and a fixed number of equal partitions. Its authors tried three ways to cut the
  ring and settled on this one, because a partition can then be compared and shipped as a unit. Also its habit of
  judging by the slowest requests.
- **From Riak:** hash trees that are stored and kept current, so that comparing does not mean reading everything. And
  the lesson of its later fixes: a replica that lost its disk must come back as somebody new. That is our incarnation.
- **From Cassandra:** one full read beside a small one, a spare request when a replica is late, and writing the winner
  back before answering. Also its "short read" bug: replicas that each cut a range at their own limit can hide live
  keys behind tombstones. Our listings stop at the lowest cut.
- **From Garage,** the nearest relative, built for the same kind of homes: zones in a versioned layout that an operator
  stages and applies, small entries apart from content-addressed blocks, small bodies inside their entry, one replicated
  table for every kind of record, and documents that admit what is unsolved. We read it and copied nothing.

## What we reject

- **Stand-ins and hints.** A write acknowledged by a stand-in is invisible to the next quorum, which breaks our second
  promise. And hints are a queue that grows with the outage: 40 million entries for one afternoon.
- **Siblings.** An S3 client cannot merge two photos. There must be one winner.
- **Stamps from the clock alone.** On old desktops with dead batteries, a later write would lose to an earlier one after
  both were acknowledged. We pay a round trip to ask first.
- **Mending after the answer.** Two reads in a row can then show new and old. A member who saw a deletion would see the
  object again.
- **Grace periods.** Cassandra's deleted rows return when repair misses its ten days. Garage's own notes say that its day
  assumes that moves finish in time. Ours take about six days, and nobody is on call.
- **Trees ordered by key.** Six hours of changes touch every leaf, so comparing costs what is stored, not what was missed.
- **One partition for a bucket's whole index** (Garage). It makes listing simple, and puts a busy bucket on three nodes.
- **Blocks at a fixed address.** A cut-off site then owes a quarter of all new blocks, days of its line.

## Sources

DeCandia and others, "Dynamo: Amazon's Highly Available Key-value Store" (SOSP 2007). Cassandra's manual on
[tombstones](https://cassandra.apache.org/doc/latest/cassandra/managing/operating/compaction/tombstones.html) and
[read repair](https://cassandra.apache.org/doc/latest/operating/read_repair.html). Riak's account of reaping in
basho/riak_kv issue 1869. Garage's [internals](https://garagehq.deuxfleurs.fr/documentation/design/internals/) and the
constants in its source. The Dynamo column, and the Riak and Cassandra cells that those pages do not cover, are from
memory of the paper and the manuals, and were not checked by running those systems.
