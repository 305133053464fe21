# Bug 437: under btrfs, deleted objects kept most of their room

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** Three of every four objects of 60 kB were deleted. The packs shrank by 45 MB, and the disk got 6 to 11 back.

**Cause.** btrfs frees an extent only when no part of it is in use, and the blocks of one sync shared an extent.

**Fix** (`disk/src/blocks/pack.rs`). Under btrfs the writing of each record is started before the next is appended, which gives it an extent of its own. They still share the sync.
Rewriting packs that are mostly holes would need room, which a full disk lacks.

**Cost.** Under btrfs, one request to the disk and one extent for each block. Elsewhere one `fstatfs` for each append. Blocks that 0.4 has stored still share their extents, until their disk is drained.

**Test.** `test_deleted_objects_give_their_room_back_under_btrfs`. It needs real root, and so has no quick twin.
