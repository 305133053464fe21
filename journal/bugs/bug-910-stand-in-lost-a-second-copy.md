# Bug 910: data was called safe after a stand-in had lost a second copy

A model found it with the simulator's random runs: `cobble-sim run --deaths --first 540386 --seeds 1` at `95b86133` called data safe while a block lay in one site.

**Cause.** The block went to one regular replica and to a stand-in. Its gateway died before it told the third replica, and the stand-in then got an empty disk.
It joined again, and took the missing block for one of the old ones that it does without. The third replica takes a block to be on its way for 10 s, and knows of none before it has pulled the reference.
So nobody missed it. Any other replica that loses a disk reports all that it lacks. A stand-in that loses only its blocks had the same gap.

**Fix** (since then part of [the count](bug-1580-safe-just-after-a-refill.md)). After a start or a change of disks, a stand-in's audit asks the holders about the blocks that it lacks, and whose references lie between the cleared watermark and that moment.
Both regular replicas have all references below that watermark. A block with fewer than two copies counts as missing, and is fetched. While a replica is away the stand-in asks nothing, and reports that it may lack blocks.
No message or record has changed.

| Not chosen | Why |
|---|---|
| The regular replicas doubt their blocks when the stand-in takes a new incarnation | It takes none if only its blocks are lost. In an idle cluster, nothing might end the doubt for an hour |
| The stand-in fetches the blocks of the last minute | On a full line the third replica can be unaware for longer |
| It fetches all above the watermark | Watermarks can stand still for days, and every restart would then fill the stand-in |

**Tests.** The first two scenarios of `blocks/verdicts.rs`.

**Cost.** One lookup on each holder for each such block: about those of the last few hours, or more where the watermarks stand still. No site is called spare until that is done.

## 911 and 912: what that fix broke

A model found both on real nodes, as it tried to break the fix.

- **911.** A stand-in that was 92% full restarted beside a replica with a dead data disk. It copied until it was full, and up to 18 of 20 uploads got 507. It now fetches none of these blocks above the 90% at which it stops fetching last copies.
- **912.** A stand-in that started while a replica rebooted copied 10 to 29 MB for nothing, since it took that node's silence for a missing copy. A call that is lost now counts as a replica that is away.

In both cases it goes on reporting that it may lack blocks, and looks again after a minute. The tests are in the slow `test_room_of_stand_ins.py`.

## A suspected loss that was none

`an_accepted_loss_frees_no_block_whose_reference_it_took` ended with a block on no disk under `COBBLE_SEED_SHIFT=52003`, one of 300 shifts. The scenario stops the third replica, uploads, erases the rows of the other two, and
starts all three at once. In that draw two hints were still on their way, and reached the third replica after its start. So two references were not lost. The entry was: no replica held it.
After the rebuilding, those references took over from the lasting ones, and were released as those of any object that does not exist.

The scenario now waits a second before the start, so that its premise holds in every draw. A new one beside it lets the entry survive with none to all of its references, and demands all blocks.
