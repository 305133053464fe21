# Bugs 2310, 2420, 1103, 1104, 850 and 2133: a folder older than its node's answers

Models found them by reading, and showed 2310, 2420 and 2133 on real nodes of e78254ac. A part stays open as known issue 2540.

| Bug | How it showed |
|---|---|
| 2310 | A running node's disk was snapshotted, and rolled back after a crash. Deleted objects came back, and new ones got 404. So also after a stop, if the cache folder took no writes |
| 2420 | A strained disk's last commit was taken back within a second, and a read gave the replaced version |
| 1103 | A start showed a commit that had failed. Damage or a backup then took it away in silence |
| 1104 | A backup from before the first commit passed for a new store |
| 850 | On ZFS, a backup from just before a power cut passed for a folder that had only lost power |

**The cause** was the same. Outside the folder, only starts and stops were noted. Within a run, all evidence lay in the folder, and went back with it.

## The fix

The store tells a witness its id and its number of commits, after each is synced and before anybody sees it (`disk/src/rows/progress.rs`). A start that lacks
a counted commit is a copy. The count never vouches for a folder. It replaced the last-run file's field for stops that `meta/` could not count.

| Where the witness writes (`cobble/src/commit_count.rs`) | When | What that outlasts |
|---|---|---|
| A file in systemd's runtime folder, or in `/dev/shm` | in the commit | a kill, also with a cache folder that takes no writes |
| A file beside the last-run file, in place | within 50 ms | a new container, and an orderly reboot |
| The same, synced | after a rest of 100 times the last sync, from 1 to 10 s | a power cut |
| The same, synced in the commit | at a start, at a store's first commit, and always on ZFS | a power cut, with no lag |

| Option | What is wrong with it |
|---|---|
| Write the file on disk in the commit | A cache folder whose disk stalls would stall commits. One that is read-only would count nothing |
| Map the page | It needs `unsafe`, and saves one system call for each commit |
| Replace the last-run file every second | That is two syncs and the file system's journal, often on the rows' own disk. Older releases also read that file |
| Sync every count | It doubles a strained disk's syncs |

**False alarms** take a node out of service, so:

- The file on disk has two pages, and the one that was synced last is not written. No power cut leaves it without a sound count.
- A count applies only to its own lineage. An older release, which keeps none, may have restored or refilled the folder meanwhile. Without a cache folder, the count in memory also exposes another lineage.
- A store that lists all its rows as lost is not also made a copy.
- A folder in `/dev/shm` counts only if this user owns it, and nobody else can write to it.

**The cost.** One `pwrite` to memory for each commit, and at most one sync a second and 1% of the cache folder's disk. On ZFS each commit has a third sync, and hangs if that disk does.
A disk that lies about its syncs is now exposed if the cache folder lies on another, so two such after one power cut need an operator.

**One false alarm is new (known issue 2613),** and a model found it. A store that loses its index under 0.5 gets a new id but keeps its lineage, so the count from before going back seems to name commits that are all missing.
An untried cure is to ignore another store's count once the lineage has gone on by over one turn. The test is `tests/faults/upgrades/test_lost_rows_after_going_back.py`.

**What stays (2540).** A power cut takes the counts of the last seconds. A snapshot below the file system from within those, which is rolled back before the next start, is not noticed.
Only a second sync for each commit would close that.

## 2133: a kill amid a stall made a sound folder a backup

A commit read the time, synced a revocation, and gave a waiver that ran from the old time. After a sync of over a second, its own write broke that waiver.

The time is now read after all syncs. A commit also looks at its log's time before it is answered, and revokes a waiver that a pause has made late. That costs an `fstat` for each commit with a waiver.
A pause of a second just before the write, with a crash before that revocation, still gives the false alarm (known issue 2654). To forgive that could pass a backup.

## Tests

- The crash simulation has runs with a witness, in which snapshots and backups are taken and put back at any time. Its two marked tests became plain runs.
  A failed commit and the one that displaces it have the same count, so there the runs rely on the last-run file to expose a backup from before a start.
  Other runs have syncs that stall, and pauses. Five rules fail there when they are switched off.
- `tests/faults/restores/test_snapshots_within_a_run.py` and `tests/faults/disks/test_kills_amid_stalls.py` have real nodes, and plain crashes beside an absent site.
- No test runs on ZFS itself. One of the store shows that each count is synced there, and one of `last_run.rs` that nothing vouches for a folder which a count exposes.
  They replace the marked half of the scenario in `copies.rs`, which had the machines vouch for backups.
