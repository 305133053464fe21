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
A cluster on one LAN takes no naps. The price is that one node's requests can use only one core, apart from hashing and
disks; `threads` in `cobble.toml` lifts that.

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
| Fat LTO | 883/819, 666/622 | **yes**, in `./run build` only. It costs six minutes of one core, so `./run` and the tests go without |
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

## Wrong guesses

- That syncs would dominate, at three for each PUT. The whole commit path is under a tenth.
- That two calls and s3s would cost what they cost in a tight loop, some 150 µs. Cold, the same code costs three times that.
  The bar is missed; [docs/benchmarks.md](../docs/benchmarks.md) says by how much.
- That the allocator's 4% was cache misses which a last-in, first-out allocator would avoid, and that huge pages would
  spare a virtual machine its page walks. Neither changed anything.
- That smaller code would be faster cold. It first seemed to save 13%, against a build that was incremental and so
  slow for another reason.
