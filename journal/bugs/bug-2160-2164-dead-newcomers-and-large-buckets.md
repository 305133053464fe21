# Bugs 2160 and 2164: a dead newcomer took redundancy away, and a large change passed for a small one

A model found both on real nodes.

## 2160

**How it showed.** A new machine was to replace a site's only one, and died at once. The three old nodes ran and held everything. Once the time for stand-ins had passed, the loss of another site stopped all requests.

**Cause.** The search for stand-ins began every planned move of a silent node, and kept that even if it found none. So all partitions moved to a dead learner.

**Fix** (`model/src/layout/stand_ins.rs`). A plan stays a plan unless every silent node in it gets a stand-in.
A move that has begun, as in a small change, is called off: the owner that was to leave stands in for the silent learner, even if it is full or retired. That is the last resort, and a retired one gives way as soon as another node can stand in.

**Cost.** Such a removed node stays a replica until the newcomer returns or is replaced. It was not safe to stop before either.

**Not chosen.** Leaving every plan alone whose newcomer is silent. A silent node without stand-ins counts as a fault, and holds up the relief of other sites.

**Tests.** `blocks/silent_newcomers.rs` makes every change of up to six nodes, with one or two deaths, and demands by `assess` that no relief needs a further site. It also stages both kinds of change. On real nodes: `layout/test_gone_newcomers.py`.

## 2164

**How it showed.** With 4,096 partitions and one bucket of 5,000 objects in one shard, all partitions changed hands at once, although the change was five times as large as `copy_first_from`.

**Cause.** Its size was judged from 64 partitions, and entries lie in their buckets' few shards.

**Fix.** The owners count all moving partitions, whose trees' roots are in memory. Counting recent entries reads the disk, so each owner does that for 24 of those that are not empty.

**Cost.** One call to each owner, where it was at most 64. An owner of an older release reads the disk for every partition that it is asked about.

**Test.** `layout/test_size_of_a_change.py`.
