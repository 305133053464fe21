# Bug 24: damage to the last commit passed for a torn write

**How it showed.** A node acknowledged an overwrite and lost power. One sector of that commit came back as zeros. The node dropped the commit, and with the
replica that had missed it served the older version. A reading of 6f2fd36 found it.

**The cause.** Those are the very bytes that a torn write leaves. Only the receipt could tell them apart, and it was never synced.

**The fix.** A commit is now two syncs: its record, and then its receipt (`disk/src/rows/receipt.rs`). Nobody sees it before both. A flaw up to the receipt is damage, and one beyond it is none,
which also mends [bug 42](bug-42-spoilt-sector-after-the-log.md). The receipts go into the two marks in turn. So a power cut can spoil only one, and the same sync closes
[the rest of bug 7](bug-07-restored-after-a-crash.md).

- A start saves the receipt of a whole commit that it finds without one, since readers will see it.
- A commit can fail after its receipt. Its log then stays until another has succeeded, or the next start would take the disk for an old one.
- Release 0.2 writes none of these. Its own file `receipt` shows that it has run, and that start goes by the old rule.

| Option | What is wrong with it |
|---|---|
| Keep every flawed last commit, with its bodies lost | Each real torn write becomes damage, and one power cut at two sites needs an operator |
| Write both, and sync once | A disk may keep the receipt and not the record, which looks like damage too |
| A receipt in the log, behind the record | One bad stretch takes both |
| One file for both receipts | A tool can put it back with the log, and no mark shows that |

**A damaged receipt.** If the later receipt *and* its commit are both damaged, the log may show nothing, and a power cut may have undone the mark's time. So a start that cannot read the receipt which the *next* commit
would have written makes the folder a [copy](../decisions/restored-folders.md). Doing so for either receipt would be simpler, but a power cut that spoils the one under way would then need both other sites.
A node that cannot write a mark commits nothing. `test_a_node_that_cannot_read_its_receipts_counts_as_a_copy` shows it.

**The cost.** Each commit has one more write and one more flush, in place, with no commit of the file system's journal.
The small run of `old-desktops` in [docs/lab.md](../../docs/internals/lab.md#old-desktops) gave this, at 400 PUT and 1,500 GET a second on six nodes and four shared cores:

| | Writes and flushes of a disk, a second | The busiest disk | Small PUT, median | Failed |
|---|---|---|---|---|
| Before (`e487a5a`) | 30 and 25 | 46% | 151 ms | 0 |
| With the second sync | 41 and 34 | 58% | 243 ms | 131 of 38,474 |

That is one run of each, on a machine with far more work than cores. A second run with the fix, under heavier work still, failed over a quarter of its requests with the busiest disk at 47%. So the
failures may be the machine's, and the waits are an upper bound, and [three runs on a quiet one](../runs/costs-of-the-fixes.md) agree: none failed, and a small PUT took 182 ms in place of 147. It still needs a run at full size, where reads compete for the disk. No answer was wrong.

**The tests.** `test_damage_to_the_last_write_before_a_power_cut_gives_no_stale_read`, and `disk/src/rows/tests/receipts.rs`.
`test_the_power_cuts_show_a_missing_sync` shows that the test of real power cuts can fail. It used to pass without the sync of the `.values` files: the kernel is advised to write those at once, and the next
flush of any file saved them. It now also runs on a kernel that ignores advice (`tests/faults/support/lazy.c`).
