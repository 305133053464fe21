# Bug 970: a PUT and the deletion of an object from before versioning both get 503

A model found it with the second checker (`bucket_faults`, seed 65023), after the last fix of 0.5. Release 0.4 has it too. It loses nothing, and gives no wrong answer.

**How it shows.** 120 keys, each with one object from before versioning, get one PUT and one deletion of `null` within 0.2 s, through two sites. With no fault, 36 and 48 of the 240 requests got 503, and 48 with 0.4.
It depends on the delays between the sites. None failed where versioning came first.

**Cause,** by reading. The PUT must first renew the head. The deletion then takes two steps, of which the first lists the current version as removed. The PUT renews again, which takes it off that list, and so on.
Each step ends its request's turn, so the two alternate until [the tenth probe](bug-930-tenth-probe.md) refuses them. That does not explain why the control escapes.

**Traced** in the simulator, on 64 keys at four sets of round trips, with each request ahead by up to 3.5 trips. Ten races never ended: the head was renewed 35 to 63 times, until 20 s were over.
Eight of those were among the 16 in which all sites were 40 ms apart. With very unequal trips the nearer request always won. The control escapes because its PUT needs no renewal. By reading, any key that is over 30 minutes old is exposed too.

**Fix.** A step that is not its request's last is sent as `AcceptAndStay`, after which the replicas keep the request's place. No younger rival gets a promise until it has ended, or has been silent for 2 s.
All 64 races then ended, with two renewals at most. The model in `proofs/src/turns.rs` finds the younger between the older's steps without it, and never with it.

| Other options | Why not |
|---|---|
| Take up the place again by an idle swap after the step. That was there, for deletions only, and is deleted | It leaves a gap of one trip, and costs another |
| No accept ends a turn, and every request says when it leaves | Each contested swap would hold its key one trip longer, and a gateway of 0.5 never says so |
| A flag in the ticket's lowest bit | The ticket must be the same for all steps |

**Cost.** One more call, in format 10. Until the switch the race remains, and a deletion of `null` among writers lacks its idle swap.

**Tests.** `a_put_and_the_deletion_of_the_only_version_do_not_undo_each_others_steps` in the simulator, and `tests/faults/buckets/test_last_versions.py`, which now has its sites evenly apart, and goes through every head start. On 0.5, 16 to 30 of its 240 requests got 503 in three runs, where 4 did with uneven sites.
