# Ten million objects on a spinning disk and 2 GB

**The problem.** At the brief's size a node has 10 million objects, and an index of 150 to 170 bytes for each. The page cache gets half of the memory, so the index no longer fits, and votes seek.
The bar is that the node carries its share through its upkeep with no rise in waits, and that a vote costs no seek.
The sections are in the order of the work. [The latest figures](#a-machine-of-2-gib) meet both that bar and the one on catching up, for a node that has 1,740 MiB.

## The rig

It is that of [the saved cache](saved-cache.md#the-rig), with 10 million objects and 2 GiB, of which 200 MiB are withheld for the rest of a node. Its steps were run by hand, so that all builds could use one store.
Bodies that the load never reads are left out, so the values take 2.7 GB and not 35. The index has its whole size, 1.47 GB. There are no blocks, no repair and no peers, except that the items are read once after each start, as for the Merkle trees.
Every run began with an empty page cache. The machine had a load of 50 to 160 on 32 cores, so **counts are usable, and waits and the lengths of starts are not.** Each row is one run.

| A second, once the start is over | Watched for | Misses of bodies | Other reads | Writes and flushes | Refused, of 708: mean | worst 10 s |
|---|---|---|---|---|---|---|
| Before, with the saved cache | 110 s | 17, for lack of turns | 114 | 17 | **210** | 254 |
| The place table, and a paced survey | 140 s | 75 | 18 | 46 | 2.3 | 9 |
| And commits of one sync | 350 s | 69 | 43 | 27 | 9.3 | 54 |
| And dropping what passes through the page cache | 690 s | 75 | 25 | 28 | 2.3 | 37 |
| Of that run, the last 340 s | | 77 | 12 | 31 | **0** | 0 |

Only the last two runs met a compaction of the index. Between spells of upkeep the disk made 74.7 reads a second for 74.5 misses, so **votes, writes and listings cost no seek.** The store held 880 MiB, and the page cache 700.

**The bar on upkeep is missed.** Sorting logs, the survey and the reading of items refused nothing, even together. But all refusals of the last run fell in the 160 s in which RocksDB also compacted, reading 170 MB and writing 280.
The first 20 s of those were a stall of the machine. Bodies (77) and commits (30) leave 43 operations. The survey and the items take 8 each at least, and RocksDB's compactions do not pass the scheduler at all.

**A wrong first measurement:** with the whole 2 GiB and a cache that was two thirds full, the old code's index just fitted in the page cache, and only 2 to 22 requests a second were refused. No real node has that room.

## Where the bytes go

By arithmetic from the rows, which the sizes of the files roughly bear out:

| Rows | Bytes | Read by |
|---|---|---|
| Head: name, stamp, ETag, size | about 70 | 500 votes, 20 overwrites and 8 listings a second, at random |
| Place: stamp, name, place | about 55 | 200 reads of bodies a second, at random, also when the body is cached |
| Item: time, id | about 22 | repair, in order |

A disk has some 100 operations left for reads. Zipf's law at 0.9 leaves bodies 94 misses a second with a cache of 150 MiB, 78 with 340, 64 with 672 and 51 with 1,200 (simulated, with the former policy). So nothing else may seek, and each 100 MB is worth about five seeks.

## Options

All but the chosen one are arithmetic.

| Design | Memory, MB | Verdict |
|---|---|---|
| Heads and places in the page cache | 1,400 | Leaves bodies 150 MB, and the page cache no slack |
| A cache of popular heads | 200 | A quarter of the votes miss: over 100 seeks |
| Heads in the page cache, and bodies cached by key | 750 | Each miss is two seeks: 106 |
| Fingerprint, stamp and place in a table, and nothing in the page cache | 530 | 15 fewer seeks for bodies. But overwrites need the old head (20 seeks), and listings the sorted ones (8 to 20). Votes would need a new call into the store |
| The place inside the head | 900 | A new stored format and a migration, and each compaction rewrites heads. It saves 150 MB over the next |
| **Heads in the page cache, and places in a table** | 750 + 350 | Chosen. Nothing stored changes, and nothing above the store. Votes, writes and listings cost no seek, and a body one |

The table only ever answers "it lies here". So it may be partial, which makes loading, shrinking and erasing simple. It is sorted lists of 32-byte rows, grouped by partition, which waste a tenth where a hash table would waste a third.
It is on only while the index is 128 MiB larger than the caches, since a smaller store has all of it in the page cache anyway. It replaces no mechanism: the patrol still keeps the heads, and finds damage.

## What else took the disk

- **The survey** read all places twice, unpaced, at each start and after every sixteenth of the rows had changed. It is now background work, and stops to prepare the next log.
- **Repair's scans** read pages of 4 kB. On a full node they now read ahead 256 kB. This was not measured by itself.
- **A wrong guess:** that heads stay in the page cache if they fit. After five minutes, RocksDB's first compaction came on top of a survey and two logs, and filled it. Linux evicts by age, and the patrol, which
  shares its thread with the survey, had not been round. A file of heads had lost half of its pages, and votes waited for over a second. Now whatever only passes through is dropped every 4 s, and the page cache stays 150 to 300 MiB short of full.
  We took that for the whole cause of the refusals. It was at most a part.

## A whole node

`cobble-lab bench full-desktop` runs a real node with 10 million objects and 560,000 references, in 2 GiB and on the disk of 150 operations. It sends 200 bodies a second, votes on 300 more reads, and takes 200 writes and a photo every other second.
Its peer has a fast disk, and the third site is dead, so every request waits for it. Only the bodies that are read have their size, and the other large objects share their blocks. The heads take 580 MB.

**No run had the cores that it needs.** The machine's load was 110 to 270, and the node's threads waited for a core three times as long as they ran. So counts are usable, and waits and refusals are not. **The bar on upkeep is not shown.** Each row is one run.

| At its share | Entries | Heads in the page cache | Reads of the index, a second | Failed |
|---|---|---|---|---|
| Compactions paced, just after a catch-up on 1.5 million changes | 11.4 million | a fifth were gone after 90 s | 81, and up to 118 | 16%, with the disk 96% busy |
| And the changes below, after one on 300,000 | 10.7 million | all, after 110 s | 34, and up to 64 | 33%, with the disk 87% busy. The peer's log blames the processor |

The store's own rig had hidden three things.

| What a whole node adds | Change | What it costs |
|---|---|---|
| Linux evicted heads during a survey, which takes minutes and kept the patrol from its rounds. Votes then seeked, the survey slowed down, and nothing brought the heads back | The patrol goes on between the steps of long work | That work takes longer |
| After a burst of changes the index holds old and new heads, 800 MB and more. Sorted files and blocks had 150 MB of the page cache too | Sorted files are dropped from it. The cache of values gives up to a quarter of all caches to heads that would not fit | About five seeks a second for each 100 MB, by simulation |
| Each comparison reads each partition's newest items, which were dropped every 4 s | On a full node these scans fill the index's cache | Lookups lose some of that cache, which costs only CPU |

The second row has all three, so their gains are not known apart. Its reads of the index were of items, probably since repair reads an old leaf for each overwrite that a replica lacks.
In the spells in which few requests failed, bodies took 90 operations a second, blocks 5 to 10, commits 19 and items 19. **That is the whole disk, before any upkeep,** so we expect waits to rise on an idle machine too.

### Pacing compactions

| Option | Verdict |
|---|---|
| RocksDB's limiter, on reads too | It knows nothing of members. Tuning itself, it never left its floor of 10 MB/s on this machine, so writing 1.3 GB once took six minutes. Removed |
| Direct reads for compactions | They would spare the page cache, but open each table by its name, and a table that has vanished has none |
| **A compaction filter that rests** | Chosen. On a disk that is slow and in use it rests after each 512 kB of rows, unless eight flushes are waiting. Under load compactions wrote 1.5 to 2.7 MB a second |

A flush is now written at once, which is up to 8 operations in a row. A compaction takes in about 96 MiB at most, and not 800. It reads ahead 960 kB and not 2 MB, since Linux cuts a longer request short and RocksDB then reads page by page.
That is from their sources. It cannot show on this rig, whose kernel gave the disk a read-ahead of 2 MB although the lab asks for 128 kB.

### The least memory

The node holds 1,050 to 1,100 MiB of 2 GiB, which leaves the page cache 900 for 580 of heads. But **the package's unit gives a node 85% of its machine.** By arithmetic, 1,740 MiB leave bodies under 100 MB, which miss some 100 times a second. With 25 operations for commits and 15 for upkeep
that is the whole disk. So the node needs at least 2 GiB, and its machine 2.4. With 4 GB, bodies would leave 25 to 40 operations more, by simulation.

## Catching up

`cobble-lab bench desktop-catch-up` gives the peer changes that the same node has missed, of which a quarter delete and a quarter overwrite an object anywhere in the store. The line has 20 Mbit/s and 150 ms. Then 20,000 of them are read back. One peer stands for a hundred, so only four partitions are pulled at a time.

| Each row is one run | Changes | Seconds | Their bytes alone | Disk busy | For each: WAN, read, written, CPU | Operations for 1,000 | Waits for a core, of one |
|---|---|---|---|---|---|---|---|
| To the desktop, with the limiter and commits of 2,048 | 1.5 million | 164 | 84 | 48% | 140 B, 224 B, 1,751 B, 60 µs | 7.5 | 58% |
| From the desktop, the same build | 364,000, its share | 112 | 21 | 56% | 148 B, 1,028 B, 459 B, 41 µs | 26 | 12% |
| To the desktop, with all changes | 4 million | **579**, and 480 until as many were pulled | 220 | 69% | 138 B, 1,858 B, 2,522 B, 88 µs | 14 | 40% |

**The bar of 360 s is missed.** No object that was read back had returned. While the heads are in memory, the limit is the writer, which looks up, writes, syncs and indexes one commit after the other.
In the spells in which it had a core it made 13,500 to 14,700 changes a second at first, and 16,000 to 18,700 with all changes, which fills the line. The bar needs 11,100.

**Then it stalled with cores to spare,** for 60 s after 2.9 million changes. Compactions had fallen behind, and without rests they read up to 37 MB a second. The index's reads rose to 140 a second, so they had probably pushed heads out of the page cache.
The last 100 s went by with the disk full, until both nodes counted the same entries. Neither was traced, nor run with the limiter.

Three changes shorten its turn, and were not measured apart:

- The heads that repair reads ahead of the writer stay in the caches, so they are not looked up twice.
- Sorting a log takes places from the place table, and not three times from the index.
- On a slow disk a commit may hold 4,096 of repair's entries. A member's write in the same commit then waits about 50 ms longer.

The source needs a third to a half of the time that it has, mostly for small reads of the index.

## A machine of 2 GiB

**Both misses above were mostly the crowded machine's.** With cores, and the 2,048 MiB of those runs, `15418f02` caught up in 293 s without a stall, and failed no request until we attached a profiler to it.
But a machine of 2 GiB leaves its node 1,740 at most, so that is now the benchmarks' size. They also get Debian 12's read-ahead of 128 kB. The lab's 2 MB came from this kernel,
which raises the read-ahead whenever the largest request is set. The other scenarios keep it, so that `cobblenet` stays what it was.

Each row is one run of 200 or 240 s. A node that waits for a core for over half of the time has no usable waits, and its failures are partly the machine's.

| At its share | MiB | Waits for a core | Failed | Reads a second: bodies, index | Disk busy | p99 of bodies, votes and PUTs in ms: at rest; in upkeep |
|---|---|---|---|---|---|---|
| `15418f02`, its first 150 s | 2,048 | 25% | 0 | 75, 9 | 84% | |
| `15418f02` | 1,740 | 127% | 6,375 | 73, 39 | 97% | |
| Probably the same: its program was replaced during the run | 1,740 | 142% | 25,603 | 61, 45 | 91% | |
| **The five changes below,** as of `0a38a31c` | 1,740 | 0% | **0** | 94, 8 | 95% | 112, 6, 225; 116, 6, 241 |
| The same | 1,740 | 113% | 0 | 88, 10 | 91% | 142, 72, 285; 186, 187, 360 |
| And keeping items' pages, `0cb44d32` | 1,740 | 119% | 36 | 93, 7 | 93% | |
| The five changes | 1,660 | 139% | 1,033 | 87, 16 | 94% | |

The old code read fewer bodies only because it left more to its peer. The votes' p99 of 6 ms is less than one seek. **The disk has no more to give:** bodies take 94 of its 150 operations, commits 30 and upkeep 15.
**So the least memory that is shown is 1,740 MiB.** Linux keeps part of a real machine's 2 GiB for itself, and 85% of the rest is about 1,660. The node also leaves an eighth of the machine free beside other programs.
If those take 150 MiB, 1,740 need a machine of 2.3 GB. `doctor` and the guide give the node's own figure.
A drive of 7,200 rpm whose data is spread over its platter does fewer, and was not run. Nor was the old code on idle cores at 1,740 MiB.

| Catching up on 4 million changes | MiB | Waits for a core | Seconds | Disk busy |
|---|---|---|---|---|
| `15418f02` | 2,048 | 31% | 293 | 63% |
| The first two changes below | 1,740 | 80% | 436 | 48% |
| **All five,** and keeping items' pages | 1,740 | 0% | **271** | 72% |

The bytes alone take 220 s. In each run no deleted object had returned among 20,000 changes that were read back. The desktop's turn as the source was not run to its end.
The last run still stalled for 10 s, at 3.7 million changes and 107 reads of the index a second. The store then has 12.5 million entries, which is more than its memory is meant for.

The changes were measured only together, so the last column is what each can be credited with by other evidence.

| Change | Why | By itself |
|---|---|---|
| The store divides caches and page cache together, by the size of its heads (`rows/memory.rs`). That replaces a fixed half, and a share that was left to heads | At 1,740 MiB the place table was cut short, by arithmetic to 92%, and each body without a place seeks for that too | It holds all places, and about 190 MB of values. A node may now hold five eighths of its memory |
| The patrol reads new tables of heads at once, replaced tables leave the page cache, and room is made after every 48 MB | Linux evicts a page that was only written before one that was read twice, and a survey keeps deleted tables open | Not known. It costs reading each such table from memory twice |
| A repair walks only the spans that differed before it opened the source's snapshot | It compared that snapshot with its live rows, so every overwrite during the pull sent it down to an old leaf, at some 15 seeks. A slow disk made pulls longer, and so found more of them. A profile put a fifth of the seeks into repair's scans | With the first and the next, small reads of the index fell from 20 to 40 a second to about 6 |
| Background reads rest for each seek and not for each megabyte, and other background work then waits for an idle moment | A scan seeks in every level, so repair could take several times the 8 operations that it is promised | On a disk that is never idle, upkeep goes at half the pace |
| A survey notes the keys of logs and small files while it counts | It read all places twice, which is 1.2 GB | Half of a survey's reads, unless it finds a wasteful file |

What did not work, or was not built:

- **Keeping items' pages.** We guessed that the remaining small reads were each partition's newest items, dropped from the page cache every 4 s. So old tables were dropped only after long scans. That left 7 reads a second against 8 and 10, which is within the noise. It was committed and reverted.
- **A place in 12 bytes and not 16** would save 42 MB, or two to three seeks, by arithmetic.
- **A small limit on a survey's keys** in the crash simulation drew all its runs anew, and two rare rules were no longer found. Now the small limit makes a survey read twice, as it did, and a further test has the real limits.

## What is left

- **Compactions that are behind** need a bound on what they put into the page cache.
- **A catch-up leaves its logs unsorted,** 650 bytes for each change, since preparing the next log takes all of the background's share. Each survey then sorts 250,000 keys after reading all places: by arithmetic, half an hour or more for 4 million changes under load.
  For the same reason most tables that it writes get their parity only minutes later.
- **A start after a reboot** reads 1.6 GB, which is 14 s of the whole disk, and loads the table in about 12 s of one core (at `opt-level = 1`). On the rig that took 50 to 120 s, three quarters of it waiting for a core, and a fifth to four fifths of the requests were refused meanwhile.
  Saving the table like the cache would spare the CPU, but would have to prove each place current.
- **Blocks pass through the page cache too,** and are not dropped. They had 58 MB of it after 90 s.
- **Longer keys need more memory,** since the heads hold them. The design with stamps in the table is the one to try then.
