# Bug 2501: a change of settings took effect twice

A model that tested the core found it on real nodes. A gateway was cut off for 3.5 s just as its accept had left. Another client read the new setting and replaced it, and then the first came back.
So a deleted public policy opened its bucket again, and versioning was suspended again, which lost the next overwritten file.

## The cause

A proposer that is outbid runs its edit again on what it then finds. Callers allowed for meeting their own result. But an assignment cannot tell "never chosen" from "chosen and replaced". It concerned every register: settings, standings, quotas, domains and keys.

## The fix

Each proposer tells the replicas, beside its accept, the round of the value that it began from and the ids of the changes that it carries (`table/src/coordinator/lineage.rs`).
A change that was outbid follows those steps back from the value that it now finds. If it is among them, it has succeeded, and its edit does not run again. If the steps pass below its first round, it is made anew. If one is missing, it fails with 503, unless it would change nothing.
The rule `bucket_id_lives_once` guarded one caller against the same thing, and is deleted.

| Option | Why not |
|---|---|
| Fail whenever another's round has come between | We built this first, and guessed that turns by age make it rare. They do not: an older ticket from far away overtakes a ballot under way, and six sites that kept changing one bucket got 503 with no fault |
| A lineage in each record, as swaps have | It needs a new format for every register |
| Try again if the value is as it was found | That is just the policy's case: the rival has put the old value back |

**Cost.** One small call to each replica for each change of a register, which nobody waits for, and up to 1 MB on each node. A change that is outbid after its accept may take one more trip.
Older nodes keep and tell no lineage, so amid an upgrade such a change can get 503. That is known issue 2602: a model saw it in 23 of 388 rival changes, with no fault. Running the edit again would bring this bug back.

## Tests

The model `changes_once.rs`, the scenario `a_change_that_was_read_and_replaced_does_not_come_back`, and on real nodes `tests/faults/buckets/test_settings_amid_cuts.py`.
