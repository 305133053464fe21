# Bugs 1041 and 1042: a disk at its quota counted as having room

**How it showed.** `statvfs` does not show the quota of a btrfs subvolume, or of a user. At the quota, `status` said that any site could be lost, and with one
site stopped every upload got 507. After a restart there, the blocks' index could not be opened for writing. Deleting then freed nothing, and the ballast stayed.

**The cause.** Every decision about room went by `statvfs` alone: the reserve, the ballast, compaction and `status`.

**The fix** corrects that one number (`disk/src/quota.rs`). After a refused write the disk must allocate 128 MiB in a file without a name. If it does not, all the room
that `statvfs` shows is unusable. The ballast is then released by the old rule, and what it frees is usable. Every 5 s a trial asks for twice the usable room, until 128 MiB fit again.
A start tries 32 MiB before it opens any index. At its quota btrfs shortens no file, so the ballast is then deleted whole.

| Option | What is wrong with it |
|---|---|
| A flag that means "no room at all" until a trial succeeds | Compaction needs some room to free more, and the reserve is rationed by what is left |
| The trial of one page that the disk already had | It succeeds in the ballast's room, and the disk would flap |
| Believe a refusal at once | One stray `ENOSPC` would spend the ballast, and make the node refuse uploads for seconds |
| Ask for the quota | Each file system has its own interface, and btrfs wants root |
| Try all the time, so that no write is ever refused | An allocation and a sync every few seconds on every disk, for a rare setup |

**The cost.** One allocation and one sync for each disk at a start. A disk counts as full up to a second after its first refusal, and not before: that upload goes to
the other replicas. On ext4 a trial that fails holds the remaining room for a moment, so a commit beside it may be refused. Only btrfs was tested.

**The tests.** `test_a_disk_is_full_from_its_quota_until_that_is_raised` and `test_deleting_makes_room_on_a_disk_at_its_quota`, with the quota over `blocks/` and over both folders. They need root.
