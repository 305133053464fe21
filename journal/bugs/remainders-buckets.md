# What became of the remainders of buckets and their moves

These were noted in release 0.4 without a number.

| Row | What it was | End |
|---|---|---|
| A8 | After a 503, a default retention could read as on while a stalled overwrite could still remove the current version. | Mended as [bug 308](bug-308-settings-that-read-as-on.md): `test_protection_that_reads_as_on_keeps_the_current_version` |
| D16 | After a failed change of versioning or of a default retention, nodes went by different settings. | Mended as bug 308: `test_a_setting_that_reads_as_on_is_obeyed`. Until a read shows the setting, the failed change may or may not hold, as any failed write |
| D11 | Deleting a bucket or an account by force destroyed writes that the operator had not been shown. | Mended as [bug 312](bug-312-408-forced-deletions.md): `test_a_deletion_destroys_nothing_that_was_written_after_its_question`. By reading, a write that passed its last look before the suspension can still land after the count. It then overlaps the deletion. That was not staged |
| A37 | Nothing checked that a move would fit, and one that did not waited for room. | Mostly mended as [bug 675](bug-632-675-names-and-full-replicas.md): `a_move_ends_although_disks_hold_its_bucket_only_once`. The rest is marked as 675: `a_move_ends_although_another_program_has_filled_one_replicas_disk` |
| A52 | With a site away, a write that failed in a move stopped the swaps of its key. | Mended as [bug 463](bug-463-keys-with-an-intent.md): `closed_keys.rs` |
| A38 | Partitions collect no garbage while moves into them [overlap](bug-overlapping-moves.md). | Marked as 730: `room_is_freed_while_moves_overlap`. No fix was tried. A hold that only caps the watermarks would not help a move that is held up |
| J7 | While buckets move, the simulator does not wait for a referenced block that no node has, if no node holds its version. | No bug of its own. No object names such a block, and the run still demands that its reference is gone after the moves. The delay is 730 |
| D53 | Room is not freed while a move lasts, while one of three sites is away, or for some blocks after `accept-loss`. | The move is 730. The wait for an absent replica is meant: an accepted loss would bring back its versions, which need their blocks. What stays after `accept-loss` was not examined |
| D54 | After wrong clocks, a promise far ahead kept a block's reference, and the simulator excused that. | No longer a bug, by reading: promises come from the stamp clock, which never goes back. The excuse is deleted, so every random run now checks it |
| D56 | A bucket that everybody uses stays behind its home's line. | Only slow. An operator can move it |

**Does a move wait for the third copies of block references?** It does not, and by reading need not. A partition that has lost two replicas frees no block until every node has read its entries and claimed their blocks again. That was not staged.
