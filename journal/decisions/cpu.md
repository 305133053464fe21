# Where the CPU goes

## The problem

The bar is 400 µs a request for all nodes together. The first quiet measurements gave 780 to 840 with 24 nodes, and 1,650
with 120 nodes at a quarter of the peak. The lighter a node's load, the dearer each request: a node wakes for one packet,
does ten microseconds of work on cold caches, and sleeps again. There were 16 context switches a request.

The profile is flat. A third is the kernel; RocksDB has 8%, the transport and its cipher 8%, the allocator 6%, s3s and
hyper 8%; and no function of ours has 1%. So there was no hot spot to remove, only wake-ups.

## What we tried

`cobble-lab run peak --nodes 24 --scale 0.15 --until healthy`, in turn on each of three 8-core virtual machines. Their
neighbours were busy, so read down a column and not across.

| | µs a request | Small GET p99, in trips |
|---|---|---|
| Four worker threads | 779, 820, 841 | 1.06, 1.22, 1.20 |
| One thread | 638, 676, 766 | 1.06, 1.06, 1.07 |
| One thread, which naps 2.5 ms when out of work | 546, 560, 730 | 1.11, 1.08, 1.13 |
| The same with 5 ms | 556, 594, 663 | 1.07, 1.13, 1.11 |

We kept one thread, and a nap of a hundredth of the usual round trip, about 1.5 ms: the wait matters more than the CPU.
A cluster on one LAN takes no naps. The price was that one node's requests could use only one core, until [the fifth round](#a-fifth-round-changing-what-a-request-does).

| Not kept | Gain | Why not |
|---|---|---|
| Serving plain GETs and PUTs without s3s | 7% of one node | See [s3-front.md](s3-front.md) |
| RocksDB's hardware CRC | Its software CRC is under 1% of a node | It needs SSE 4.2, which some old desktops lack |

## A second round: the whole peak on one machine

At `479054e` the whole peak on 120 nodes and 32 cores still cost 600 µs a request, which is all the machine has, and 5 to
8% of requests were refused. The profile was as flat as before: commits a fifth, the transport and its system calls a
quarter, HTTP and S3 a sixth.

**A better ruler came first.** Runs in turn differ by 5%, which hides every gain that there is to be had, and a machine
near its limit gets cheaper per request as it gets busier. So we ran the two versions *side by side* on one 8-core machine,
12 nodes each (`run peak --nodes 12 --scale 0.09 --until healthy`, or 0.07 on the slower one). The same binary twice then
agrees within 1%. Each pair below is one run: µs a request without the change, and with it.

| Change | Pairs | Kept |
|---|---|---|
| jemalloc, for RocksDB too | 497/499, 486/492, 762/763, 767/775 | no |
| The same, asking for huge pages | 487/487, 496/500 | no |
| Syncs that nobody waits for wait for company (with jemalloc) | 498/468, 479/450, 788/771, 794/751 | **yes** |
| Small calls answered without a task, and a turn's packets sent together | 445/439, 483/478 | no: `1b8ea2f` and `2fb073f`, removed in `4e83839` |
| Thin LTO, optimised for size | 432/466, 431/464, 849/911, 815/879 | no |
| Fat LTO, optimised for size | 451/444, 440/427, 871/823, 888/837 | no |
| Fat LTO | 883/819, 666/622 | **yes**, in `./run build` only, where it is now the fallback. It costs six minutes of one core, so `./run` and the tests go without |
| Naps of 4 ms, not 1.5 | 691/618, 852/739; p99 up 5 to 13 ms | |
| Of 8 ms | 652/503, 860/636; up 11 to 23 ms | |
| Of 14 ms | 712/474, 853/540; up 20 to 46 ms | only while cores are scarce |

**Only one sync in three is waited for.** A write ends with its second replica. The nearest has the difference between
the two round trips to spare, and the third all the time in the world. Those two are now told so (`Haste`), and wait up to
12 ms for a sync that must happen anyway. A longer wait would be taken for a lost packet. The p99 did not move.

**Long naps save a third, and cost the number that matters most.** So a node takes them only when waiting is certain
anyway: it measures how late it wakes, which is the queue for a core, and naps eight times that much longer, up to ten
times the usual. With 30 nodes on an 8-core machine at its limit, and a first version that stretched six times:

| Refused, of about 120,000 small requests | The faster machine | The slower |
|---|---|---|
| Fixed naps | 190, 1,481 | 490, 163 |
| Stretching | 754, 0, 0 | 0, 62, 69 |
| Stretching, with 4 to 11% more load | 0, 0, 0 | 1,427, 0, 0 |
| The same as kept, and a strained node lets in 256 requests and not 128 | 0, 0 | 0, 0 |

The first run of each machine overlapped the end of another. The gain helps where nodes share a machine, or a machine has
other work. A node alone on its desktop never queues, and keeps its short naps.

## A third round: telling the compiler what is hot

The whole peak still cost 460 to 580 µs. With 24 nodes at a fifth of the peak, which is the same 320 requests a second for
each node, the samples fell like this:

| Where | % | Of which |
|---|---|---|
| The kernel | 35 | sending datagrams 7, `fdatasync` 6, writing to clients 4, page faults 3, waking threads 2 |
| RocksDB | 10 | on the serving thread 4.6 |
| Allocators | 9 | no caller has 0.7 |
| The transport and all hashing | 9 | |
| hyper, s3s and our S3 | 8 | |
| tokio and futures | 8 | |
| Gateway and replica | 7 | |

With 120 nodes at 41 requests a second each, a request cost 930 µs and the shape was the same. Repair, probes and sampling
together had about 3%, and naps 7%. So light load is dear because the caches are colder, and not because of background work.

A flat profile of cold code is what profile-guided optimisation (PGO) is for: it lays the paths that are taken end to end.
Pairs are side by side as above, with `--nodes 12 --scale 0.1`, or in *italics* with `--nodes 36` and 0.05 or 0.06. The same binary
cost 454 to 641 µs within the hour, as the machine's neighbours came and went, so compare only within a pair.

| Change | Pairs | Kept |
|---|---|---|
| Fat LTO again, against the plain build | 502/471 | as the fallback |
| PGO, against the plain build | 535/452, 552/465, *781/646* | |
| PGO and thin LTO, against PGO | 449/434, 452/438, *644/616* | |
| PGO and fat LTO, against PGO | 444/437, *693/679* | no: thin does as well, on all cores |
| **PGO and thin LTO, against fat LTO, which we shipped** | 461/402, *877/761* | **yes**: `packaging/build-tuned` |
| The same, trained over the loopback, for a machine without namespaces | 641/584, *1,028/916* | **yes**, there |
| Also moving the cold parts of hot functions away (LLVM's machine function splitter) | 412/405, 424/420, *791/791* | no: flags that no compiler promises to keep |
| Reusing the transport's outbox, and encoding each message to its exact size | 500/499, 529/528, *844/835* | no: `2444c31`, removed in `c99feb2` |
| A cache of 16,384 entries' heads, absent ones too, in front of RocksDB | 609/605, *1,150/1,141* | no: it could give a wrong answer, for under 1% |
| One thread for all commits, and not any of the pool | 646/639, *881/880* | no |
| mimalloc keeps freed pages for a second, and RocksDB inserts without atomics | 621/622, *1,294/1,276* | no |
| RocksDB reuses its log files, kept to 4 MiB so that a short run shows it | 631/657 | no |
| No naps at 53 requests a second for each node | *881/900* | no |
| Naps twice as long | 636/605; p99 up 6 to 8 ms | no: the wait matters more |

The cache, the thread and the settings were rough trials to find what a careful version could gain, and were never committed.

**The tuned build saves 13% of what we shipped, or 9 to 11% where it must train without a WAN.** Waits, memory and WAN bytes
did not move. Through all four phases of `peak` the pairs were 600/524, 585/524, 622/558 and 622/567, with the small p99 at 1.03
to 1.08 trips before and 1.03 to 1.09 after. It does not meet the bar: 13% off 510 µs would be 445.

- **The profile is made by each build.** One in the repository would be 24 MB that fits one compiler and goes stale with each
  commit. The price is two more builds of the Rust code and a minute of training: 5.5 minutes on 16 busy cores, where fat LTO
  took six of one core, so a machine with few cores waits longer than before. RocksDB is built once, and is not tuned.
  Two builds no longer give the same bytes.
- **The training is not the benchmark.** `training` has six nodes, small requests, photos, backups, listings, deletes, a cut, a
  catch-up and a move. Code that it never runs is left out of the profile, so that it is not compiled for size. For 256 MiB up and down, with
  a signed payload and what the training never sends, the nodes' user time in ms before and after was 3,450/3,180 with CRC32,
  3,960/3,690 with SHA-1, 3,670/3,710 with a customer's key, and 7,360/7,020 for text. Catching up a million changes took 8.8 and
  8.2 s. Serving after a kill took 0.7 and 1.2 s, one run each, and we did not look into that.
- **Not tried:** getting `llvm-profdata` through rustup, where Debian has none of the compiler's version. If that fails too,
  `./run build` says so and falls back to fat LTO.

What is left is work that each request really asks for: eight packets, 2.7 calls, an HTTP exchange and a share of three syncs.
We counted one more idea and left it. A confirmation needs no reply, but those replies are only 0.4 of the eight packets.

## A fourth round: what the new row store and the defences added

The machine was so short of CPU that the lab called the runs void, so this round has counts and shares, and no times.
The versions ran side by side, twice: `run peak --sites 6 --nodes 6 --scale 0.03 --until healthy`, under `perf`.

| For each request offered | `6bdc213` | With the new row store | With the two changes below, and the line gauge |
|---|---|---|---|
| System calls | 12.8, 13.2 | 16.4, 19.6 | 13.1, 16.7 |
| Context switches | 3.7, 3.5 | 3.8, 3.2 | 3.3, 3.2 |
| Page faults | 1.8, 2.8 | 6.4, 7.4 | 5.4, 6.1 |
| Of those, in the store's upkeep | | 2.8, 3.0 | 1.3, 1.9 |
| Small GETs that failed, % | 3, 10 | 21, 10 | 32, 13 |

A refused request is cheap, so the last row flatters the last column. Why more were refused is not known.

**The defences cost little, and the row store's background work does not.** By their own functions' share of the samples,
admission and the strict parser have 0.4%, the guard over damaged rows 0.2%, the line gauge 0.2% and zstd 0.7%. The upkeep
thread has 5%. It copies every value once more, and a young store's logs are so small that it flushes the index every two
seconds. The next reads then miss the caches and go to another thread. Two things were plain waste:

- On a slow disk, each step of background work opened and read `/proc/thread-self/io` twice. That is now 4 system calls and
  not 14, and 13 µs and not 27 in a tight loop. During repair those calls had been three quarters of all.
- Each log was filled from a new buffer of zeros, and compaction grew its own by doubling.

Measured afterwards on a quiet machine, a request of `peak` at 0.4 on 120 nodes cost [a fifth more](homes.md#measured) than at `6bdc213`.

## A fifth round: changing what a request does

This time we recorded whole stacks. The profile was flat by function, but not by caller: lookups in RocksDB had grown from 4.6% to 9.7%. A young
store flushed its index every second, so a lookup asked the filters of many files, and half of all lookups were for a bucket's seal, which is
nearly always absent.

One build had a switch for each change. Each pair is `run peak --nodes 12 --scale 0.06 --until healthy` twice, side by side on an 8-core virtual machine:
µs a request without the change, and with it. The same build twice gave 977/969 and 979/983.

| Change | Pairs | Kept |
|---|---|---|
| Logs double in size up to 8 MiB, and are not a sixteenth of a young store | 1,007/969, 1,014/947 | **yes** |
| A cache of 15,000 small rows, absent ones too | 959/921, 872/831 | **yes**. The third round refused it at 0.7%, when the rows were all in RocksDB's write buffer |
| A plain GET does not pass through `s3s` | 916/887, 932/897, on a machine at its limit | **yes**. PUT still does, so that changes have one way in |
| A confirmation is one packet with no reply | 919/909, 876/852, the same; 0.4 packets less | **yes** |
| RocksDB puts what it flushes into its cache | 965/950, 982/978 | no: within the noise, and repair's rows would push out members' |
| Reading a value on the serving thread if the page cache has it | 827/814, 834/824 | no: a miss may start a read behind the scheduler's back, so it must be off on a spinning disk, which is what we are for |
| The allocator hands out what was freed last | 982/978, 982/986 | no |
| The C library's allocator | 960/989, 968/1,009; 70 MiB and not 90 | no |
| mimalloc keeps freed pages | 987/968, 1,023/1,010; 105 MiB | no |
| No `statvfs` for each commit | not built: it is 0.5% of the samples | no: it is how a full disk is noticed at once |

Together the four gave 1,050/944 and 1,011/912, and the small p99 did not move. **That is half of what was lost:** beside `6bdc213` the pairs are 879/988 and
881/978, with 90 MiB against 70. The rest is again spread thin. Rewriting the logs has 2.2%, the lookup of a body's place 1.2%, compression 0.9%.

**Calls that share packets were not built, because there is too little to share.** This is arithmetic, for traffic that is spread evenly. At the peak a node sends
320 x 7.1 = 2,270 packets a second to 110 nodes in other sites, which is 21 to each. So 3% of them have company within a nap of 1.5 ms. For a whole site that is 27%,
but the node that got such a packet would have to pass the others' calls on, which costs the very packet that was saved.

**A node takes more cores by itself.** A pool of threads that is always there costs a fifth more, as the first table shows. So one thread keeps the sockets, and while the
process uses over 0.6 of a core it hands each new request to three more. It goes by time on a core, so nodes that crowd one machine do not multiply. With three nodes
on 8 cores, offered 3,800 requests a second each, one thread refused 15 and 16% of them, and four threads 10% and none. That costs 390 to 423 µs a request and not 310.
`threads` in `cobble.toml` now only fixes the number of those extra threads, so there is one mechanism and not two.

### Where the rest of the loss lies

Tuned, as both would be shipped, `6bdc213` and `265f416` cost 698/798, 719/809 and 687/776. Profiled side by side, two fifths of the difference is in the kernel, most of that in handing out fresh pages: the
row store writes each body into the page cache three times, as zeros, in the log and sorted. So we took things away, to see what any tuning of them could gain at most. The pairs are as above, on three machines.

| Change | Pairs | Why it was not kept |
|---|---|---|
| Logs are never sorted | 1,034/977, 963/918, 929/880 | Repair on a spinning disk would seek for each body |
| Logs are not filled with zeros first | 966/947, 918/906, 1,045/1,013 | A sync would cost such a disk twice the operations |
| The first log has 16 MiB | 910/899, 976/958, 962/941 | It helps only a store's first minute |
| Bodies are not compressed | 1,047/1,051, 836/826 | No gain |
| Syncs that nobody waits for wait 45 ms, not 12 | 982/977, 942/942, 938/941 | No gain |
| One thread for all commits | 970/966, 953/950, 967/974 | No gain |
| Idle threads live for 2 s, not 50 ms | 943/912, 848/834, 935/916 | 30 MiB more, which an old desktop needs for its cache |
| Freed pages are kept for 200 ms | 874/850, 953/934, 942/923 | 10 MiB more, and [some 70 in a long run](memory.md) |
| The last three at 300 and 200 ms, a first log of 8 MiB, and one lookup less in sorting | 848/816, 972/925, 953/916 | 50 MiB more |
| Naps of 3 ms | 891/835, 903/833, 972/915 | 5 ms more at the p50, and up to 5 (GET) or 12 (PUT) at the p99 |

**So release 0.2 costs a seventh more CPU than `6bdc213`, and misses the bar.** About half of that buys four times the load on a spinning disk. The rest could be bought back with memory and with longer naps, and
both are scarcer than CPU: a node's share of the peak takes a quarter of one of these cores. [Release 0.2's runs](../runs/release-0.2.md#the-whole-peak) have the cost at the whole peak.

## A sixth round: the size of a request

`clippy::large_futures` showed that a read's state is 4 kB where it asks the quorum, and 42 kB one call further up. Each of the functions that pass it on to the line's admission held its own copies.
So every connection, and every request on an extra thread, carried 46 kB. The read is now boxed before the first of them. We have not measured what that saves.

## Deleting a batch

A batch of 1,000 keys was meant to take two trips: two halves of one trip each. It had never been timed. Of some 4,000 packets
two are lost even on a good day, and each half waits for its slowest key. `cobble-lab bench batch-delete`, in trips, over
both kinds of links, healthy and with a site cut:

| | The median site | The worst site |
|---|---|---|
| 500 at a time, in order | 2.2 to 3.0 | 3.2 to 4.0 |
| 500 at a time, in any order | 2.1 to 2.3 | 2.6 to 3.6 |
| All at once | 1.2 to 2.0 | 1.9 to 2.6 |

All at once has two costs. One member's eight batches side by side crowded the node, and 5 of 40 were told to slow down. So a
batch goes all at once only on a node that holds less other work than that, and then none of the 40 was refused. And it is a burst: on a
20 Mbit/s line with a batch every two seconds, the slowest 1% of other GETs waited 52 and 87 ms longer than usual, where it had been 21 and 29. A call for
each shard would send fewer bytes, but needs offers, withdrawals and seals for many keys at once, and we did not build it.

A LIST asks each shard for 1.4 times its share of the page, and we left that. The margin is what makes a second trip rare, and
listings are under 1% of the profile.

## Wrong guesses

- That syncs would dominate, at three for each PUT. The whole commit path is under a tenth.
- That two calls and s3s would cost what they cost in a tight loop, some 150 µs. Cold, the same code costs three times that.
  The bar is missed; [benchmark-history.md](../runs/benchmark-history.md) says by how much.
- That the allocator's 4% was cache misses which a last-in, first-out allocator would avoid, and that huge pages would
  spare a virtual machine its page walks. Neither changed anything.
- That smaller code would be faster cold. It first seemed to save 13%, against a build that was incremental and so
  slow for another reason.
- That a light load is dear because of timers, gossip and repair. They are 3%.
- That the 1.3% of samples in growing buffers, or the 4.6% in RocksDB's reads, would go with the code that held them. Hardly any did.
  Most likely they are the first touch of cold memory, which then falls to whatever touches it next.
- That a nap on a nearly idle node is only one more wake-up. Without naps it cost 2% more.
- That the allocator's 9% was its free lists growing cold. We guessed so twice, and measured the same nothing twice.
