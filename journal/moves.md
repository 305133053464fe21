# Moving a partition, and agreeing that it moves

## A second change during a move: queue it, or redirect the move

The first design made a further change wait until the partition had moved, and let a move finish with two of three
new replicas "if the third is itself being replaced". That has a hole. Move {A, B, C} to {A, B, D}, let D die before it
joins, and go on to {A, B, E}. The old replicas are now {A, B, D}, and if D wakes up, {B, D} is an old quorum that has
never seen a write acknowledged by {A, C}. Mending it needs the staying replicas to join too, and a queue in the layout.

Redirecting needs neither. Every request during a move reaches a quorum of the old replicas, so they alone always have
the whole history, and the destination can change as often as anyone likes: `old` stays, `since` rises, and the
newcomers join again. Calling a move off is the same step. The price is that a newcomer repeats a pull of minutes.

## What the model found

`testing/proofs/src/moves` checks one partition on five nodes, with marks, a lost disk, a put that arrives arbitrarily
late, and gateways that use any layout that ever was. The design had been reviewed by hand only, and lacked three rules.
Each is now a broken variant that the checker must catch.

1. **A newcomer that takes writes at once has no fence.** A frozen gateway's put enters there, below the floor of a
   staying replica. One quorum then reads it, and another proves it dead. A newcomer takes an old replica's fence first.
2. **A former replica that is taken back must start empty.** A failed put that only it held comes back below the
   others' floors. The counterexample is 32 steps long, and took 10.6 million states to find.
3. **An empty disk must not trust the first layout that it hears.** It joins from peers that are as stale as its
   layout, or takes itself for a newcomer that has forgotten nothing. It asks a majority of zones first.

With all rules in, no read is wrong in these:

| Move | Collection | A lost disk | States |
|---|---|---|---|
| one replica | yes | yes | 18 million |
| two replicas | yes | no | 9.9 million |
| two replicas | no | yes | 7.5 million |
| one replica, and back | yes | no | 12 million |

Those run with `--run-ignored all`, and smaller ones with every test run. Two changes together with a lost disk did not
finish in 98 seconds, and are covered by the simulator only.

## Who agrees on the next epoch

| | Needs | Trouble |
|---|---|---|
| A compare-and-set register in one partition | two of three nodes | two sites out of twelve could change the layout from the small side of a cut, and losing those two nodes would block the very command that accepts the loss |
| Every node votes | half of 1,000 nodes | one big site decides alone, and every change opens 1,000 connections |
| **Up to three electors in each zone; a majority of them in a majority of zones** | 14 of 36 nodes | a voter can lose its disk |

The first idea for a voter with a lost disk was to let it copy its vote from the others. That fails: it may have
promised a high ballot that nobody else has seen yet. So the right to vote belongs to one life of a disk. A node that has forgotten
has no vote, until the others agree on an epoch that names its new life (`testing/proofs/src/agreement.rs`).

Before the first layout there are no electors, and two groups of members may not have heard of each other. The one node that
both must know is the founder, so the first layout needs its vote besides a majority of zones. After that it is not special.

## Finishing a move: everybody reports, or one node asks

Each newcomer could propose an epoch for its own partitions. Adding 20 nodes would then make 20 proposers fight over every
epoch, each sending a whole layout (43 kB) to 36 electors. Instead the first elector that is up asks the nodes concerned
and proposes one difference, a few bytes for each partition. It keeps nothing, and safety never depends on there being only
one. Its pause grows with the age of the version, so a small move ends in seconds and a six-day one makes at most an epoch
every 20 seconds.

A move waits only for its newcomers, and not for the replicas that stay. Any new quorum holds either a newcomer, which
has joined, or two stayers, which are an old quorum. That is what lets a move finish with one zone away.

## Wrong guesses that the simulator showed

- **"A majority of zones says that it is down" was no second opinion.** What a node knows of another zone's nodes is what
  that zone reports, so a node that only its own LAN could not reach was replaced by unanimous hearsay. Witnesses now
  call the suspect themselves.
- **The fullest node is a poor measure of what is stored.** Steering fills partitions unevenly, and one full node made a
  harmless change look too tight. Room is judged by the mean.
- **A broken variant that passed.** With lost votes counted, a scenario should have made two layouts, and for 13 of 30
  seeds it did not. The reason was another bug: an empty disk kept asking the one cut-off contact for the member list,
  and never found its cluster at all.

## Does anything notice when the two-layout rule is gone?

| Taken out of `is_quorum` | Model | Its story | 300 random seeds | The lab's `reshape` | The lab's `relocate`, two runs of 47,000 requests |
|---|---|---|---|---|---|
| nothing | passes | passes | pass | passes | 0 and 0 wrong answers |
| the quorum of the old replicas | fails | fails | fail | 117 wrong answers | 115 and 187 |
| the quorum of the new replicas | fails | fails | fail | passes | 54 and 41 |

`reshape` misses the second, since on working links every write reaches all six replicas anyway. To lose one, it must miss
the newcomers between their pull and the end of the move. We had thought that this takes stopping single messages, which the
lab cannot do. But it can cut a pair of sites. In `relocate` the new replicas are in other sites, and each old site in turn
loses its links to them for two seconds. With the rule those writes wait. Without it they are acknowledged, and gone.

```
cargo build --release --ignore-rust-version -p cobble --features plant
COBBLE_WITHOUT=new_quorum cobble-lab run relocate
```

## A frozen gateway blamed everybody else

`grow-faults` at its full load once failed six requests after the site had healed. The report did not say through which
node, so the cause is inferred. A gateway that thaws finds calls that have been unanswered for 40 seconds, takes every
zone for away, and gives each new call only two round trips, just when it must reconnect and fetch a layout. A scenario
shows exactly that failure. A node now forgets all silences when its own timer comes two seconds late.

## A move that never finished

`cobble-lab run all-faults` ended, run after run, with a few partitions still moving after two minutes, and no wrong answer. We
suspected the blocks, and then the wiped nodes. But the stuck partitions were the busiest, and the newcomer's log was full
of "the snapshot is gone". A source keeps one snapshot for each puller's repair and many for its joins, and told a join by
the new incarnation that it announces. A newcomer announces none. So its joins, which run side by side, took each other's
snapshots away, and those that needed several pages started over in step. Now the puller says which it is (`71465c1`),
and the same scenario converged in 9 and 10 s in its next two runs.

## A write-back that waited for a dead replica

A newcomer has the fence before it has the entries. So while it joins, a read of any old key must have it fetch that key from
a holder, and with one of the staying replicas away nobody else can complete the new quorum. Seed 31055956 at `d06850a` had a
LIST wait there. We guessed that the holder had died. It had not: it had *purged* the tombstone between the read and the
fetch, as its marks had allowed just before the move. The newcomer got nothing and refused again, and the gateway, which
took only a first refusal as a reason to go another way, waited for the dead replica.

| Option | Why not, or why |
|---|---|
| The holder's absence counts as a copy | We had mended the mirror image that way, a newcomer that had purged. Each further reason for an empty fetch would need its own rule |
| **Any refusal by a fence starts the read again** | Chosen. It covers both, so the earlier rule is gone |

At first the refusal ended the wait at once. Then a near replica with a full disk, which can never fetch, ended every attempt
before the healthy third could answer. Our sweeps missed that, and others found it (seed 50000938 of `--expiries`). The third
now gets its usual time (`closed_watermark_lets_the_third_answer`).

The wrong guess was a real bug too, and needed no move. A fetch waited twenty seconds for a silent holder, inside a call that
the gateway could not hedge. Now the replica votes after two round trips and 400 ms, and the gateway's next attempt avoids
that holder. The fetch itself goes on, so on a slow link the next attempt finds the entry there.

With these fixes `reshape`, `relocate` and `operators` passed once each, and at `8d69470` so did `grow-faults`: 282,911
requests, no wrong answer, and no failure at a connected site.
