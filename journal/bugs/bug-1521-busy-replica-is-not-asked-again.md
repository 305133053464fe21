# Bug 1521: a round waits for a late replica, although one that was busy has time again (open)

At full size, one site was choked while the host starved another's machine for 5 s. About 60 requests of connected sites then waited 8 to 20 s, and got 503. It loses nothing, and gives no wrong answer.

**The cause,** by reading and by a scenario, since that run was not traced: a replica that has said it has no time is never asked again in the same round. If the third is late, the round waits for that one until its time is up.
`a_read_that_waits_for_a_late_replica_turns_to_a_disk_that_has_time_again` takes 20 s for that reason.

**What was tried.** The history has "Ask a replica that had no time once more": beside a late call, once that node has refused nothing for 1.5 s. The scenario then took under 3 s.
But `a_sudden_flood_of_six_times_what_replicas_carry_is_told_to_slow_down` got "sites are unreachable" in place of `SlowDown`. Remembering the first refusal for the error mended the flood itself, but not its variant in which `flood_is_no_stall` is taken out.
Probably the second tries go unanswered, and so make the busy sites look away. They may have to be calls that make no suspect.
