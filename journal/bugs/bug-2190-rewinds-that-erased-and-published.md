# Rewinds that erased versions, published files, and missed what differed

Bugs 2190, 2322, 2321, 2324, 2191, 2323, 2192, 2120 and 2232 were found by models, on real nodes. The page had the same faults as the command, but for the last two. Its 2321 was found as 2403, whose test is in `tests/test_page_slips.py`.

| | What happened | Cause |
|---|---|---|
| 2190 | Versioning was suspended amid a rewind, and 380 of 400 `null` versions were erased | It looked for a header that no copy sends, and only after the write |
| 2322 | A file that had been private at the chosen time came back public, or stayed so | No ACL has a date, and ACLs were not compared |
| 2321 | An upload in parts that ended after that time stayed | Listings date it by its start |
| 2324 | "Nothing differs" of a file that had lost its headers. So said `import buckets --replace` | Only sizes and ETags were compared |
| 2191, 2323 | No file came back that had been public before public ACLs were blocked | Its ACL was always sent |
| 2192 | Nor one that its member had encrypted | A copy unlocks its source |
| 2120 | A time zone in brackets was passed over | The parser of local times drops it |
| 2232 | `--replace --yes` failed while versioning was suspended | It never let go of an old `null` version |

## The fix

The store does what a client cannot, when asked by `x-cobble-rewind` (`s3/src/ops/rewind.rs`). "Versioning is enabled" is a condition of the swap that adds the version or the marker. A copy takes the body as it is stored.
A HEAD gives a digest of the headers and tags, and the ACL. A listing dates uploads by their end.

A file gets the narrower of its old and its present ACL, and a deleted one comes back private. `--public`, or the page's box, gives the old one, and the preview marks each file that will be open. If the store refuses an ACL, the file comes back private and is named.

`--replace` compares the headers and tags of an object that has been written since the export, and counts a `null` version that it would erase as a deletion.

## What it costs

- The preview takes one or two HEADs for each file that has been written since. Each copy takes two requests fewer.
- The page deletes new files one by one, and not in batches.
- A deleted website comes back dark without `--public`. The command refuses a node that does not know the header.
- Tags or an ACL that were changed in place have no date, so no rewind takes them back.

Stopping at the first answer that names no version would still have erased the 16 copies under way. `keeps_old_versions` spares no current `null` version.

## Tests

`tests/test_rewind_histories.py` has a case for each, and random histories with versioning and the block switched amid a rewind. `tests/test_rewind.py` has the page's, and `tests/test_replacing.py` those of `--replace`.
