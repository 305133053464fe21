# A step of one site's clock slowed the whole cluster

## The problem

In a lab run of 24 nodes in 12 homes, at a twentieth of the peak, Lyon's clocks were set to +240 s, then −310 s, then +2 s, with 12 s for each. Every step raised the cluster's p99 from one trip to over three.
`cobble-lab run tests/faults/clocks/clock-step.toml --scale 0.05 --load-only` shows it. The lab shifts no clock in slow motion.

| Small GET / PUT, p99 in trips | Before any step | +240 s | −310 s | +2 s | Later |
|---|---|---|---|---|---|
| Without the fix (`a07b805`) | 0.98 / 1.08 | 4.08 / 4.89 | 4.20 / 4.07 | 4.63 / 5.01 | 1.68 / 2.30 |
| The same, again | 0.95 / 1.01 | 3.47 / 4.26 | 3.50 / 3.32 | 3.46 / 3.79 | 0.98 / 1.02 |
| With it | 0.98 / 0.99 | 0.96 / 0.97 | 0.96 / 0.98 | 0.97 / 0.93 | 0.96 / 0.99 |

## The wrong guess, which was a bug too

We suspected the kernel's packet stamps, which are wall time. But the socket started its estimate anew after any step of over a second, so it could not explain these.
It did mishandle smaller steps, and packets that lay in the socket across a real one. It overstated their waits by up to a second, which lowers the base of a path's delay, and so looks like a queue afterwards.
`net/src/waits.rs` now finds a step by comparing the wall clock with the monotonic one, and counts no wait until the older stamps are drained. That costs two more readings of a clock for each read of the socket.
Only its unit tests show the gain: no lab run had this change alone, or stepped the kernel's clock.

## The cause

Each spike lasted four seconds, and was worst at Lyon, which sends more than a hundredth of all requests. A node took a step of over 3 s for a **sleep**, in which it might have missed a revocation.
So it dropped its [leases](../decisions/leases.md), waited 2 s, caught up and asked for new ones. Meanwhile each request read its account, key and bucket from a quorum.

| What shows a sleep | Suspended machine | Frozen virtual machine | A step at one site |
|---|---|---|---|
| The node's wall clock, as before | at once | only if something sets its date | costs 4 s of slow requests |
| The kernel's count of suspended time | at once | never | free |
| **That count, and a jump of the cluster's median time** | at once | once it hears most sites' clocks | free |

The second row was not built. The scenarios in `clock_steps.rs` cover the third.

## What it costs

- A frozen virtual machine whose date is set the moment it wakes used to notice then, and now notices with its next heartbeats. Its lease still bounds that to 3.5 s.
- A step of most sites' clocks at once still costs those seconds, since it is just what a frozen machine sees. So can a step at one of only two sites.
