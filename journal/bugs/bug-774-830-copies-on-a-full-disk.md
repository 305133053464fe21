# Bugs 830 and 774: a copied folder on a disk without a free byte

## 830: even the first copy did not start

**Found by** a model, on real nodes, while it traced 774. The start ended with "the disk is full", and left 6 MB free. After one plain restart on the full disk, that happened in four runs of four.

**Cause.** The room that is [kept back for a copy](../decisions/one-rule-for-the-reserve.md) was freed after the store had been opened. By then the index had failed to flush, and it refused the commit that followed.
The test of that room passed by deleting the spare log, which frees 8 MB, but only once.

**Fix** (`cobble/src/machine.rs`). A folder whose lineage shows a copy frees the room before it opens the store.

**Cost.** The first copy now uses up that room where the spare log might have done. A copy that only the store or a generation id reveals still frees it late, and may need a second start, which finds it free.
Starting again at once was rejected: the first start has by then removed the record that vouches for a moved folder.

**Test.** `test_so_it_does_after_an_earlier_start_has_freed_its_spare_log`.

## 774: a later copy is open

A copy must note that it is one before it serves, and that takes room. With 16 partitions it took about 70 kB of the 6.4 MB. The other program then takes the rest. Since the fix of 830 it was the fourth or fifth
copy that failed, in four runs, so the marked test now makes nine in place of three. We weighed these, and built none:

| Option | What is wrong with it |
|---|---|
| Take half of the rest back after the start | It only moves the failure to a later copy. And the first copy, which is the common one, has half the room for joining its partitions |
| Take all back once the node has joined | A program that still writes has taken it by then. If none does, the next copy starts as it is |
| Keep the note in memory | After a crash, a copy would pass for the original |

A model later found that `doubt_every_start` leads there with plain restarts, since each then counts as a copy's first start. The fifth failed. The marked test has that case too.
