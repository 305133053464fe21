# A long upload failed with a site lost and a node full

**How it showed.** An upload of over 3 s got 507 if a site failed meanwhile and a node of another site had no room for blocks. With that node dead it got 503.

**The cause.** Such an upload [counts its copies again](bug-19-long-upload-with-one-copy.md) just before its entry leaves. By then the entry was made, and named each block's partition.
So a block that had lost a holder could only go to the third replica of that partition, although other candidates had a quorum.

| Option | Why not |
|---|---|
| The full node takes the block into its reserve | An upload can be larger than the reserve, and it does nothing for a dead node |
| Count the copy in the lost site | That is bug 19 again |
| Count once more before the entry is made | The commit's own count can still be the first to meet the loss, and every long upload pays another trip |
| **The count moves the block, and the entry is made again** | Chosen |

**The fix** (`blocks/src/write/moves.rs`). Until an entry of the upload may have left, a count or a renewal may place a block in any candidate. The commit then fails before it sends anything, and the draft makes
the entry again from the new places. One lock decides between a move and the entry's leaving, so a write that may have landed is never made twice. No message or record changed.

**The cost.** Nothing without a fault. With one, the old place keeps its reference for as long as the object lives, so a moved block takes room twice. That is so already for a block that changes its partition while it is first placed.

**Later,** copies, completions and objects of one block got the same. They had failed if over 3 s passed between their claims and their entry, and the site was lost in them.
Only a block whose entry has [left with it](../../crates/blocks/src/write/one_trip.rs) cannot move, and all three of its replicas were fit at that moment.

**Tests.** `blocks/long_uploads.rs` in the simulator, and `tests/faults/full_disks/test_long_uploads.py`.
