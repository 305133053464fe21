# Starting a transfer at its line's rate

**The problem.** A photo of 450 kB took 5.7 round trips up and 5.5 down, on lines of any width. A window began at 64 fragments, grew by half in each round, belonged to one pair of nodes, and halved in each idle second.
Starting every photo at 20 Mbit/s had [been tried](near-blocks.md): four at once held a small call up for 460 ms.

The figures are of `cobble-lab bench operations`: 12 nodes, 100 ms apart, the median of five sites, builds at opt-level 1 on eight cores of a busy machine. "Before" is `545cc48`. Each is one run.

| Option | Why not |
|---|---|
| Let a window keep its size | A node has a hundred peers, and sends each a photo now and then. And several kept windows that wake together are several times the line |
| Measure the line with a burst of packets | At 200 Mbit/s twelve packets spread over 0.6 ms, which is less than timers and receive offload blur. A shaper with a token bucket lets a burst through at any rate |
| An equal share of the line for each transfer | The blocks of one upload go to several nodes and end at different times, so shares lie unused |
| **One imaginary queue for each line, which the site's nodes share** | Chosen. The others were reasoned about, not built |

**How it works** is in `net/src/rates/mod.rs`. Both ends measure: the bytes that the line carried between two fragments, over the longer of the times between their leaving and between their arrival.
A line that has shown no queue is offered 1.5 times what it has carried, so photos alone find its rate. One that has is offered 92%. The window takes over what has proved to fit, and from then on rules as before.
Nothing is hurried while either line has any congestion level, so the busy hours are as they were.

## What it gains

| In trips | Wide, before | After | Home, before | After | Bar |
|---|---|---|---|---|---|
| PUT 450 kB, replacing | 5.8 | 2.3 | 5.6 | 2.3 | 2 |
| PUT 4 MB, replacing | 8.6 | 3.2 | 6.4 | 3.9 | 3 |
| Cold GET 450 kB | 5.5 | 2.2 | 4.7 | 3.2 | 2.3 |
| Cold GET 4 MB | 7.6 | 2.8 | 4.4 | 2.3 | 2.8 |
| Small p99 beside them, over that alone | 1.06 | 1.00 | 1.59 | 1.26 | 1.25 |
| The same in the 12 s after their own lines fall to a quarter | 1.02 | **1.44** | 2.55 | 2.61 | |

On home lines, 1.2 times the bytes' own time is taken off first. The build also had [pieces](pieces.md) and the choice of the soonest site, neither of which has much to work on in these rows.

With real tools, on the twelve lines of `photos`, writing in Lyon and reading in Denver, two alternating runs each:

| Seconds | Before | After |
|---|---|---|
| restic, backing up 100 MB | 13.4, 17.2 | 10.8, 11.3 |
| restic, restoring it | 14.3, 9.5 | 8.6, 8.7 |
| rclone, 100 photos up | 11.1, 10.0 | 9.0, 7.9 |
| rclone, down | 15.1, 11.8 | 10.2, 10.5 |

## What it costs

- **A line that has just become thinner overflows once for each site that it exchanges blocks with,** until its congestion level rises. That is the 1.44 above, and it hits the clients of the choked site itself. No memory of a rate can avoid the first time.
- Under `photos` (36 nodes, one run each) the connected sites' small p99 was no worse: GET 1.12, 1.10, 1.22 and 1.47 trips before, healthy, cut, healed and choked, and 1.15, 1.10, 1.20 and 1.33 after. The choked site's own clients had 113 failures, and 41 before.
- Under `lines` at 0.4 of the peak, with a site cut, GETs took 1.70 and 2.68 trips without it, and 1.84 and 2.94 with it. Healthy, 1.36 and 1.65, and 1.42 and 1.32. Runs differ by more than the builds do. In a third pair, on crowded cores, both builds failed thousands of requests.
- A node that sends blocks on a free line tells each neighbour so up to 200 times a second, on the LAN. The CPU for that was not measured apart.

**Wrong guesses.** The first comparison under `lines` looked like a large loss, 1.4 trips against up to 3.7. But the older build also lacked `0fc5ef2`, which places buckets otherwise, and `59d3e0a`, without any hurrying, has the same waits.
And the first version took a cap on receiving for an ordinary queue, and hurried again two round trips later, while the cap's queue had seconds to go. That was found by reading, not in a run.

## The bars that are missed

- **PUT of 450 kB in 2 trips.** The block must be in two sites before any replica has the entry. Unless the gateway's site holds a replica of the entry, that is two whole trips, and then the bytes and four syncs.
- **CopyObject in 2.3.** Reading the source, claiming its blocks and writing the entry each need the answer before. The entry's first phase already runs beside the claims. If the blocks' replicas passed the entry on, it would be 2.5. Two takes claims that need not be made again.
- **UploadPart in 3.5.** It looks the upload up, stores the blocks and writes the entry: three trips, and 0.44 for the bytes. It fell from 9.8 to 4.9, and the rest was not traced; the nodes spend 455 ms of CPU on it. The first could run beside the second if the gateway remembered the upload's checksum and encryption.
  That was not built. A part of an aborted upload would then be refused only after its body had begun, and its blocks would count against the quota.
- **Cold GET of 450 kB on home lines.** Probably a line that has had a queue in the last quarter of a minute still has a congestion level, and so is not hurried. That was not traced.
