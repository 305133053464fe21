# Adding, draining and losing a disk

**The problem.** At `af9fc2a` a disk was added by an editor and a restart. One could be taken out only by losing its blocks, which then crossed the line. A node that had lost a disk kept its share, and filled up.

## Draining

Blocks could already move off the disk of the rows, one at a time under a lock. A drain is that, for any disk. Copying the packs would be faster, but their numbers clash between disks, and blocks are freed meanwhile.
An empty file marks a draining disk, so that a restart goes on. A line in `cobble.toml` would have kept release 0.3 from starting. A drain ends only when every partition lists nothing and no pack is unread. Otherwise the disk stays in use until `--force`.

`disk add` refuses a folder with other files in it, since a node deletes what it takes for its own `index`, `trial` and `ballast`.

## A smaller share

| A node's weight | Why not, or why |
|---|---|
| The lesser of its capacity and its disks | `capacity` is documented as a weight, for which too little room only warns. Upgraded clusters would start moving |
| Its capacity, less the disks that are set aside | An unmounted disk has no size, and one that was let go is not listed |
| **Its capacity, times what is left of the largest size seen under that setting** | Chosen, but never below nine tenths of what is left. `meta/share` remembers the size |

It waits a day, in which the site's contact can push a cable back in. Meanwhile it refetches onto its other disks, and some of that is wasted. It moves nothing while a node is silent, or if the others would be too full.
Disks that were lost before the node ran this release are not noticed.

## Were found blocks still fetched again?

Yes, if the repair took over three days. [A new node keeps the blocks that it finds](../bugs/bug-found-disks.md), but the planner did not know of them, and had given the dead node's partitions away by then.
Now it asks each new node, and counts it as holding those partitions already. Of a node's 42 partitions among 120 nodes, this many had to be copied:

| The dead node is removed | Before | Now |
|---|---|---|
| in the version that adds the new one | 0 | 0 |
| earlier | 41 | 5 |

What is left are moves between other nodes, since the planner has to guess which of a partition's three replicas had taken it over.
