# An import knew of a difference, and exited with 0

Bugs 2078, 2079, 2090, 2107 and 2325. Models that worked as testers found them.

| Bug | How it showed | The cause |
|---|---|---|
| 2078 | MinIO lists nothing under `photos/` while it has an object `photos`. Changes there never came | The review learned that an unlisted object exists, and only dropped its deletion |
| 2079 | Versions were doubled for good | MinIO lists a key anew if the version at which a page ended is deleted |
| 2090 | A large run left a deleted key here | Its second listing dropped all events, so as not to repeat the survey's |
| 2107 | SeaweedFS leaves keys out of its listing of versions, and they never came | Only that listing was read |
| 2325 | A restore said "nothing changed" of a key under a member's delete marker | The plan found the version beneath it |

## The fix

Each difference ends as a step, or as a line. The reporter drops repeats, so every look at a key tells all that it finds, and both filters are gone. A key that a member or a rule has deleted here is listed as `kept`.

In a bucket with versions the plain listing is walked beside the other. A key on which they differ, that repeats an id, or that exists though it is unlisted, is listed again alone (`import/src/doubts.rs`).
If that does not settle it, it is told and gets no step. A key whose listing keeps changing is being written, and is taken as it was last listed, so a source in use does not fail for that.

Comparing both stores anew before exit 0 was not built: a source in use always differs, and the pause of the switch would double.
Dropping repeated ids is not enough for 2079, since the repeat may begin with a newer version. For that reason a run that finds versions doubled already removes the upper of each two.

## What it costs

A bucket with versions is listed twice, at the same time. The reporter keeps up to 4 MB of digests.

**What is left.** A key that no listing shows, and of which no earlier run has brought anything, cannot be known (known issue 2643). The guide tells how to avoid that in MinIO.

## The tests

`test_import_listings.py`, and `test_restoring_whole.py` for 2325. In the simulator's `import_listings.rs` the source hides, repeats and refuses at random, and each key that a run does not name must be equal. It fails without each of three rules.
`a_listing_that_breaks_or_leaves_a_key_out_deletes_nothing` expected silence about the hidden key, and now demands its line.
