# New lifecycle rules were applied before they were acknowledged

**How it showed.** Ceph's `test_lifecycle_expiration_date` failed, since an overdue object was gone when the PUT of its rule was answered. The bug came with
[the lease on rules](bug-05-removed-rule.md), and no release has it.

**The cause.** The pass began before the 3 s for which a change of rules waits.

**A wrong fix.** A bucket's first rules were let off that wait. But rules that are put just after a removal look like the first, and the removed rule then deleted
160 more objects after they had been acknowledged.

**The fix.** Every change of rules waits, and the pass begins afterwards.

**The cost.** A bucket's first rules take 3 s to put, too.

**The tests.** Ceph's, and `nor_once_new_rules_are_acknowledged_that_were_put_just_after_its_removal` for the wrong fix.
