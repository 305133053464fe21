# Three whole runs of cobblenet, and of stand-ins

`b3d3dcbb`, built with `cargo build --release`, on an idle virtual machine with 32 cores of AMD EPYC. Each round ran `cobble-lab run cobblenet --scratch /dev/shm` on 25 cores, and beside it
`cobble-lab run stand-ins --scratch /dev/shm --load-only` on 7. No phase was void, and no answer was wrong. No older build ran in turn with them.

## Cobblenet

**Two runs of three passed.** The first failed one request of 4.2 million. In all three the replicas had converged 38 to 43 s after the load, and all 24 nodes restarted.

| Phase | Failed | Small GET p99, ms | PUT p99 | Mean disk | Busiest | Awaited, % | CPU, µs | Late copies, thousands |
|---|---|---|---|---|---|---|---|---|
| healthy | 0, 0, 0 | 315, 304, 310 | 409, 401, 398 | 116 | 136 to 141 | 54 to 55 | 886, 957, 843 | 3 to 5 |
| cut | 0, 0, 0 | 348, 342, 344 | 418, 421, 415 | 102 | 137 to 140 | 48 to 49 | 824, 882, 771 | 6 to 8 |
| healed | 0, 0, 0 | 316, 312, 327 | 417, 397, 413 | 115 | 135 to 140 | 53 | 894, 1,018, 854 | 17 to 22 |
| choked | 0, 0, 0 | 305, 313, 322 | 402, 403, 408 | 104 to 105 | 135 to 137 | 48 | 817, 932, 816 | 27 to 29 |
| photos | **1**, 0, 0 | 351, 347, 385 | 450, 431, 495 | 116 to 117 | 140 to 141 | 63 to 65 | 903, 975, 836 | 35 to 46 |
| restarting | 0, 0, 0 | 399, 404, 376 | 492, 499, 469 | 118 to 120 | 139 to 142 | 58 | 1,006, 976, 849 | 94 to 101 |
| growing | 0, 0, 0 | 377, 378, 377 | 481, 478, 473 | 115 to 116 | 146 to 147 | 56 to 57 | 1,088, 1,019, 969 | 134 to 147 |

- **The failure** was a large PUT whose connection the node closed with no answer. Its logs were not kept, so it is untraced, and is known issue 1501. [The one earlier whole run](cobblenet-passes.md) had none.
  Since then a held upload [gets its answer's first byte early](../bugs/bug-1400-sent-after-the-client-left.md), and a plain PUT takes another way through the gateway. Look at those first.
- Restarts lengthen the p99 by 1.21 to 1.33 (GET) and 1.18 to 1.24 (PUT) times, and growth by 1.20 to 1.24 and 1.18 to 1.19.
- The entries of 102, 122 and 125 of 458 partitions moved in 35 s, against 72 before.

## Stand-ins

**The bar of ten minutes is missed in all three.** After 587 s four of the six partitions had moved. The site was then cut off with two left.

| | First | Second | Third |
|---|---|---|---|
| Failed while the stand-ins filled | **2** | 0 | **3** |
| Failed in the cut | **560** | 0 | **438** |
| Small GET and PUT p99 while they filled, ms | 319; 432 | 319; 425 | 314; 410 |

The failures in the cut are probably those of a partition that had no quorum yet. The five before it were not traced. [The lines would allow 110 to 180 s](../decisions/moves-at-the-peak.md#stand-ins).
