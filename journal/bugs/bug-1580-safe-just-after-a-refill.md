# Bug 1580: data was called safe just after a disk was emptied

One random run with `--small-limits --versions --shards` found it, on a build with the rejected [patterns](../decisions/one-triple.md), so its seed shows nothing on later builds.
A block was placed on two nodes, and 2.5 s later one of them got an empty disk. That node pulled its entries in 2 s. Half a second later no site was said to be needed, although only one had the block. Nothing was lost.

## The cause

1. The emptied node lacked more blocks than its audit names, which is 256 in a partition. Both other replicas had the named ones, so it left the partition out of `Problems::lacking`.
2. The third replica did not count the block as missing, since a block under 10 s old may be on its way.
3. The verdict doubts unnamed blocks only if two replicas have some.

Two scenarios in `blocks/verdicts.rs` stage this.

## What is mended

For 20 s after a start or a refill, a node that has unnamed blocks names no holders. By then the third replica misses the block, or has fetched it. The price is that such a node makes the verdict wait 20 s longer.
It adds the rule `sample_vouches_for_no_new_block`, and no timer. None could go, since the node already used that moment to count its own newest blocks as lost.

## What stays open

We first thought that it lasted 10 s at most. But if the third replica has not even heard of the block, because its third copies are late, it does not miss it, and the false verdict lasts until it has. We saw two cures, and built neither:

- **Name no holders while any block is unnamed.** That is sound, but no site could be called spare for the days that a refill takes, which would also hold up restarts in turn.
- **Always name the newest missing blocks.** Late copies are made oldest first, so those are the ones at risk. It needs a bound on how many can be late.
