# A read got 503 although one disk had time

**How it showed.** `a_read_succeeds_while_any_one_disk_has_time` failed under [other seeds](../decisions/seeds.md).

**Cause.** When two disks turn a read away, it tries again with the replica that has only given a stamp. If both refusals came before that stamp, it knew of no such replica, and gave up.

**Fix.** It then tries the replica that it had asked for the stamp (`third_disk_is_tried_unheard`).

**Cost.** Where all three disks are busy, such a read is refused one attempt later. Not measured. No format or call has changed.

**Test.** `a_read_succeeds_although_two_disks_refuse_it_before_the_third_replica_has_answered`, which fails without the rule.
