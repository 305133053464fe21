# What the fixes of 0.5 cost small requests

Several fixes touch their path: the probes of bug 305, the checks of the store's files of 304, 318 and 579, the watchdog of 433, the reserve of 431, and the visitors' room of 368. They were timed together, and not one by one.

Release 0.4 (774372d) and c2b3e905 ran alternately, three times each, on an idle machine of 32 cores, with plain release builds:

    cobble-lab run homes --nodes 24 --scale 0.04 --seconds 30 --until healthy --load-only --scratch /dev/shm

| About 1,535 requests a second | 0.4 | c2b3e905 |
|---|---|---|
| Small GET, median and p99, ms | 69; 243, 242, 242 | 69; 242, 242, 242 |
| Small PUT, the same | 72; 246, 244, 244 | 72; 246, 247, 244 |
| Large PUT, median, ms | 95, 95, 96 | 101, 106, 101 |
| The nodes' CPU for a request, µs | 1,331, 1,431, 1,378 | 1,358, 1,411, 1,576 |
| A node's memory, MiB | 98 | 106 |

No request failed. Three runs do not settle whether the CPU has risen. The large PUTs' 6 ms and the memory were not traced to a fix. Faults and real disks were not measured.

## With the later fixes, at 9239b881

Release 0.4 (774372d) and 9239b881 ran in the same way, three times each.

| About 1,540 requests a second | 0.4 | 9239b881 |
|---|---|---|
| Small GET, median and p99, ms | 69; 243, 242, 241 | 69; 242, 242, 242 |
| Small PUT, the same | 72; 244, 245, 244 | 72; 246, 246, 246 |
| Large PUT, median, ms | 96, 101, 100 | 99, 101, 97 |
| The nodes' CPU for a request, µs | 1,402, 1,391, 1,362 | 1,604, 1,537, 1,521 |
| A node's memory, MiB | 99, 99, 99 | 105, 104, 105 |
| Bytes between sites for a request | 2,993, 2,989, 2,954 | 3,020, 3,066, 3,056 |

No request failed, and no answer was wrong. The CPU has risen by a tenth, and the ranges do not overlap. That, the 6 MiB and the 2% more bytes were not traced to a fix. The large PUTs' 6 ms did not show again. Faults and real disks were not measured.

## With the fixes of 307, 722 and 840, at d96d3464

| About 1,540 requests a second | 0.4 | d96d3464 |
|---|---|---|
| Small GET, median and p99, ms | 69; 241, 242, 243 | 69; 242, 242, 242 |
| Small PUT, the same | 72; 243, 247, 248 | 72; 245, 245, 244 |
| Large PUT, median, ms | 96, 95, 100 | 105, 101, 101 |
| The nodes' CPU for a request, µs | 1,354, 1,264, 1,373 | 1,357, 1,346, 1,348 |
| A node's memory, MiB | 107, 106, 106 | 115, 115, 115 |
| Bytes between sites for a request | 3,048, 3,083, 2,970 | 2,977, 3,048, 2,957 |

The method was the same, and no request failed. The tenth more CPU did not show again, though nothing was done about it. The runs of 0.4 spread by 8%, so a few percent may remain. The fixes of 877 to 879 came later, and were not timed.

## The release's code, at 730464af

Only the fix of 957, for requests through a proxy, was undone afterwards.

| About 1,535 requests a second | 0.4 | 730464af |
|---|---|---|
| Small GET, median and p99, ms | 68, 68, 69; 241, 241, 242 | 69; 241, 241, 242 |
| Small PUT, the same | 71, 71, 72; 244, 246, 246 | 72; 244, 245, 245 |
| Large PUT, median, ms | 100, 95, 103 | 100, 100, 102 |
| The nodes' CPU for a request, µs | 1,318, 1,243, 1,461 | 1,364, 1,457, 1,606 |
| A node's memory, MiB | 99, 98, 98 | 106, 105, 106 |
| Bytes between sites for a request | 3,029, 2,986, 2,981 | 3,011, 3,019, 3,052 |

The method was the same. No request failed, and no answer was wrong. The CPU was higher in each pair, by 3, 17 and 10%, and the runs of 0.4 spread by 18%. The machine's host was busy during the last run.
Three of the four timings on this page show more CPU, so some rise is likely. It was not traced to a fix.
