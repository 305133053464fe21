# `QuotaExceeded` came at a tenth of the quota

**How it showed.** Thirty clients kept rewriting half a megabyte through three nodes, and were refused under a quota of 5 MB. A reading of 6f2fd36 found it.

**Cause.** A node takes each overwrite for new bytes until it has counted. A count on which replicas disagreed could not lower the estimate unless the node had been idle for 5 s, and under steady writes they always disagree.

**Fix.** Such a count stands, plus what the node has written in the last 5 s. If only that part is in a write's way, the write waits and counts again. After 12 s it gets 503, and not 403.

**Cost.** A member who rewrites more than the free room every 5 s through one node is slowed down to that. A write that really does not fit can wait for 5 s before it is refused.

**Tests.** `test_a_member_who_keeps_rewriting_a_tenth_of_the_quota_is_not_refused`, and `steady_rewrites_do_not_add_up_while_replicas_disagree`.
