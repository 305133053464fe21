# Exports that deleted the backup, or ended without their files

Bugs 2220, 2327, 2326, 2221, 2106, 2116, 2229, 2230 and 2231 were found by a model, on real nodes. 2510 was found while mending them.

## How they showed

| | What happened | Cause |
|---|---|---|
| 2220 | A cluster was formed anew around its first machine. Its nightly `--keep-runs 1` deleted every run, with exit 0 | A cluster was known by its founder, and a bucket without a record counted as deleted |
| 2327 | So did any new cluster with `--full`, if the last manifest was damaged | The cluster's id was forgotten with that manifest |
| 2510 | So did a cluster, for the objects that an `accept-loss` had cost | A key that is not listed counted as deleted |
| 2326 | Two runs that ended together left none that could be read | On a store that ignores `If-None-Match`, the slower replaced the manifest after the quicker had pruned |
| 2221 | A run said "done" although its disk was unmounted meanwhile | Each write went by path |
| 2106 | Or although a proxy had answered a PUT with a page of its own | Any 2xx counted as stored |
| 2116 | A run began a new export on a bare mount point | An empty folder is also where a first export goes |
| 2229 | `--full` never resumed | It dropped the checkpoint's tree too |
| 2230 | A full disk could not be pruned | Pruning came only after a run |
| 2231 | A domain passed to another member's bucket | Domains were gathered by the bucket's name |

## The fix

**A run drops only on evidence** (`export/src/evidence.rs`). What has none stays as the last run has it, with a `lack`, which already stopped all pruning. No format has changed.

| Missing | Evidence that it was deleted | The way out without that |
|---|---|---|
| A bucket | Its deleted record, or a later bucket of that name in a cluster that has had it | `--adopt BUCKET` |
| A version, in a bucket that a restore is filling | Its trace | `import finish` |
| A version, in any other | No loss was accepted in the bucket's partitions since the export saw it. The marks of lost registers have that date | `--adopt BUCKET` |
| An account | Its deleted record | `--adopt`, once no bucket awaits a restore |

**A run looks for its files before its manifest** (`missing.rs`). It reads its own pages again and one byte of each of its packs, and writes again what is missing, twice at most.
The folder is held open. Pruning spares the files of the last run's number, and keeps two runs on a store that lets a manifest be replaced. It comes first only after the store has said that it is full.
The node's folder lists the paths that it has exported to, in `exports`.

## What it costs

- One small GET for each file that a run has written, and one more reading of its new pages. One more lookup for each bucket, and two for each shard of a bucket that has deletions. None of this has been timed.
- While a bucket is held back, its new objects are not backed up. Each run says so, and exits with 1.
- What a killed attempt has left is pruned one run later.

## What would not have done

- **Dropping the lost buckets with a plain `--adopt`.** One that is given too early, or left in the nightly job, would delete the backup.
- **Sparing only the files of the last run's number** (2326). The slower run also leads to files of the run before, which the quicker may not need.
- **Listing the files** in place of reading a byte. That takes time with the size of the export, and not of the run.
- **Demanding an ETag** (2106). A lent folder sends none, and it would not show a disk that was swapped.

## Tests

`tests/test_export_after_a_disaster.py` and `tests/test_export_to_a_bad_store.py` have a case for each. The simulator's `exports.rs` runs random nights with kills, rivals, dropped files, lost disks and half a restore, and fails without each of five rules.
