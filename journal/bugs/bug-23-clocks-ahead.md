# Clocks that were ahead, and a blackout, expired objects early

**How it showed.** Most sites' clocks jump a year ahead, and then all sites restart, or a day passes. Every object with an expiry was deleted. Clocks that were slewed ahead needed neither. Found by a reading of 6f2fd36.

**The cause.** The steady time was kept only in memory, lasted a day, and followed any drift.

**The fix** (`peers/src/calendar.rs`). Every node keeps a **calendar**. Heartbeats carry it, and of two the later one wins. Its **proven** time begins when most sites' clocks first agree. From then on
only the oscillator moves it. That is `CLOCK_MONOTONIC_RAW`, since a time server that slews the wall clock also speeds up the ordinary monotonic one.

- Rules delete by the proven time, less ten minutes, and never before the clocks say so too.
- Nothing is dated before the proven time. So an age by that time is never more than the true one.
- It runs only while most sites hear each other. Otherwise one site could count days that the others, back from a power cut with flat batteries, would date their objects before.
- Those are the layout's sites. At first retired ones counted too, which could stop it for good. An AI tester found that.
- It goes to the disk with other commits, and every five minutes on an idle node. The ten minutes cover that.

| Option | Why not |
|---|---|
| Catch up with the clocks at twice the pace | Clocks that stay ahead would halve every lifetime |
| Believe members' signatures | One member could then delete the others' objects |
| Remember each gap, and count it against older objects alone | New objects would expire on time with no operator. But it needs a history on which all nodes agree, and does nothing for rules with a date |

**The cost.** Nobody can tell a blackout from clocks that were set ahead. So every expiry is late by the time for which most sites have been off, and that adds up. `doctor` says so from a day on, and
`cobble confirm-time` starts the calendar again from the clocks. That is the operator's word: objects that were stored while all clocks were behind may then go early by that much. A cluster whose clocks have never been within a minute of each other expires nothing.
Format 7 has a new heartbeat, about 20 bytes longer, and one row, which an idle node now writes every five minutes. Until an upgrade from 0.2 has ended, each node begins its own calendar at each start.

**Tests.** `clocks_that_are_ahead_expire_nothing_early_after_a_blackout` and the scenarios in `calendar.rs`. On real nodes: `test_days_that_only_the_clocks_have_seen_expire_nothing_until_an_operator_confirms_them`.
No test slews a real kernel's clock.
