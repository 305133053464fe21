# Bug 1580: data was called safe just after a disk was emptied

**It is open, and has no test.** One random run with `--small-limits --versions --shards` found it, on a build with the rejected [patterns](../decisions/one-triple.md), so its seed shows nothing on later builds.

A block was placed on two nodes, and 2.5 s later one of them got an empty disk. That node pulled its entries in 2 s. Half a second later no site was said to be needed, although only one had the block. Nothing was lost.

**The likely cause,** which we read from the code and did not trace:

1. The emptied node lacked more blocks than its audit names. Both other replicas had the named ones, so it left the partition out of `Problems::lacking`.
2. The third replica did not count the block as missing, since a block under 10 s old may be on its way.
3. The verdict doubts unnamed blocks only if two replicas have some.

If so, it lasts 10 s at most. A mend to try: a node that has unnamed blocks names no holders for 10 s after its refill.
