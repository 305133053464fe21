# Where the time goes

## The questions

One machine of 32 cores carries 24 old desktops, on lines that are shrunk to a fifth. There a packet takes five times as long on its line, four sites have one node, and
a bucket's 16 shards lie on one to three machines of its home. Only more machines can say whether that model holds.

1. On 120 old desktops behind 12 whole home lines, at the whole peak: what does the typical small request wait for, and what the slowest 1%, beside the least that the hardware allows?
2. How much of their time do processors, disks and lines work?
3. When have half, 90% and all of the nodes finished filling, catching up and moving, and why were the last ones last?

First, on four machines: how many nodes can share one, with its router on time?

## The rig

Several nodes share a virtual machine of 8 cores. Each runs through `cobble-lab desktop`, and each machine runs one `cobble-lab router`.
