# Reading a key that is being rewritten all the time

## The problem

A read takes one trip only if its two replicas agree. The lab's `peak` load rewrites its busiest key twice a second, and
there they nearly always do. To see how much that flattered us, we made 60% of all writes follow the reads' popularity:

```
cobble-lab run peak --nodes 24 --scale 0.15 --until healthy \
  --set load.shared_write_share=0.6 --set load.hot_write_share=1 --set load.key_skew=1.0
```

The small GET's p99 rose from 1.06 trips to 1.58.

## The options

| Option | |
|---|---|
| Start the write-back when the first reply comes, without waiting for the second | Still the sum of two round trips, and both may be long. Not built |
| Have replicas hold each write until a common instant | Needs good clocks to pay, and slows every such write. Not built |
| Have the farther replica push later versions to a waiting reader | A new kind of call, and state for each reader. Not built |
| **Ask all three, and return the middle version** | Never longer than the longest single round trip. Built |

The middle of three needs no write-back: two replicas hold no more than it, and two hold at least it. A gateway asks the
third replica only for a key that it saw written in the last second, and takes whichever of the write-back and the third
reply comes first.

## The numbers

Each pair ran one after the other on its own 8-core machine.

| | Small GET p99, in trips | WAN bytes a request | Packets a request |
|---|---|---|---|
| Write-back only | 1.59, 1.58, 1.56 | 6,089, 6,232, 6,094 | 8.8, 9.0, 8.9 |
| With the third reply | 1.27, 1.23, 1.31 | 6,657, 6,513, 6,537 | 9.6, 9.5, 9.6 |

So under that load the bar of 1.25 is met in one run of three, for 7% more bytes. It does nothing for the partitions whose
third replica is cut off. PUTs of busy keys take two trips either way (1.9 to 2.1).
