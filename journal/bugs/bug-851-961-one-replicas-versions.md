# Bugs 851 and 961: one replica's versions after an accepted loss

A version moves between its key's head and archive by two writes, and one replica may get them in either order. After `accept-loss` that replica is all there is.

| It got | What went wrong |
|---|---|
| The head first (851) | The old version was in neither entry. A replica that counts kept it aside, but a joiner did not |
| The archive first (961) | Versions lay above the head, or had none. They were not listed, a DELETE got 204, and the key's next PUT uncovered them |

[The last fix](bug-850-851-losses-that-remain.md) ordered a joiner's pull in three passes. It left three cases of 851, caused [960](bug-960-961-after-the-order-of-a-join.md), made 961 more common, and fetched each replaced head twice.
961 needed no join at all: it also struck a survivor that had only been off.

## 851: every replica keeps a displaced version aside

The passes are deleted. What remained to decide is when a joiner may drop such a row, since the version may have been deleted and purged while it was away.

| Option | Verdict |
|---|---|
| Until the resolved watermark passes the head's token, as other replicas do | A loss in the next two hours brings back a purged version (`KeepsAllOnceItCounts` in the model) |
| Until it has pulled from one source | Loses the version if that source is behind (`ForgetsAfterOneSource`) |
| Ask both sources for the archive's entry of each row | Passed the earlier model. It needs a trip for each page of rows, and a loop, since the answer can be a promotion |
| **Until it has pulled from both** | Passes. No call, and no state |

The earlier model had rejected the last option. It let a join read the archive before a write and the head after it. But a joiner casts no vote, so every write during its join is on *both* sources, and each snapshot is of one moment.
The model now has two sources, which may miss only the writes from before the join.

Three more things were needed.

- **A drop displaces too.** A source that has purged a promotion's tombstone, and missed the next copy, lacks a version that its head shows. The joiner keeps it if the head is newer than that source's resolved watermark. Keeping every dropped version would keep a full joiner from gaining room.
- **The heir gathers other holders' rows.** A node that catches up beside its stand-in is never the heir. The heir takes no row of a version that is older than its own resolved watermark.
- **A promotion's tombstone can come before the head that archived the version,** or before any head. The version is kept then too.

**`recovery/counterparts.rs` stays.** A resync covers only damaged names, so no moment comes at which it has seen both entries of a key. Keeping rows aside there brings back purged versions, and asking about them afterwards is the same call as asking before.

## 961: the heir reconciles each key

Before any replica counts, the heir goes through its archive (`table/src/recovery/reconciling.rs`). An entry's stamp is the token of the step that wrote it, so it tells whether the head is older.

| Rejected | Why |
|---|---|
| Do it by ordinary steps, in the review that follows a loss | It would cover moves for free. But a DELETE could get 204 first, and a read could see the current version change with no write |
| Delete all that lies above the head | It throws away acknowledged versions that a disk holds |
| Drop the current version if the archive has its deletion | If that is the `null` version, its successor may be what was lost, and the key would have neither |
| Stamp the new head above the closed watermark, and have a sound owner first gather what two damaged ones can read | It was built, and took one more call. The lowest possible stamp does the same: the real head wins if a damaged disk has it |

**A third fault came out of the same look.** A token is good for an hour. If the survivor had an old head and the later removal of its copy, the next PUT made that copy under the old token, where it lost to the tombstone. The version was gone, with no further fault. The token is now raised.

**The model found a fourth:** if damage had taken the head's body just after a promotion, that version's own copy was passed over.

**The random runs found a fifth,** in one seed of 600. A version that is put back has a new stamp, so the lost copy's claim on its blocks looked dead. If the blocks' partition was not lost, they could be freed before the review had claimed them again,
and the review then deleted the version. That takes a review which is held up for a collection delay. A replica now rules out no claim of a key that is unreviewed. No rule could go for it: the mark of lost references covers only lost partitions.

## What it costs

600 versioned objects of 16 kB were replaced while a node was away, and it then caught up over 2 Mbit/s. Three runs each, side by side on one machine; they differ by at most a second.

| | 0.5.0 | With this fix |
|---|---|---|
| A moved folder joins | 56 s, 15.2 MB | 46 s, 12.4 MB |
| A node returns from stand-ins | 62 s, 16.3 MB | 52 s, 13.3 MB |

The 220 s of the last fix were not seen again here. The test on real nodes fails in five of its six cases on 0.5.0, with up to 23 versions lost and 48 hidden.

`accept-loss` reads the heads of the lost archives once more, in steps of 256, with one further scan for each key. A joiner stores a replaced inline version once more until its join ends, and reads one empty range for each partition.

## 961 amid a move

The first fix left out the keys of a moving bucket. Until the old set was frozen, a key's head was swapped there and its archive written in the new set, on other nodes. No replica could tell that from a lost head.
Reading showed more than hidden versions. If only the new shard was lost, and its survivor had been off, every version that was replaced during the move was gone, however old. No disk held it any more.

| Option | Verdict |
|---|---|
| Reconcile by ordinary steps, before `accept-loss` returns | A DELETE can still come first |
| Give the old shard's heir the new set's archive | A promotion's tombstone in a new shard that was not lost still hides its version. The heir would have to write into a partition that is serving |
| Reconcile each key at the operator's node, and write to the new set | The same, with a second copy of the reconciliation. Neither saves a version that no disk holds |
| Close each key before its first step in the move | That takes seconds for each key |
| **Write the archive in the set that has the head** | Chosen. Each set is then whole by itself until the old one is final. It also spares the first step of a move a renewal. A frozen shard refuses the write as it refuses an old token, so no path is new |

Once the old set is final, a key's steps go to the new set, where the heir may have them without the copies. It then reads the old set (`table/src/recovery/underlying.rs`, three new calls). It takes the head if it has none, and treats the old head's version,
and any that a promotion's tombstone hides, as displaced. Copying the whole old shard instead would also have made the move's copies, without their claims.

The random runs then found what the model had not asked: an heir that has a key's later head, and has missed its deletions, lets the old set's versions show through at the next write. It now makes those tombstones, and the model checks that write.

They also found an older loss, which needs no versioning. An heir had a swap's promise for a key of the new set, and not the copy that comes before it. The first read then settled that absence as a tombstone, which hid the object in the old set for good.
The heir now takes the old head for such a key too. It does not do so for an unfinished upload, which can still end that way. The trace took long because the survivor's rows were all there: the tombstone came with the judge's own listing.

The rule `old_set_is_whole_until_it_is_copied` went: a missing head is now reconciled in either set. Only a tombstone in an old set that is being copied is left alone, since the move may have erased it.

**The cost.** A version that is archived while the old set drains is copied once more. `accept-loss` reads one old entry for each key of a lost new shard that has changed, or whose head is missing.
A gateway of 0.5 still writes the archive in the new set, so the cure is whole only once all nodes are upgraded.

## 851 on a full disk

A joiner that had no room for an entry still dropped the one that it replaced, since nothing else gives it room. After a loss even a plain object was then absent. The only guard spared the span in which something did not fit, but spans go by time, so the older entry mostly lies in another.

| Option | Verdict |
|---|---|
| Drop nothing in an incomplete pull | The node never gains room |
| Keep all names of each key that did not fit | One new version would keep a whole archive of deleted ones |
| **Keep the entry of that name, and the archive's copy of a head's version** | Chosen. It replaces the guard of spans. Only names that are held are noted, so the list is no longer than that of the drops |

Earlier stagings had failed because small heads always fitted the reserve. This one has inline bodies of 15 kB.

## What is left

- **A loss amid a join can bring back a purged version** that the backup held as its head. The same loss would have brought it back before the join.
- A returning node drops what its source lacks even when it is full, and prunes before it votes. That takes the loss of all three other holders to matter.
- **A move takes any later write for a third copy** (known issue 1250). That may be a promotion's tombstone without its head, or a head without the copy of the version that it replaced. Once the old set is given up, that version is on two replicas until repair brings it to the third.
  The random runs found it in one seed of 80. A cure would have the move wait until each replica has pulled from the others once more.
- A backup from before a move has given up its old set has those entries under names that the bucket no longer uses. If it is the survivor, they are not looked for. The first random run with a move showed that, and its judge now goes by the bucket's present sets.
- The last two have [since been mended](bug-1250-1300-1302-what-a-loss-passed-over.md).
- A `null` version whose head was lost comes back under a number.

## Wrong guesses

`a_backup_that_has_joined_or_resynced_brings_back_no_version_that_was_purged_meanwhile` passed whatever was kept. A head lists its last deletion until the next step, which writes that tombstone again, so nothing was purged. It now takes one more step, and fails without either rule.

## Tests

The models in `testing/proofs/src/displaced/`, the scenarios `versions/reconciling.rs`, `versions/losses_in_moves.rs` and `versions/recovering_survivors.rs`, the random runs of `cobble-sim --versions --loss`, also with `--shards`, and `tests/faults/losses/test_versions_above_an_old_head.py`.
