# Commits waited for a disk that had nothing to do

## The problem

[Bug 24's second sync](../bugs/bug-24-damage-passed-for-a-torn-write.md) raised a small PUT's median on old desktops from 147 to 182 ms. Its write and flush take only 13 ms.
The rest is waiting: the 60 ms between syncs now counted from the receipt, so commits came 73 ms apart, whether or not any read wanted that time.

## Options

Only the last was built. None of the others is plainly safe, or free.

| Option | For and against |
|---|---|
| One flush for a record and its receipt | A disk may keep only the receipt, and a power cut then looks like damage |
| A receipt shares the next record's flush | Three operations a commit, not four, but each write waits for six. And two commits can then be torn, where replay allows for one |
| Count the 60 ms from the record | It gains about 7 ms, and takes 8% of the disk from reads just when they lack it |
| **Wait only while the disk has other work** | No stored byte and no order of syncs changes. A disk that never runs out of work is shared as before |

Reads of rows, work on blocks and background steps all count as other work (`Scheduler::beside_syncs`).

## Measured

The [small run of `old-desktops`](../../docs/internals/lab.md#old-desktops) with `--load-only`, on 12 cores, against `149164c`. **One run of each,** and the new build was less optimised, as was the old one with 200,000 keys. No request failed.

| ms, p50 / p99 | 60,000 keys: before | now | 200,000 keys: before | now |
|---|---|---|---|---|
| Small PUT | 184 / 341 | 156 / 277 | 186 / 327 | 165 / 293 |
| Large PUT | 515 / 737 | 365 / 547 | 522 / 755 | 403 / 628 |
| Small GET | 109 / 235 | 109 / 218 | 109 / 236 | 109 / 237 |
| Reads and flushes of a disk, a second | 9, 34 | 8, 61 | 34, 31 | 30, 52 |
| The busiest disk, % of its time | 62 | 97 | 79 | 98 |

Before bug 24's fix the first two rows were 147 / 277 and 408. So the tail is back, large PUTs are faster than then, and **the median misses by 9 ms.** Commits now follow each other
30 times a second, so a write waits for half of one and the whole of the next: 50 ms, where it was 30 + 13. Less needs fewer operations.

## What it costs

- A disk with dozens of writes a second never rests, so how busy it is says nothing of its reserve.
- A read more often meets a sync under way. The gain shrinks as reads fill the disk. The full size, with 80 reads a second, was not run.
- Another program's use of the disk is not seen, nor are RocksDB's compactions. They take turns with the syncs in the kernel.
