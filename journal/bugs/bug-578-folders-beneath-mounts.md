# Folders beneath mounts

A model found it on real nodes of 3420cf1.

**How it showed.** A data disk that is not mounted goes unnoticed if an earlier copy of its folder lies beneath the mount point, and the node then uses that copy.

**The cause.** Any folder with a label passed for one that had been moved off its disk, and the note of the mount was then deleted. This was also the rest of bug 434.

**The fix** (`disk/src/mounts.rs`). A folder that is seen mounted gets an empty file, `was-mounted`. A copy that is taken off the disk has it, and what lay beneath from before has not. That one rule replaces two guesses, the label for blocks and the lineage for `meta/`.
Asking whether the folder is a fresh copy would not do, since the old one may be a copy too.

A second model then laid the old folder on a mounted partition, where it had a token too. So the token now holds the note, and counts only if the two are equal (`test_folders_beneath_two_mounts.py`).

A bind mount of an absent disk's bare folder is still a mount point. So the note also says whether the mount had a device of its own.

**Tests.** `tests/faults/disks/test_folders_beneath_mounts.py`, and the last two of `tests/faults/disks/test_mounts.py`.

**Cost.** One small file on each disk.
