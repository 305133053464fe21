# A long upload was acknowledged with one copy

**How it showed.** With one site away, a second site's data disk was replaced while a PUT ran. The PUT got 200, and the loss of the first site then lost the object. A reading of 6f2fd36 found it.

**The cause.** A block's two votes were counted when it was placed, and never again. Incarnations do not help, since the rows were not lost.

**The fix** (`blocks/src/write/upload.rs`). An upload notes when it last saw each block in two sites. If one of those times is over 3 s old when the entry is to leave, it adopts all its blocks again.
A block that lacks a quorum is read and placed again. That takes time, so they are then counted once more. After four counts the upload gets 503.

Counting a very large object takes many trips. It is not repeated if no block was missing, since the last trips ask about blocks on all the disks that the first did.

**The cost.** One more round trip and sync, and one more row written for each block, for an upload that takes over 3 s. If a site goes away during an upload, the blocks whose third copy is
still to come are sent again. No format changed.

**What is left.** A disk that is lost in the last 3 s, or during the entry's own trip, is a disk that is lost just after the 200.

**Tests.** The scenarios in `blocks/losses.rs`. On real nodes: `test_an_upload_is_in_two_sites_when_it_is_acknowledged_though_a_disk_was_lost_during_it`.
