# Lookups fought with changes of a bucket or an account

**How it showed.** With ten HeadBucket a second, one change of the bucket's ACL made 85% of them time out, for as long as they kept coming. Further changes timed out too.
So a stranger could keep a bucket from being closed or suspended, and a thief with any key could keep it from being revoked. Release 0.2 has the bug.

**Cause.** A lookup that saw any promise later than the accepted value ran a whole ballot. Its own promise did the same to every lookup beside it, and they outbid each other and the real change.
It could not simply ignore promises: repair may copy an accepted value past one, so two replicas that hold a value do not show that it was chosen.

**Fix.** `model/src/register.rs` has the rules, and `table/src/coordinator/lookup.rs` the steps. A lookup takes the latest value that a quorum shows, and the first of these ways that is open.

1. The quorum holds it with no later promise. It is chosen, as before.
2. The node's gossip map holds that very round and value. Only chosen values are gossiped, so later promises do not matter. This is the usual way during a change, and after a proposer has died.
3. Nothing later is promised. The lookup sends the value's own `Accept` again, which outbids nobody.
4. It looks again every 50 ms, since the change in its way will soon end.
5. The same promise has stood for 2 s. The lookup takes a **finishing ballot**: the next odd round, with the hash of the value's ballot in place of a random number. So all gateways pick the
   same one and cannot outbid each other, it can propose only one value, and any change that begins later outbids it.
6. After 5 s behind changes that begin and never end, it takes such a ballot a second ahead of theirs.

A node runs four lookups of one register at a time. The others share the answer of one that began after they did. A lookup no longer pushes what it has found to all sites, which every
gateway would do during every change: it keeps it in its own map, from which the others pull.

**A cousin.** A read that meets the seal of an unfinished DeleteBucket must make that attempt fail, which is a real change. Each such read ran its own ballots. They now take turns on each node, and stop
once gossip says that one has succeeded.

**Another.** Strangers who each hung up just before their answer used up the four turns and left nothing to share, so a lookup behind 6,000 of them took 15 s in the simulator. A lookup that has
waited for its turn now runs to its end, whatever its caller does.

**Cost.** No call, record or sync is new, so it works beside nodes of 0.2. Those go on taking ballots for their own lookups until they are upgraded. By design, and not measured:

- Beyond four at once on one node, a lookup may wait one more trip.
- If a proposer dies between its trips, and the value before is not in the gossip map, the next lookups wait 2 s. That concerns registers that are not gossiped, and nodes that are behind.
  A proposer of such a register that takes over 2 s between its trips may have to try again.
- If a proposer dies after its value is chosen and before it has told anybody, the value spreads with the next heartbeats after a lookup, and not before that lookup answers.

**Tests.** The model in `testing/proofs/src/registers.rs` has repair, a lost disk and a move. `testing/sim/tests/scenarios/lookups.rs` has crowds on 3 and on 120 gateways, with a site away, and with a proposer that dies
at every moment. `thieves.rs` beside it has the strangers who hang up. On real nodes: `test_a_strangers_lookups_do_not_keep_a_bucket_from_being_closed`, `test_a_stolen_key_cannot_keep_itself_from_being_revoked`,
`test_one_change_of_a_bucket_does_not_stall_its_owners_lookups` and `test_a_stranger_cannot_keep_a_public_bucket_from_being_closed`.
