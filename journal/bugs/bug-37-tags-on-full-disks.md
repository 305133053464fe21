# New tags on full disks kept a key's versions from being deleted

**How it showed.** On full disks, a change of an old version's tags got 200. Every DELETE of a version of that key then got 507. A reading of 6f2fd36 found it.

**The cause.** The step that notes the change needed no room, but the write to the archive that it dictates did. Every later step must first make that write.

**The fix.** That write has [the rank of a deletion](bug-32-reads-took-the-reserve.md), since the disks can fill between the step and the write. The step needs room if it makes the version's metadata larger, so tags cannot use up the reserve.
Removing tags, or making a version private, still works on full disks.

**The cost.** More tags on a version get 507 on full disks.

**Tests.** `an_old_version_can_be_deleted_although_the_disks_filled_while_its_tags_were_changed`. On real nodes: `test_full_disks_let_an_old_version_be_deleted_after_its_tags_were_changed`.
