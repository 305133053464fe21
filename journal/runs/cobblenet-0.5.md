# Release 0.5.0 in cobblenet

The nodes are `cc920b02`, which is 0.5.0 with the settings for caches and the count of misses. The lab and the pinned scenario are those of `b9123d48`.
Both were built with `cargo build --release`, without the tuning of `./run build`. To repeat a run, build the first and give it to the second as `--cobble`.

**No run gave a wrong answer, and every run missed the gate of failed requests.** Waits are small GET and PUT p99 in ms, where a dash means that over 1% of them failed.
Disk operations and misses are a second, and CPU is in µs for a request.

## On an idle machine

It was virtual, with 32 cores of AMD EPYC. Time was not slowed, and `--scratch` was `/dev/shm`. Run A had all phases, and the others left out `restarting`.

| Run | Caches, disks | Minutes | Failed in all | Last checks |
|---|---|---|---|---|
| A | cold | 10.5 | 225,207 of 4.2 million | converged after 58 s |
| B | cold | 5.6 | 106,110 of 2.0 million | converged after 30 s |
| C | cold | 4.6 | 107,030 of 1.6 million | `--load-only` |
| W | warm | 4.8 | 6,919 of 1.6 million | `--load-only` |
| F | cold, fast | 5.2 | 1,086 of 1.7 million | `--load-only`; it also had 40 s of `ebb` |
| R | warm, 7,200 rpm | 4.8 | 115,577 of 1.6 million | `--load-only`. **Void in every phase:** the host withheld a sixth of the cores' time |

| Run | Phase | Failed, % | GET | PUT | Mean disk | Busiest | Misses | Awaited, % | CPU | Late copies |
|---|---|---|---|---|---|---|---|---|---|---|
| A | healthy | 4.39 | - | 2,169 | 147 | 149 | 100 | 71 | 1,093 | 8,092 |
| | cut | 3.66 | - | 1,300 | 133 | 149 | 89 | 61 | 1,000 | 10,142 |
| | healed | 3.46 | - | 2,133 | 146 | 149 | 104 | 69 | 1,162 | 23,805 |
| | choked | 2.54 | - | 1,986 | 139 | 149 | 94 | 64 | 1,088 | 37,630 |
| | photos | 5.34 | - | - | 147 | 149 | 103 | 75 | 1,119 | 56,386 |
| | restarting | 5.94 | - | - | 147 | 149 | 103 | 70 | 1,101 | 175,987 |
| | growing | 20.90 | - | - | 144 | 149 | 90 | 69 | 1,208 | 252,884 |
| B | healthy | 3.79 | - | 1,941 | 147 | 150 | 102 | 71 | 996 | 10,783 |
| | cut | 3.31 | - | 1,392 | 134 | 150 | 89 | 61 | 917 | 11,203 |
| | healed | 4.02 | - | - | 147 | 150 | 104 | 68 | 1,027 | 28,694 |
| | choked | 2.93 | - | - | 140 | 150 | 93 | 63 | 983 | 38,230 |
| | photos | 4.92 | - | - | 147 | 149 | 103 | 75 | 1,120 | 56,069 |
| | growing | 18.09 | - | - | 144 | 150 | 88 | 72 | 1,178 | 88,694 |
| C | healthy | 4.52 | - | - | 147 | 150 | 100 | 71 | 1,067 | 9,426 |
| | cut | 3.03 | - | 1,505 | 134 | 150 | 90 | 60 | 974 | 9,677 |
| | healed | 3.34 | - | 2,049 | 147 | 150 | 104 | 69 | 1,090 | 21,737 |
| | choked | 2.72 | - | 2,083 | 140 | 150 | 92 | 63 | 999 | 36,542 |
| | photos | 5.11 | - | - | 147 | 150 | 102 | 74 | 1,091 | 57,495 |
| | growing | 18.29 | - | - | 144 | 150 | 87 | 72 | 1,188 | 83,348 |
| W | healthy | 0 | 710 | 983 | 144 | 148 | 78 | 66 | 1,071 | 5,697 |
| | cut | 0 | 634 | 785 | 129 | 148 | 65 | 58 | 964 | 11,523 |
| | healed | 0 | 549 | 705 | 143 | 147 | 74 | 65 | 1,110 | 20,995 |
| | choked | 0 | 613 | 763 | 133 | 148 | 66 | 60 | 1,015 | 28,837 |
| | photos | 0.85 | 1,935 | 2,096 | 143 | 147 | 74 | 71 | 1,150 | 51,088 |
| | growing | 1.07 | 2,428 | - | 141 | 148 | 64 | 68 | 1,221 | 79,130 |
| F | healthy | 0 | 352 | 400 | 494 | 743 | 109 | 59 | 1,189 | 3,386 |
| | cut | 0 | 361 | 390 | 409 | 665 | 96 | 52 | 1,044 | 8,114 |
| | healed | 0 | 354 | 388 | 467 | 700 | 109 | 58 | 1,119 | 18,086 |
| | choked | 0 | 354 | 401 | 409 | 714 | 98 | 52 | 1,005 | 17,486 |
| | photos | 0 | 474 | 564 | 446 | 710 | 111 | 68 | 1,154 | 34,129 |
| | ebb | 0 | 281 | 290 | 233 | 364 | 30 | 15 | 2,640 | 12,589 |
| | growing | 0 | 753 | 871 | 445 | 698 | 94 | 66 | 1,359 | 23,831 |
| R | healthy | 6.47 | - | - | 104 | 113 | 61 | 72 | 1,341 | 8,793 |
| | cut | 6.65 | - | - | 99 | 116 | 54 | 62 | 1,229 | 10,410 |
| | healed | 5.88 | - | - | 106 | 115 | 64 | 69 | 1,323 | 18,315 |
| | choked | 3.31 | - | 2,302 | 102 | 114 | 58 | 66 | 1,252 | 28,069 |
| | photos | 5.77 | - | - | 110 | 116 | 66 | 75 | 1,206 | 56,203 |
| | growing | 15.03 | - | - | 109 | 123 | 54 | 72 | 1,433 | 81,952 |

| Healthy | A | B | C | W | F | R |
|---|---|---|---|---|---|---|
| The mean disk's reads, writes, flushes | 87, 33, 28 | 87, 32, 28 | 87, 33, 28 | 69, 40, 35 | 54, 222, 218 | 49, 30, 26 |
| Partitions moved in 40 s of growing, of 458 that all moved at once | 1 | 2 | 6 | 3 | 69 | 1 |

In A all 24 nodes restarted, in 6.8 s each and 9.9 s at most.

## On eight cores of a crowded machine

| Run | Caches, disks | Slowed by | Void | Last checks |
|---|---|---|---|---|
| D | cold; all phases | 2 | no | converged after 56 s. All nodes restarted, in 7.3 s each and 11.5 s at most. No partition moved |
| S | warm, 7,200 rpm; phases of 5 to 20 s | 2 | no | converged |
| T | cold; phases of 10 to 30 s, with an earlier lab | 2.4 | in `restarting` | converged |

A run on fast disks was stopped while it filled the store.

| Run | Phase | Failed, % | GET | PUT | Mean disk | Busiest | Misses | Awaited, % | CPU | Late copies |
|---|---|---|---|---|---|---|---|---|---|---|
| D | healthy | 4.97 | - | - | 147 | 149 | 99 | 71 | 1,244 | 8,257 |
| | cut | 5.15 | - | 1,736 | 133 | 149 | 87 | 61 | 1,181 | 11,668 |
| | healed | 4.02 | - | 2,129 | 146 | 149 | 101 | 70 | 1,284 | 22,112 |
| | choked | 3.32 | - | 2,122 | 139 | 149 | 92 | 64 | 1,215 | 43,208 |
| | photos | 6.10 | - | - | 146 | 149 | 100 | 75 | 1,302 | 56,942 |
| | restarting | 6.54 | - | - | 146 | 149 | 102 | 70 | 1,275 | 204,141 |
| | growing | 18.70 | - | - | 142 | 149 | 92 | 70 | 1,370 | 256,226 |
| S | healthy | 2.93 | - | 2,113 | 113 | 125 | 66 | 73 | 1,280 | 6,840 |
| | cut | 4.86 | - | - | 106 | 122 | 57 | 64 | 1,235 | 9,002 |
| | healed | 3.66 | - | 2,146 | 110 | 125 | 62 | 67 | 1,270 | 10,635 |
| | choked | 2.97 | - | 1,865 | 107 | 124 | 59 | 64 | 1,216 | 11,999 |
| | photos | 6.19 | - | - | 113 | 123 | 67 | 76 | 1,203 | 22,340 |
| T | healthy | 5.70 | - | - | 148 | 150 | 104 | 72 | 1,423 | 7,117 |
| | restarting | 6.46 | - | - | 143 | 146 | 95 | 70 | 1,471 | 12,178 |
| | growing | 5.38 | - | - | 132 | 149 | 87 | 71 | 1,465 | 24,096 |

Where D's operations and bytes went, healthy:

| File | Reads | Writes | Flushes |
|---|---|---|---|
| Sorted values | 75.7 | 0.2 | 0 |
| Logs | 5.4 | 11.8 | 10.7 |
| The two marks | 0 | 11.8 | 10.2 |
| ext4's journal | 0 | 5.9 | 6.3 |
| Packs | 2.8 | 1.6 | 0.6 |
| Each index's `CURRENT`, which probes read | 2.0 | 0 | 0 |
| Zeroing the next log | 0 | 0.9 | 0.1 |

| Call | `Read` | `FastWrite` | `HoldBlock` | `FetchBlock` | `ReadBlock` | `Fetch` | `Confirm` | `RelayedBody` | `Store` | No call's |
|---|---|---|---|---|---|---|---|---|---|---|
| % of all lines | 30.0 | 23.0 | 11.3 | 7.4 | 4.8 | 3.2 | 1.0 | 1.0 | 0.3 | 3.8 |

## What the runs show

- **It repeats.** The cold runs agree within one operation a second, one point of the lines, and about one point of failures until the move. Slow motion gave the same counts, with up to 1.5 points more failures and more CPU.
- **It fails as [the 120 machines](the-target.md) did:** 2.5 to 4.5% against their 2 to 3.7%, and 18 to 21% in a move against their 18%.
- **A warm disk is still 96% busy.** Commits take whatever time reads leave.
- **The turning drive is harder:** warm, it fails 3 to 5% where the even disk fails none.
- **About 1,000 requests failed in the unreported phases of both F and W.** Those count for the gate. Only the runs' summaries were kept, so the phase is not known. I suspect `unchoked`, in which the choked site's own clients count again after 2 s.
- **On fast disks, 40 s at a quarter of the peak made 63% of the late copies.** Ten minutes of peak and fifteen of ebb were not run.
