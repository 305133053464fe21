# A bucket's first lifecycle rules took 3 s to put

**How it showed.** Ceph's `test_lifecycle_expiration_date` failed, since an overdue object was gone before the rule was acknowledged. The bug came with
[the lease on rules](bug-05-removed-rule.md), and no release has it.

**The cause.** First rules are to wait for no lease. But a change of settings is also tried on its own result, and there it found rules.

**The fix.** Only the rules that the request first read count, and those that it really replaces.

**The cost.** None.

**The test.** `only_a_buckets_first_rules_wait_for_no_lease`.
