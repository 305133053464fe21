# Bug 408: a deletion whose node stopped left its suspension

A model found it on real nodes, after [the fix for Ctrl-C](bug-312-408-forced-deletions.md).

**How it showed.** A node was killed or stopped amid `bucket delete`. The bucket was then neither served nor deleted, and nothing said why.

**The cause.** A deletion suspends, counts and then orders. Only its node's memory knew that the suspension was not meant to last.

**The fix** (`objects/src/upkeep/last_count.rs`). The number in a deletion's suspension now names its node, and has a bit for "the count has passed". The node ends any such suspension that it is not working on.
While it is down, a housekeeper does. Without the bit the suspension is lifted, and with it the deletion is ordered. Both first check the number by quorum.

| Rejected, by reasoning | Why |
|---|---|
| Lift it after a fixed time | A large account might never be counted in time |
| A register of its own for each deletion | It and the suspension would change apart, so an old one could delete what an operator had since restored and suspended |

**The cost.** Each node decodes an account's record whenever it changes. A deletion is refused if its node seems to be down amid the count. One that fails after its count has passed is still carried out.

**What remains.** Before the switch to format 9, the suspension has no number, and stays.
A note beside the record cannot end it safely: an operator's `suspend` through a node of 0.4 leaves the same record, so lifting it could serve what was meant to stay closed. That was only reasoned.

So `doctor` now names it (`cobble/src/commands/suspensions.rs`): a bucket or account that is suspended, and whose last act among the audit log's latest thousand is a deletion with no outcome.
That costs `doctor` one read of the log, and it also names a deletion that is still counting. The dashboard and the alerts do not show it, since they would read the log at every look.

**Tests.** `a_deletion_whose_node_stops_is_undone_before_its_confirmation_and_finished_after_it`, and `tests/faults/buckets/test_forced_deletions.py`.
