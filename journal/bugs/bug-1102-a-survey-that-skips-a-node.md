# Bug 1102: a survey of a loss that skips a running node

`cobble-sim run --versions --loss` failed in 3 of 240 seeds. In each trace the survey sent no `AskDamage` to one emptied node, which was answering other calls.
Twice it found no loss, and the partition stayed without a quorum. Once it found a loss, and refused with "there is no answer from" that node.

## The cause

A replica that does not count refuses each request, and the gateway notes that as a missed call (`table/src/coordinator/quorum/call.rs`). So only heartbeats show that such a node lives.
After 4 s without one it is `Away`, until the next. In the traces the last heartbeat was 4.5 to 5 s old. `Cluster::poll` asks no node that is away, and the survey takes a silent node for a sound one.

A site with one node falls into doubt with it, and gets a heartbeat at every tick. So 15 runs with such sites never showed the bug. With two or three nodes in a site, an empty replica seemed away within two minutes in 4 of 16 runs.
The scenario in `accepted_losses.rs` makes the gap by losing heartbeats.

## What it does

No seed lost data or gave a member a wrong answer: nothing was accepted, and requests kept getting 503. But the command's report is untrue.

By the code, a skipped node that is also staged for removal counts as gone. If the operator then names it in `--shut-out`, its entries are not gathered, although it runs. That was not staged.

## The fix

The survey and the check of holders ask every node, away or not. Each of those polls then waits 5 s for a dead node.

That was first reverted, since `a_stopped_node_that_may_know_a_later_layout_is_waited_for` then failed with "another change became version 3 first". It had met an older bug. Voters move the votes of dead sites after 30 s, in a version of their own,
and the longer survey ran into that. The command then failed after it had shut its nodes out. A change now goes on past a version that leaves the nodes as they were. If the plan that an operator was shown has changed, it is still refused.

Counting a refusal as an answer was not tried. It changes how replicas are ranked, and a node can seem away for other reasons, none of which should get it shut out unasked.

Seeds 7000, 7075 and 7136 of `--versions --loss` at `2067e767` are the three forms of this bug.
