# Bugs 850, 1001, 1003 and 1007: who vouches for a folder

All four were shown on real nodes of 0.5.0. They lie where a start decides whether its folder may be a backup.

## 850: a note vouched for a backup

A note of the last stop vouched for a copied folder that held all of that run's rows. But the node may have run on another machine since, where it wrote other notes.
Two such backups released each other, and acknowledged objects read as absent. [Bug 520](bug-520-three-restored-folders.md) had chosen this to spare an operator one command.

**The fix** deletes the note's end, its anchor and the comparison. A note can now only expose a folder. Whoever moves two folders at once is at the keyboard, and gives the command.

**The cost.** Two folders that are moved together, or changed by `chown -R` while both nodes are stopped, need `confirm-folder`.

**What stays.** A folder whose anchor nobody has touched is still vouched for, or a power cut on ZFS would need a person. There a backup from the last 5 s looks the same. The last scenario of `copies.rs` is its marked test.

## 1007 and 1003: an error was taken for no record

- **1007.** The start read `meta/lineage` twice. The first read took an error for no record, and skipped the notes. The second waited for the error to pass, and kept the lineage. So a snapshot counted, and deleted objects came back.
  A note that could not be read for 2 s was passed over too.
- **1003.** The spare was written after the record. If that failed, the note was ahead of the spare, and a start that had to use the spare disowned the folder.

**The fix.** `cobble/src/files.rs` gives `None` only for a file that does not exist, and clippy refuses `Path::exists` in that crate. The start waits for the record and the notes together, and a folder of which it cannot tell is a copy.
The spare is written first. A note names the record that was written, where it used to read that back.

| For a note that cannot be read | What is wrong with it |
|---|---|
| Pass over it | That is 1007 |
| Any such note makes a copy | One bad sector on the node's disk would cost its vote while a site is away, although the other note says as much |
| **Only the one furthest from `meta/` does** | Chosen. It is written whenever the other is |

A second model then found that a note in a cache folder that takes no writes was not even read: 27 of 50 deleted objects came back. It is read now. Since it cannot be replaced, it counts only for its own lineage,
so it misses a snapshot from before the folder last became a copy.

**The other places** where an error became absence:

| What | What it could do | Now |
|---|---|---|
| the saved calendar, the reserved stamp | time and stamps could go back | the start fails, or salvages, as for the node's other rows |
| `trust-list.toml` | a start without the list, or with the contacts from before it | an error |
| `admin.token`, `cobble.toml` | a new token, or a new node in a used folder | an error |
| `peers`, `layout-spare` | `join` and `run` took the node for one without a cluster | an error there. `serve` warns, and goes by its store |
| the label | it was written anew at the first error | only after 2 s, with a warning |
| the dashboard's history, the share, acts for the audit log | lost in silence | a warning that says what is lost |

Left as they are: timers of silences and hangs, which only cost time, and the count of what was taken from the reserve. Reads in `blocks` and `table` that drop an error keep the block, abstain or try again.

## 1001: a copy waited for an emptied disk, which waited for it

A join needs two sources. A copy that has none counts as it is once both other replicas have answered, and an emptied disk refused to answer, having no memory of the copy.
So two whole replicas were up, and only `accept-loss` helped.

| Option, in `testing/proofs/src/copies.rs` | Result |
|---|---|
| Any copy counts beside an emptied disk | A backup loses the write in silence |
| Any copy that is vouched for does, so the refusal goes | Built first. But with `doubt_every_start` the machine also vouches for a snapshot, and only the witness's memory exposes that. The write is lost in silence |
| **An operator's word does, and so does that of a machine that does not doubt every start** | Chosen. Such a machine knows as much as at any ordinary start, which asks no second witness |

The emptied disk now refuses with `Damaged`, and one that is only starting still with `NotCounting`. Release 0.5 treats both alike, so no call or format is new.

**The cost.** With `doubt_every_start`, a restart before a replaced disk has refilled needs `confirm-folder`, which `doctor` advises.

**Amid a join.** The model found that a copy whose join has begun was stuck if a source was lost before it ended. A join could drop an entry before its successor had come, so that copy was not known to be whole.
It [no longer does](bug-851-961-one-replicas-versions.md#851-on-a-full-disk). So a copy now stays one, with its resolved watermark, until its join ends, and can count by the same rules at any time. It then takes a new incarnation, which ends its pulls.
The model lost its exception. The cost is that a vouched copy asks its two peers once a second for as long as it joins.

## The failing-disk test, and a fifth bug

`test_a_failing_disk_gives_no_wrong_answer_and_is_mended` had failed once in 24 runs of seed 2, with logs that fit 1003 and then 1001. With the fixes that seed passed 30 runs of 30, which is too few to prove much by itself.

Of seeds 0 to 95, only seed 25 failed, and for another reason: a flipped bit in `blocks/index` kept its node from starting, for good. Opening the index reads three kinds of rows, and damage there has it made again.
The shelf then reads the anchor too, and all partitions if that does not hold. Damage that only those reads met was reported, and forgotten at the next start. It now counts as the index's.
