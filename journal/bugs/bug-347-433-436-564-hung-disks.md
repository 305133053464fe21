# Bugs 347, 433, 436 and 564: a hung disk was not a failed one

**Found** by several models that tested real nodes of 0.4.0.

**How it showed.**

- A hung data disk was never named, and its site's contact was not told. Each round of repair on a healthy node waited 90 s for it. After `disk drain --force` its node fetched nothing more (433).
- A plain `disk drain` of it held the lock of all changes, so `--force` and `disk add` hung too (564).
- `status` said that any site could be lost while `meta/` hung on a read (347), or while an idle data disk hung or was read-only (part of 333).
- A removed node with a dead data disk was never safe to stop, since that disk's bytes still counted as used (436).

**Cause.** Three places guessed at a hang: the age of a commit, the age of a block's permit, and an empty change behind the writer. None knew which disk it was, and none ended a wait.

**The fix.** `disk/src/watchdog.rs` has the rule: one step of one job has waited ten seconds for the disk.

- A hung data disk is closed, and all that waits for it fails. It stays closed until every job from before the hang has ended, and takes blocks again only after a trial write.
- On `meta/`, reads that have not reached the disk fail. A commit is never given up, since it may still land. Reads and commits are watched apart, so a disk whose syncs hang still votes on reads.
- The probe also syncs a page every ten seconds, so an idle disk shows that it hangs or is read-only.
- `disk add`, `disk drain` and the start wait for a data disk only until it has hung. The file that marks a drain follows the operator's last order, however late it is written.
- Blocks on a disk that cannot be read take no room. Such a disk may hold a last copy, so its removed node is not safe to stop while any block is endangered.
- `status` names each failed disk. A node that has one adds its disks to its short report, which needs no new format.

| Rejected, by reasoning | Why |
|---|---|
| No job has finished for 10 s | The probe's reads go on while syncs hang, or while one file does |
| One job has taken 10 s | A removal is four syncs and waits behind others, and making an index again takes hours |
| A clock | A paused node would wake up with all its disks hung. The watchdog counts its own looks, and skips those at which the thread is runnable |
| Open the disk once a trial write works | A removal that wakes later would take a block that was stored again |

**Traps met on the way.** A move or the freeing of a second copy kept its block's lock inside the hung thread, which would have stopped one block in 256 on the sound disks.
A bad sector can stall a desktop's disk for longer than the limit. So a read that a hang overtakes has its block fetched again, a drain waits for the disk and goes on from where it was,
and a read of `meta/` that has reached the disk is heard out. An excerpt for resync took every failed read for damage.
Small blocks that waited for a hung `meta/` held a thread each, with no bound.

**Tests.** `disk/src/watchdog.rs`, `disk/src/blocks/hang_tests.rs`, and in `tests/faults/`: `test_hung_disks.py`, `test_hangs_under_load.py` and `test_status_names_a_node_whose_disk_hangs_on_a_read`.
The hangs are staged by `LD_PRELOAD`, by named pipes, and by freezing an ext4.

**Cost.** One sync for each disk every ten seconds, and a thread for each watchdog. Each commit and each read that misses the caches takes a lock twice.
A hung commit is called failing after 10 s, where it was 5. A disk that stalls for over 10 s and recovers costs two audits, and the blocks that were fetched meanwhile.

**What remains.** A node whose `meta/` hangs during its start does not start, and so counts as dead.
