# Repair: a hash tree ordered by time, and who pulls first

## The problem

A site that was cut off for six hours is 40 million changes behind, in a store of 400 million. In a hash tree ordered by
key those changes dirty every leaf, so comparing costs as much as the store is large. Queueing the changes for the absent
site (hinted handoff) moves the cost to the peers' disks and memory, and still needs a tree for whatever the queue drops.

## The tree

Entries are ordered by the time of their stamp, so an outage is one span. A fingerprint is a count and a 64-bit sum, so
any span's fingerprint is the sum of its parts, and replicas need not agree on a shape. Where the sums live was the choice:

| Option | Cost |
|---|---|
| Durable leaves at fixed widths of time | One leaf for each entry in a quiet partition, and millions of entries in one leaf of a busy one |
| Durable leaves that split by count | A span that ends inside a leaf reads that leaf's large rows: 256 entries of 5 kB, about twenty times in each pull |
| **A 19-byte index row for each entry, and leaves only in memory** | One more row for each write. After a start the leaves are read back: 4 to 8 s for 10 million entries, while the node serves |

The first two were rejected on this arithmetic and not built. The third also gives the scrub something to check against:
small rows, large rows, index and leaves must all sum to the same fingerprint.

## Three ways to waste the line

Each is a rule with a story in `testing/sim/tests/scenarios/catch_up.rs`. A site misses 1,000 overwrites among 8,000
entries, and the figure is all repair traffic over the bytes of the entries missed (under 1, since pages are compressed).

| | Cost |
|---|---|
| As built | 0.92 |
| Old spans first. They differ only by the versions that the new entries are about to replace | 1.58 |
| No claim on a partition, so both peers send everything | 1.60 |
| The peers pull from the returned site at once. They fetch every version that they have replaced, only to drop it | 4.34 |

The last was not in the design. A tree by stamp cannot tell "I lack this" from "I have something newer". So each tree has
a *weight*, the sum of its times, which every merge raises. The lighter side pulls first, and the heavier waits for as long
as the lighter gains on it.

## What failed

**The first form of that rule looked at one partition at a time**, and waited only for a source that lacked 64 entries or
more. That was enough for the simulator, which has few partitions. On real processes, with the changes spread over 4,096:

| Changes missed | First form | With weights in the first comparison, and outlines compressed |
|---|---|---|
| 1,000 | 14.4 times their bytes | 4.7 |
| 10,000 | 8.4 | 2.3 |
| 100,000 | 3.7 | 1.4 |
| 1,000,000 | 1.05 | 0.99 |

What remained was about 250 kB to find the partitions that differ, and 400 bytes for each of them.
[Filling the gaps](#a-few-changes-in-many-partitions) removed most of that.

**Huge pages.** A node that had pulled one million entries was 440 MiB resident. Pages were unpacked as they arrived, and
the allocator asked the kernel for huge pages, which it never gave back. With pages kept packed until the writer is ready,
and huge pages off, it was 235 MiB. [memory.md](memory.md) has the rest of that story.

**The count of missing entries** fell to zero halfway through a catch-up of overwrites, because the oldest span held as
many outdated entries as it lacked new ones. It is now taken again at each step down.

**Two empty disks believed each other.** A node whose disk is empty marks its partitions as joining. Two such nodes, which
had not yet heard of any layout, found that they had no partitions, then took the first layout for a fresh cluster's, and
answered "no such key" together. The story `with_two_disks_lost_a_partition_refuses_requests` found it on its first run.
A disk that has ever forgotten now has to earn every partition that a layout gives it.

## A few changes in many partitions

With one missed entry of 140 bytes in every fourth partition, any cost for each partition is too much.

| Option | |
|---|---|
| Batch the fetches of many partitions | Saves the packets' headers, and leaves the summaries and outlines: a third at best. Not built |
| One tree over all the partitions that two nodes share | Every boundary of a span ends inside a leaf of each partition, so one step down reads some 2,000 leaves. Floors and joins would need the trees for each partition all the same. Not built |
| Ask for everything since the link was lost | The link's times are not the stamps', and a restart forgets them. Not built |
| **Ask for what lies in the replica's own longest silences** | One call for 256 partitions, which names four spans and no entry |

An outage leaves the same gap in the stamps of every partition, and the replica can see it without asking anybody. What a
peer holds in that gap is missing here, or has been replaced. So after a link has returned, the lighter side fills its gaps
first (`repair/gaps.rs`). That is a guess, and is treated as one: it only merges, under the same terms as a pull, and counts
toward no floor and no join. The ordinary comparison follows and finds whatever is left. It now begins with one digest for
all shared partitions, so finding nothing costs two small packets. A partition with hundreds of entries to fetch is left to
a pull, which has parallel pages and two sources.

| Changes missed, in partitions | Before | With the gaps filled |
|---|---|---|
| 1,000 in 16 | 1.59 to 1.69 times their bytes | 1.37 to 1.48 |
| 1,000 in 4,096 | 4.75 to 5.56 | 1.42 to 1.52 |
| 10,000 in 4,096 | 2.20 | 0.99 |
| 100,000 in 4,096 | 1.11 | 0.91 to 0.92 |

A thousand changes still miss the bar of 1.3 ([every byte of them](#the-bytes-of-a-thousand-changes)). A link's return costs 55 kB when nothing at all was missed, for the
handshakes, positions and first comparisons of 32 pairs of nodes, and that is 0.39 of their 140 kB. Two things cost more
than we had guessed. Cutting the rest of a bundle into pieces the size of its first page made 112 calls for one busy bucket,
so it is halved instead. And each side used to answer a comparison with one of its own, even after seeing that nothing
differed.

The shortcut does nothing for a choked line, which leaves no gap. With 120 nodes a pair shares two partitions, so there
it saves trips more than bytes. We have not measured that.

### The bytes of a thousand changes

A link's return seemed to have grown from 42 to 65 kB, so a throwaway build logged every packet. Three runs within ten minutes gave 47, 52 and 59 kB, so
much of that is noise. For 141 kB of entries, two catch-ups sent, in kB:

| The pages, with the replies to comparisons | Asking for pages | Asking to compare | Handshakes, knocks and pings | Acknowledgements | Probes beyond the idle rate, and positions |
|---|---|---|---|---|---|
| 137, 138 | 7, 8 | 5, 6 | 18, 27 | 3, 4 | about 25 |

The bar allows 184 in all. The handshakes cannot go, since the other sites have restarted, as they may in any long absence. Dropping the probes that wait
for a link would save about 10 kB, and still miss. We left it: the excess is fixed, and takes 15 ms of the thinnest line.

## Blocks: as many at once as stay prompt

A site that had missed 2,000 photos fetched them at 60% of its line (60 s), and blocks of 25 kB came at 40 a second, since
eight were asked for at a time. A larger constant would let fetches on a choked line outlive their time limit. So the number
now grows while fetches take under 2 s and shrinks when they do not (`blocks/width.rs`), within 16 MiB, and the audits
between rounds run four at a time. The photos then took 50 s. That is 72% of the line for the bodies alone, where
entries fill over 90%. The rate falls in the last seconds. We suspect the end of each round too, and have not traced it.

## Convergence, and a ruler that was wrong

After a cut, replicas seemed to need 28 s to converge where the baseline needed 13, and 36 to 54 s after a choke. We
suspected offers, third copies and the pacer. It was mostly the measurement. `inspect entries` visited the disk for each of
4,096 partitions, and since the [serving thread naps](cpu.md), each visit took 2 ms. On 8 cores one inspection of 120 nodes
took 95 s, and found no difference; the nodes' logs showed the last difference 2 s after the load. The figure counted
inspections. One now takes under 2 s.

With that ruler one real delay showed. Gateways notice a link's return at different moments, and until then leave the
replica out. What it missed after its first exchange waited for the ordinary pause, up to 30 s. Now the pauses after an
outage begin at 2 s and double. With 120 nodes in 8 sites and the load ending 10 s after the heal, replicas agreed 3 and 9 s
later before that change, and at the first inspection, twice, after it.

## When to compare

A timer short enough for "within minutes" would cost an idle node with 110 peers most of its allowance. So nothing is
timed. An exchange is due when a link returns or a digest has changed, at most every 10 to 30 s for each peer. Fences rise
at the same multiples of the collection delay on every node, so that one round of exchanges an hour moves all floors.
Once a node has been calm for a second, a known difference does not wait out that pause.

## Yielding: one controller, not two

Repair must take all that members leave of a line that ten nodes share, so it has to go by measured delay. The transport
already sends each class by its queueing delay. We built repair both with and without a controller of its own on top, which
pinged the source and shrank its window as the round trip rose. Five million changes over 200 Mbit/s at 150 ms, twice each,
on 8-core VMs:

| | Time | Members' p99 through the same line, over idle |
|---|---|---|
| With pings | 28.5 and 29.8 s | 1.14 and 1.32 |
| The transport alone | 28.0 and 28.0 s | 1.14 and 1.11 |

An earlier single pair on a busy machine had pointed the other way (1.08 against 1.37), which shows how far this p99
swings. The pings went in 9f36db5. What stays is a window that follows how long pages take. Without it, a line choked to 1 Mbit/s
would be asked for 16 MiB, and pages would outlive their time limit.

## A rotten file

A node with a bad checksum used to move its whole store aside, because that was the path which every other test already
walked. It lost data. [damaged-rows.md](damaged-rows.md) tells how, and what took its place.
