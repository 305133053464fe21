# The runs of release 0.4

[docs/benchmarks.md](../../docs/benchmarks.md) sums these up. Runs are separated by slashes, in the order in which they ran, and none is left out. Waits are in ms unless a row says trips.

| | |
|---|---|
| 0.4 | `149164c`, unless a section names a later commit |
| 0.3, and the [baseline](baseline.md) | `f7d41da`, and `0fcbf2b` |
| Builds | `cargo build --release`, for all three. None has the tuning of `./run build` |
| Garage 2.5.0 | the newest that `cargo info garage` offered. Three copies, LMDB, its default of no syncs, a 10 s timeout for calls (its default is 300 s), four threads a node |
| Machines | virtual, with 32 cores of AMD EPYC and 128 GiB: a fresh one for each of three sittings. Clusters that ran side by side had cores of their own, and shared the disk |

The lab of 0.4 drove every store, except in the catch-up of 0.3. With `--load-only` every answer is judged, but nothing checks that replicas converge.

## First sitting: against 0.3

### In turns, three times each

No request failed, no answer was wrong, and no run was void. The host withheld 148 s of CPU from the first run of 0.4, 25 s from its third, 58 s from the third of 0.3, and 2 s from the others.

`run lines --scale 0.5 --nodes 48 --seconds 10 --load-only --scratch /dev/shm`, on 28 cores:

| | 0.4 | 0.3 |
|---|---|---|
| Small GET, PUT p99 in trips: healthy | 1.30, 1.41 / 1.16, 1.18 / 1.24, 1.25 | 1.22, 1.26 / 1.19, 1.25 / 1.24, 1.28 |
| Cut | 1.18, 1.25 / 1.09, 1.21 / 1.09, 1.11 | 1.15, 1.19 / 1.10, 1.09 / 1.11, 1.12 |
| Healed | 1.40, 1.51 / 1.19, 1.21 / 1.19, 1.20 | 1.38, 1.29 / 1.32, 1.22 / 1.57, 1.62 |
| Choked | 1.40, 1.39 / 1.16, 1.11 / 1.14, 1.12 | 1.17, 1.10 / 1.17, 1.09 / 1.18, 1.12 |
| CPU for a request, µs | 990 / 1,039 / 1,032 | 1,006 / 1,052 / 1,038 |
| WAN bytes for a request | 4,655 / 4,669 / 4,631 | 4,881 / 4,780 / 4,791 |
| The largest node during the cut, MiB | 200 / 197 / 193 | 256 / 251 / 217 |

`run photos --nodes 24 --seconds 20 --load-only`, on 4 cores:

| GET, PUT | 0.4 | 0.3 |
|---|---|---|
| Small p99: idle links | 278, 285 / 274, 277 / 274, 265 | 273, 256 / 273, 264 / 274, 268 |
| Healthy | 286, 288 / 277, 287 / 282, 281 | 279, 281 / 278, 271 / 281, 283 |
| Cut | 307, 302 / 305, 309 / 309, 312 | 309, 312 / 307, 296 / 308, 331 |
| Healed | 279, 300 / 284, 306 / 286, 280 | 306, 292 / 282, 281 / 305, 284 |
| Choked | 327, 287 / 292, 280 / 305, 288 | 299, 282 / 289, 281 / 326, 280 |
| Large p99 in s: healthy | 1.8, 4.6 / 1.5, 4.3 / 2.4, 2.1 | 1.6, 2.8 / 2.1, 5.1 / 1.4, 2.7 |
| Cut | 2.3, 2.2 / 1.3, 2.1 / 1.4, 1.8 | 1.5, 2.1 / 1.4, 2.6 / 3.9, 1.9 |
| Healed | 1.4, 2.3 / 1.9, 2.6 / 1.6, 1.7 | 3.0, 3.0 / 1.4, 2.3 / 1.4, 3.7 |
| Choked | 1.2, 4.1 / 1.1, 1.2 / 1.4, 2.0 | 1.6, 1.9 / 1.4, 3.1 / 1.3, 2.4 |
| Large p50, cut | 192, 379 / 197, 376 / 185, 351 | 203, 458 / 209, 494 / 190, 505 |

Wrong guess: that [the line's budget](../decisions/line-budget.md) had lengthened the photos' p99 during a cut. At this size it does not show. A phase has few photos, so their p99 varies threefold within one build.

| | 0.4 | 0.3 |
|---|---|---|
| `bench overhead --nodes 36 --scale 0.16`: WAN bytes of a GET | 404 / 404 / 408 | 381 / 383 / 383 |
| Of a PUT | 1,026 / 1,031 / 1,039 | 942 / 945 / 945 |
| `run peak --nodes 12 --scale 0.12 --until healthy --load-only`: CPU for a request, µs | 882 / 820 / 895 | 842 / 875 / 867 |

### Side by side, twice

The host withheld 377 s of CPU from the first round, and 4 s from the second. No answer was wrong.

| | 0.4 | 0.3 |
|---|---|---|
| `run refill-site --load-only`: Mbit/s into the 20 Mbit/s line, before and during | 9.1, 16.9 / 8.9, 17.1 | 8.0, 16.7 / 6.7, 17.2 |
| Failed requests | 3, most or all in the warm-up / 0 | 0 / 0 |
| `run drain --load-only`: the same rates, with no failure | 5.7, 18.6 / 8.1, 18.1 | 7.6, 18.4 / 6.3, 19.3 |
| `run grow-lines --load-only`: failed requests | 652, void / 0 | 667, void / 0 |
| Small GET, PUT p99 of the second run in trips: at rest; adding; removing | 1.10, 1.73; 1.40, 1.74; 1.14, 1.76 | 1.09, 1.72; 1.27, 1.92; 1.10, 1.35 |
| Of keys that are being rewritten | 1.36, 2.21; 1.69, 2.23; 1.39, 2.23 | 1.24, 2.10; 1.44, 2.51; 1.25, 2.10 |
| Seconds until nothing moves: adding, removing | 25, 22 / 17, 19 | 26, 18 / 14, 17 |
| `bench copies --nodes 24`: of an upload, of a hot block | 2.11, 0.79 / 2.11, 0.79 | the same |
| `bench transfer --nodes 12`: up, down, % of the line | 81, 77 / 76, 79 | 84, 82 / 85, 82 |
| `bench catch-up-bodies`: entries, blocks, s | 2.5, 53 / 1.8, 49 | 2.4, 50 / 1.9, 52 |
| Its bytes, over the bodies | 1.06 / 1.06 | 1.06 / 1.06 |
| `bench catch-up --changes 999999`: kB with nothing missed | 78 / 87 | none / 81 |
| 1,000 changes in one bucket, and in all: bytes over those missed | 1.68, 1.71 / 1.68, 1.72 | none / 1.64, 1.76 |
| 10,000: seconds, bytes | 2.0, 1.01 / 1.8, 1.00 | none / 1.8, 1.01 |
| A million | 13.5, 0.90 / 11.6, 0.89 | none / none |

Both catch-ups of 0.3 ended early with an error of its lab, whose text we did not keep whole. We stopped those of 0.4 after 350 s, before their last two steps and the restart.

## Second sitting: against the baseline and Garage

Six rounds, with the stores side by side. Garage had 8, 7 and 4 cores for the three loads, and each Cobble 5, 5 and 3.

`run peak --nodes 24 --scale 0.04 --seconds 12 --settle 30`. No run was void, and Cobble's replicas converged in all.

| | 0.4 | Baseline | Garage |
|---|---|---|---|
| Small GET p99, healthy | 273 / 276 / 275 / 275 / 274 / 275 | 249 / 255 / 260 / 254 / 255 / 255 | 888 / 897 / 953 / 1,007 / 1,018 / 864 |
| Cut, trips | 1.01 / 1.09 / 1.00 / 1.00 / 1.00 / 1.10 | 1.09 / 1.09 / 0.94 / 0.93 / 1.09 / 1.02 | 39 / 36 / 41 / 39 / 50 / 38 |
| Choked, trips | 1.04 / 1.06 / 1.08 / 1.14 / 1.11 / 1.11 | 1.06 / 1.03 / 1.05 / 1.11 / 1.05 / 1.02 | 38 / 38 / 40 / 41 / 33 / 40 |
| The worst 5 s | 306 / 306 / 285 / 305 / 286 / 307 | 320 / 305 / 303 / 317 / 304 / 304 | 10,790 / 11,064 / 15,170 / 10,862 / 16,457 / 10,604 |
| p50, cut | 120 / 119 / 119 / 119 / 119 / 120 | 147 / 149 / 135 / 135 / 136 / 143 | 322 / 358 / 3,403 / 318 / 3,081 / 291 |
| p99.9, cut | 406 / 371 / 372 / 352 / 369 / 431 | 394 / 419 / 421 / 347 / 442 / 411 | 15,198 / 19,291 / 19,015 / 16,369 / 19,455 / 10,916 |
| The worst site's p99, cut | 317 / 369 / 310 / 310 / 336 / 316 | 306 / 309 / 420 / 305 / 503 / 305 | 10,963 / 11,257 / 16,767 / 11,138 / 18,641 / 10,745 |
| Small PUT p99, healthy | 276 / 272 / 265 / 277 / 266 / 265 | 499 / 510 / 516 / 509 / 517 / 508 | 2,334 / 2,518 / 2,406 / 2,396 / 2,450 / 2,297 |
| Cut, trips | 1.11 / 1.02 / 1.07 / 1.06 / 1.04 / 0.98 | 2.03 / 2.04 / 2.03 / 1.89 / 2.04 / 2.18 | 40 / 44 / 45 / 43 / 44 / 7.9 |
| Choked, trips | 1.05 / 1.11 / 1.00 / 1.10 / 1.00 / 1.09 | 2.10 / 2.11 / 2.03 / 2.03 / 2.04 / 2.03 | 35 / 39 / 38 / 41 / 35 / 41 |
| The worst 5 s | 311 / 353 / 310 / 311 / 310 / 308 | 567 / 614 / 566 / 568 / 608 / 608 | 12,129 / 12,251 / 12,520 / 12,198 / 12,222 / 11,517 |
| p50, cut | 134 / 129 / 135 / 129 / 132 / 131 | 291 / 284 / 269 / 282 / 286 / 284 | 776 / 1,509 / 1,480 / 919 / 1,484 / 709 |
| p99.9, cut | 518 / 398 / 376 / 407 / 422 / 365 | 741 / 610 / 712 / 767 / 611 / 612 | 12,735 / 12,930 / 13,168 / 13,066 / 12,930 / 2,810 |
| The worst site's p99, cut | 518 / 533 / 323 / 451 / 528 / 320 | 791 / 610 / 722 / 854 / 612 / 611 | 13,201 / 13,141 / 12,977 / 13,107 / 13,053 / 2,874 |
| The cut site's longest wait, s | 4.4 / 4.3 / 4.3 / 4.3 / 4.3 / 4.4 | 4.96 / 4.4 / 4.7 / 5.05 / 4.4 / 4.2 | 25 / 25 / 30 / 27 / 25 / 25 |
| Its p99 after 5 s | 4 in each | 621 / 622 / 616 / 632 / 615 / 622 | 18,666 / 18,081 / 20,536 / 24,183 / 18,348 / 16,520 |
| CPU for a request, µs | 1,604 / 1,549 / 1,498 / 1,580 / 1,509 / 1,487 | 1,466 / 1,439 / 1,271 / 1,410 / 1,362 / 1,287 | 2,805 / 2,891 / 2,823 / 2,841 / 2,982 / 2,689 |
| WAN bytes for a request | 4,701 / 4,887 / 4,886 / 4,919 / 4,752 / 4,858 | 4,997 / 4,922 / 4,992 / 4,893 / 4,963 / 4,939 | 9,511 / 9,424 / 9,502 / 9,282 / 9,409 / 9,323 |
| The largest node during the cut, MiB | 122 / 121 / 120 / 121 / 120 / 120 | 78 / 81 / 82 / 73 / 84 / 76 | 111 / 118 / 131 / 111 / 129 / 105 |
| Failed at connected sites | 0 | 0 | 0 / 3 / 0 / 1 / 0 / 0 |
| Wrong answers | 0 | 0 | 3 / 1 / 3 / 2 / 2 / 2 |

[The plot](../../docs/peak.svg) has rounds 1, 2 and 4, of which the last holds the worst second of 0.4. Its points were kept to within 3%.

The judge asks for linearizable keys, which Garage does not promise, and our short timeout may provoke what it finds. We kept the count of those findings, and not their kinds.

`run homes --nodes 24 --scale 0.04 --seconds 12 --load-only`. Each wait is the longer of the small GET and PUT p99, in trips.

| | 0.4 | Baseline | Garage |
|---|---|---|---|
| Healthy | 1.02 / 0.96 / 0.98 / 0.97 / 0.96 / 0.94 | 2.14 / 2.09 / 2.13 / 2.04 / 2.05 / 2.04 | 9.0 / 9.4 / 8.6 / 9.2 / 9.9 / 9.2 |
| Cut | 1.03 / 1.03 / 1.02 / 1.03 / 1.03 / 1.03 | 2.03 in each | 41 / 40 / 39 / 40 / 39 / 46 |
| Choked | 0.94 / 0.98 / 0.97 / 0.97 / 0.93 / 0.97 | 2.10 to 2.11 | 43 / 40 / 30 / 40 / 38 / 43 |
| CPU for a request, µs | 1,375 / 1,326 / 1,392 / 1,405 / 1,524 / 1,464 | 1,664 / 1,590 / 1,632 / 1,693 / 1,808 / 1,786 | 2,828 / 2,863 / 2,703 / 2,941 / 3,038 / 3,056 |
| WAN bytes for a request | 3,023 to 3,126 | 4,282 to 4,564 | 8,685 to 9,236 |
| Wrong answers. None failed | 0 | 0 | 2 / 0 / 0 / 2 / 1 / 2 |

`photos`, as in the first sitting. Garage does not carry it, most likely since it sends more copies over the same lines. Five of its six runs were void.

| | Baseline | Garage |
|---|---|---|
| Small GET, PUT p99: idle links | 261, 514 / 255, 498 / 260, 494 / 255, 506 / 260, 496 / 254, 512 | 856 to 1,139, 1,795 to 2,158 |
| Cut | 341, 615 / 315, 635 / 326, 649 / 313, 611 / 329, 614 / 310, 610 | 11,007 to 21,766, 15,766 to failed |
| Large p99 in s, cut | 4.4, 4.9 / 3.6, 5.5 / 4.5, 7.6 / 4.3, 5.4 / 8.3, 11.2 / 4.9, 10.6 | 15 to failed, failed |
| Failed at connected sites | 0 | 112 / 121 / 207 / 97 / 98 / 127 |
| Wrong answers | 0 | 0 / 1 / 1 / 0 / 1 / 0 |

## Third sitting: the release's code

The product is that of `a2a88fc4`, but for a few lines that read SMART attributes. No request failed, no answer was wrong, and no run was void. `peak` and `homes` are as in the second sitting, side by side with 0.3.

| GET, PUT | 0.4 | 0.3 |
|---|---|---|
| `peak`, small p99: healthy | 277, 269 / 276, 270 / 275, 265 | 275, 267 / 276, 266 / 275, 268 |
| Cut, trips | 1.02, 1.10 / 1.00, 1.04 / 1.01, 1.05 | 1.00, 0.96 / 1.10, 1.04 / 0.96, 1.10 |
| Choked, trips | 1.04, 1.00 / 1.03, 1.03 / 1.03, 1.05 | 1.06, 1.09 / 1.06, 1.04 / 1.03, 1.05 |
| The worst 5 s | 306, 316 / 291, 308 / 306, 306 | 310, 317 / 310, 312 / 307, 313 |
| The worst site's p99, cut | 503, 585 / 338, 505 / 313, 632 | 312, 499 / 498, 496 / 507, 429 |
| CPU for a request, µs | 1,769 / 1,715 / 1,642 | 1,676 / 1,712 / 1,579 |
| WAN bytes for a request | 4,829 / 4,725 / 4,942 | 4,897 / 4,765 / 4,695 |
| The largest node, MiB | 121 / 122 / 122 | 116 / 116 / 107 |
| `homes`, cut, trips | 0.93, 0.95 / 0.93, 1.03 / 1.02, 1.03 | 0.93, 0.96 / 0.93, 1.03 / 0.93, 0.95 |
| Choked | 0.93, 0.94 / 0.93, 0.99 / 0.93, 0.92 | 0.93, 0.91 / 0.94, 0.95 / 0.91, 0.92 |

| 0.4 alone | |
|---|---|
| WAN bytes of a GET, and a PUT | 400, 1,036 / 406, 1,032 / 406, 1,035 |
| `lines` at half, in trips: healthy; cut; healed; choked. The host withheld 61 s of CPU | 1.38, 1.50; 1.10, 1.13; 1.34, 1.43; 1.26, 1.24 |
| `photos`, small p99: idle links; cut; choked | 275, 264; 309, 292; 340, 270 |
| Its large p99 during the cut, s | 1.9, 3.8 |
| `grow-lines`, in trips: at rest; adding; removing | 1.10, 1.61; 1.10, 1.68; 1.10, 1.70 |
| Of keys that are being rewritten | 1.33, 2.08; 1.21, 2.19; 1.34, 2.19 |
| One upload and download, % of the line | 78, 85 |
| Idle traffic of each of 120 nodes, B/s | 886 |

`homes` at a quarter, the operations and the large buckets' pages are also of this sitting. Up to five clusters shared ten cores for the operations, each with some rows (`--only`). We stopped `large-bucket` after 280 s, before its deletions and jobs.
The whole peak of `homes` in slow motion is of `3936f8b`, and [the target's run](the-target.md) of `149164c`.

## What got worse

We traced none of these.

- **A GET's bytes miss their bar of 400,** which 0.3 met.
- **`lines` at half missed 1.25 trips when choked in two runs of four.** The host withheld CPU in both, but 0.3 held 1.18 in a run that lost as much as the milder one.
- **GETs of rewritten keys missed 1.5 trips during a move in one valid run of two.**
- **Idle traffic is five times that of 0.2,** which was 174 B/s, and is near its bar of 1,000. We did not measure 0.3's.
