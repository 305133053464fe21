# Bug 520: three restored folders lost writes with no warning

**Found** by the model that mended [bug 314](bug-314-two-restored-folders.md). That fix let three copies release each other, for the sake of a power cut on ZFS, and made two wait even if they were only moved.
[Bug 577](bug-577-backups-beside-a-moved-folder.md) and [bug 575](bug-575-copies-amid-an-upgrade.md) came from the same rule.

**The cause.** The number of copies says nothing about whether one is a backup. Nor can the folder say it: a move and a restore may leave the same bytes.

**The fix** is one rule. A copy that cannot join counts as it is only if somebody vouches that it is no backup, and neither other replica remembers more. The machine vouches where it can (`cobble/src/last_run.rs`), and otherwise an operator must.

| What a start finds | Who vouches |
|---|---|
| The anchor and the marks are untouched, and only the receipts' times are off, as after a power cut on ZFS | The machine |
| The folder was copied or given a new owner. A note outside it says that the last run ended with this very record and these rows | The machine |
| The note tells of a later start or stop | Only an operator. The folder counts as a copy even if it looks untouched |
| There is no note, or it was restored too, or the last run crashed | Only an operator |

The suspicion is kept in `meta/may-be-backup` until no partition waits. Otherwise a stop and a move would turn a backup into the last run's folder. The call by which three copies agreed is gone, so no protocol was added.

| Option | What is wrong with it |
|---|---|
| Make all copies wait | ZFS would need a person after a blackout |
| Believe peers that saw the node stop | Two nodes that are cut off together can start again unseen, and take writes |
| Compare inode and time of birth, to excuse `chown -R` | A backup made of hard links keeps both |
| Note every commit, to excuse a move after a crash | Each commit would wait for a second disk |
| Let three go on if no machine has a note | That is just what a restore onto new machines looks like |

**Tests.** `three_restored_folders_do_not_vouch_for_each_other`, `two_restored_folders_wait_beside_a_moved_one`, the two scenarios of moves under load, and `tests/faults/restores/test_copies.py`.
`tests/test_stored_data.py` unpacks whole clusters from archives, which is this very case, and so now gives the command.

**Cost.** Three folders that go to new machines at once need a command, and two that move within theirs no longer do. Each start and stop syncs a few small files, one of them outside the node's folder.
Release 0.4 keeps no note, so none vouches before the switch.

**What a second model found in the fix,** on real nodes:

| Bug | How it showed | Fix | Test |
|---|---|---|---|
| 600 | Two backups that 0.4 had started on vouched for themselves after the upgrade, and lost writes | A record that 0.4 wrote is suspect, until no partition waits | `test_upgraded_backups.py` |
| 601 | After `chown -R` on running nodes, the next power cut needed an operator | A running node notes each second what its anchor has become. A cut within that second, or before two more commits, still needs one | `test_new_owners.py` |
| 600 | A third model got round that fix with `doubt_every_start` | Nor does such a record vouch for being in place | `test_upgraded_backups.py` |
| 602 | After the fix of 601, snapshots from after a `chown` vouched for themselves, and lost writes | A stop counts its turn under a touched anchor too | `test_snapshots_after_a_new_owner.py` |
| 25 | Before the switch, a stop exposed no earlier snapshot | The stop's turn is always noted, and only its end is left out | `test_snapshots_amid_an_upgrade.py` |

Bug 575's first case, in which three folders are moved after a crash, cannot be told from three restores. It stays marked.

**What it cannot see.** A run that could not reach the note, as on another machine, followed by a restore of the backup from just before that run. On ZFS, a backup from the last 5 s before a power cut. Either loses a write only if a second replica is restored too, and no node remembers more. That is [known issue 850](bug-850-851-losses-that-remain.md).
