# Stamps that wrong clocks had left kept versions' blocks

**How it showed.** Most clocks are a year ahead for some seconds, in which anybody writes anything. A bucket in the same partition gets versioning later. None of its deleted versions freed its blocks. Found by a reading of 6f2fd36.

**The cause.** Versions are stamped above every plain write of their bucket, and that floor was the latest stamp of the whole partition. A block is kept until the watermarks pass its version's stamp.

**The fix** (`table/src/coordinator/fence.rs`). If the latest stamp is in the future, a replica looks through the entries that are, and counts only the bucket's own. Beyond 32 MiB of those it gives up, and answers as before.

**The cost.** That scan, once for each bucket. The call is new in format 7, and now names the bucket.

**What was left,** until [the stamp clock](../decisions/stamp-clock.md), which goes on from such stamps. What was itself written or promised under such a stamp keeps its blocks until that date, and such a bucket's floor is still ahead. `so_does_an_object_that_was_stored_while_they_were` shows it.
Raising the watermarks to those stamps would free them, and cost the partition its fast writes for twice the error. Left to try: stamp by the steady time while the clocks are ahead of it, which prevents most cases; or let a deletion release
the references of the version that it replaces by name, which needs a new proof that no late write can bring it back.

**Test.** `a_deleted_version_frees_its_blocks_although_the_clocks_were_once_ahead`.
