# A first pass and the freeing of room died with their gateway

A model found both on real nodes. The daily pass made up for each within a day.

**How 783 showed.** A node took lifecycle rules by which 1,500 objects were due, and was restarted. All were still there a minute later.

**The cause.** Only that node's memory said that a pass was owed, and a failed pass was not repeated.

**The fix** (`objects/src/upkeep/first_pass.rs`). From format 9 on a register says so, until a pass has succeeded or eight have failed. Its node takes it up after a start, and a housekeeper does if that node is dead.
A pass over every bucket with rules at each start was rejected, since it scans far more and does not help while the node stays off.

**How 784 showed.** A gateway was killed amid an abort, or amid the deletion of a current version. The client repeated the request elsewhere. The parts, or the archive's copy of the promoted version, still counted.

**The cause.** Both requests take effect first and free room afterwards. A repetition found nothing to delete, and skipped the second half.

**The fix.** A repetition does that half too (`repeat_abort`, `remove_versions_with`). Parts do not name their key, so an abort removes them only if it finds the upload's tombstone. A request that nobody repeats is still left to the daily pass.

**The cost.** Putting rules changes one more register before its answer, and again after the pass. An abort of a missing upload and a deletion of a missing version take at least one more read.

**Tests.** The last three scenarios of `counts.rs`.
