# Where the disk's code took "cannot read" for "absent"

Every `exists`, `ok`, `flatten` and `unwrap_or` in `crates/disk` was read for what a passing error would make of it. None of these had shown in a run.

| What could not be read | What followed | Now |
|---|---|---|
| The index's rows with the last claim | No claim, so a restored backup passed for current | The start fails, and salvages |
| `FORMAT` | It was written again, also over a later format | Tried for 2 s first |
| The kind of file system, or a receipt's time on ZFS | Receipts were looked for in the wrong files, or passed as current | Tried for 2 s. A time that stays unreadable makes the folder a copy |
| One name in the index's folder | `CURRENT` could be pointed at an older manifest | An error |
| Whether the manifest has parity, or a salvage has left its old index | A check or a sync was skipped | An error |
| A staged block, at a start | Its row was deleted | Read again after 2 s |
| A folder's labels | Another cluster's blocks could pass for those of release 0.3, and be freed | An error |
| The mark of a drain | The drain ended in silence | The disk stays closed until it can be read |
| A pack's length | Its blocks were not listed, and a drain was called done | The pack counts as unread |
| A link, a mount point or its device | The note of the mount was missed or deleted, so an absent disk passed for a new one | An error |
| The ballast's length | It was never released | Measured again while the disk is full |

Left as they are, since they err on the safe side: an anchor, a mark or a receipt that cannot be read makes a copy; a file of values that cannot be opened fails its reads;
a disk that cannot be listed has its blocks fetched again, and never answers that it lacks one. Parity that cannot be read protects nothing, and RocksDB's own checksums remain.

**The tests.** `crates/disk/tests/unreadable.rs` has the format, the labels' folder, the drain, the pack, the mount and the staged block.
The [crash simulation](../decisions/crash-simulation.md) fails the lookup of the claim. The others have none.
