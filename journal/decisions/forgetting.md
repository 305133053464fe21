# Forgetting tombstones, and what a joining replica may keep

## The problem

A store that never forgets a deletion grows without end, and one that forgets too early brings objects back. The usual
answer is a grace period (ten days in Cassandra, a day in Garage), which a site that is away for longer outlasts. Here
sites drop off most weeks, nobody is on call, and somebody will one day copy last month's folder back.

## Options

| Option | Why not |
|---|---|
| A grace period | Safety would rest on a setting and on clocks. |
| Drop a tombstone once all three replicas confirm that key | One exchange for each deletion, and a delayed write or an old disk still brings the key back, since nothing remembers the deletion afterwards. |
| **Marks: a fence, a floor, and absence as proof** | Chosen. Four stamps for each partition stand in for every tombstone ever purged. |

The price is a rule in every read, and a protocol with many ways to be subtly wrong. So it was modelled before it was
written: `testing/proofs/src/forgetting.rs`, on the rule functions that the product calls.

## What the model covers

Three replicas, one key, two writes that may arrive anywhere at any time, one delayed vote, one delayed pull, and one
disk that comes back empty or old. Four scripts (put then put or delete, the fence between or above them) have 0.98 to
1.67 million states each and take 4 to 8 s. Sixteen broken variants, one for each rule, must each be caught. It does not
cover two lost disks, more than one height of fence, or moves, which have a model of their own.

## What it found

**An old disk must keep nothing of its own.** The design had a joiner drop only what lies at or below a source's
*floor*. The model's counterexample has 13 steps. Some copy of A's folder holds version 1, which nobody acknowledged and
which A has since lost. B fences at 1 and pulls from A. The copy is put back, and A joins from B while B's floor is still
0, so it keeps it. B now finishes its pull from C and raises its floor to 1 with nothing for the key. Version 1 spreads
from A to C and is read there, while every quorum with B in it says that it is dead.

Dropping up to the source's *fence* is no cure, since the other source may rightly hold such a version. So a joiner now
first makes itself an exact copy of one source, by hash-tree comparison, and then merges the second. An old disk thereby
behaves exactly as an empty one, and is only cheaper. The variant `without::join_keeps_no_strays` keeps the case.
(The copy has since given way to [holes](damaged-rows.md), which reach the same end and discard nothing on one source's word.)

**A wrong guess.** It seemed that an empty disk could never need to drop anything. It can: the first source still holds
a version, the second has already purged its tombstone on the word of the joiner's lost floor, and the joiner is left
with a version that nobody will ever delete. Every read is still right, because the floors kill it, so the first form of
the model passed without the rule. It needed a third property: no replica holds what a purged tombstone deleted.

## Found by reading

A replica that a move adds starts with no fence. It would accept a frozen gateway's write below an old replica's floor,
and pass it on from there. So a newcomer takes the old replicas' fence, in one trip, before it votes.
