# What a restore left out, and the next export dropped

Bugs 2620, 2621, 2622, 2623, 2624, 2625 and 2626 were found by a model, on real nodes, after [the first fixes](bug-2220-exports-that-lost-the-backup.md). Parts of 2622 and 2625 are open.
No format has changed.

| | How it showed | Cause | Fix |
|---|---|---|---|
| 2626 | With `COBBLE_PASSPHRASE` set, a forged run was restored if its manifest named no accounts | The unverified manifest decided whether it was verified | Only `--unsigned` does |
| 2621 | An export before a restore's last run deleted the only copy of a policy and of lifecycle rules | The guard looked only at versions | A copy is held back while a document or its quota differs, and is not its own |
| 2622 | A lost bucket's backup was deleted if its name had been used twice | Any record with a past counted as its successor | An older record does not, nor any other bucket's after a loss in the record's partition |
| 2623 | After `accept-loss` a restore said "kept" of a key that had fallen back, and `--adopt` then pruned its newest text | A version without an origin passed for a member's later change | The restore skips such a key and advises `--replace`. Only `--adopt BUCKET` gives objects up |
| 2620 | A member's delete marker amid a restore cost the key all its versions, in the backup too | The key's trace vouched for each version | A version needs its own trace, which a deletion by id now leaves. The restore skips the key and advises `--as` |
| 2625 | A second restore closed nothing in a cluster that was formed anew around its first machine | A cluster was known by its founder | A restored bucket that is the first of its name shows that the run is another cluster's |
| 2624 | A move that went on after a restore brought back what members had deleted | An export has no traces | A restore of an imported bucket leaves a trace of the empty key, and a run from a store then needs consent to anything |

## What it costs

None of this has been timed.

- An export that has only had `--no-accounts` needs `--unsigned` while the passphrase is set.
- In a bucket with versions that is open to imports, a deletion by id writes one more trace for each imported version. That of `null` first reads the version.
- More buckets are held back, and their new objects are not backed up meanwhile. That includes one whose versions were deleted by id amid a restore, through a gateway from before this fix. `import finish` ends it.
- A restore that is repeated exits with 1 for as long as a member's key lacks versions. It reads one trace more for such a key.

## What is open

- **2622:** a cluster is formed anew around its first machine, and a member makes, deletes and makes a bucket there before any is restored. If no other bucket is missing, the next export drops the old one.
- **2625:** in such a cluster, a second restore of accounts closes nothing while no bucket has been restored.

Both need an id that changes when a cluster is formed anew, in a register and in the manifest, which is a new format. The founder's random number does not do, since it lies with the node's identity.

The question of 2624 counts what would come back, and names only what would be replaced. The versions that 2620 shuts out come back only under another name, since none can be put beneath a member's.

## Tests

`tests/test_restoring_halfway.py` has 2620, 2621 and 2624, `tests/test_export_of_what_is_left.py` has 2622, 2623 and 2625, and `tests/test_export_signatures.py` has 2626. No random run has been added for them.
