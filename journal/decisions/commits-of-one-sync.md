# A commit of one sync

## The problem

Since [bug 24](../bugs/bug-24-damage-passed-for-a-torn-write.md) a commit is a record, a flush, a receipt and a flush: 27 ms of an old desktop's disk, where physics needs 13.
The receipt does two things. It tells a torn record from a damaged one, and it exposes [a backup that is restored after a power cut](../bugs/bug-07-restored-after-a-crash.md).

With one flush, a start may find the same bytes in three pairs of cases, and each pair needs its own answer.

| These look alike | Because | The answer |
|---|---|---|
| A sector that was never written, and one that damage has zeroed | Logs were prepared with zeros | Prepare them with a text. Damage does not produce it |
| The one sector that a power cut spoils, and one that is damaged later | Both are garbage in an otherwise whole record | Nothing can tell them apart, so make it harmless: a page of parity |
| A commit that a power cut has lost, and one that a restore has taken away | Both leave the old bytes, with a newer time of change | The *value* of that time. The commit before says by when the next will be written, and a restore comes later |

[The protocol](../../docs/internals/protocols/disk.md#commits-of-one-sync) has the result.

## Options

The first three columns are computed for the even disk, with commits 60 ms apart for each sync.

| Option | Operations a commit | Commits a second | A write's longest wait, ms | For and against |
|---|---|---|---|---|
| Only space commits out | 4 | 8 | 147 | No new bytes. It is what a node does before format 10, and on ZFS |
| The receipt rides with the next record | 2 | 17 | 133 | The answer waits for a second commit, so little is won |
| Record and receipt, and one flush | 3 | 11 | 110 | A disk may keep only the receipt. It needs the filler and the parity too, and still takes two positionings |
| The record twice | 2 | 17 | 73 | It doubles the bytes, and says nothing of restores |
| **Filler, parity and a waiver** | 2 | 17 | 73 | About 400 lines |

So for the same 33 operations a second, a write waits half as long. In [cobblenet](strained-disks.md#measured) 94% of the commits had no receipt. What that gains in waits over spacing alone was not measured.

## What it costs

- Each such commit writes 8 kB more, and is padded to a length that is known beforehand. At the peak a commit has about 75 kB.
- A member's body can be the filler itself, as in a backup of a log. A frame with such a sector gets a receipt too.
- The first two commits in each log have receipts. A pause of half a second costs a revocation and a receipt, so four operations more.
- Two new assumptions. No restore comes within a second of its backup's last commit. And a disk that drops a flushed write leaves filler, which now passes for a torn write; with a receipt it was noticed. Such a disk [lies about its syncs](../bugs/bug-72-lying-disk.md), and was not trusted before either.
- A node that stops while a waiver stands counts as a copy if its log is then linked, renamed or written, or if its last write came over a second late. That is safe, and costs a wait for both other replicas.
- The receipt stays, for fast disks and the cases above. So this adds a mechanism and deletes none. On an SSD at 200 commits a second the frames would double the log's bytes.

## Wrong guesses, from the design

- **The waiver in the receipt** would have changed no row. But a damaged mark then hides that commits went without receipts.
- **The revocation in a mark** needed no new file. But each start writes that mark again, and a power cut that spoils it would bring the waiver back, beside a log that has moved on.
- **Revoking after a failed commit** looked natural. But a start may take the failed commit for the last. Its log is sealed and kept instead.
- **Parity without the guard page** saves 4 kB. But a spoilt header beside an unwritten page cannot then be told from two damaged pages.

## How it is tested

The [crash simulation](crash-simulation.md) has seeds with a strained disk, from 10,000,000,000 on, so the old seeds draw what they drew. Time passes there in steps of up to 2 s, and a restore takes one.
About 3,000 such seeds passed, with some 12 frames and 1,700 starts each. Seventeen new rules each have a test that fails without it.

Two safeguards were too rare for random runs. A revocation that fails but is saved is staged by hand. That a start must flush the index after it has mended a commit showed in no seed of a few minutes' search, and has no rule of its own.

`test_every_acknowledged_write_survives_power_cuts_on_strained_disks` cuts the power of ext4 under such commits. XFS and btrfs were not run.
