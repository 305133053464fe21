# Cobblenet after the new admission

**At the peak no request failed after a choke, in five runs of five. No run of the whole scenario has passed yet:** both were void while nodes restarted.

Before is `916cc127`. After is `fdaa2c58`, with [the new admission](../decisions/after-a-choke.md#letting-no-pile-form) and [resting nodes](../decisions/resting-nodes.md), but also a new placement of shards and less CPU for a request.
They took turns on a virtual machine with 32 cores of AMD EPYC, built with `cargo build --release`. After's runs went two at a time. Each is `cobble-lab run cobblenet --scratch /dev/shm`, and all but the whole ones had `--load-only`.

| Build | Options | Failed | Choked, GET / PUT p99 in ms | Busiest disk, healthy |
|---|---|---|---|---|
| Before, three runs | `run.phases=healthy:2,choked` | **262, 397, 410** | 337 to 363 / 454 to 500 | 132 to 149 |
| After, two runs | none | none up to and with `photos`; **32,222 and 32,305 in `restarting`, which was void**; 524 and 0 in `growing` | 418 / 602 and 536 / 729 | 147 |
| After | `run.phases=healthy:5,cut,choked`, on 12 cores, of which the nodes used 7.6 | 0 | 402 / 543 | 148 |
| After | the same phases, `links.map=continent` | 0 | 416 / 611 | 149 |
| After | `run.phases=healthy:5,choked,restarting:40 run.disks=7200rpm run.caches=warm`, too short for all nodes to restart | 0 in the reported phases, and none listed in the others | 415 / 618 | 106 |
| After | `run.phases=healthy:5,cut,choked run.peak=1.25` | **8,214**, which is 0.5 to 1.8% of each phase | 3,019 / 3,109 | 149 |

- **The void phases.** The host withheld 388 s of CPU during that pair, against 1 to 7 s in the other runs, and both clusters failed the same 4 s worth of requests. So we take it for a stall of the machine. It was not traced.
- **Waits are longer than before,** and the busiest disk is now always full. We suspect the placement, and did not run the admission without it on this machine.

These ran on a crowded machine, in half speed, from changed copies of the scenario.

| Build | Load | Failed |
|---|---|---|
| The admission and resting nodes alone | a choke of 20 s, and four restarts, three of them in Reykjavik | 0. Restarts had a p99 of 766 / 959 ms, and Reykjavik's median wait reached 0.8 s |
| `3173e75e` | 100 more requests a second for versions, and bursts of 2 and 1.5 times the peak | **18% while healthy,** and up to 44%. Compilers had the machine at a load of 100, so the cause is open |

When a node is starved of CPU, some requests end with a closed connection. Probably its leases lapse, new connections count as strangers' until their key has been looked up, and a node of 1.5 GB has room for only 384 of those.
