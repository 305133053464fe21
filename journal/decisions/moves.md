# Moving a partition, and agreeing that it moves

## A second change during a move: queue it, or redirect the move

The first design made a further change wait until the partition had moved, and let a move finish with two of three
new replicas "if the third is itself being replaced". That has a hole. Move {A, B, C} to {A, B, D}, let D die before it
joins, and go on to {A, B, E}. The old replicas are now {A, B, D}, and if D wakes up, {B, D} is an old quorum that has
never seen a write acknowledged by {A, C}. Mending it needs the staying replicas to join too, and a queue in the layout.

Redirecting needs neither. Every request during a move reaches a quorum of the old replicas, so they alone always have
the whole history, and the destination can change as often as anyone likes: `old` stays, `since` rises, and the
newcomers join again. Calling a move off is the same step. A newcomer that stays [keeps what it has](../bugs/bug-22-redirected-learner.md), and pulls only the difference.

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

## Waits during a move on home lines

An outside run on home lines, with objects of 20 to 30 kB and some keys that were often rewritten, saw the small GET p99 rise from 1.1 to 1.65 trips when an eighth more
nodes were added. Its small PUT p99 was 1.6 to 1.9 throughout. We did not have its load. `grow-homes`, our first guess, gave 1.00 to 1.07 and 1.06 to 1.18. `grow-lines`, in which an eighth of the
PUTs are of keys being rewritten, gives the same PUTs and part of the GETs' rise. The report now shows such keys apart. These are four runs with the reads of `265f416`, on machines of 8 cores, in trips:

| Small p99 | Before the move | In its first 30 s |
|---|---|---|
| PUT | 1.66 to 1.72 | 1.52 to 1.92 |
| Of keys being rewritten | 2.16 to 2.20 | 2.24 to 2.33 |
| Of all other keys | 1.09 to 1.12 | 1.08, 1.13, 1.22, 1.35 |
| GET | 1.07 to 1.10 | 1.11, 1.20, 1.24, 1.40 |
| Of keys being rewritten | 1.24 to 1.37 | 1.24 to 1.77 |
| Of all other keys | 1.04 to 1.08 | 1.09, 1.10, 1.12, 1.26 |

**Rewritten keys explain all of the PUTs' wait at rest.** They take [two trips](one-trip-writes.md), and are the p99 as soon as they are a few percent of the PUTs. The size of the other objects plays no part.

For the rest, a throwaway build logged each call of every request that took over 330 ms. A move adds four kinds of second trip:

| Cause | Lasts | |
|---|---|---|
| The nearest replica was a learner. It was asked for the body, had none, and the read began again | as long as it pulls | Gone: a learner is never asked first |
| A learner was in the nearest quorum, and the read wrote the entry back to it | the same | Gone: a read asks all replicas, and if only a learner disagrees it waits for the last that stays |
| A learner did not count yet, so another replica was asked afterwards | a trip or two | Gone for reads, which have asked that one already |
| The request crossed the news of an epoch, and was refused for its old placement | a trip for each epoch | Left. That refusal is what makes a move safe |

The last is most likely why PUTs of other keys rose in two of the four runs, together with the CPU that joining takes on a small machine. On 32 cores they
went from 1.09 to 1.10.

**With little data the change shows nothing,** because the learners have pulled everything in two seconds. The GET p99 was 1.12, 1.21 and 1.32 with it, beside 1.11, 1.20 and 1.40. With 100,000 objects it
was 1.12 beside 1.11. A full node pulls for minutes, so we held the pull back for 28 s, and ran `grow-lines --set load.shared_write_share=0.02 --set load.mean_bytes=10000` in turns:

| Small GETs while learners are empty | Asking the nearest | Asking all (`1a6fcea`) |
|---|---|---|
| p99, trips | 1.19, 1.11, 1.27 | 1.10, 1.19, 1.19 |
| p99 of the worst site, ms | 505, 543, 549 | 309, 387, 347 |
| p99.9, ms | 510, 546, 551 | 392, 481, 443 |
| p50, ms | 122, 122, 125 | 127, 131, 136 |

We kept it for the far sites. It costs a read in a moving partition one or two more small calls, and a near site some of its p50, since a write-back to a learner next door was quick.
Asking only the two replicas that stay would save those calls, but every read would wait for the farther of them.

**Draining.** In that outside run two removed nodes with little data had not drained after 70 s. Here two take 15 to 20 s under load, blocks included, in each of four runs, and one of them is behind a line of 20 Mbit/s. Reports now
give that time. So we did not reproduce it, and changed nothing for it. On a machine that is out of CPU, a move does take minutes.

Wrong guess: that a slow join alone would put the p99 at two trips. The first read of each key writes it to the learner, and most reads are of few keys.
