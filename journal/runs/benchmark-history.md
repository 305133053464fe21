# The benchmarks' history

Every published run up to `3ddf0ea`, and then [the figures published between 0.2 and 0.4](#from-release-02-to-04). The runs of [0.2](release-0.2.md) and [0.4](release-0.4.md) have pages of their own. "Today" is the build that each section names.
[docs/benchmarks.md](../../docs/benchmarks.md) has the latest figures.

Cobble's main job is to serve small objects quickly through every connected site while one site is cut off or choked.
This page measures that for today's version, for the [baseline](baseline.md) and for Garage 2.3, the closest
existing store. [lab.md](../../docs/internals/lab.md) defines the links, the loads and every term. Waits are in milliseconds, runs are
separated by slashes, and **bold** figures miss their bar.

**The figures for "today" on this page are from before** the row store, the homes of buckets and the care for thin lines.
Later ones are in the journal: [old desktops](../decisions/old-desktops.md), [thin lines](../decisions/thin-lines.md) and
[homes](../decisions/homes.md).

| On a small machine | Bar | Today | Baseline | Garage 2.3 |
|---|---|---|---|---|
| Small GET p99 in `peak`, a site cut or choked, trips | 1.25 | 1.02 to 1.09 | 1.03 to 1.10 | **29 to 42** |
| Small PUT p99, the same | 2.25 | 1.03 to 1.09 | 2.02 to 2.17 | **31 to 44** |
| The worst 5 s, over the healthy p99 | 2 | 1.18 to 1.22 | 1.11 to 1.27 | **4.7 to 14** |
| Small p99 in `photos`, over that on idle links | 1.5 | 1.01 to 1.35 | 1.02 to 1.36 | **2.9 to failed** |
| The cut site's longest wait for any answer, s | 5 | 4.1 to 4.2 | 4.1 to 4.6 | **22 to 27** |
| Its p99 after the first 5 s, ms | at once | 3 to 5 | **610 to 640** | **20,000** |
| CPU per request at 4% of the peak, healthy, µs | 400 | **970 to 1,220** | **1,200 to 1,670** | **2,290 to 2,770** |
| WAN bytes of a 16-byte GET, and PUT | 800, 2,500 | 378, 1,052 | 386, 1,105 | **1,244**, **3,424** |
| WAN copies of a large upload, headers included | 2.2 | 2.13 | 2.12 | **3.07** |
| WAN copies of a hot block, per site | 1 | 0.79 | 0.79 | **7.7** |
| One upload, and download, at 150 ms and 1% loss, % of the line | 70 | 80, 83 / 80, 79 | 72, 85 | **31**, **48** |
| Idle WAN traffic of each of 120 nodes, B/s | 5,000 | 152 | 152 | **17,400** |
| Highest load without a failed request, requests/s | 10 x Garage | **14,700 / 14,600** | 11,700 / 14,700 | 4,800 / 7,500 |

The first seven rows cover the alternated runs below, of `a619e0d`. The next five come from
`cobble-lab bench overhead copies transfer sizes --nodes 36 --scale 0.16`, and they and the last are of `4a68707`.

**What is missed.**

- **CPU.** The whole peak costs 460 to 800 µs a request, depending on the machine, against a bar of 400. Only few, very busy nodes get under it: 350 µs
  with 24 nodes at their highest load.
- **1,000 nodes on one machine** fail no request, but [wait for seconds](#a-thousand-nodes) in some phase of most runs. On separate machines they do not.
- **No run has valid waits for the whole peak on all 12 sites.** One machine [carries it](#the-whole-peak) without a failed
  request, but the lab then runs late. The valid runs have 8 sites, on faster links.
- With load and links both shrunk to a tenth, a choked site took the small GET p99 over its bar in four runs of nine. At a half it did not.
- A catch-up of only 1,000 changes costs 1.4 to 1.8 times their bytes, against 1.3.
- Cobble carries two to three times Garage's highest load, not ten.

## What was measured

| | |
|---|---|
| Today | default settings: every write is synced in two zones before it is acknowledged. `peak`, `photos` and whatever says so are of the tuned build of `a619e0d`, after which rules about wrong clocks and large sites have changed. The rest is of `4a68707`, and [was mostly run again](#the-latest-whole-run) |
| Baseline | commit `0fcbf2b`, unmodified. It refuses `layout apply` in its first second, so a wrapper tries that again |
| Garage 2.3.0 | three copies, LMDB, its default of no syncs, a 10 s timeout for calls (its default is 300 s), four threads a node |
| A small machine | a virtual machine with 8 cores of AMD EPYC and 31 GiB. We used several, and their speeds differ by up to a factor of two |
| The large machine | a virtual machine with 32 cores of Intel Xeon and 125 GiB |
| Separate machines | 40 virtual machines with 3 or 4 cores of AMD EPYC, 130 in all |

Every disk is virtual and syncs in under a millisecond; [old desktops](../decisions/old-desktops.md#the-result) are measured apart. The large machine's
figures are from two whole runs of `./run bench`, of 25 and 26 minutes; the lighter groups ran four at a time. Add `--cobble BINARY` or `--store SCRIPT` to
any command for the baseline or Garage. The [tuned build](../decisions/cpu.md#a-third-round-telling-the-compiler-what-is-hot) is what `./run build` makes.

## `peak`

`cobble-lab run peak --nodes 24 --scale 0.04 --seconds 15`: 12 sites and 1,500 requests a second, which leaves every store
CPU to spare. Each of the three runs had a small machine of its own, on which the stores took turns in a different order.
No run was void. Three more of `ee001fe` just before gave the same waits, but 1,020 to 1,400 µs of CPU against the baseline's 1,140 to 1,740.

| | Today | Baseline | Garage 2.3 |
|---|---|---|---|
| Small GET p99, healthy | 256 / 250 / 256 | 255 / 248 / 249 | 950 / 981 / 946 |
| Small GET p99, **a site cut** | 287 / 306 / 304 | 283 / 303 / 286 | 10,915 / 10,958 / 10,704 |
| Small GET p99, healed | 257 / 255 / 260 | 274 / 283 / 282 | 9,222 / 10,113 / 8,339 |
| Small GET p99, **a site choked** | 284 / 277 / 276 | 282 / 282 / 281 | 7,395 / 9,473 / 10,742 |
| Small GET p50, a site cut | 149 / 140 / 142 | 140 / 142 / 135 | 367 / 418 / 314 |
| Small GET p99.9, a site cut | 377 / 391 / 369 | 375 / 408 / 368 | 18,676 / 19,582 / 11,323 |
| Small GET p99, a site cut, the worst site | 307 / 494 / 309 | 305 / 379 / 320 | 11,181 / 12,425 / 11,007 |
| Small GET p99, the worst 5 s of the run | 302 / 306 / 306 | 303 / 304 / 316 | 12,924 / 11,299 / 10,879 |
| Small PUT p99, healthy | 259 / 257 / 261 | 509 / 494 / 496 | 2,668 / 2,378 / 2,257 |
| Small PUT p99, **a site cut** | 308 / 311 / 288 | 565 / 564 / 606 | 12,297 / 12,389 / 11,554 |
| Small PUT p99, healed | 258 / 265 / 261 | 507 / 495 / 508 | 10,269 / 9,988 / 8,037 |
| Small PUT p99, **a site choked** | 279 / 280 / 268 | 546 / 544 / 546 | 8,340 / 10,473 / 11,699 |
| Small PUT p50, a site cut | 145 / 147 / 144 | 285 / 282 / 270 | 1,195 / 1,797 / 795 |
| Small PUT p99.9, a site cut | 385 / 452 / 470 | 612 / 611 / 610 | 12,770 / 12,869 / 12,628 |
| Small PUT p99, a site cut, the worst site | 352 / 336 / 557 | 609 / 609 / 608 | 12,657 / 12,922 / 12,828 |
| Small PUT p99, the worst 5 s of the run | 309 / 312 / 311 | 567 / 606 / 607 | 12,470 / 12,528 / 11,978 |
| One trip, a site cut | 269 / 300 / 279 | 269 / 279 / 279 | 269 / 279 / 279 |
| The cut site's refusals, p99 after 5 s | 3 / 5 / 4 | 611 / 609 / 642 | 20,006 / 20,017 / 20,008 |
| CPU per request, healthy, µs | 1,105 / 965 / 1,216 | 1,503 / 1,198 / 1,668 | 2,765 / 2,292 / 2,752 |
| WAN bytes per request, bodies included | 4,893 / 4,905 / 4,900 | 4,848 / 4,823 / 4,893 | 9,608 / 9,545 / 9,391 |
| The largest node, MiB | 80 / 87 / 83 | 95 / 105 / 99 | 179 / 197 / 186 |
| Failed requests at connected sites | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |
| Wrong answers | 0 / 0 / 0 | 0 / 0 / 0 | 2 / 2 / 1 |
| Seconds until replicas had converged | 0 / 8 / 0 | 0 / 0 / 2 | - / - / - |

**What the gain cost.** A small PUT takes [one trip](../decisions/one-trip-writes.md) where the baseline took two. At this load
the GETs' tail is no longer the worse for it. The price is in the protocol's complexity, in up to 2 ms of
[napping](../decisions/cpu.md) at each node (20 ms on a machine short of cores), and in [hedges and steering](../decisions/slowest-requests.md): a few percent more
packets beside a choked site, and thin sites that fill more slowly than their capacity says.

**Garage's wrong answers.** A run with one misses a gate, so strictly it has no number. All 6 in these runs and in
`photos` were lost writes. The judge asks for more than Garage promises, and the short
timeout that we set may provoke them. We did not trace them.

## `photos`

`cobble-lab run photos --nodes 24 --seconds 20`, run in the same way. Large is over 16 kB, which here is mostly photos.

| | Today | Baseline | Garage 2.3 |
|---|---|---|---|
| Small GET p99, idle links | 260 / 260 / 253 | 260 / 253 / 260 | 1,024 / 960 / 1,010 |
| Small GET p99, healthy | 277 / 269 / 275 | 305 / 267 / 283 | 6,413 / 4,277 / 10,657 |
| Small GET p99, a site cut | 290 / 307 / 291 | 329 / 311 / 305 | 21,138 / 19,235 / 13,493 |
| Small GET p99, healed | 278 / 281 / 277 | 299 / 304 / 303 | 18,730 / 14,934 / failed |
| Small GET p99, a site choked | 325 / 307 / 330 | 318 / 342 / 354 | 17,951 / 14,065 / 13,512 |
| Small PUT p99, idle links | 256 / 259 / 263 | 499 / 508 / 509 | 2,030 / 2,120 / 1,785 |
| Small PUT p99, healthy | 281 / 277 / 267 | 568 / 520 / 545 | 6,225 / 6,056 / 8,297 |
| Small PUT p99, a site cut | 291 / 310 / 310 | 607 / 622 / 609 | 20,573 / 12,868 / 16,721 |
| Small PUT p99, healed | 268 / 276 / 283 | 547 / 543 / 529 | failed / 18,732 / failed |
| Small PUT p99, a site choked | 279 / 349 / 306 | 566 / 639 / 624 | failed / 17,934 / failed |
| Large GET p50, healthy | 203 / 196 / 205 | 228 / 211 / 191 | 683 / 615 / 642 |
| Large PUT p99, healthy | 2,520 / 6,744 / 4,218 | 6,214 / 6,135 / 6,715 | 14,055 / 14,773 / failed |
| Large PUT p99, a site cut | 2,157 / 3,953 / 2,482 | 4,070 / 6,880 / 2,372 | failed / failed / failed |
| WAN traffic, healthy, Mbit/s | 188 / 161 / 183 | 170 / 154 / 165 | 218 / 221 / 216 |
| The fullest line, healthy, % | 60 / 78 / 80 | 79 / 76 / 81 | 111 / 102 / 96 |
| Failed requests at connected sites | 0 / 0 / 0 | 0 / 0 / 0 | 90 / 68 / 133 |
| Wrong answers | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 1 / 0 |
| Void | no / no / no | no / no / no | yes / no / yes |

**With 120 nodes, a thin line used to collapse.** At `4a68707`, one `cobble-lab run photos` in seventeen failed 287 requests: a site's
uplink of 20 Mbit/s fell behind and never recovered. `cobble-lab run full-line` provokes that, by holding the line to 2 Mbit/s for 25 s.
Now [blocks take turns on a full line](../decisions/full-line.md), and repair keeps off it.

| `full-line` on small machines, the 25 s after the line is freed | `391b676` | From `ee001fe` on |
|---|---|---|
| Runs that failed a request | 4 of 4 | 0 of 20 |
| Small PUT p99 | 484 to 4,221 | 294 to 1,408 |
| Offered, % of the line | 114 to 169 | 86 to 120 |

All three runs of `photos` with 120 nodes since then held the gates, with a small p99 of at most 1.22 times that on idle links while a
site was cut or choked.

One more run of each at `4e0d171`, on the large machine, held the gates too. The small p99 of `photos` was at most 1.23 times that on idle links, and the small PUT p99 after the
full line 308 ms.

## The whole peak

120 nodes and 38,400 requests a second, and 1,000 nodes at half of that. No run in these tables had a wrong answer.

The first table is of `a619e0d`. Its separate machines were slower than those of the second, so `4a68707` ran on them once more.

| | Separate machines | The same, `4a68707` | The large machine | 1,000 nodes, separate machines |
|---|---|---|---|---|
| Small GET p99, healthy | 225 / 214 / 217 | 213 | 272 | 214 |
| Small GET p99, a site cut | 263 / 238 / 244 | 240 | 315 | 247 |
| Small PUT p99, a site cut | 254 / 242 / 253 | 252 | 320 | 258 |
| The two in trips | 1.05 to 1.16 | 1.05, 1.11 | 1.05, 1.15 | 1.08, 1.13 |
| The worst 5 s, over the healthy p99 | 1.33 / 1.21 / 1.35 | 1.24 | 1.18 | **57** |
| CPU per request, healthy, µs | **767 / 742 / 745** | **825** | **551** | **1,913** |
| The same, a site cut | **700 / 696 / 687** | **770** | **536** | **2,195** |
| Failed at connected sites | 0 / 0 / 0 | 0 | 0 | **801** |
| Seconds until replicas had converged | 11 / 8 / 24 | 16 | 8 | 56 |
| Void | no | no | **yes** | no |

**With 1,000 nodes, 801 requests got 503 in the 16 s after the heal,** and the p99 of that phase was 6.5 s. That [has since been mended](#a-thousand-nodes).

The second table is of `4a68707`, and so is the rest of this section.

| | Separate machines | The large machine | The same, half the peak | 1,000 nodes, separate machines | The same, baseline |
|---|---|---|---|---|---|
| Sites | 8 | 12 | 12 | 8 | 8 |
| Small GET p99, healthy | 212 / 212 / 212 | 271 | 262 | 189 | 351 |
| Small GET p99, a site cut | 234 / 237 / 234 | 312 | 290 | 234 | **failed** |
| Small PUT p99, a site cut | 236 / 237 / 237 | 315 | 308 | 235 | **failed** |
| The two in trips | 1.03 to 1.04 | 1.12, 1.13 | 1.04, 1.11 | 1.03 | |
| The two in trips, a site choked | not tried | 1.06, 1.09 | 1.03, 1.06 | not tried | not tried |
| Small GET p50, p99.9, a site cut | 132 to 142, 352 to 378 | 151, 432 | 146, 383 | 141, 352 | |
| Small GET p99, a site cut, the worst site | 237 / 289 / 239 | 326 | 307 | 236 | |
| The worst 5 s, over the healthy p99 | 1.11 / 1.28 / 1.11 | 1.21 | 1.17 | **2.3** | |
| The cut site's longest wait, s | 4.4 / 4.3 / 4.4 | 4.6 | 4.4 | 4.9 | **19** |
| CPU per request, healthy, µs | **517 / 505 / 511** | **570** | **840** | **1,225** | **1,475** |
| The same, a site cut | **460 / 465 / 464** | **556** | **770** | **1,425** | **3,139** |
| The largest node, MiB | 155 / 159 / 155 | 231 | 189 | 95 | 178 |
| Failed at connected sites | 0 / 0 / 0 | 0 | 0 | 0 | **749,053** |
| Seconds until replicas had converged | 7 / 7 / 6 | 22 | 6 | 49 | **not in 75** |
| Void | no | **yes** | no | no | when healed |

**On the large machine** (`./run bench peak`) the nodes took 22 cores and the lab 5.3, and the lab fell behind: up to 1.7% of
packets and, with a site choked, 7% of requests were late. So those waits are void, though the answers count.

**Separate machines** follow [lab.md](../../docs/internals/lab.md#other-stores-and-separate-machines), with the plan `peak --sites 8 --until
healed`. Each site has five machines, which also send its load. Round trips are the map's, 40 to 228 ms, with 0.05% loss.
Every pair of sites has 200 Mbit/s: in 8 sites the map's thinnest pairs would be offered well over their rate. Traffic
between machines passes through tunnels, which with the load take over 30 cores more than the nodes' 20.

![The slowest 1% of small requests in each second, on separate machines](separate.svg)

With 1,000 nodes the healed site's clients wait about a second for a moment, which is the miss above. CPU rises with a site
cut because nodes keep greeting the peers that they cannot reach. That cluster had served a light load for two minutes; a
brand-new one waits 1.3 to 1.5 trips until its nodes have met. The baseline collapses a few seconds after the cut,
and does not recover. Of five whole-peak runs of earlier builds, one
[refused 73 requests](../decisions/overload.md#catching-up-on-a-machine-with-nothing-to-spare) just after the heal, and in another 1,513
keys still lacked a replica at its only inspection, 10 s after the load.

**Against the baseline with 120 nodes**, `run peak --scale 0.4 --seconds 10` (15,400 requests a second, 12 sites) ran in turns on
another machine with 32 cores, of AMD EPYC. Its host withheld a fifth of them from the runs marked \*. Those are void, and so is
the baseline's third. None had a wrong answer.

| | Today | Baseline |
|---|---|---|
| Small GET p99, a site cut | 454\* / 306 / 307 | 3,096\* / failed\* / 2,582 |
| Small PUT p99, a site cut | 655\* / 309 / 311 | 3,619\* / failed\* / 2,949 |
| Small GET p99, a site choked | 443\* / 286 / 277 | 5,011\* / failed\* / 5,280 |
| CPU per request, healthy, µs | 843\* / 882 / 861 | 1,428\* / 1,278\* / 1,414 |
| Failed at connected sites | **153**\* / 0 / 0 | **526**\* / **17,171**\* / 0 |

**Full links.** The whole peak fills the map's thinnest pairs to about 90%, and 4% of it hides that. On a small machine,
`run peak --scale 0.1 --set links.rate_scale=0.1 --seconds 10` shrinks the load and the links alike, with 120 nodes. Its
queues are longer than real ones, since each holds 64 packets at least. All four runs held the gates.

| Small GET, PUT p99 in trips | Today | Baseline |
|---|---|---|
| A site cut | 1.06, 1.08 / 1.13, 1.06 / 1.02, 1.06 | **1.54**, **2.60** |
| A site choked | **1.44**, 1.51 / 1.14, 1.17 / **1.38**, 1.48 | **1.99**, **4.08** |

Six later runs, of `1b8f4e4` and of builds just after it, gave a GET 1.20, 1.19, **2.46**, 1.12, 1.12 and **1.48** beside the choked site. The cause is a block's first window on pairs that
have only 2 Mbit/s left, [and not the choke](../decisions/slowest-requests.md#pairs-that-are-offered-more-than-they-carry). With `0.5` for both `0.1`, on the large machine, the links are as full, and two runs gave:

| Small GET, PUT p99 in trips | |
|---|---|
| A site cut | 1.09, 1.11 / 1.09, 1.07 |
| A site choked | 1.05, 1.06 / 1.06, 1.07 |

**One bucket, and one key with over a tenth of the reads** (`run peak --nodes 24 --scale 0.1 --set load.buckets=1 --set
load.top_key_share=0.1`, a small machine, one run): the gates held, and the small p99 stayed within 1.11 trips.

## A thousand nodes

A cut, a heal and a shortage of cores each used to set off [a storm of the nodes' own traffic](../decisions/large-sites.md). These runs are on 16 machines of 4 cores, in 8 sites,
with the links of the separate machines above. A quarter of the peak on them is the same load for each core as in the run that failed 801 requests, and they have twice the nodes
for each core. That run itself, on 40 machines, was not repeated. `e097973` still had the last of the storms. One run each, and none had a wrong answer.

| | `4e0d171`, a quarter of the peak | `e097973`, the same | `e097973`, a fifth |
|---|---|---|---|
| Small GET, PUT p99, healthy | 213, 223 | 1,202, 1,259 | 209, 215 |
| A site cut | 231, 235 | 404, 509 | 237, 245 |
| The two in trips | 1.02, 1.03 | **1.77**, 2.24 | 1.04, 1.08 |
| Healed | 213, 216 | 582, 652 | 233, 240 |
| The worst 5 s of a cut or a heal, GET and PUT | 253, 267 | 1,195, 1,395 | 298, 289 |
| The cut site's longest wait, s | 4.6 | 4.4 | 4.7 |
| CPU per request, healthy, µs | **1,832** | **2,491** | **2,802** |
| The largest node, MiB | 74 | 76 | 66 |
| Failed at connected sites | 0 | **16** | 0 |
| Seconds until replicas had converged | 1 | 4 | 1 |

**On one machine** with 32 cores of AMD EPYC, `run peak --nodes 1000 --scale 0.2 --until healed` (12 sites) ran in turns with the build before, both tuned. The nodes alone
take 20 to 24 cores. In the phases marked \* the lab fell behind, and their waits are void. No answer was wrong.

| | `4e0d171` | `1b8f4e4` |
|---|---|---|
| Failed at connected sites | 0 / 0 / 0 | **32 / 22 / 12** |
| Seconds until replicas had converged | 0 / 10 / 0 | 47 / **not in 120** / 104 |
| Small GET p99, healthy | 1,191 / 272 / 296 | 4,426 / 3,350 / 3,372 |
| A site cut | **4,218** / 308 / **2,370** | 2,666\* / 2,845\* / **2,945** |
| Healed | 343\* / 3,872\* / 274 | 3,499\* / 1,266\* / 1,234\* |
| Packets a request, healthy | 12.9 / 10.8 / 11.0 | 17.7 / 18.3 / 20.6 |
| The same, a site cut | 24.2 / 17.0 / 19.9 | 34.9 / 35.6 / 35.9 |
| CPU per request, healthy, µs | 2,682 / 2,552 / 2,651 | 2,924 / 2,882 / 2,912 |

So there the gates now hold, but **each run still had a phase with waits of seconds**, which we have not traced. The large machine, held to 26 cores, had none in one shorter run.

**With 120 nodes nothing moved.** `run peak --scale 0.4 --seconds 10` followed each of those runs. All six held the gates, and none was void.

| | `4e0d171` | `1b8f4e4` |
|---|---|---|
| Small GET p99, a site cut | 307 / 293 / 286 | 288 / 305 / 307 |
| Small PUT p99, a site cut | 308 / 308 / 290 | 308 / 308 / 310 |
| Small GET p99, a site choked | 285 / 273 / 285 | 284 / 278 / 285 |
| Small GET p99, healed | 263 / 260 / 269 | 263 / 264 / 265 |
| CPU per request, healthy, µs | 793 / 832 / 838 | 818 / 778 / 813 |

`3ddf0ea`, which [wastes less on a starved core](../decisions/overload.md#a-soak-on-one-core), changes nothing where there is CPU to spare. These are
`run peak --scale 0.4 --seconds 10` in turns, on 32 cores of AMD EPYC. No run failed a request or was void.

| | `3ddf0ea` | `4e0d171` |
|---|---|---|
| Small GET p99, a site cut | 305 / 286 / 306 | 305 / 307 / 285 |
| Small PUT p99, a site cut | 309 / 309 / 308 | 310 / 310 / 289 |
| Large PUT p99, a site cut | 615 / 618 / 591 | 618 / 616 / 608 |
| Small GET p99, a site choked | 285 / 273 / 283 | 276 / 283 / 276 |
| CPU per request, healthy, µs | 812 / 835 / 847 | 865 / 803 / 844 |

## A full line, and the tuned build

`9700aef` and `9c4d071`, each as its `./run build` makes it, in turns on a machine with 32 cores of AMD EPYC and nothing else to do. The
loads are `run peak --scale 0.4 --seconds 10` and `run full-line`, both with 120 nodes. No request failed at a connected site and no answer
was wrong, in either build. The `peak` marked \* is void.

| | `9c4d071` | `9700aef` |
|---|---|---|
| Small GET p99, a site cut | 307 / 308\* / 307 | 307 / 305 / 307 |
| Small PUT p99, a site cut | 310 / 310\* / 310 | 309 / 309 / 311 |
| Small GET p99, a site choked | 277 / 278\* / 276 | 275 / 280 / 279 |
| CPU per request, healthy, µs | 807 / 858\* / 803 | 925 / 929 / 969 |
| After a full line: small GET p99 | 304 / 321 / 296 | 938 / 673 / 326 |
| Small PUT p99 | 267 / 373 / 305 | 1,874 / 1,951 / 397 |
| Large PUT p99 | 3,193 / 10,289 / 2,624 | 14,604 / 14,247 / 9,746 |

## The latest whole run

`./run bench` on the large machine, with the tuned build of `a619e0d`, held every gate. The lab ran late at the whole peak and at half
of it, so those waits are void. A compiler ran beside the rows marked \*. The sections below have the same figures for `4a68707`.

| | Bar | |
|---|---|---|
| WAN bytes of a 16-byte GET, and PUT\* | 800, 2,500 | 377, 937 |
| Small p99 in `photos`, over that on idle links | 1.5 | 1.02 to 1.20 |
| The same during a move\*, and during a catch-up | 1.5 | 1.01, and 1.10 to 1.37 |
| Adding 20 nodes: replicas moved over the least, and % within sites | 1.1, 80 | 0.99, 85 |
| Catch-up bytes over the entries, for 1,000 changes | 1.3 | **1.48, 1.84, 1.54, 1.53** |
| For 10,000 to 40 million | 1.3 | 1.00 to 0.88 |
| Seconds for 40 million changes, and the largest node in MiB | 600, 512 | 205, 175 |
| Seconds from a kill until a node with 10 million entries serves | 10 | 0.6 |
| Seconds for 2,000 missed photos | | 49 |
| WAN copies of a large upload, and of a hot block | 2.2, 1 | 2.11, 0.78 |
| One upload, and download, at 1% loss, % of the line | 70 | 81, 78 |
| Idle B/s of each of 12, 120 and 1,000\* nodes | 5,000 | 172, 169, 221 |
| CPU per request at 500 a second, the same, µs | | 1,057, 2,553, 15,149 |

Some got worse: idle traffic by an eighth, since probes now carry a second time; CPU at so light a load by 5 to 12%; and the cost of
a link's return, from 42 to 65 kB. Each is one run. We have not traced the CPU, and the last [varies from 47 to 59 kB](../decisions/repair.md#the-bytes-of-a-thousand-changes) by itself.

## The highest load

On the separate machines, 120 nodes, all sites connected, 15 s at each load, one run:

| Times the peak | 1.25 | 1.5 | 1.75 | 2 | 2.25 | 2.5 |
|---|---|---|---|---|---|---|
| Requests a second | 48,100 | 57,600 | 67,200 | 76,900 | 86,500 | 96,100 |
| Small GET, PUT p99 | 212, 215 | 193, 213 | 228, 252 | 361, 438 | 425, 490 | failed |
| Failed requests | 0 | 0 | 0 | **2,260** | **6,698** | **33,034** |
| The nodes' cores | 22.3 | 25.5 | 28.3 | 30.9 | 34.0 | 36.1 |
| Requests a second for each of them | 2,160 | 2,260 | 2,370 | 2,490 | 2,540 | 2,660 |

The gates hold up to 67,200 requests a second. The p99 passes one second at 96,100, because nodes then refuse over 1% of
requests rather than let them wait. The busiest site is the worst from twice the peak on; we did not separate its nodes from
its tunnels and links. A slightly earlier build, on other machines, already refused 98 requests at 1.5 times the peak.

The three stores on the same two small machines, by `cobble-lab bench ceiling --nodes 24 --seconds 15`, in steps of a quarter:

| | Today | Baseline | Garage 2.3 |
|---|---|---|---|
| Highest load without a failed request, a second | 14,700 / 14,600 | 11,700 / 14,700 | 4,800 / 7,500 |
| Small GET p99 there | 304 / 265 | 528 / 416 | 872 / 5,587 |
| Small PUT p99 there | 363 / 268 | 821 / 680 | 2,196 / 3,428 |
| Requests a second for each core that the nodes used | 2,880 / 2,870 | 2,100 / 2,570 | 740 / 1,110 |

Garage's small PUT p99 is over one second at any load, so by that rule it has no figure.

## 12, 120 and 1,000 nodes

`./run bench sizes thousand` on the large machine: 500 requests a second, then silence. One run each.

![Wait, CPU, memory, connections and idle traffic by number of nodes](sizes.svg)

At so light a load, much of the CPU is what idle nodes use, about 4 ms a second each. Among 1,000 nodes, many requests also
wait for a first handshake.

| | Small GET, PUT p99 | CPU per request, µs | Memory, MiB | Connections | Idle B/s |
|---|---|---|---|---|---|
| 12 nodes, a small machine: today | 260, 256 | 891 | 48 | 11 | 155 |
| baseline | 272, 508 | 857 | 67 | 11 | 154 |
| Garage | 911, 2,346 | 2,380 | 120 | 22 | 1,724 |
| 120 nodes, a small machine: today | 253, 257 | 1,399 | 39 | 96 | 152 |
| baseline | 247, 493 | 1,830 | 48 | 94 | 152 |
| Garage | 875, 1,784 | 3,760 | 252 | 361 | **17,391** |
| 1,000 nodes, separate machines: today | 300, 310 | 13,087 | 44 | | 456 |
| baseline | 460, 632 | 8,067 | 62 | | 396 |

On separate machines, idle traffic includes what a site's machines send each other, and connections were not counted.
There an idle node costs more than the baseline's did: 3.9 ms a second against 2.9, on different hosts. Garage was not
run with 1,000 nodes.

## Deleting 1,000 keys

`cobble-lab bench batch-delete --nodes 36` sends one DeleteObjects from each of the 12 sites in turn, to an otherwise idle
cluster. A trip is that of the batch's farthest key. Three runs side by side on a small machine, of a plain build with the change of `b10607c`:

| | The median site, ms | In trips | The worst site, in trips |
|---|---|---|---|
| The links of `peak` | 279 / 342 / 278 | 1.5 / 1.9 / 1.3 | 2.3 / 2.2 / 2.4 |
| The same, a site cut | 390 / 285 / 337 | 1.5 / 1.4 / 1.8 | 2.2 / 2.0 / 2.2 |
| The links of `photos` | 359 / 278 / 336 | 2.0 / 1.3 / 1.9 | 2.5 / 2.3 / 2.3 |
| The same, a site cut | 339 / 331 / 343 | 1.4 / 1.2 / 1.4 | 2.6 / 2.0 / 2.2 |

The second trip is a lost packet's. On a node that is busy with as much other work, a batch goes in two halves, which took 2.2 to
3.0 trips in the median site and up to 4.0 in the worst. [The journal](../decisions/cpu.md#deleting-a-batch) has what the burst costs others.

## Adding 20 nodes to 120

`cobble-lab bench moves grow`, with `--nodes 120 --scale 0.25` on a small machine. One run each.

| | Bar | Today, the large machine | Today, a small one | Baseline, the same |
|---|---|---|---|---|
| Replicas moved, over the least possible | 1.1 | 0.99 | 0.99 | 0.99 |
| Of about 330 MiB of blocks, % within sites, with every WAN byte counted against it | 80 | 84 | 80 | 81 |
| Seconds until nothing moves | | 8.5 | 9.0 | 6.2 |
| Requests a second beside the next move | | 7,700 | 1,900 | 1,900 |
| Small GET, PUT p99 in the 20 s after `apply`, over that before | 1.5 | 1.01, 1.01 | 1.03, 1.08 | **1.53**, 1.18 |

Three runs of a slightly earlier build gave [up to **1.51**](../decisions/slowest-requests.md#what-it-gained-and-what-it-cost).
The least possible is the new nodes' share of the capacity, which rounding undercuts. How much stays within sites depends on
[where the nodes are added](../decisions/planner.md): with new nodes in only four sites, it was 30%. The lab cannot
change Garage's layout or inspect its replicas, so Garage has no figures here or in the next section.

## Catching up

`cobble-lab bench catch-up --changes N`. Three sites of four nodes, each on a line of 200 Mbit/s, with 150 ms between them and
0.1% loss. One site is cut off, and every change is owed to it. The changes are entries of about 140 bytes, written straight
into the other sites' stores; up to a quarter are deletes, and as many overwrites. Bytes are all that the three sites sent, with
IP headers, less their idle traffic. They can be fewer than the entries', since pages are compressed. The page cache held
most of the stores.

![Seconds and megabytes against changes missed, on the large machine](catch-up.svg)

| Changes missed: seconds, and bytes over the entries missed (bar 1.3) | Today, the large machine | Today, a small one | Baseline, the same |
|---|---|---|---|
| 1,000 in one bucket | 1.5, **1.46** | 1.5, **1.45** | 1.6, **3.2** |
| 1,000 in all partitions | 1.3, **1.40** | 1.5, **1.51** | 1.8, **13** |
| 10,000 | 2.1, 0.98 | 1.9, 0.99 | 3.0, **6.7** |
| 100,000 | 2.6, 0.91 | 2.8, 0.92 | 5.9, **2.7** |
| 1,000,000 | 7.4, 0.89 | 8.1, 0.89 | 15, 1.08 |
| 20,000,000 | | 105, 0.89 | 111, 0.89 |
| 40,000,000 (bar 600 s) | 204, 0.88 | | |
| 1,000 in all partitions again, now that the store holds all that | 1.5, **1.45** | 1.5, **1.48** | 1.9, **23** |
| Members' p99 through that site during the largest, over idle (bar 1.5) | 1.18 | 1.25 | 1.20 |
| The largest node meanwhile, MiB (bar 512) | 168 | 163 | **593** |
| Seconds from a kill until a node serves, with 10 or 5 million entries (bar 10) | 0.4 | 0.6 | 0.5 |
| 2,000 photos missed (`bench catch-up-bodies`): seconds for all blocks, and bytes over the bodies | 53, 1.06 | 50, 1.06 | 55, 1.06 |

The cost follows what was missed, and not what is stored. A thousand changes miss the bar because a link's return costs
about 45 kB when nothing at all was missed. The baseline's stores were filled by the lab of `06c9631`, which writes its disk
format, and it counts as caught up once it holds as many entries as its peers and reports none missing.

## A full node

`cobble-lab bench full-node` gives each of three nodes 10 million entries and 5 million blocks, in the 102 partitions that
one node of 120 has. Half the entries are objects of 64 bytes, and half are their blocks' references. It takes a quarter of
an hour and 29 GB of disk. These are two runs on a small machine, on a file system with blocks of 1 KiB so that it fitted.
The page cache held everything, so **no figure here includes a disk's seeks**. The first run is of `18f966f`, before the
[allocator's last change](../decisions/memory.md), and the second of `238ed51`.

| | First | Second | Bar |
|---|---|---|---|
| Most resident in 3 minutes at its share of the peak, every GET of another object, MiB | 321 | 171 | 512 |
| CPU for each request meanwhile, µs | 611 | 1,065 | |
| After a kill, seconds until its first GET is answered | 1.0 | 1.0 | 10 |
| Until it has its hash trees back and can repair, and until it has audited every block | 10.5, 11.5 | 10.4, 11.4 | |
| Disk for an entry, and for a block's place in the index, bytes | 169, 45 | 166, 45 | |
| A LIST of 1,000 keys over 150 ms: wait and CPU in ms, WAN kB | 162, 4, 129 | 166, 13, 65 | |
| 1,000 PUTs of 5 kB missed: seconds, CPU seconds, WAN over the bodies | 4.5, 0.16, 1.08 | 4.6, 0.48, 1.11 | |
| The scrub at full pace: entries a second, and µs for each | 25,300, 3.2 | 17,900, 5.4 | |
| The same for blocks | 109, 174 | 106, 346 | |
| References checked against their objects: a second, and µs for each | 573, 56 | 846, 79 | |
| 10,000 deletes with a collection delay of 10 s: seconds until all tombstones are purged | 20 | 22 | |
| Most resident during any of these but the first, MiB | 227 | 146 | 512 |

Nearly everything cost more CPU in the second run, and we do not know why. It is not the allocator: with 700,000 objects, side
by side, the second build spent 577 µs a request, the same with the old setting 572, and one close to the first 614.

At these paces the rows can be scrubbed in 10 minutes and blocks this small in 13 hours, where the defaults allow 7 and
30 days. A deleted object's block is freed when the walk of the references reaches it, which at the default delay takes up to
17 hours. The run only waits for the first block to go.

## Tests on two cores

`taskset -c 30,31 ./run test` passed whole twice, on a busy machine with everything already compiled: 402 Rust and 205 Python
tests in 15 minutes at `a34e171`, and 462 and 209 in 14.5 minutes at `025b995` with the change of `144310e`.

## From release 0.2 to 0.4

This is what docs/benchmarks.md said before release 0.4. A figure is of release 0.2, `a237037`, unless it names another build. The sections on large buckets, overload and one key are of unnamed builds between 0.3 and 0.4.

### With a site cut off or choked

These are `cobble-lab run peak --nodes 24 --scale 0.04`, a load that every store carries, three times each on 8 cores. Cobble synced every write. Garage ran with its default of no syncs, and its timeout cut from 300 s to 10. The judge asks more than Garage promises, and that short timeout may provoke what it counts as lost writes.

| | Target | 0.2 | `6bdc213` | Baseline | Garage |
|---|---|---|---|---|---|
| Small GET p99, a site cut, trips | 1.15 | 1.00 to 1.02 | 1.09 to 1.10 | 1.02 to 1.09 | **36 to 39** |
| Small PUT p99, the same | 1.15 | 0.93 to 1.02 | 0.96 to 1.12 | **2.03 to 2.18** | **41 to 43** |
| Small GET p99, a site choked, trips | 1.15 | 1.03 to 1.07 | 1.02 to 1.06 | 1.03 to 1.10 | **30 to 39** |
| Small PUT p99, the same | 1.15 | 1.03 to 1.12 | 1.06 to 1.08 | **2.03 to 2.13** | **33 to 44** |
| The worst 5 s, over the healthy p99 | 1.5 | 1.04 to 1.20 | 1.13 to 1.22 | 1.11 to 1.23 | **5 to 13** |
| The longest wait for a refusal inside the cut site, s | 5 | 4.3 to 4.5 | 4.3 to 4.4 | 4.3 to 4.4 | **22 to 30** |
| Small GET p99, healthy, ms | | 274 to 275 | 250 to 261 | 248 to 260 | 856 to 876 |
| Small GET p50, a site cut, ms | | 117 to 122 | 143 to 145 | 137 to 148 | 312 to 319 |
| Small GET p99 of the worst site, a site cut, ms | | 310 to 525 | 307 to 311 | 305 to 306 | 11,032 to 11,148 |
| Bytes between sites for a request, bodies included | | 4,721 to 4,745 | 4,905 to 4,960 | 4,867 to 4,910 | 9,338 to 9,818 |
| CPU for a request, µs | | 1,236 to 1,474 | 1,028 to 1,448 | 1,423 to 1,980 | 2,556 to 3,360 |
| Lost writes | 0 | 0 | 0 | 0 | **1 to 4** |
| Highest load with no failed request, a second (7 runs of the first two) | 10 x Garage | **4,900 to 7,700** | 7,700 to 9,600 | 4,900 to 6,100 | 3,200 to 4,900 |

### At the whole peak

**On separate machines, 1,000 nodes carry the whole peak through a cut and a heal. On one machine of 32 cores, which is where 12 sites can be emulated, 0.2 does not carry it, and `6bdc213` nearly does.**

| | Target | 0.2 | `6bdc213` |
|---|---|---|---|
| 1,000 nodes on 40 machines in 8 sites, 1 run: failed requests | 0 | 0 | |
| Small GET and PUT p99, a site cut, trips | 1.15 | 1.05, 1.05 | |
| The worst 5 s, over the healthy p99 | 1.5 | 1.25 | |
| 120 nodes on one machine in 12 sites, all connected, 1 run of 18 s: failed requests | 0 | **56,616** | **969** |
| CPU of all nodes for one request of that run, µs | 400 | **594** | **578** |
| Runs there with valid waits, a site cut and then choked | 3 | **none** | not tried |
| CPU for a request with 12 nodes, side by side, µs | | 898 to 970 | 790 to 837 |

0.2 costs a seventh more CPU, and puts more of it on few nodes: the busiest works two fifths harder, most likely since busy buckets now lie in the busy sites. Fewer nodes on that machine [did worse](release-0.2.md#the-whole-peak).
120 nodes of 0.2 have not been run at the whole peak on separate machines.

### On home lines and old desktops

| Figure | Target | Result | Commit | Run |
|---|---|---|---|---|
| Small p99 at half the peak on home lines, cut or choked, trips | 1.25 | 0.82 to 1.17, **with 1 failed request in one warm-up**; **2.01, with 2 failed,** on a machine short of CPU | `265f416`, `804e34d` | `lines --scale 0.5`, both maps, [5 runs](lines-measured.md) |
| The same when members use their bucket's home | 1.25 | 0.78 to 1.08 | 0.2 | `homes --scale 0.5 --shrink 0.25`, both maps, 6 runs |
| The same at the whole peak, on the world map: healthy, cut, healed, choked | 1.25, 1.1, 1.25, 1.1 | 1.00 to 1.11, 0.94 to 0.96, 1.04 to 1.08, 0.97 to 1.02 | unreleased | `homes --nodes 48 --slow-motion 2.2 --seconds 12 --load-only --scratch /dev/shm`, [3 runs](../decisions/line-budget.md#what-it-gains) |
| The same on one continent | the same | 1.14 to **1.32**, 0.81 to 0.84, **1.32 to 1.38**, 0.80 to 0.82 | unreleased | the same with `--seconds 10 --set "links.map='continent'"` |
| The same at a quarter, a site cut: world, and one continent | 0.9 | **0.92 to 0.94**, and 0.72 to 0.73 | `20da0ce` | `homes --scale 0.25`, the 1 undisturbed run of 3 |
| Its small median, over that of `6bdc213` | 0.8 | 0.67, and **0.81** | `20da0ce` | the same |
| The same for 16 kB to 1 MB | 0.7 | GET **0.71** and **0.75**; PUT 0.45 and 0.60 | `20da0ce` | the same |
| A line that is offered too much refuses the rest within, s | 2 | 1.8 | 0.2 | `surge --shrink 0.7`, 3 runs |
| A refill, and a drain, beside photos: % of what members leave of the line | 60 | 77, 92 | 0.2 | `refill-site`, `drain`, 1 run each |
| What spinning disks add to the small GET p99 at a node's share of the peak, ms | 120 | 24 to 101 | `770ab2c` | `old-desktops` on six machines, [3 runs](../decisions/old-desktops.md#the-result) |
| The same for PUT | 120 | 87, 90, **169** | `770ab2c` | the same |
| The same beside photos, with a site cut, and while it catches up: GET, and PUT | 120 | up to 103 and 107; **202 and 169** in the third run | `770ab2c` | the same |
| Requests that failed in those runs | 0 | 0; 65 to 73% with `6bdc213` | `770ab2c` | the same |
| The same waits over an hour, by ten minutes: GET, and PUT | 120 | **31 to 161, 106 to 244**, rising; none failed | `75f288d` | 1 run |
| Offered twice what the disks carry: work done, % of that | 80 | 153 to 164 | `770ab2c` | 3 runs |
| The rest is refused within, s | 2 | 1.2 to 1.4 | `770ab2c` | the same |
| A node of 10 million entries on a spinning disk starts cold, and catches up on 4 million changes, minutes | 10 | **11.5** | `75f288d` | 1 run |
| Small p99 of `homes` on old desktops at half the peak: a site cut, and one choked, ms | 495, 456 | 442, **459; 50 requests failed** | `770ab2c` | 120 machines with cold caches, [1 run](../decisions/old-desktops.md#120-old-desktops-on-home-lines) |

### Each operation by itself

`cobble-lab bench operations`, on an unreleased build just before `6f6f97c`: 12 nodes in 12 sites, 100 ms apart, on eight cores of a busy 2.1 GHz Xeon. It is one run, of a build at opt-level 1, which overstates CPU. Rows with † are of `10a00ab`.
Here a trip is 100 ms, and each figure is the median request's. **Wide** lines have 1 Gbit/s. **Home** lines have 20 to 200 Mbit/s, and their trips are what is left after 1.2 times the bytes' own time.
Physics is the fewest trips that quorums allow, and the bytes' time. Bytes and CPU are those of all nodes, third copies included. A blank was not measured, or was lost in an idle cluster's noise.

| | Target | Trips, wide | Home | Over physics | WAN kB | CPU ms |
|---|---|---|---|---|---|---|
| GET of 5 kB, HEAD, DELETE, reading a setting | | 1.0 to 1.1 | | 1.1 | | |
| PUT 5 kB; at once again | | 1.1; 2.2 | | 1.1; 2.2 | 15; 24 | |
| Conditional PUT or CopyObject, 5 kB | | 2.2 | | 1.1 | 15 | |
| ListObjects; DeleteObjects, of 10 keys | | 1.2; 1.3 | | 1.2; 1.3 | 6; 7 | |
| PUT 450 kB, replacing | 2 | **2.3** | **2.3** | 2.2 | 941 | 58 |
| PUT 4 MB, replacing | 3 | **3.3** | **3.9** | 2.5 | 8,453 | 269 |
| Cold GET 450 kB | 2.3 | 2.2 | **3.2** | 1.1 | 504 | |
| Cold GET 4 MB | 2.8 | 2.7 | 2.3 | 1.2 | 4,070 | 44 |
| Either, warm | | 1.1 | | 1.1 | | |
| Cold range of 4 kB | 2.2 | 2.2 | 2.2 | 1.1 | 5 | |
| Cold range of 300 kB | | 2.3 | | 1.1 | 344 | |
| CopyObject, 450 kB or 4 MB | 2.3 | **3.2** | | 1.6 | | |
| Changing an object's tags †; its ACL | | 2.1; 3.2 | | 1.1; 1.6 | 30 | |
| Versioned PUT 5 kB: first; second | | 3.2; 4.2 | | 1.6; 2.1 | 12; 23 | |
| Versioned PUT 450 kB: first; second | 3 | **4.5; 6.6** | | 2.2; 3.2 | 987; 925 | 83; 92 |
| An old version: GET; DELETE | | 2.1; 6.2 | | 2.1; 3.1 | | |
| ListObjectVersions; ListParts; ListBuckets | | 3.3; 3.1; 2.3 | | 3.3; 3.1; 2.3 | | |
| UploadPart 5 MiB | 3.5 | **4.9** | | 3.4 | 11,333 | 455 |
| UploadPartCopy 5 MiB | | 4.1 | | 2.1 | 5,929 | 209 |
| CompleteMultipartUpload † | 4 | **4.2** | | 2.1 | 16 | |
| AbortMultipartUpload | | 11.5 | | 5.7 | | |
| CreateBucket; DeleteBucket | | 7.4; 11.8 | | 3.7; 3.9 | 18; 43 | |
| Changing a bucket's setting: most; lifecycle; policy; first versioning | | 4.2; 5.3; 8.4; 11 | | 2.1; 2.6; 4.2; 3.7 | 8 to 39 | |

### Traffic, catching up and growing

One run each, but for the moves.

| | Target | 0.2 | `6bdc213` | Baseline | Garage |
|---|---|---|---|---|---|
| Bytes between sites for a 16-byte GET, and PUT | 400, 1,100 | 383, 951 | 379, 1,054 | 381, **1,108** | **1,297**, **3,461** |
| Copies of a large upload that cross between sites | 2.2 | 2.11 | 2.11 | 2.12 | **3.03** |
| Copies of a hot block, for each site | 1 | 0.79 | 0.79 | 0.79 | **7.5** |
| One upload, and download, at 150 ms and 1% loss, % of the line | 70 | 79, 80 | 81, 78 | 72, 86 | **30**, **55** |

| | Target | 0.2 |
|---|---|---|
| Idle traffic of each of 120 nodes, B/s | 1,000 | 174 |
| A site catches up on a million changes over 200 Mbit/s, s | | 9.3 |
| Bytes sent for that, over the bytes missed | 1.1 | 0.90 |
| The same for only 1,000 changes | 1.1, and 64 kB | 1.49, **1.63**, **1.56** |
| Adding 6 nodes to 36: replicas moved, over the least possible | 1.1 | 1.00 |
| Small p99 while an eighth more nodes are added on home lines, over that before (`grow-lines`, 3 runs) | 1.5 | 0.95 to 1.18 |
| GET p99 of keys that are being rewritten in those runs, trips | 1.5 | 1.37 to 1.49 |
| PUT p99 of such keys, at rest and in a move | 2.25 | 2.18 to 2.21, **2.14 to 2.34** |
| Requests that fail with a node dead and a site cut off (`dead-node --nodes 84 --scale 0.02`, 1 run of release 0.4) | 0 | 0 |
| Two removed nodes with little data have drained after, s | | 14 to 21 |

### Large buckets

`cobble-lab bench large-bucket --objects 1000000` lists buckets of 256 shards on six sites, through their home. A trip to all shards takes about 130 ms.
These are medians of five pages in one run, on 10 cores of a busy Xeon. Before is `af9fc2a`.

| A page of 1,000 | Keys: kB, trips | Before, kB | Folders: kB, trips | Before: kB, s |
|---|---|---|---|---|
| Bar | 150, 1.5 | | 300, 3 | |
| 10,000 dated names | 127, 1.1 | **515** | 203, 2.8 | **1,676**, 0.6 |
| 100,000 | 132, 1.4 | **480** | 268, **4.6** | **13,160**, 2.3 |
| A million | 83, 1.1 | **276** | **306**, **9.3** | **42,079**, 6.9 |
| 100,000 hashed names | 95, 1.1 | | 239, **3.1** | |
| 100,000 nested names | 120, 1.1 | | 281, **4.1** | |
| 100,000 dated names, through a far site | **240**, **2.1** | | **760**, **4.4** | |

The last 10 keys of a million took 602 kB and **3.7 s**, and with a site cut 411 kB and **4.6 s**, at optimisation level 1 on six shared cores. The bar is 1 MB and 2 s.

With `--objects 200000`, of 16 bytes each:

| | Bar | Objects a second | p99 of requests through the working node, 128 ms at rest |
|---|---|---|---|
| Expiry by a rule | 5,000 | **4,100** | 170 ms |
| Deletion by force | 5,000 | 5,600 | 308 ms |
| A split from 16 shards to 64 | 10,000 | **4,000** | **319 ms** |

### Under overload

`cobble-lab bench overload overload-disks --seconds 10` offers three nodes 2 and 5 times what they carry, from clients that try three times. These are single runs at optimisation level 1, on 10 cores of a busy Xeon.

| | Bar | Spinning disks | One core for all three |
|---|---|---|---|
| Work done, % of the capacity | 90, 80 | 100, 101 | **76**, 88 |
| Refused p99, s | 0.5 | 0.28, 0.25 | **4.1, 4.2** |
| All is normal again after, s | 5 | 5, **6** | **10 or more** |

Short of CPU, a node [holds back a flood's refusals](../../docs/internals/protocols/overload.md#limits). At 5 times that fills the clients' 18,000 connections, so most attempts are never sent.

### Twelve sites at one key

Counted in the simulator, over 60 s: `cargo nextest run --release --ignore-rust-version --workspace --test scenarios --run-ignored only --no-capture count_the_trips`. Each cell has every site up, and then one away.

| | Bar | 200 ms between sites | 40 to 300 ms |
|---|---|---|---|
| PUT p99 of 12 clients, beside conditional writes and changes of tags, trips | 2.5 | 2.25, 2.36 | 2.43, 2.47 |
| GET p99 beside all of those, trips | | 2.17, 2.18 | 2.24, 2.18 |
| Conditional writes that 12 clients commit | 34, 34; 86, 106 | 74, 74 | 113, **102** |

### What these figures do not show

- All links were emulated, and all machines virtual. Except on old desktops, a sync took under a millisecond.
- The machines' speed varies by a factor of two from day to day, so compare CPU and highest loads only within a row.
- These were last measured at `a619e0d`: 40 million changes caught up in 205 s, a node with 10 million entries serving 0.6 s after a kill, and 221 B/s of idle traffic among 1,000 nodes. They are above.
