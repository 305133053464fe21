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
- **A second attempt asks one holder** for the body that the first lacked. It used to ask two, which was two seeks.
- **The site's cache took no entry from a shard with a seal,** which every bucket has once it was given versioning. It keeps no seals, and a reader must meet them. It now takes the entry if a quorum showed the seal, since every later quorum then does.
  The home does not make that cache needless: it serves the readers whose site has no replica.
