# Changes of one bucket's settings starved

The ways of taking turns that this page describes have since been [replaced](../decisions/rivals.md).

**How it showed.** Of 30 changes of one bucket's tags, five at each of six sites, 17 got no answer in 20 s. And for as long as a register's ballot was ahead of the clock, one change in twenty
failed even with one client at each site. Release 0.2 has the bug.

**Cause.** There were three. Each change began with a [lookup, which took a ballot](bug-12-lookups-took-ballots.md). Each change was a proposer of its own, also against others on the same node. And proposers keep turns by
setting ballots ahead of the clock, which does nothing where the register is further ahead still.

**Fix.** A node runs one ballot at a time for each register. After the promises, every change that waits on that node is applied to the value in turn, and the last value is proposed. Each caller is told the value
that its own change made, and only the last is gossiped. A change runs in its caller's task, so the last look before a commit is still that request's own. To the replicas this is one ordinary change, so the
model in `testing/proofs/src/registers.rs` covers it as it is.

A proposer of a register that meets a rival over 2 s ahead moves its own time to 2 s before that ballot. From then on turns work as with right clocks. This only picks among ballots, any of which is safe.

**Cost.** No call or record changes. A change whose last look takes over 100 ms is left for a later ballot. A change that arrives just after its node's promises waits for that ballot's end. While a register is ahead of the clock, a change that meets a rival waits up to 2 s, and one that meets none does not.
Edits, swaps and layouts use the same proposer, and keep their turns as before.

**An operator goes first.** A thief with an unlimited key could use what is left, below, against the revocation of that key: an operator's change was one among his sixty. Through the operator's own node, requests with slow last looks
held it up too. Now an operator's change of a key, of an account's state, or of a bucket's standing or grants is **urgent**. It has a queue of its own on its node. After 2 s of losing it sets its ballot 8 s further ahead, which the others take
for a wrong clock's, so they wait 2 s. That too only picks among ballots. For some seconds afterwards each change of that register takes a trip more. Nodes of 0.2 do not wait for such a ballot.
A member's own change is never urgent, since the thief has the same rights. `testing/sim/tests/scenarios/thieves.rs` has the tests.

**What is left.** Nodes do not share ballots with each other, and about 30 get their turns in the 20 s that a change waits. Measured in the simulator with one change through each node at once, 7 of 36 failed, and
86 and 96 of 120. `changes_through_120_nodes_at_once_all_succeed` shows it, as a known issue. Mending it would take a call that hands changes to one node, and so changes that can be sent as data.

**Tests.** `test_changes_of_one_buckets_settings_through_many_nodes_all_succeed`, `changes_of_a_buckets_rules_take_turns_after_the_clocks_have_been_ahead`, and `testing/sim/tests/scenarios/shared_ballots.rs`.
