# Bug 710: beside full nodes, the blocks of a failed part stayed

**Found by** a model, while it mended [bug 432](bug-432-two-full-nodes.md).

**How it showed.** A part stored some blocks and then failed, as the one that fills the disks does. Those blocks kept their room for as long as two nodes were full, also after the upload was aborted.

**Cause.** Full nodes hold the watermarks still, so only a later entry proves such a claim dead. A part cannot be restamped by a swap, and an abort deletes only the parts that have entries.

**Fix.** The sweep passes such keys on to `objects/src/uploads/unwritten_parts.rs`, which lists the bucket's uploads, and writes a tombstone for each part whose upload has ended.
It must not do so sooner: the tombstone could replace a retry of the part that has just been acknowledged.

**Cost.** One listing for each such bucket in a sweep, only while full nodes stall the watermarks. The blocks stay while their upload is open, as its other parts do.

**Test.** `two_full_replicas_free_a_part_that_never_got_its_entry_once_its_upload_has_ended`.
