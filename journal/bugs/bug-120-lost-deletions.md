# Bug 120: objects whose deletion and references were both lost

**How it showed.** Two replicas lost `meta/`, and the third's came from a backup that was older than some deletions. After `accept-loss` those objects were listed again, and a GET got 503.

**No program can keep such a deletion.** Its three copies were its only record. A small object comes back whole in the same case, and that is the loss which the operator accepts.
For a large one there is a hint, that its blocks are missing, and [where references survive](bug-69-blocks-of-no-object.md) that is proof. Where they do not, two pasts leave the same rows and the same blocks in reach:

1. The object was deleted, and its blocks were freed.
2. It was never deleted, and its blocks lie on disks that are not mounted yet, or have died.

| Answer | In the first past | In the second |
|---|---|---|
| Delete it | Right | Destroys an object that a late disk would have saved. That was [bug 100](bug-100-late-disks.md) |
| Hide it while blocks are missing | Right | 404 for an acknowledged object. A tool that syncs then deletes the member's own copy too |
| **List it, answer 503, and report it in `doctor`** | Shows the state before the lost deletion, as for any accepted loss, and no wrong byte | Right |

So the case is now an assumption in the README, and the product is unchanged.

**What could narrow it, and was not built.** Each data disk could keep the hash and time of every block that it has freed. That is a fourth record of the deletion, for large objects only, and it would grow for ever,
since a backup can be of any age. It would also be a new way to delete on indirect evidence, amid a disaster: a block can be freed on one disk and uploaded again to another.

An AI reviewer added that in the test every data disk is mounted, so a node that knew its disks could rule out a late one. It could not rule out damage, or a disk that died before and was replaced, and then
the object was never deleted. So the claim holds of the general case, and we have not tried to serve that special one.

**The test** used to demand that no such object is left. That contradicts `test_late_disks.py`, which demands that one in the same state is kept. It now checks the third row.

**Since 0.5 it is a [known issue](../../docs/known-issues.md) again,** because an assumption mends nothing. `test_accept_loss_leaves_no_object_whose_bytes_were_freed` is back, and is expected to fail.

**Deleting it once every known disk is mounted and lacks the block** was weighed again, and not built. Let the object never be deleted, and let its packs be lost before the three `meta/` are. Every disk is mounted and lacks the block, and the rows are the same.
That rule would answer 404 for an acknowledged object, and a tool that syncs would then delete the member's last copy.
