# Bugs 56, 730 and 773: cures that were rejected

All three bugs are **open**, with marked tests. A model read the code for a small cure of each. Those in the table were only reasoned. Two of them were built later, as told below.

| Bug | The cure that was weighed | Why not |
|---|---|---|
| 773 | Answer the read without copying it to the full replica | That replica and the absent one would later show the older version |
| 773 | Give reads more of the reserve | It only moves the limit, and takes the room that deletions need |
| 773 | Copy only the stamp, which bars the full replica from answering with less | It is a new kind of row that reads, listings, swaps, repair and the watermarks must all heed. It needs a model and a format, and its 200 bytes run out too |
| 730 | [A hold that only caps the watermarks](bug-overlapping-moves.md) | It mends overlapping moves, and not one that is held up. The base would then depend on a clock |
| 730 | A hold for the moving bucket alone | A partition has one pair of watermarks, and every proof that a version is dead goes by them |
| 56 | Wait for longer than 20 s, with signs of life | A key takes a version about every four trips, so the queue grows without end, and a client that times out is left in doubt |
| 56 | One step adds the versions of all that are queued at a gateway | It helps only clients of one node, and the tests' are at twelve sites. Each would need its own last look within the ballot |

## What was built, and thrown away

**773, on real nodes.** A read whose write-back found the disk full returned its entry all the same. The marked test passed. Then 20 uploads got 507 beside the full node, with one site away, and so lay on one replica.
All 20 were read with 200. Once that replica had stopped and the absent site was back, all 20 read as 404. Without the change the first reads get 507.

**56, in the simulator.** The limits of new versions and of completions were raised from 20 s to 55 s. The test of thirty clients that make versions then passed. In that of twelve sites that complete uploads,
one of 54 still failed, after 58 s. So this only moves the limit, up to where clients time out by themselves and are left in doubt.

**For 730 nothing was built.** The only small cure is to let the watermarks rise under a hold. `a_deletion_in_the_new_shards_outlasts_any_number_of_collections` runs just that, with its rule switched off, and must then fail:
the tombstone is purged while the old shard still has the object. Both cures in the table change the protocol.
