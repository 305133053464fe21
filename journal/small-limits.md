# Making every limit small

**The problem.** [Bug 8](bug-08-long-runs-of-deletions.md) lay beyond 100,000 items, and no simulated world has that many. So the code that turns a page, splits a batch or
meets a cap ran in hardly any test.

**The choice.** Each such number in `table`, `blocks` and `objects`, and the size of a tree's leaves, is a `mutation::Limit` with a real and a small value. The product has only the
first. A scenario asks for the second with `Setup { small_limits: true }`, and a random run with `cobble-sim run --small-limits`, beside any other option. These runs come
on top of the others, since small pages take many more trips: a request that is owed an answer has 12 s in them, and not 4.

The small values cannot be as small as one likes. With pages of 500 bytes, repair fell behind a bucket that kept moving, and never caught up. Even now `--shards`
is near that edge: in one of 24 seeds a listing of a moving bucket took over 12 s. That seed was not traced, and CI moves buckets only under the lighter load of `--versions --shards`.

Left as they are: limits that S3 or the guides state, those that only bound how much runs at once or is cached, and the writer's queue, which refuses by design.

## What lies beyond them

Most are pages and batches, after which the next one follows. These are the caps.

| Cap | Beyond it |
|---|---|
| 100,000 items that a pull names | The source sends the rest again. This was bug 8 |
| 256 missing blocks that an audit names | A sample. [It could never show that all were lost](bug-many-lost-blocks.md) |
| 32 lost blocks that are sought elsewhere | [Always the same ones](bug-many-lost-blocks.md) were |
| 1,000 versions in a page of a lifecycle pass | [A lone marker at its end stayed](bug-marker-at-the-end-of-a-page.md) |
| 16,384 fast writes, 32 editors | The outcome is unknown, and the request fails rather than guess |
| 8,192 expected, 1,024 hinted and 65,536 damaged blocks | An audit or the next scrub finds them |
| 64 snapshots for one puller | The oldest pull breaks off, and is tried again |
| 4,096 lost bodies | They become damaged ranges, which need two sound peers and not one |
| 4,096 damaged ranges, or 256 kB of their names | Neighbours are merged. If two replicas of a partition have that many at once, theirs overlap, and only `accept-loss` ends it. So runs with small limits damage one site at a time |
