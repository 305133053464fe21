# What the fixes of bugs 1 to 18 cost

`6f2fd36` against `fc3b278`, in three alternating runs on an otherwise idle machine. Three nodes were 100 ms apart, and objects had 1 KiB. Each wait is the median of the runs'
medians, of 15 requests one after another. Nothing was tuned. Each bug's own file has the costs that show only with a fault.

| Wait, in ms | Before | After |
|---|---|---|
| PUT of a new key | 107 | 108 |
| Overwrite | 208 | 210 |
| GET | 105 | 105 |
| DELETE | 208 | 208 |
| Copy onto itself | 310 | 312 |
| PutBucketAcl | 416 | 417 |
| **CompleteMultipartUpload** | 619 | **1,751** |
| **AbortMultipartUpload** | 309 | **722** |

The last two are the price of [an upload that takes effect once](bug-03-uploads-once.md).

| CPU of all nodes for a request, in µs, with the runs' range | Before | After |
|---|---|---|
| PUT, 100 ms apart | 2,180 (1,908 to 2,322) | 2,372 (2,295 to 2,550) |
| GET, 100 ms apart | 1,165 (1,135 to 1,215) | 1,250 (1,200 to 1,375) |
| PUT, side by side | 2,268 (2,055 to 2,448) | 2,745 (2,228 to 3,742) |
| GET, side by side | 998 (935 to 1,042) | 1,245 (1,092 to 1,670) |

So a request takes 7 to 25% more CPU by the medians, though three of the four pairs of ranges overlap. That was not traced. Each request had a connection of its own, and the builds were plain, so these
figures do not compare with those of [docs/benchmarks.md](../docs/benchmarks.md).
