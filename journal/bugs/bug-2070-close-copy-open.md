# Bugs 2041, 2049, 2070 to 2072, 2091, 2225 and 2332: an import opened or expired more than its source

Models found them, by moving in from a real MinIO, by restoring exports, and by reading the design.

## How they showed

| Bug | At e78254ac |
|---|---|
| 2070 | Objects were retagged in MinIO, and a rule was added for the old tag. The next run set the rule first, and it deleted 200 of 200 |
| 2071 | 30 deletions were undone in MinIO. The run waited for consent to remove their markers, but set a rule for old versions, which erased all 30 files |
| 2072 | A draft was retagged as final in MinIO. Between two runs the imported rule deleted the stale copy, and its trace kept it out for good |
| 2332 | A restore brought 10 objects and their rule, which deleted them within 10 s |
| 2041 | A public policy was set although the block that voided it could not be read |
| 2049 | A policy that Cobble refuses deleted the one of an earlier run, with its Denys |
| 2091, 2225 | A key stopped halfway, so strangers read a deleted or replaced file. A policy was also set while deletions awaited consent |

## Cause

A policy and a rule are right only for the objects that they were written for. The run set them while the bucket held others, and rules went on acting on copies that had become stale.

## Fix

`import/src/settings.rs` has one order for all settings.

1. **Close.** A policy that differs keeps only its Denys, old and new. The block gets the switches of both. Rules that differ go.
2. **Copy.** Allows also go before a step that leaves an old version on top. A key that ends so gets a cover (`cover.rs`): a numbered delete marker with a reserved origin. It needs no new format.
3. **Open,** if no step is undone or withheld, the block is known, and the source still has these settings when it is asked again. A policy that was in force when the copying began comes back in any case, unless other parts are at work.

Rules that an import has set spare imported versions until `import finish` (`Bucket::spares`). The source expires them, and runs follow. A run says how many objects are overdue.

## What it costs

- A public bucket is closed during a run that brings two or more versions of one key, or a changed policy, and after a kill until the next run. A new one opens only once it is whole.
- Imported objects outlive their rules until the import is finished. The source's expiries count toward the deletions that need consent.
- Up to three changes of the bucket's record in a run, where there were two, and one more reading of the source's settings before a bucket opens. A key that stops costs one more read.

## What was weighed, and what is left

- **A cover alone** leaves the old version public after a kill amid a key. Putting versions *beneath* a cover would need no closing, but the archive takes only what has been current, and changing that is a new protocol.
- **Comparing policies by their text** closed a public bucket at every run, since MinIO lists actions in a new order at each request. They are compared as sets.
- **Covering every key that lags** would hide a file after one passing error. So what an earlier run has left on top stays, unless the newest version can never come.
- A kill amid a key still shows its old version to the bucket's members until the next run. Strangers get it by the version's own public ACL, by a policy that a member has set here, or under `--only`, which changes no setting. That is known issue 2641, whose test lacks only `--only`.
- A member who edits imported rules makes all of them her own, and they then act at once (2642). So do they on a node of e78254ac.
- A source that turns private amid a run is noticed before the bucket opens. One that was open already stays so until the next run (2644). The run exits with 0, and publishes what the source got after it was closed.

## Tests

`tests/test_import_closing.py` has each case. In the simulator, `import_order.rs` changes a source at random between runs that are refused a version, lack consent or are killed. A stranger reads throughout, and must get nothing new that the source refuses. Every third round must end equal. It fails without any one of the five rules.
