# The runs of release 0.2

Release 0.2 is commit `a237037`. [The history](benchmark-history.md#from-release-02-to-04) sums these runs up, and has earlier ones.
Waits are in milliseconds, and runs are separated by slashes.

| | |
|---|---|
| 0.2, and `6bdc213` | each as its own `./run build` makes it |
| Baseline | [`0fcbf2b`](baseline.md), which had no tuned build |
| Garage 2.3.0 | three copies, LMDB, its default of no syncs, a 10 s timeout for calls, four threads a node |
| A small machine | virtual, with 8 cores of AMD EPYC. Each of three ran every store, in turns. They were about half as fast as those of earlier rounds, so compare nothing with those |
| The large machine | virtual, with 32 cores |

## Four stores at a light load

`cobble-lab run peak --nodes 24 --scale 0.04 --seconds 15` on the small machines. The other three stores took turns in a different order on each, and 0.2 came last. No run was void.

| | 0.2 | `6bdc213` | Baseline | Garage |
|---|---|---|---|---|
| Small GET p99, healthy | 274 / 274 / 275 | 251 / 250 / 261 | 248 / 260 / 254 | 876 / 856 / 876 |
| Small GET p99, a site cut | 278 / 281 / 284 | 305 / 304 / 307 | 303 / 283 / 284 | 10,748 / 10,818 / 10,796 |
| The same in trips | 1.00 / 1.01 / 1.02 | 1.09 / 1.09 / 1.10 | 1.09 / 1.02 / 1.02 | 35.83 / 38.83 / 38.75 |
| Small GET p99, healed | 275 / 275 / 279 | 257 / 255 / 264 | 283 / 283 / 282 | 7,156 / 7,709 / 8,990 |
| Small GET p99, a site choked | 283 / 277 / 287 | 275 / 283 / 285 | 282 / 281 / 276 | 10,444 / 10,119 / 8,090 |
| The same in trips | 1.05 / 1.03 / 1.07 | 1.02 / 1.05 / 1.06 | 1.10 / 1.10 / 1.03 | 38.83 / 37.62 / 30.08 |
| Small GET p50, a site cut | 117 / 118 / 122 | 144 / 143 / 145 | 148 / 141 / 137 | 319 / 318 / 312 |
| Small GET p99.9, a site cut | 386 / 355 / 440 | 389 / 369 / 385 | 379 / 375 / 382 | 15,313 / 18,815 / 18,340 |
| Small GET p99, a site cut, the worst site | 494 / 310 / 525 | 307 / 307 / 311 | 305 / 305 / 306 | 11,032 / 11,108 / 11,148 |
| Small GET, the worst 5 s over the healthy p99 | 1.04 / 1.11 / 1.11 | 1.22 / 1.22 / 1.18 | 1.23 / 1.17 / 1.17 | 12.34 / 12.82 / 12.43 |
| Small PUT p99, healthy | 258 / 265 / 270 | 256 / 254 / 265 | 508 / 508 / 512 | 2,359 / 2,307 / 2,193 |
| Small PUT p99, a site cut | 285 / 279 / 286 | 287 / 287 / 311 | 565 / 607 / 569 | 11,879 / 11,806 / 12,353 |
| The same in trips | 1.02 / 0.93 / 1.02 | 0.96 / 1.03 / 1.12 | 2.03 / 2.18 / 2.04 | 42.64 / 42.37 / 41.18 |
| Small PUT p99, healed | 276 / 266 / 276 | 258 / 256 / 266 | 508 / 507 / 508 | 7,444 / 7,654 / 9,322 |
| Small PUT p99, a site choked | 278 / 286 / 281 | 276 / 286 / 290 | 546 / 545 / 546 | 11,284 / 10,542 / 8,799 |
| The same in trips | 1.03 / 1.12 / 1.10 | 1.08 / 1.06 / 1.08 | 2.13 / 2.03 / 2.03 | 44.05 / 39.19 / 32.71 |
| Small PUT p50, a site cut | 123 / 121 / 132 | 145 / 139 / 151 | 287 / 282 / 283 | 813 / 786 / 1,032 |
| Small PUT p99.9, a site cut | 429 / 397 / 529 | 331 / 496 / 471 | 720 / 676 / 647 | 12,551 / 12,882 / 13,239 |
| Small PUT p99, a site cut, the worst site | 511 / 371 / 550 | 311 / 468 / 319 | 737 / 609 / 611 | 12,868 / 13,184 / 13,391 |
| Small PUT, the worst 5 s over the healthy p99 | 1.19 / 1.20 / 1.11 | 1.13 / 1.22 / 1.18 | 1.11 / 1.19 / 1.19 | 5.17 / 5.27 / 5.71 |
| The cut site's longest wait, s | 4.5 / 4.3 / 4.3 | 4.3 / 4.4 / 4.4 | 4.4 / 4.4 / 4.3 | 29.6 / 22.4 / 25.3 |
| CPU per request, healthy, µs | 1,236 / 1,331 / 1,474 | 1,316 / 1,028 / 1,448 | 1,892 / 1,423 / 1,980 | 3,360 / 2,556 / 3,344 |
| WAN bytes per request, bodies included | 4,721 / 4,745 / 4,740 | 4,905 / 4,960 / 4,928 | 4,910 / 4,907 / 4,867 | 9,404 / 9,338 / 9,818 |
| The largest node, MiB | 94 / 94 / 95 | 76 / 84 / 93 | 119 / 132 / 112 | 148 / 145 / 145 |
| Failed at connected sites | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Wrong answers | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 4 / 1 / 2 |

Garage's wrong answers were all lost writes, as before. It promises less than the judge asks, and our short timeout may provoke them.

**`peak` did not stay wholly within its old spread.** With a site cut or choked it is as good or better, and the p50 is a sixth lower. But the healthy GET p99 is 13 to 24 ms longer, and in
two runs the worst site's p99 during the cut is that of two trips. We put the first down to [homes](../decisions/homes.md): a bucket that every site uses now lies near one of them. We did not trace either.

## The whole peak

**There is still no run with valid waits on all 12 sites, and 0.2 is further from one than `6bdc213` was.** These ran on the large machine, at 38,400 requests a second. None had a wrong answer.

| Nodes | Build | Seconds of load | Failed at connected sites | CPU per request, µs | Cores: nodes, load, links | The largest node, MiB | Void |
|---|---|---|---|---|---|---|---|
| 120 | `6bdc213` | 18, healthy | 969 | 578 | 22.2, 2.3, 2.5 | 114 | yes |
| 120 | 0.2 | 18, healthy | 56,616 | 594 | 22.8, 2.6, 2.6 | 235 | yes |
| 72 | 0.2 | 18, healthy | 46,011 | 557 | 21.4, 2.5, 2.4 | 352 | no |
| 48 | 0.2 | 18, healthy | 80,980 | 532 | 20.5, 2.6, 2.3 | 1,218 | no |
| 36 | 0.2 | 18, healthy | 103,138 | 533 | 20.4, 3.1, 2.2 | 1,241 | yes |
| 36 | 0.2 | 70, all phases | 332,021 | 531 | 20.4, 3.2, 2.1 | 1,382 | yes |
| 24 | 0.2 | the same, 4 runs | 548,545 to 598,606 | 516 to 531 | 20, 3.9, 2.0 | 1,426 to 1,475 | yes |
| 120 | `265f416`, with the lab of then | 58, all phases | 167,936 | 592 | 22.8, 3.8, 2.6 | 322 | yes |
| 120 | The same, while the host withheld cores and the load ran at real-time priority | the same | 1,500,848 | 487 | 18.7, 7.2, 2.0 | 650 | yes |

`6bdc213` had a healthy small p99 of 268 and 291 ms in its run. In those of 0.2, over 1% of the small requests failed in every phase. The short runs were inspected at once, when some replicas still differed. So did 1,314 keys in the last run, after 31 s. The other long runs converged.

**The likely cause is uneven work, more than the sum.** The machine had cores to spare in the runs with few nodes. So we looked at each node's CPU in `run peak --nodes 24 --scale 0.12`, on two small machines:

| Hundredths of a second in 6 s | 0.2 | `6bdc213` |
|---|---|---|
| The busiest node, which is in Lyon | 231 / 204 | 163 / 145 |
| The mean | 112 / 99 | 93 / 86 |
| The idlest | 51 / 45 | 54 / 59 |

Lyon has 22% of the clients, and in `peak` it also makes the busiest bucket, which everybody uses. With [homes](../decisions/homes.md) its nodes now hold that bucket too. On a machine that is full, those nodes refuse first.
Placement does not weigh a site's CPU, and no bucket leaves its home for being busy from everywhere. `cobble bucket move --home none` spreads one by hand, but we have not measured the peak that way.

Wrong guess: that fewer, busier nodes would be cheaper and so fit. They are a tenth cheaper, but each has more to do than it can.

## A thousand nodes

The whole peak, with 25 nodes on each of 40 machines of 5 to 8 cores, in 8 sites. Round trips are the map's, 40 to 228 ms, with 0.05% loss and 200 Mbit/s for each pair. The clocks were set from one machine before each
run and compared after it, and the judge was told the spread, 6 and 7 ms. Neither run was void.

| | 0.2 | `265f416`, not tuned |
|---|---|---|
| Failed at connected sites, and wrong answers | 0, 0 | 0, 0 |
| Small GET, PUT p99, healthy | 224, 224 | 224, 241 |
| A site cut | 239, 239 | 231, 233 |
| The same in trips | 1.05, 1.05 | 1.02, 1.02 |
| Healed | 236, 235 | 228, 225 |
| The worst 5 s | 280, 269 | 252, 283 |
| The worst second, which is that of the cut | 353, 390 | 359, 410 |
| The worst site, a site cut | 314, 347 | 282, 354 |
| Keys whose replicas differed 10 s after the load, and 25 s after | 436, 0 | 0, 0 |
| CPU per request, healthy, µs | 1,662 | 2,237 |
| The largest node, MiB | 125 | 147 |

## The highest load

`cobble-lab bench ceiling --nodes 24 --seconds 12` on each small machine, in steps of a quarter, with all sites connected.

| | 0.2 | `6bdc213` | Baseline | Garage |
|---|---|---|---|---|
| Highest load without a failed request, a second | 6,100 / 6,100 / 4,900 | 7,700 / 9,600 / 7,700 | 6,100 / 6,100 / 4,900 | 3,900 / 4,900 / 3,200 |
| Small GET p99 there | 278 / 269 / 308, void | 261 / 271 / 310 | 922 / 617 / 944 | 1,033 / 12,928 / 6,920 |
| Small PUT p99 there | 283 / 285 / 369, void | 275 / 283 / 359 | 1,399 / 987 / 1,338 | 2,417 / 13,925 / 8,643 |

0.2 had come last on each machine, so it then took turns with `6bdc213`, twice on each of two machines: 7,700 / 6,100 / 7,700 / 6,100 against 9,600 / 7,700 / 9,600 / 9,600. **So 0.2 has lost a fifth to a third of the highest load on one machine,**
and carries about one and a half times what Garage does. At Garage's highest load its p99 is seconds.

## CPU

Side by side on each small machine, `run peak --nodes 12 --scale 0.06 --until healthy`, `6bdc213` and 0.2 cost 790/911, 790/898 and 837/970 µs a request. [cpu.md](../decisions/cpu.md#where-the-rest-of-the-loss-lies) tells where the difference lies.

## Moves on home lines

`cobble-lab run grow-lines` on the small machines, in trips. All three held the gates. [moves.md](../decisions/moves.md#waits-during-a-move-on-home-lines) tells what is behind these.

| Small p99 | At rest | Adding an eighth more nodes | Removing two |
|---|---|---|---|
| GET | 1.17 / 1.15 / 1.14 | 1.22 / 1.21 / 1.35 | 1.17 / 1.12 / 1.20 |
| Of keys that are not being rewritten | 1.08 / 1.09 / 1.10 | 1.11 / 1.10 / 1.21 | 1.10 / 1.09 / 1.11 |
| Of those that are | 1.38 / 1.37 / 1.41 | 1.45 / 1.45 / 1.49 | 1.40 / 1.37 / 1.42 |
| PUT | 1.69 / 1.70 / 1.73 | 1.68 / 1.61 / 1.77 | 1.60 / 1.70 / 1.79 |
| Of keys that are not being rewritten | 1.09 / 1.10 / 1.12 | 1.13 / 1.08 / 1.36 | 1.06 / 1.10 / 1.16 |
| Of those that are | 2.18 / 2.20 / 2.21 | 2.28 / 2.17 / 2.34 | 2.14 / 2.19 / 2.25 |
| Seconds until nothing moves | | 12 / 12 / 16 | 14 / 20 / 21 |

## Traffic

`cobble-lab bench overhead copies transfer --nodes 36 --scale 0.16`, once for each store, gave the figures in [the history](benchmark-history.md#traffic-catching-up-and-growing). In `bench moves`, six nodes were added to 36, in six of the twelve
sites. That moved 1.00 times the least possible, and only 59% of it within sites. The bar of 80% is for new nodes in every site, which we did not run again.

`bench catch-up` caught up on 1,000 changes in 1.1, 1.5 and 1.3 s, and on 10,000, 100,000 and a million in 1.7, 2.6 and 9.3 s, with 0.99, 0.92 and 0.90 times their bytes. Members' p99 during the last was 743 ms. We stopped it after seven
minutes, before its last two steps, so there is no time for a restart.
