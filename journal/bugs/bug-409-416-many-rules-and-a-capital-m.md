# Rules on many buckets, and a capital M

Models found both on real nodes of 774372d.

**409.** Ten buckets got a rule at once, and six kept their objects until the daily pass. A pass was dropped if none of the node's four turns was free. Now it waits for one, and each bucket waits at most once.
That costs a small task for each waiting bucket. A restart still leaves them to the daily pass. The test is `test_rules_that_are_put_on_many_buckets_at_once_are_applied`.

**416.** With `stand_in_after = "1M"`, a dead node got no stand-ins, since the library reads that as a month. A key could get ten months the same way. One function now reads every delay, and refuses that unit.
Whoever meant months must write the word. The tests are `a_capital_m_is_neither_minutes_nor_months` and `test_a_delay_with_a_capital_m_is_not_taken_for_months`.
