# Making every limit small

**The problem.** [Bug 8](../bugs/bug-08-long-runs-of-deletions.md) lay beyond 100,000 items, and no simulated world has that many. So the code that turns a page, splits a batch or
meets a cap ran in hardly any test.

**The choice.** Each such number in `table`, `blocks` and `objects`, and the size of a tree's leaves, is a `mutation::Limit` with a real and a small value. The product has only the
first. A scenario asks for the second with `Setup { small_limits: true }`, and a random run with `cobble-sim run --small-limits`, beside any other option. These runs come
on top of the others, since small pages take many more trips: a request that is owed an answer has 12 s in them, and not 4.

Left as they are: limits that S3 or the guides state, those that only bound how much runs at once or is cached, and the writer's queue, which refuses by design.

## What lies beyond them

Most are pages and batches, after which the next one follows. These are the caps.

| Cap | Beyond it |
|---|---|
| 100,000 items that a pull names | The source sends the rest again. This was bug 8 |
| 256 missing blocks that an audit names | A sample. [It could never show that all were lost](../bugs/bug-many-lost-blocks.md) |
| 32 lost blocks that are sought elsewhere | [Always the same ones](../bugs/bug-same-lost-blocks-sought.md) were |
| 1,000 versions in a page of a lifecycle pass | [A lone marker at its end stayed](../bugs/bug-marker-at-the-end-of-a-page.md) |
| 16,384 fast writes, 32 editors | The outcome is unknown, and the request fails rather than guess |
| 8,192 expected, 1,024 hinted and 65,536 damaged blocks | An audit or the next scrub finds them |
| 64 snapshots for one puller | The oldest pull breaks off, and is tried again |
| 4,096 lost bodies | They become damaged ranges, which need two sound peers and not one |
| 4,096 damaged ranges, or 256 kB of their names | Neighbours are merged. If another replica of the partition is damaged too, anywhere between them, [only `accept-loss` ends it](damaged-rows.md#what-is-still-open) |

## What these runs demand less of, and why

The runs with real limits demand all that they did, and these have the same judge.

- **12 s for an answer.** The 4 s are a dozen round trips, and a listing that takes one with real pages takes dozens here. A request that is owed an answer must still not fail.
- **CI has `--versions --shards`, and not `--shards`.** In one of 24 seeds of that, listings of a moving bucket missed even the 12 s. They were slow and not stuck: the bucket had 130 to 170
  objects, a page has six rows, the trips followed each other with no gap over 0.4 s, and the listings ended after 12 to 17 s. With real pages a bucket of that size takes one page of each shard.
- **Pages of repair have 3,000 bytes, and not 500.** With 500, two seeds of `--shards` never came to rest. A run waits for that with its load still on, and that load
  copies a bucket from shard to shard without end. In the one that was traced, all three replicas kept pulling from each other until the time was up, and kept beginning new pulls. Such a page is one or two entries for each round trip.
- **Only one site is damaged at a time.** Runs that damage all sites give each its own names, so that the cluster must heal by itself. With a cap of three ranges, merging makes them overlap at once, which needs an
  operator. With the real cap that takes over 4,096 separate holes in one partition of one node, and damage to a second node.
