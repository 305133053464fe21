# Bug 956: a share that never came back

**Found by** a model, on real nodes, as it tried to break the fix of 831.

**How it showed.** A node had `meta/` on an SSD. The disk with the rest of its folder turned read-only, and its share went. After a reboot had mended the disk, the node held nothing until an operator ran `layout apply`.

**Cause.** The fix of 831 keeps the share in two files, and believed the one beside `meta/` first. That one had missed the loss, so the node saw no reason to ask for anything.

**Fix** (`cobble/src/share.rs`). The file with the lower weight counts. If that is too low, the node raises it as for any disk that returns. It costs nothing.

**Tests.** `test_shares_on_a_bad_folder.py`, and a unit test.
