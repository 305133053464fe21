# A lifecycle rule went on deleting after its removal

**How it showed.** A member sees a wrong rule take their photos, and removes it. That got 204, and the rest of the page in hand, up to 1,024 objects, was deleted all the same.
A node that was frozen finished its page whenever it thawed.

**The cause.** A pass read the rules once for each page, and for uploads once in all.

## The first fix, in release 0.3: a lease

A quorum's reading of the rules is a lease of 3 s, from when the reading began. A pass renews it every second. If it finds other rules it begins nothing more,
and lets what is under way end. When the lease runs out, all its work is dropped before it can take another step, and with it the calls that the transport is still sending. What is left of the page is then judged by a new
reading. A change of the rules waits 3 s before it is acknowledged. Objects, versions, markers and uploads all go this way.

A node may stop with an expiry chosen and not yet committed. The object is still there, and a change of its tags used to finish that expiry. If no rule expires the object any more, it now settles the key
instead, which is a swap like any other, and begins again. That takes format 7, and such a change five trips more. Every other seed of the random runs with expiries goes this way.

| Option | Why not |
|---|---|
| Look at the gossip map before each deletion | A node that thaws acts before it hears. And a deletion takes three to seven trips after that look |
| Drop the work as soon as the change is heard | It leaves half-made deletions behind with no fault at all |
| Have replicas check the rules | They would have to be told in every shard, and each kind of write would need a new call |

**The cost.** Putting or removing rules takes 3 s more. A pass that is deleting reads the bucket's register once a second. A node that needs over 1.5 s for that deletes
little or nothing, and gives its pass up after five leases without progress. At first it then waited for the bucket's hour of the next day, when the same backup might
fill its line again. It now tries again every 20 minutes. Round trips of 300 ms on a line that Cobble itself fills do not stall a pass. No format changed. A node of 0.2 takes no leases.

**What was left.** A deletion that was sent under the lease, and is held up on its way or has reached only one replica, may show later, as any write may whose gateway failed. That
is at most 16 keys for each pass that the removal interrupts. The clock of a suspended machine stands still, and so does its lease.
The first was known issue 5, and `nor_does_a_deletion_that_was_sent_in_time_and_is_held_up_on_its_way` showed it. No timer can close it. Left to try: a change of the rules seals the shards, as one of versioning
does, and replicas refuse a deletion that names an older step. The change would also have to settle every deletion that only one replica has, which may be the one that is away.

## The second fix, in format 8: notices

`objects/src/upkeep/notice.rs` has replaced the lease. To bury a deletion that only an absent replica has, the other two must store its key again. So the change of rules has to know the keys.

1. A pass writes a **notice**: one entry with the next 64 keys that may be due. It reads the rules after that.
2. Each deletion takes its last look between its prepare and its accept, as members' requests do. It reads the notice, and goes on only if that has not been recalled.
3. A change of rules lists the bucket's notices after it has been agreed. It marks each as **recalled**, stores each key again by a swap, or each upload by an edit, and deletes the notice. Then it answers.

If the pass read the old rules, its notice was there before the change lists them. A deletion that passed its look had its ballot before the recall, so the burial's is higher: it finds the deletion made, or outbids it for good.
Anybody may recall a notice at any time, which is how housekeeping clears those of dead passes. A pass whose deletion has failed buries it before it deletes the notice.

| Option | Why not |
|---|---|
| Seal the shards, so that replicas refuse deletions of an older step | That stops those on their way, but not one that an absent replica has accepted. Repair would bring it, and a merge cannot depend on the seal, since the same deletion may have been read before |
| Seal, and find the keys by the swaps' promises, which lie on a quorum | A replica that holds the deletion shows no pending promise, so the change would have to compare all promises of the last two hours between replicas. That is 700,000 after a long pass. Edits and uploads have other promises |
| A notice for each deletion, and the register in place of the recall | Simpler, but the change would list past one tombstone for each deletion of the last two hours |
| Look at the rules in the register, and not at the notice | Rules that are removed and put again look the same, while the notice is gone |

**The cost,** counted from the code. Each deletion takes a trip more, and each 64 take two writes and a lookup. A change of rules takes one listing in place of 3 s, and about seven trips and 64 swaps more for each pass that it interrupts.
It needs a quorum of the notices' partition and of those keys' shards, so it works with any one site away. No pass stalls on slow links any more, so its retry after 20 minutes has gone.
A recall may finish a deletion that a quorum had accepted. That happens before the answer.

**While a cluster is in format 7,** nodes of 0.3 take leases and cannot store notices. A change then still waits 3 s, a deletion's last look reads the register, and what was left of the first fix is left.

**Tests.** `proofs/src/removed_rules.rs` is the model, with four broken orders of its steps. The scenarios in `removed_rules.rs` remove or change a rule in mid-pass, for each kind of deletion: with the node frozen at eight points, with deletions
held up on their way, and with deletions on an absent replica. `cobble-sim run --interruptions` does so amid faults. `proofs/src/edits/sparing.rs` models the
burial of an expiry, also with a lost disk. It also held beside a second edit or expiry, which takes 17 million states and so was run only once.
On real nodes: `test_a_lifecycle_rule_deletes_nothing_more_once_it_is_removed`.
