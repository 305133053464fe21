# One priority for each request, and one kind of queue

**The problem.** Each resource had its own controller, and they met only through lateness.

- A node shed load by its own lag, at its own S3 port. Calls from peers had no bound, so a gateway with time to spare drowned its replicas, and requests got no answer.
- A late call brought in the third replica with no budget, and a refusal made a suspect, after which every round asked all three.
- Each replica refused different writes. Of a burst of 9,000, as few as 352 reached two replicas, although each took 2,048.
- A read asked busy disks one after another, so its refusal took up to four trips (known issue 73).

[The protocol's page](../../docs/internals/protocols/overload.md) says what was built. To test it, the simulator got a processor: each step of a task takes one core for a set time,
in the order of waking. Its spinning disks now stand behind the product's queue. A quarter of the random runs may starve a node of CPU.

## The options

| Question | Options | Why |
|---|---|---|
| What is a priority? | A hash of the request; of the member; **a random share of the member's rate** | The first lets a flood crowd out the others: a quiet member lost 141 of 180 requests, and now none. The second shuts out whole members. The third is fair with no state on replicas |
| How do second phases win? | As a class; **by a lead of a few doublings** | With classes, one member's batches would outrank everybody's first requests. Not built |
| When to refuse? | When a budget ends; **when an arrival finds the queue too long** | With timers, any stall of a machine refuses what waits. Not built |
| In which order to serve? | Strictly by priority; **by deadline, but for what is far ahead** | See below |
| How does a gateway learn a cut-off? | From a byte in each reply; **from the refusals** | It costs no bytes. But it oscillates, since a replica's queue takes a second's worth before it refuses again |
| How soon to refuse a flood? | At once; **as fast as a tenth of the processor allows** | See below |

**Strict order was our first choice, and was wrong.** Work near the cut-off waited two to five times the queue's length, so its callers found it late and hedged. In the simulator, at twice what three disks
carry (1,500 reads in the time):

| | Answered | Seeks | Slowest refusal |
|---|---|---|---|
| Strict order | 1,465 | 1,568 | |
| And almost no hedges or retries | 1,383 | | |
| By deadline, with no budget for hedges and retries | 1,465 | 1,638 | 979 ms |
| **By deadline, with the budget** | 1,545 | 1,572 | 529 ms |

At twice what the simulated processors carry, 80% of their capacity is served, where refusals leave 86%. Without the processor's queue nothing is refused, and after ten seconds a request waits for ten.

## On real processes

`cobble-lab bench overload overload-disks --seconds 10`: three nodes on one core, or on a spinning disk each. Clients try three times, and have 6,000 connections in each site. Each figure is one run at
optimisation level 1 on a busy machine, and is for 2 and 5 times the capacity.

| | Work done, % | Refused p99, s | Normal after, s | Attempts of the quiet member not served |
|---|---|---|---|---|
| Disks, `545cc48` | 100, 78, with 10,453 other errors | 0.76, 2.35 | 8, 10 or more | 61, 63 |
| **Disks, now** | 100, 101 | 0.28, 0.25 | 5, 6 | 0, 1 |
| CPU, `545cc48` | 50, 74 | 2.6, 2.5 | 10 or more | 38, 355 |
| CPU, all refusals within the budget | 41, **5** | 0.29, 1.1 | 8, 10 or more | 29, 589 |
| **CPU, refusals paced** | 76, 88 | 4.1, 4.2 | 10 or more | 10, 437 |

**For the processor, prompt refusals and work done exclude each other.** The fourth row shows that a refusal costs about a tenth of a success, even before the signature is checked. With retries, twice the capacity is about 4.2 times
in attempts, so at most (1 - 0.42) / 0.9 = 64% can be served, and at five times nothing. 90% would need a refusal of 3%, or 12 µs. We chose the work, and so miss the half second.

Held refusals fill the clients' pools, so at five times most attempts are never sent, in the old build too. That includes the quiet member's, who shares the bound on connections. They also store up retries, which is
probably why recovery takes so long. We did not profile a refusal.

## What else we got wrong

- **We let a refusal count as an answer.** A replica whose disk hangs refuses too, and then cleared itself of suspicion with each refusal. A scenario's writes took 24 s for 22. A refusal now changes nothing either way.
- **One stalled pass set the pace.** 100 ms for 32 starts made 256 waiting look like an overload, and 200 clients that each waited for their answers were refused on a busy machine. The queue now begins by taking the node for fast.
- **A quiet member was refused when nothing worse could still be,** since all the rest was overdue. Work that is far ahead of the mean is now let in over the bound.

## What it costs, and what is left

Two bytes on each call of a member's, and a lock for each start. No trip and no sync.

Five controllers are gone: the limit by lag with its counted permits, repair's pause, the disk's own queue of reads, the writer's channel and the credit for hedges. Three came: the queue, the gateway's cut-off, and the budget.
By the count that found 24, which left out the writer's channel, that makes 23. Admission to a full line and the permits for blocks can use the same queue, and do not yet.

- Tasks that a request spawns, and a download's body, do not inherit its priority. So transfers of blocks are not shed by it.
- Known issue 66 stays in part. If merely taking calls in fills a replica's processor, it falls silent before it has refused any, since the queue cannot yet tell that from a stall. A bound on a gateway's calls in flight
  to one node should mend that. A change of layout under overload was not measured again.
- **Batches of deletions at first got worse.** One counts as a single request at the door, sends thousands of calls, and fails if any is refused. With 870 clients writing and 27 deleting 1,000 keys at a time on one core, 5 to 14
  batches succeeded in 20 s where 47 to 63 had, 517 to 2,907 PUTs where 2,952 to 5,420 had, and a quiet member was refused 11 times in 71. Our benchmarks had no batches.
  A batch is now shed only at the door, and its calls go first. The quiet member was then refused 0 times in 37. It still counts as one request, so it takes more than its share.
- Until the switch to format 8, calls carry no priority, and only doors shed for the processor.
- In the first seconds of an overload, requests are served after up to 5 s, and a few are refused as late. That is the price of letting bursts through.
