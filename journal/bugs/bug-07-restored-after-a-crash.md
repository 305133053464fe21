# Bug 7: a backup that was put back after a crash was not noticed

**How it showed.** A running node was backed up, later crashed, and was restored with `rsync -a --delete`. With the one peer away that
remembered more, it served 30 of 30 deleted objects.

**The cause.** The [anchor](../decisions/restored-folders.md) is renewed only at a start and at a clean stop. A backup from the same run holds the very anchor that is
still on the disk, so the tool leaves it alone. A restore over a running node, or of `meta/rows` alone, went unnoticed for the same reason.

**The fix** ties the proof to the rows, commit by commit (`disk/src/rows/marks.rs`). There are two empty files, the **marks**. Each commit holds a claim about
the time of change of one, and after its sync, before anybody is told, the other is touched. So each commit breaks the claim of the one before. Older rows
then meet a mark that is too new, whether the tool rewrote it or skipped it. The node deletes `meta/lineage` before it commits anything, and is a copy as before.

A power cut cannot break the last claim. Its mark is not touched until a later commit is safe, and it names the whole range of times since that mark was last
synced. No clock is read, so one that jumps changes nothing. Rows of release 0.2 hold no claim, and are judged by the anchor alone.

| Option | What is wrong with it |
|---|---|
| Renew the anchor every few seconds | It leaves those seconds open after any crash, and still misses a restore of only the rows |
| Compare the log's inode, or its two times | `rsync --inplace` without `-t` changes neither |
| Compare the log's time of change with its last record | A power cut may keep the time of a write, and lose the write |
| Sync the mark before each answer | It closes the window below, and puts a commit of the file system's journal after each of ours |

**The cost,** by counting and not measured: each commit has two more small rows, and two system calls that wait for no disk. A thread syncs the marks while there are
commits, at most ten times a second, and on a disk that syncs within 50 ms for at most a twentieth of the time. Release 0.2 ignores the rows and the files.

**What was left.** A power cut could undo the touches since the marks' last sync, up to a second ago. A backup from that moment then passed for current, if the tool skipped the marks.
Since [bug 24](bug-24-damage-passed-for-a-torn-write.md) the touch is a write of the commit's receipt, which is synced before anybody is told. The marks then differ from any older backup's. A tool that
rewrites them breaks the claim, and one that skips them leaves the receipt of a commit that the log lacks. The time itself need not be safe, so this takes no commit of the file system's journal, and
the thread syncs only once a second. `test_a_backup_from_the_last_moment_before_a_power_cut_is_noticed` shows it. A snapshot below the file system is another matter.

**ZFS** makes a synced touch again after a power cut, with the time of that start. The marks are therefore not synced there, and the receipts have files of their own. A power cut can then take the marks back
by 5 s, and a tool that skips equal files rewrites only the receipts. That was known issue 7. A start on ZFS now demands that each receipt was last changed just before its mark.

A receipt that ZFS has made again fails that too, so **a busy node on ZFS is a copy after a power cut**, and waits for both other replicas. A crash of the process, or a cut after 5 s of rest, costs nothing.
We looked for a way to tell the two apart. A replay leaves both of a file's times equal, and `rsync -a` does not; but `rsync --inplace -c` does. A second receipt with a chosen time of modification would catch that one,
for one more sync in each commit, and was not built. All this is from reading how ZFS replays its log. `on_zfs_a_backup_from_just_before_a_power_cut_is_noticed_and_a_crash_is_not` stages the files, and nothing ran on ZFS.

**The tests.** `test_a_nightly_backup_that_is_restored_after_a_crash_brings_nothing_back`, `tests/faults/restores/test_restores.py` for other tools and endings, and
`rows_that_are_put_back_by_one_commit_are_noticed_and_a_crash_is_not`. `test_every_acknowledged_write_survives_power_cuts_at_all_sites` fails if a real power cut looks like a restore.
