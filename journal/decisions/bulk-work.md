# Moves, expiry and erasure by the thousand

**The problem.** One node worked on 16 or 32 entries at once, with the calls of a member's request. At `f7d41da` a move copied 250 entries a second and a rule expired 105, while other buckets' passes waited.
More at once would have competed with members as their equal. Each small bucket was also moved to one shard on its second day, and a full node's sweep took 17 to 33 hours to come to a deleted object.

| Option | Verdict |
|---|---|
| Only more at once | Two packets for each call, in the class that never yields |
| New calls that copy, erase or expire a range on the replicas | The fewest bytes, and no node would be the limit. But each is a protocol to prove against swaps, locks, notices and claims |
| **The same calls, in bundles** | Chosen. No invariant changes, and versions and locks come with it |

A job's first batch goes as before, so a small one sends no bundle. [The benchmarks](../runs/benchmark-history.md#large-buckets) have the rates.

**A wrong guess** was that a batch which takes twice as long as the fastest has met a queue. The transport spreads a long message over a round trip, and opens its window only when that is used. With that rule, unoptimised builds
expired 1,500 a second. A batch now counts as slow at four times the fastest, and not under 2 s. The next limit was the node's first thread, at 100%, so batches run on the extra threads. We did not measure the two changes apart.

**What it costs.** A change of the rules may have to recall 128 notices, which it does as bulk work too. Members' requests through the working node wait longer, since bulk work shares its writer and its sockets.
Bodies are read in the order of names, which on spinning disks is a seek for each. That was not measured, and neither were jobs on full lines.

**What is left.** One node still does all of a job, and a copy is a read and three stores. Giving each old shard to one of its own replicas would spread that over the home's nodes.

## Requests during a move

A swap that meets the freeze must ask the old set what became of it. A small bucket's Copying was over before a far gateway had done so, and the request failed. That stage now lasts 8 s at least.
The two slow tests of known issue 60 then passed, once each. Such requests can still take seconds, so the issue stays.

## Small buckets stay

A move cost an empty bucket 172 kB, and saved each listing 3.4 kB. So it paid after 50 listings, in a bucket that was chosen for having next to none. It also left seals for good, and one shard for any later burst.

## Hints for the sweep

A faster sweep would cost 80 bytes for each live reference: 2.7 Mbit/s for a site of ten nodes, for a round in about two hours. Instead one replica of each large object that is replaced tells every node 4 bytes of its upload's id.
That is 480 bytes among 120 nodes, and nothing when idle. Each node looks for those ids in its own index every half hour, and gathers the usual proof. By the timers, room is then back in two to five hours. That was not timed.
A node tells of at most 65,536 uploads in half an hour, and forgets them at a restart. The sweep finds the rest.
