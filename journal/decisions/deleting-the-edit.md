# Deleting the edit, and completing an upload in four trips

**The problem.** The [edit](edits.md) was a second Paxos for one entry, beside the swap. It had two users left, expiry and uploads' entries. A completion took 21 trips at 545cc48, because it listed an
[attempt](../bugs/bug-03-uploads-once.md) by an edit, swapped, recorded a [sighting](sightings.md), swapped again and cleared up, one after another. It also read its parts 128 at a time, which was known issue 83.

## Expiry

An expiry is now the conditional deletion that a copy onto itself already had the condition for. It takes a read and a swap, three trips as before. The edit left no promise that a plain write heeds, and the swap does,
so a PUT that meets an expiry may be finished as a late write. The head's list of editors has shrunk to one random number, which shows a change of tags.

## Uploads

[The page on uploads](../../docs/internals/protocols/uploads.md) has the protocol. The attempt had to be listed only so that it could name a base. A **permit** names a time instead, which the upload knows at its start without reading anything.
So the usual completion changes nothing before its swap, and lists of attempts, joining, pruning, lineages and doubt are not needed.

| Option, all judged on paper | Trips | Why not |
|---|---|---|
| Keep attempts, and list them by a swap | 6 if pipelined | All the evidence stays, and a new key first needs a tombstone |
| No swap of the upload's entry. An abort writes a mark, and a completion looks for it | 5 | A late sighting and an abort can each see the other, and then nobody can decide. A rule's abort could not be recalled |
| Store the answer by a plain write just above the upload's stamp, as Paxos's round zero | 4 | Only an edit's stamp is sure to lie below every rival's ballot |
| Answer after the object's swap, and record that later | 3 | A repetition could make an acknowledged object again |
| Have rivals wait out a lease in place of the last swap | 4 | It depends on clocks |
| **A permit** | **4** | |

## Overlapping the steps

| Trip | The key | The upload's entry | Parts and blocks |
|---|---|---|---|
| 1 | read | read | listed |
| 2 | prepare | prepare | claimed |
| 3 | accept | | |
| 4 | | accept | |

Each swap is an ordinary one that waits between its two trips, the key's for the claims and the other's for the key's. Counted from the code, permits alone bring 21 trips down to about 12. Sharing the first trip saves 2,
the claims 1, the early prepare 1, and not waiting for the clearing up about 4. The floor of 2 would need a prepare before the content is known, and an answer that nobody records.

A part's head now repeats its block list, so parts are listed in runs of 512, all at once. More reads at once would have kept a call and a seek for each. Parts of over 64 MiB, and those stored in format 7, still take a read each, 128 at a time.

In the simulator, 300 ms from all replicas (`uploads/trips.rs`), a completion takes 4.3 trips where a read takes 1.1, with or without a site away. With versioning it takes 5.4, or 6.4 if it replaces a version.
One of 10,000 parts with a block each takes 6.6, and by the code every further 4,096 blocks add a trip. One run of `cobble-lab bench operations --on wide` gave 4.2.

## What it costs

- **An abort writes to the key.** It cannot know that no completion is under way, so it spends the permit: a tombstone for a new key, or the same object under a new stamp. It took 11.5 trips in the lab. Before, the code came to about 7.
- Another upload of that key then has a spent permit, and takes about 8 trips. If the abort left a tombstone, or the bucket has versioning, that upload's date counts as ambiguous, as after a deletion.
- An upload to a new key that lasts longer than tombstones do, an hour or two, takes about 14.
- **A read just after the answer took 4.4 trips,** because the object stays provisional for two more. That swap could prepare in trip 4 as well, which is not built.
- **Under a quota the answer still waits for the clearing up,** for 2 s at most, since parts count until they are gone ([bug 62](../bugs/bug-62-orphan-parts.md)). Without one, usage shows the parts for a few trips after the answer.
- A part's block list is stored twice, 40 bytes for each MiB and 2.5 kB at most, and ListParts carries it between nodes.
- Housekeeping reads one entry from the local disk for each open upload, every 20 minutes. That also ends the uploads that 0.2 or 6f2fd36 left open behind their objects, so it runs just after a start too.

## The rolling upgrade

Replicas of 0.3 refuse to swap an upload's entry, and its gateways know only attempts. We first hoped that a new gateway could stay out of their way with plain writes and reads. It cannot: an old abort deletes any entry
that lists no attempt, and a plain write that lists one would revive an aborted upload. So in format 7 the new release lists attempts, by the least edit that will do. That edit has one kind of stamp, does not find out
whether a rival finished it, and never settles a key.

The switch needs no step of its own. An edit that is still on its way heeds swaps, as it did for objects. A gateway looks at the format after it has read the key, and the format travels with every vote, so
whoever reads what followed a permit's object knows of permits. Listed attempts are reviewed as before, and then replaced by a permit.

**What goes when `Format::OLDEST` passes 7:**

| | |
|---|---|
| At once | `table/src/edits_of_0_3/{mod,votes}.rs` with calls 28 to 30, `Cluster::edit`, `admit_proposal`; `with_attempt`, `edit_upload` and `OwnAttempts` in `uploads/attempts_of_0_3.rs`; most of `model/src/edits_of_0_3.rs` and of its scenarios |
| Once no disk can hold a marker or a half-made edit, which a resolved watermark past the switch shows | `markers.rs` and the markers' rows, kinds 9 and 10, and the rules `edit_is_read_from_a_holder`, `tree_tells_edits_apart`, `join_keeps_edits_of_held_writes` and `stalled_write_checks_for_edits` |
| If an upload that still lists an attempt may count as in doubt | the rest of `attempts_of_0_3.rs`, `Objects::lineage` and `Lineage::was_followed_by` |
| Never | the count in old stamps' last bits, and the `Attempts` variant |

So the edit is out of every path of format 8, but most of its lines are still there. We had expected this step to remove 461 lines and three calls. `table` and `objects` lost about 100 lines.

## Tests

`proofs/src/completions.rs` models permits with purges, a move and the switch, in 9 million states with eight broken variants. It takes the entries for linearizable registers, and lets no lineage tell anything.
The model of the edit has gone, since that protocol will not change again. Its scenarios run on bare entries in `edits_of_0_3.rs`, and those that make sense for a swap also in `expiries.rs`. The simulator no longer
makes the tombstone that 0.3 stamps above a resolved watermark, except by converting a marker. `uploads/switch.rs` interrupts completions at every half trip and then switches, and `tests/test_mixed_releases.py` races real gateways of both releases.
