# Bug 861: a run of release 0.4 hid a rollback

**Found by** a model, on real nodes.

**How it showed.** A node's disk was rolled back while the other current replica was away, and 0.4 had run on it at some time. Then 20 deleted objects were served, and 20 acknowledged ones got 404.

**Cause.** 0.4 rewrites `meta/lineage` without its count of turns, and that blinded [the note of the last run](bug-520-three-restored-folders.md) in two ways.

- After going back and forward the count began again at 1, so an earlier snapshot looked younger than the note.
- If 0.4 was the first to start after the rollback, its record was younger than the note, which [was then ignored](bug-576-refills-after-going-back.md).

**Fix** (`cobble/src/lineage.rs`, `last_run.rs`). The last turn is also written to `meta/last-turn`, which 0.4 leaves alone and a rollback takes along. The count goes on from there, and a record of 0.4 is judged by that file.
A folder without the file counts as a copy if a note has counted a turn on its lineage or its row store. Only a new folder is still judged by the clock.
Going back and forward leaves the file equal to the note, so it does not look like a rollback.

| Rejected, on paper | Why |
|---|---|
| Go on from the turn in the notes | It mends only the first way, and a start on a full disk replaces the notes' turn by 0 |
| Compare the rows' commits | 0.4 soon commits more than the rollback took |
| Compare the note beside `meta/` with that in the cache folder | It misses a rollback of a `meta/` that has a disk of its own |

**Cost.** One more synced file at each start and stop. A node that was restored or rolled back to undo an upgrade counts as a copy at its next one, even if it has long caught up. Like a moved folder, it then needs both other replicas once.

**What stays open** is 0.4's own part. It reads no note, so it serves the old data for as long as it runs. It writes none either, so nothing shows a rollback that undoes only its runs.
The guide to going back says to delete `meta/lineage` first. The case `restarted_only_with_0_4` is marked.

**Tests.** `a_run_of_release_0_4_hides_no_rollback_and_is_not_taken_for_one`, and the slow `tests/faults/upgrades/test_snapshots_around_going_back.py`.
