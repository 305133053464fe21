# Bugs 347 and 439: a disk without inodes

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** Another program used up the inodes of a node's ext4. The node could begin no pack, yet `status` said that any site could be lost (347). It could not start either (439).

**Cause.** Only free bytes were measured, and the ballast freed only bytes.

**Fix** (`disk/src/inodes.rs`). With fewer than 192 free inodes a disk has no room for new data, so all that holds for a full disk follows. Beside the ballast lie 48 empty files, which go when fewer inodes than that are left.
btrfs reports no inodes at all, and never counts as short of them.

**Cost.** Those files. As with bytes, a program that goes on taking inodes can take the ballast's too. A user's quota is still not measured.

**Tests.** `test_inodes.py`, and `test_a_node_starts_on_a_disk_without_inodes`.
