# Blocks: where they go, and when they may be freed

## The problems

WAN bytes are the cluster's capacity, so every spare copy costs members. A site that is away for six hours cannot fetch
the blocks that it missed in less than days. And a block that is freed a moment too early is lost for good, while the
obvious signs that an object is dead all lie: the newer version that one replica shows may be unacknowledged, a slow
upload may still commit, and a copy may be taking the block while its source is deleted.

## Placing

| Option | WAN copies, 12 sites | Blocks owed to a cut-off site |
|---|---|---|
| The hash names one partition | 2.75 (arithmetic) | 25% (arithmetic) |
| **The hash names 16, and the gateway ranks them** | 2.12 to 2.15 on real processes, IP headers included | none |

The ranking is coarse (unfit replicas, then one in this site, then strained ones) so that the same bytes through the same
site land in the same place and are stored once. Measured speeds only decide which of the two remote replicas gets the
bytes first, which deduplication does not see. The price: the same bytes through *different* sites are stored twice.

A transfer may rightly take seconds, so a timeout cannot tell a silent site from a busy line. While one is out, the
gateway asks its peer a tiny question every few hundred milliseconds. Silence or word of a stalled disk moves it on.

**A wrong guess.** The first rule also hedged any transfer that took four times what its line's history predicted. When
the gateway's *own* line was the bottleneck, 19 of 128 blocks of one upload were sent twice, onto the same full line. Now
a peer is blamed only for time that the site's own line, at the slowest expected speed, cannot explain. A second mistake:
the four hedges that a gateway allows itself were held until the slow call ended, so one node that swallowed blocks
starved all later uploads of them. Random simulations found that.

## Who sends the third copy

Both ways were built: commit c54bb58 has a switch for the gateway to send all three, and 9756235 removed it. Measured at
9cd7039 on 8-core VMs of their own, with `cobble-lab bench transfer copies` (12 sites, 50 Mbit/s lines, 150 ms, 1% loss)
and `cobble-lab run photos --nodes 36`:

| | The gateway sends it | **The third replica fetches it from the second** |
|---|---|---|
| One upload of 128 MiB, share of the line, three runs | 41, 43, 42% | 76, 74, 71% |
| WAN copies | 2.18 | 2.15 |
| `photos`, p99 of large PUTs over the four loaded phases, two runs | 3.5 to 5.3 s; 13 to 24 s | 3.0 to 5.7 s; 4.2 to 6.7 s |
| `photos`, p99 of small requests over that on idle links, two runs | 1.2 to 1.5; 1.3 to 1.9 | 1.1 to 1.54; 1.1 to 1.52 |
| Failed requests at connected sites | 0; 1 | 0; 0 |

The same bytes cross the WAN either way, but fetching spreads them over two sites' uplinks, and in the class that yields
to members. It also leaves nothing to buffer for a slow third. The price is that a new block has two copies for longer: a
round trip and a transfer as a rule, and more while that site's line is full.

## How many blocks of one body move at once

A backup with 20 blocks in flight should leave a photo on the same line one part in twenty. So commit 986b16f let only as
many move as the line carried in about two seconds. It was taken out again. Measured at 070bb12, as above:

| | Narrowed to the line | **All 20** |
|---|---|---|
| One upload, three runs side by side | 71, 68, 73% | 79, 81, 78% |
| One download | 80, 76, 75% | 83, 83, 77% |
| `photos`, p99 of large PUTs, four phases of one run | 3.3 to 6.5 s | 4.9 to 7.5 s |
| The same for large GETs | 2.4 to 3.6 s | 2.1 to 5.0 s |
| The same for small requests, over that on idle links | 1.15 to 1.32 | 1.20 to 1.57 |

The cost was plain, and the gain no larger than the difference between two runs of one build. Photos still wait seconds
beside backups on the thinnest lines. The likelier cure is a class of their own in the transport. Nor does a transfer reach
90%: headers take about 5%, and the rest has not been traced. The suspect is that its blocks go to eleven peers, each with
a window that has to grow from cold.

## Freeing

| Option | Why not |
|---|---|
| Count references, and free some time after the count reaches zero | Safety rests on the time. A replica that has seen an unacknowledged overwrite counts down too early. |
| The object's replica tells the blocks' replicas when a version dies | Prompt, but it must be able to read every block list, needs a durable outbox, and still needs a sweep for uploads that never committed. |
| **Each reference is checked against its object, and released on proof** | Chosen. One mechanism for deleted, overwritten and abandoned uploads, and no message whose loss leaks space. |

Its price is the asking about references that turn out to be alive. That is rationed to about 2 kB/s a node, which takes
a full node through its share in 17 hours (arithmetic, not measured). So space comes back within a day at full size, and
within a few collection delays in a small cluster.

Reviewing the first design, and then modelling it (`testing/proofs/src/blocks`), changed three things:

- **A renewal is a new reference, not a later deadline on the old one.** With one name for both, a tombstone for the old
  deadline has to lose to the renewal, and yet pass a fence that may be above the renewal's stamp. With the deadline in the
  name, a reference is written once and released once, and whatever proved it needless stays true. The design's extra
  trip after each renewal went away, a reference that meets a fence is simply stamped again, and a tombstone needs no
  quorum: the one replica that gathered the proof writes it, and repair spreads it.
- **A quorum of the object's replicas is proof enough,** where the design asked all three, provided that votes from a lost
  disk are void. The model finds the loss without that, and with one vote.
- **A version stamped after the deadline is proof without any floor.** So overwritten objects can be released while a
  site is away and the marks stand still.

The release model has 20,000 to 260,000 states for each of four scripts, and the model of keeping 204,000. Eight broken
variants must each be caught. Both take a join as one step; its insides have a model of their own.

The reader's delay needs no state: a block stays until its last tombstone is a collection delay old.

## Mending

A durable queue of blocks to check was the first idea. It would be a second truth beside the references, to be kept right
through wipes, old disks and moves. Instead a replica compares a partition's references with its blocks, both sorted by
hash, and keeps only a note of when each partition is due. Two short lists in memory spare most of those audits: third
copies that gateways have announced, and references whose blocks should have come within ten seconds. When a list is
full, the partition is marked due and nothing is lost.

Fewest copies first is approximate. A round samples 256 missing blocks of each partition and asks who has them, since
asking about all five million of an emptied node would cost 340 MB each round.

A move's former replicas are dismissed a partition at a time, once each of the three current ones has, since the entries
moved, fetched everything that any holder could give it. A block that every holder says it lacks does not hold that up,
or one lost block would pin a removed node for ever.

A gateway that gives up on one candidate may leave a reference there, which the committed version keeps alive. If its
only copy is then lost, the block would count as missing for ever, though the object is whole. Random simulations found
this too. So a block that no holder has is looked for in its other candidates.

## What is not done

- The references of an abandoned attempt keep three spare copies for as long as the object lives.
- The site's cache is 64 MiB of memory on each node. A hot set larger than their sum crosses the WAN again.
- A block that a site has already is still sent to it, since asking first would cost every upload a trip.
