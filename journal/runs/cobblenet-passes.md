# The first whole run of cobblenet that passes

`3bb8f3d5`, built with `cargo build --release`, on an idle virtual machine with 32 cores of AMD EPYC. Each run is `cobble-lab run cobblenet --scratch /dev/shm`, and was made once. All exited with 0, and no phase was void.
No older build ran in turn with them. [`916cc127`](../decisions/short-queues.md#measured) had run three times on such a machine an hour before.

| Run | Phase | Failed | Small GET / PUT p99, ms | Mean disk | Busiest | Misses | Awaited, % | CPU, µs | Late copies |
|---|---|---|---|---|---|---|---|---|---|
| Whole: 4,182,679 requests | healthy | 0 | 305 / 416 | 119 | 141 | 81 | 54 | 900 | 4,041 |
| | cut | 0 | 353 / 437 | 107 | 143 | 73 | 48 | 803 | 7,211 |
| | healed | 0 | 312 / 410 | 118 | 138 | 82 | 53 | 896 | 17,890 |
| | choked | 0 | 310 / 408 | 109 | 145 | 75 | 48 | 870 | 27,223 |
| | photos | 0 | 362 / 465 | 120 | 143 | 84 | 64 | 934 | 40,781 |
| | restarting | 0 | 428 / 531 | 123 | 145 | 86 | 58 | 943 | 106,525 |
| | growing | 0 | 368 / 468 | 117 | 146 | 72 | 57 | 990 | 158,294 |
| `--load-only --set run.phases=healthy,cut,choked` | healthy | 0 | 320 / 436 | 121 | 142 | 83 | 54 | 910 | 3,566 |
| | cut | 0 | 342 / 416 | 106 | 143 | 73 | 48 | 800 | 8,905 |
| | healed | 0 | 323 / 432 | 119 | 142 | 83 | 53 | 852 | 17,899 |
| | choked | 0 | 317 / 417 | 109 | 142 | 77 | 48 | 846 | 24,440 |
| `--load-only --set run.phases=healthy --set run.caches=warm` | healthy | 0 | 298 / 361 | 88 | 106 | 45 | 54 | 865 | 3,154 |

In the whole run all 24 nodes restarted, in 3.9 s each and 4.9 s at most, and the replicas had converged 39 s after the load.

- **Restarts lengthen the p99 by 1.40 (GET) and 1.28 (PUT) times,** where 1.25 would be beyond the bar.
- **Late copies pile up further:** 158,294 at the end, against 119,881 [at `4084c86a`](cobblenet-after-the-first-changes.md). That is the price of shorter queues, of sparing nodes that restart, and of putting moves first.
- **The move is still slow:** the entries of 72 of 458 partitions moved in 35 s.
- The two [void runs that failed 32,000 requests](cobblenet-after-the-new-admission.md) amid restarts remain untraced.
