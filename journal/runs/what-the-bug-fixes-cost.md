# What the bug fixes up to `4d712345` cost in cobblenet

**The one whole run of `4d712345` failed its gate, with 379 failed requests in two phases that the lab marked void. The cause is not known.**
Two shorter runs of each commit all passed, and show no cost above 5% in small requests' waits or in CPU.

Before is `e78254ac`, and after is `4d712345`. Both ran on one virtual machine with 32 cores of AMD EPYC and 125 GiB, Linux 6.18 and Rust 1.95.
It ran nothing else, but its host is shared. The lab's source is the same in both, and the two `cobble` programs differ.

```
cargo build --release --ignore-rust-version --locked --package cobble       # not tuned; copied to bin/
cargo build --release --ignore-rust-version --locked --package cobble --package cobble-lab    # only the lab is copied
bin/cobble-lab run cobblenet --scratch /dev/shm --cobble $PWD/bin/cobble                   # once, after only
bin/cobble-lab run cobblenet --scratch /dev/shm --cobble $PWD/bin/cobble --until photos    # before, after, before, after
```

## The whole run, after

It ran first, straight after the builds, and exited 1 after 618 s. No answer of 4,183,216 was wrong, the replicas had converged 37 s after the load, and all 24 nodes restarted.

| Phase | Failed | Small GET p99, ms | PUT p99 | CPU, µs | Void |
|---|---|---|---|---|---|
| healthy | 0 | 322 | 426 | 852 | |
| cut | 0 | 341 | 427 | 790 | |
| healed | 0 | 312 | 401 | 789 | |
| choked | 0 | 310 | 426 | 754 | |
| photos | **62** | 1,458 | 1,507 | 1,170 | **yes** |
| restarting | **317** | 456 | 551 | 1,038 | **yes** |
| growing | 0 | 377 | 476 | 977 | |

- In `photos`, 61 failures were `503 SlowDown` and one `503 ServiceUnavailable`. In `restarting` the causes of only 19 were kept, all `503 SlowDown`. The logs and the reasons for the voids were not kept.
- Void means that the lab itself fell behind, so those waits do not count, but the failures do. A stall of the machine would fit: `photos` passed twice afterwards with the same program. That is not shown.
- **`restarting` has no other run of either commit here, so a regression in it is not ruled out.** [Three whole runs of an older commit](cobblenet-three-times.md) had no failure in it, and none was void.

## Up to `photos`, in turn

Three runs of each were planned. The builds were slow, and time ran out before the third pair began.
All four runs exited 0, with **no failed request, no wrong answer** in 1.44 million requests each, and no void phase. The replicas converged in 13 to 14 s.

Each cell has the first and the second run. ↑ or ↓ marks a median after that lies above or below the range before.

| Phase | Small GET p99, ms: before | after | PUT p99: before | after | CPU, µs: before | after |
|---|---|---|---|---|---|---|
| healthy | 306, 305 | 316, 311 ↑ | 402, 398 | 400, 391 ↓ | 826, 842 | 798, 816 ↓ |
| cut | 336, 340 | 326, 332 ↓ | 401, 425 | 391, 405 ↓ | 767, 720 | 717, 730 |
| healed | 313, 309 | 310, 314 | 404, 408 | 399, 395 ↓ | 827, 800 | 815, 791 |
| choked | 314, 310 | 310, 312 | 419, 412 | 387, 406 ↓ | 760, 758 | 762, 776 ↑ |
| photos | 374, 345 | 367, 380 | 476, 436 | 450, 490 | 818, 824 | 818, 852 ↑ |

The lab's table has no median of photos alone. They count among all requests above 16 kB, most of which are the peak's own.

| In `photos`, ms | Before | After | The void whole run |
|---|---|---|---|
| Large GET, median | 158, 149 | 152, 159 | 225 |
| Large GET, p99 | 874, 870 | 908, 921 ↑ | 2,529 |
| Large PUT, median | 657, 632 | 649, 658 | 1,028 |
| Large PUT, p99 | 2,886, 2,394 | 2,679, 2,589 | 7,999 |

Four figures lie above the range before: small GET p99 in `healthy` by 2.6% of the median, CPU in `choked` and `photos` by 1.3 and 1.7%, and large GET p99 in `photos` by 4.9%.
Six lie below it, by up to 4.6%. A range of two runs is narrow, so none of these shows a cost or a gain.
