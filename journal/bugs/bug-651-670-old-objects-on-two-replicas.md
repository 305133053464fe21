# Bugs 651 and 670: `accept-loss` took old objects that had just been rewritten

A model found 651 by testing real nodes, and suspected 670 from the code. Both are mended.

## 651: a bucket's move

**How it showed.** A bucket moved while one replica was away, or behind a line of 1 Mbit/s. Then the other two lost their disks. After `accept-loss`, 900 of 1,000 objects got 404. None had ever changed, and the survivor still held most.

**The cause.** Copying ended once each copy was on a quorum, and Clearing then dropped the old set. So a move made every object as unsafe as a recent write.

**The fix** (`objects/src/upkeep/third_copies.rs`). Copying ends only once all three replicas of the new set hold something for each live entry of the old one: its copy, or a member's later write.
The mover asks each replica with a listing of one name, which release 0.4 answers too. Where one lacks it, the mover waits, and later goes on from that name. Where two lack it, a loss was accepted, and the copying begins again.
Repair gives nothing to a full replica, which would wait for ever for the room of the old set, so the mover sends it the copies.

| Rejected, on paper | Why |
|---|---|
| Wait in Clearing, with the holds lifted | Tombstones of the new set are purged then, so nothing could be copied again after a loss |
| Compare the digests of the three replicas | Those of a busy shard are never equal |
| Wait for three votes on each copy | It misses keys that members wrote or copied, and a mover that takes over |
| Ask with a read, or a write's first trip | A replica may refuse the one after a promise to a swap, and the other announces a write to swaps |

**The cost.** Three small calls more for each entry. A move now also waits for a replica of the *new* shards, until that has caught up or has a stand-in. Members are served meanwhile, but the new shards' partitions collect no garbage,
and the bucket cannot be given versioning for the first time. A mover of release 0.4 does not wait. A bucket at rest pays nothing.
A second model found that the move now stalls if the copies fill even one replica's disk. That is known issue 675 (`test_moves_that_fill_a_replica.py`). Refusing such a move at its start was not built.

**The tests.** `losses_in_moves.rs`, the last scenario of `versions/full_disks.rs`, and the first two of `test_losses_of_old_objects.py`.

## 670: an archived version

A new version is two writes: the old one goes to the archive, and then the head is swapped. A replica that is behind may get the head first, from a read's write-back or from repair. It then holds the old version nowhere.
If the other two are lost in that time, so is the version, however old or locked. A promotion has the same gap if the archive's tombstone arrives before the head.

**The fix** (`table/src/replica/displaced.rs`). A replica whose head shows a version that its archive lacks keeps that version in a table of its own, in the batch that takes it out of its entry.

- The next write of that name in the archive drops it. So does the purge, once the resolved watermark has passed both the head's token and the tombstone. The token alone is not enough, as the model shows.
- A promotion's tombstone now has the writer 0. That tells it from a deletion's, so nothing is kept that is known to be deleted.
- `accept-loss` puts such versions into the archive before anybody joins. Their stamp is just above the closed watermark, so every later write wins. The review then claims their blocks.

Nothing else reads the table, so a mistake here cannot change an answer without a loss. Release 0.4 ignores both the table and the writer, so they wait for no format.

**The cost.** Each replica of a versioned write reads one small row more, and deletes one. A conditional write decodes two heads. A replica that is behind also copies up to 16 KiB. Plain writes and reads pay nothing.

**What is not covered:** a promotion through a gateway of 0.4, and a survivor that was itself joining, absent or damaged when the write came. That is [known issue 851](bug-850-851-losses-that-remain.md).

| Rejected, on paper | What stands in the way |
|---|---|
| The step waits for three copies | Every versioned write would fail with a site away |
| The write-back brings the archive along | Swaps, pulls and the filling of gaps deliver heads too |
| The replica archives the head that it replaces | The token may lie below its resolved watermark, so a purged version would come back |
| The review of a loss puts the version back, by a step | The partition answers 404 until then, and a deletion that is acknowledged meanwhile would be undone |

**The tests.** The model `displaced.rs`, the scenarios of `versions/accepted_losses.rs`, and the last of `test_losses_of_old_objects.py`.
