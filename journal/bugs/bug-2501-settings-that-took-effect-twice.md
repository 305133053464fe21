# Bug 2501: a change of settings took effect twice

A model that tested the core found it on real nodes. A gateway was cut off for 3.5 s just as its accept had left. Another client read the new setting and replaced it, and then the first came back.
So a deleted public policy opened its bucket again, and versioning was suspended again, which lost the next overwritten file.

## The cause

A proposer that is outbid runs its edit again on what it then finds. Callers allowed for meeting their own result. But an assignment cannot tell "never chosen" from "chosen and replaced". It concerned every register: settings, standings, quotas, domains and keys.

## The fix

In one place, `Own::apply` in `table/src/coordinator/register.rs`, by `may_change_again` in `model/src/register.rs`. A change remembers the rounds in which it was proposed.
If it finds a value from another's later round, and would change that, it is in doubt and fails with 503.

| Not built | Why |
|---|---|
| A lineage in each record, as swaps have | It is exact, and needs a new format for every register |
| Try again if the value is as it was found | That is just the policy's case: the rival has put the old value back |

**Cost.** A change whose accept is outbid by a rival who then wins gets 503, where it took another turn. Replicas give turns by age, so that takes a stall or an operator's urgent change.

## Tests

The model `changes_once.rs`, the scenario `a_change_that_was_read_and_replaced_does_not_come_back`, and on real nodes `tests/faults/buckets/test_settings_amid_cuts.py`.
