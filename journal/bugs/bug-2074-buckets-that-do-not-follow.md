# Bugs 2074, 2076, 2222, 2223, 2226 to 2228, 2509, 2530, 2580 and 2581: a run changed a bucket that did not follow its source

Models found them, by moving in from two real MinIOs and by restoring exports on real nodes.

## How they showed

| Bug | At e78254ac, unasked |
|---|---|
| 2074 | A second store's `photos` overwrote the first one's objects, and set its public policy and its rules |
| 2076 | A bucket that only MinIO's root had used was poured into one that a stranger had made here |
| 2222 | A restore of run 1, to fetch an old file, deleted and rolled back what run 2 had restored |
| 2223 | `--run 1 --only old` set run 1's public policy again |
| 2226 | A restore said "nothing changed" about an object with lost blocks, if a restore had brought it |
| 2227 | A suspended bucket was restored into its owner's new one, and served |
| 2228 | Restoring one key gave a new bucket versioning and a lock of ten years |
| 2509 | Restoring one key led the ended links of a deleted bucket to a new one of its name |
| 2530 | Only the export's last run suspended a bucket that had been deleted, since no record told whether another was earlier or later |
| 2580 | A plain restore published a file that its owner had made private and deleted |
| 2581 | A restore took a live bucket's versioning and lock for its own, and one of an earlier run then switched them off |

## Cause

Four separate tests each guarded one kind of change, mostly deletions. None knew which run of an export a bucket had followed.

## Fix

`import/src/tie.rs` says once, before any change, what the bucket is to the source.

| The bucket | Without consent, the run |
|---|---|
| Follows it | does all but many deletions |
| Is the export's own | only adds, and puts back lost bodies. `--replace` does more |
| Has followed a later run, or another export | only adds |
| Came from another address, and shares a version | does all but deletions |
| Came from another address, and shares none | changes nothing |
| Is a member's, with no import yet | needs `--owner`, unless her claim names it. It changes nothing if a policy, rules or a lock would bind her objects |

The question names the objects and the settings that would change. A restore sets nothing in a bucket that it has not made, nor with `--only` in one that exists. It is refused where the objects cannot do without: versioning, a lock, a suspension, or a narrower policy.

Links and domains go only to a bucket that a restore has made. Into any other, and from an earlier run without consent, versions come private and are named.

The run's number is added to the digest in `Import::source`, so no format changes. A record of e78254ac reads as run 0, and only the export's last run is sure not to be earlier.

## What it costs

- `--owner` can no longer be left out for a bucket that was made here by hand.
- A restore by e78254ac of a run that is not the last goes on, but asks before it sets or replaces anything.
- A restore into the export's own bucket looks for lost blocks of restored objects too, as it did for members'. One that is put back loses its origin, so an open import from elsewhere lists it as `kept`.
- The survey of a bucket from another address hashes ids until it has found one in common.

Asking at every new address was rejected: it breaks the carried disk, and teaches operators `--yes`.

## Tests

`tests/test_import_consent.py` has each case, and random restores of random runs and flags between members' changes. The simulator's `import_order.rs` does the same with kills, and fails without any one of the three rules.
