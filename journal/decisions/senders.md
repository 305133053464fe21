# Which replica sends a body

## The problem

In [cobblenet](../runs/cobblenet-0.5.md), `Read` took 30% of all lines, although every shard had a replica in its bucket's home, where 85% of its readers are.
Slow disks [divided the keys by a hash](old-desktops.md), so that each body was cached once. Two bodies in three therefore came from another site.

## Options

The seeks and Mbit/s are from a model of 120 nodes with warm caches and no queues.

| Who sends the body | Seeks a second | Mbit/s | Verdict |
|---|---|---|---|
| By hash | 28 | 454 | what 0.5 did |
| The reader's own site, or else by hash | 38 | 90 | far readers fill a second cache with the same keys |
| The home, for its own members only | 40 | 102 | likewise |
| **The home, for everybody** | **28** | **114** | homes divide the keys as well as a hash does |

A home can be overworked or thin, and then needs help. These were only reasoned:

| Way | Verdict |
|---|---|
| Leave the home once its queue passes a fixed time | All keys leave at once, and each is a miss elsewhere. If all disks are busy, that makes it worse |
| The home announces a share of keys to shed, and changes it slowly | A controller, a field on the wire, and it sheds in vain when all disks are busy |
| **A step down the ranking counts for 2 to 32 of the other disk's seeks, by the key's hash** | No state. The share grows with the trouble, every gateway drops the same keys, and equally busy disks trade none |

That replaced the fixed weight of 30, and the weighting of the hash by each replica's size. The latter had made up for buckets that crowd near their homes.
A degraded link used to rule a sender out. Thin lines are degraded much of the time, so it now counts for one more trip.

Three smaller changes came with it.

- **A peek.** Before a body is asked of another site, the site's own replica votes over the LAN, and sends the body if it has it in memory. So a key that has left its home costs a line nothing while the home still has it.
- **On slow disks, a second attempt asks one holder** for the body that the first lacked. It used to ask two, which was two seeks. It can cost a trip if the key moves on, and at first applied to fast disks too. One random run then had a listing of 4.009 s, which it does not have without.
- **The site's cache took no entry from a shard with a seal,** which every bucket has once it was given versioning. It keeps no seals, and a reader must meet them. It now takes the entry if a quorum showed the seal, since every later quorum then does.
  The home does not make that cache needless: it serves the readers whose site has no replica.

## Measured

Each row is one run of `cobblenet` on 32 crowded cores, slowed by 1.5 to 2, with phases of 10 to 20 s. None was void, and no answer was wrong. The small changes were not measured apart.

| Healthy | Failed | Small GET / PUT p99, ms | Misses a second | `Read`, % of lines | Awaited, % |
|---|---|---|---|---|---|
| 0.5.0, cold, on an idle machine | 3.8 to 4.5% | | 100 | 30 | 71 |
| This alone, cold, on fast disks that choose as slow ones do | 0 | 369 / 388 | 97 | 15.5 | 56.5 |
| This alone, cool, with 60 ms more on each line's cost | 0 | 407 / 537 | 73 | 15.8 | 56.9 |
| With commits of one sync, cold | 0 | 1,640 / 2,048 | 85 | 19.2 | 61.6 |
| The same run, choked | 0 | 512 / 696 | 79 | 15.8 | 53.2 |
| Fast disks, where the nearest replica sends | 0 | 378 / 418 | 110 | | 60.3 |

Nearly all slow requests of the fourth row were in its last 8 s, and we did not find out why. An earlier run of this change alone, cold, was void and failed a quarter of its requests.

Of 6,000 reads a second in the second row, 3,440 came from the home to its own site, and 1,720 from the gateway's cache. Of 850 from afar, the home sent 630 and another replica 220. One peek in six found its body.
A price of 60 ms on every crossing saved no bytes, so there is none.

## What is left on the lines

Members wait for 56.5% of the lines, against a bar of 52%.

| Item | % | Why |
|---|---|---|
| Small writes | 25.4 | 21 are bodies that must reach a second site |
| Blocks | 15.4 | at their floor |
| Bodies for far readers | about 10 | 900 reads a second, of which caches of 768 KiB answer 5% |
| Votes | about 5 | 217 bytes each, of which 127 are the two packets' headers |

These were computed, and not built. Together they would about reach the bar.

| Idea | Gain | Cost |
|---|---|---|
| A far reader's own replica always sends | 1.8 | 3.5 seeks a second on every disk |
| The gateway's cache keeps only what crossed a line | 1.4 | about 2 seeks, since it answers 28% of reads at home |
| Votes of 150 bytes | 1.5 | replicas would have to find a key by its hash |
| Votes to one peer share packets | 1.2 | 20 ms on every read, and no gain at 120 nodes |

## Photos and restarts

With cool caches, `photos` failed 88 requests, all at Porto. Long messages could always take 4 Mbit/s, which is its whole uplink here. With a floor of 1 Mbit/s, a cold run failed none. That run had cheaper commits too.

`restarting` failed 0.56% in 55 s, nearly all while one of a site's two nodes was away. Half of the site's bodies then come over its line: 8.5 of Reykjavik's 12 Mbit/s, beside other sites' writes. With the target's nine nodes there it would be a ninth. This is not mended.
