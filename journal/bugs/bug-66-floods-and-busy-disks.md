# Flooded replicas looked dead, and a free disk was not asked

Models found both in the simulator.

## The flood

**How it showed.** A gateway sent its replicas six times what they carry. Requests failed with "sites are unreachable", where they should have been told to slow down.

**The causes.** Taking the calls in filled a replica's processor, so a pass of its queue took seconds. The queue took that for a stall, and refused nothing.
When refusals came at last, the replica was a suspect. A suspect's refusals were ignored, since they might have come from the gateway's own full queue. So the gateway went on sending.

**The fix.** A refusal that has come over the network is believed. And the time that a pass spends on arrivals counts as the queue's length. A gap between two arrivals counts for 5 ms at most, so a stall still refuses nobody.

**What each does.** The first alone ended the false errors in over 30 draws. But in about one of six, the median refusal then took over 10 s. With the second it took no time in any that we looked at.
Requests that are served in such a flood still wait for 1 to 10 s at the median, and up to 20 s.

**What we weighed.** [The earlier plan](../decisions/one-queue.md) was a bound on a gateway's calls to one node. With 119 gateways that each send little, it would bind none.

**The cost.** One more lock for each refusal that a gateway hears. Work that need not queue pays nothing.

**Tests.** `a_sudden_flood_of_six_times_what_replicas_carry_is_told_to_slow_down`, and a unit test in `peers/src/cpu.rs`. It was not measured on real nodes.

## The free disk

**How it showed.** With two disks refusing, a read was refused in about one draw of 150.

**The cause.** We had suspected the budget for retries. But a read turned to the third disk only at its first attempt, and only if its gateway remembered no version of the key.
Otherwise it asked all three for the content, and two refusals left no quorum. With an older version remembered, that happened every time.

**The fix.** A read notes which disks have refused it. After any such attempt it asks another for the content, and the rest for their stamps.

**The cost.** Such a read takes a trip more, where it failed. The retry draws on the same budget.

**Tests.** `so_does_one_through_a_gateway_that_remembers_an_older_version`. `a_read_succeeds_while_any_one_disk_has_time` passed 600 shifts of its seed.
