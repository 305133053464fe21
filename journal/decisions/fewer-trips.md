# Fewer trips for versions and uploads

## The problem

A plain small PUT takes one trip. With versioning it took three to seven, and the benchmarks hid the worst case: real overwrites are of keys that are over half an hour old.
Deleting a version took six to ten, and aborting an upload eleven.

## Each trip, and what became of it

`‖` joins what now runs side by side. Brackets hold what follows the answer, unless there is a quota.

| Request | Trips in 0.5 | Trips now |
|---|---|---|
| First version | read, prepare, accept | prepare, accept |
| A further one | read, copy, prepare, accept | prepare, copy, accept |
| The same, of an old key | read, prepare, accept a renewal, read, copy, prepare, accept | prepare, copy, accept |
| With a block | the block first, and the old version's references before its copy | the block ‖ all but the accept |
| DELETE of an old version | read, read the version, prepare, accept, read, tombstone | prepare, read the version ‖ earlier tombstones, accept, (read, tombstone) |
| DELETE of the only one | read, list, prepare, accept, read, list, tombstone, prepare, accept, read | prepare ‖ list, accept, prepare ‖ list ‖ tombstone, accept |
| UploadPart | read the upload, block, entry | read the upload ‖ block, entry |
| Abort | read the upload, read the key, prepare, accept, read both again, sighting, prepare, accept, list and delete the parts | read the upload ‖ prepare, accept, sighting ‖ prepare, accept, (parts) |

## What it gained

Trips are the simulator's, where they are exact, and those of `bench operations` on wide lines. The latter include syncs and the bytes' own time.
Two rows ran only while the machine was too crowded to time them. A version with a block stays at four, since its copy may leave only after its references.

| Request | 0.5 | Simulator | Lab | By which change |
|---|---|---|---|---|
| 5 kB: first; second | 3.1; 4.2 | 2; 3 | 2.1; 3.2 | the prepare as the read |
| 5 kB, of an old key | 7.8 | 3 | 3.2 | two by that, and two by the ballot as the token |
| One block: first; second; old | 5.0; 7.5; 11.7 | 2; 4; 4 | 2.3; 4.4; not timed | the same, and the block beside them |
| DELETE of an old version | 6.2 | 3 | 3.1 | one by the prepare, and two by answering first |
| DELETE of the only one | 10.9 | 4 | not timed | |
| UploadPart | 3.1 | | 2.1 | |
| Abort | 11.9 | 4 | 4.2 | |

Real work, in seconds, in versioned buckets: twelve sites 100 ms apart, with a collection delay of 20 s so that keys grow old. The two programs took turns on a crowded machine.

| | Before | After |
|---|---|---|
| `aws s3 sync` of 300 new files of 5 kB | 11.6, 12.3, 12.2 | 9.4, 9.1, 12.2 |
| The same, once all have changed | 26.2, 26.9, 31.4 | 11.9, 12.7, 12.6 |
| `restic backup` of 20 MB | 6.3, 5.9, 7.5 | 5.6, 6.2, 10.8 |
| A second one | 3.8, 5.3, 3.8 | 3.7, 3.8, 4.1 |
| `restic forget --prune` | 7.3, 8.0, 7.0 | 6.1, 6.4, 7.9 |

restic's gain is lost in the noise. It writes few objects, and overwrites none.

**It added code.** The issue's aim of fewer lines in `table` and `objects` is further off, and the four loops of retries remain.

## The prepare is the read

| Option | Why not |
|---|---|
| An asynchronous hook inside the proposer, between prepare and accept | Every request of versions would run inside the table's loop of ballots, and would have to tell a second ballot from a second attempt |
| An accept that carries the next prepare | It is a new call, and saves a trip only after a renewal, which is now rare |
| **The prepare returns its votes as a value, `Promise`, which the swap redeems** | Chosen. To the replicas it is a slow proposer, so nothing on the wire changes and it works beside 0.5 |

The prepare is a read only if a quorum holds its base in time. Otherwise an ordinary read follows, and the promise is dropped.
It costs a request that turns out to change nothing, such as a refused condition, one synced row on each replica. A conditional write without versions always paid that.

**A wrong guess:** that one replica could send the body. When that one was late, the promise was dropped, and a deletion took eight trips. Now two send it unless one is in the gateway's site, and a read for a missing body keeps the promise.

## The ballot is the token

A copy needs a stamp above the closed watermark, and below that of any later deletion. An old head's token is too low, so a renewal came first.

| Option | Trips | Why not |
|---|---|---|
| Renew, and prepare the next step beside the copy | 4 | It misses the bar, and writes the head twice |
| Replicas make the copy as they accept | 2 | Repair and write-backs carry one entry at a time, so a head could reach a quorum without its copy |
| The new head holds the old version until it is archived | 2 | A new format for every reader, listing and count, and heads of twice the size |
| **Copy under the promised ballot** | 3 | Chosen |

[The first design](versions.md#the-options) rejected this: a higher ballot may copy a version and die, and a lower one's deletion of it may still be chosen.
But that deletion is late wherever the promise was made, so nobody can read it until it has been settled above that promise. **So a head's stamp is above every ballot
that was promised on an earlier head,** and its writes win if they go by the greater of its token and its stamp. That is one new rule, `token_follows_the_heads_stamp`.

- A node of 0.5 goes by the token alone, so both halves wait for format 10. A reader uses them if it knew of the format before its read. If it hears of it during the read, it reads again.
- After an accepted loss, an entry stamped above the head's token counted as a later step's. It may now be a rival's copy of the version that this very head has deleted, so the head's list of deletions comes first: `loss_believes_a_listed_deletion`.
- The two new rules overlap older ones. `moved_copy_is_no_step` and `reconciled_token_passes_the_archive` are now shown to be needed only with the new one taken out too. The first may be able to go.
- `repeated_removal_frees_the_room` is gone, since every deletion now makes the head's writes beside its read of the version. Renewals remain in format 9, amid a move, after a promotion, for an object from before versioning, and for a version of over 64 blocks, whose claims may take several requests under one stamp.

## The last version

Its head may go only after a tombstone for its copy, which only a chosen head may dictate. So it takes two swaps. The listing that shows it to be the last must follow the head's read, which would make five trips.
A listing beside the first prepare proves nothing, but it is a good guess at which way to go, and the one that counts runs beside the second prepare. A member's deletion of an old version pays for that guess with one listing that it does not need.
Taking the first step blindly would need no guess, but would cost each removal of a delete marker a swap.

## Parts

A body cannot be received before the upload's checksum and encryption are known. Those never change, so a gateway remembers them for the uploads that it has lately seen, and reads the upload beside the body.
The first part through a node that has not seen the upload still takes three trips. A part for an upload that has ended elsewhere is received whole before it is refused, once for each node.
Guessing the terms from the request would need the body twice whenever the guess is wrong.

## Aborts

The swap that spends the permit shows what the key holds just then, so it stands for the second read of the key. The upload needs no second read, since its own swap tests it.
If the key was written during the upload, an abort takes five trips.
