# A small PUT in one trip

## The problem

A linearizable write takes two trips: one to learn the key's stamp, one to store under a greater stamp. A trip is 40 to
300 ms and everything else is under a millisecond, so the first trip is half of a PUT's wait. For a new photo it learns
nothing.

The obvious shortcut is to stamp from the clock, send the entry at once, and let each replica say whether that stamp was
its greatest. If two say so, it is above every finished write, whatever the clock said. The whole difficulty is the other
case, with the third replica down:

> A holds a greater stamp S. C took our stamp T. B does not answer.
>
> 1. S may have been acknowledged on A and B before we began, and our clock is behind. Then we **must** take a new stamp,
>    or an acknowledged write is lost.
> 2. B may have taken T, a reader may have returned it from B and C, and S may be a later delete that was read too. Then we
>    **must not**, or the object is seen, deleted, and back.

A and C look the same in both. So with readers that return what two replicas hold, in one trip, the writer can only guess
or fail.

## The options

| Option | Why not, or why |
|---|---|
| Guess: always restamp | Case 2. The model finds it (`abort_before_restamping`) |
| Guess: never restamp | Case 1 (`fast_write_yields_to_a_greater_stamp`) |
| Fail the write when in doubt | Safe, but two clients that race for one new key while a site is away would get errors, which breaks a promise |
| Bound the clocks, and wait out the bound | Old desktops have dead batteries and get suspended. The invariant forbids it |
| Decide each doubtful write by Paxos | Leaves a register behind for ever, and a read would not know when it must look |
| Replicas hide an offer until it is confirmed | Readers of a key wait out a timeout when its writer's site is cut |
| **Readers leave a trace** | Chosen |

## What we built

The rules are in `crates/model/src/offer.rs`. A replica that takes an offer marks it *pending*, in memory. The writer
confirms it just after answering its client. A reader returns an offered entry only if two replicas hold it and are past
pending; if they are not, it confirms the offer itself, in a second trip. That confirmation is the trace which case 2
lacked. A writer in doubt stores S on a quorum and asks whether either replica ever vouched for T. If none did, none ever
can, and restamping is safe. If one did, T was valid, and the write is done.

Three things keep the price down.

- **Only a quiet key takes offers** (none written in the last second; at first, 3 s). Otherwise a key written ten times a second would always
  be pending, and every read of it would take two trips. A refused offer returns what a first trip would have, so a busy
  key costs two trips as before.
- **The offer goes to two replicas**, and the third gets its copy afterwards. When both refuse, the entry is nowhere and
  nothing needs withdrawing. The count of calls stays at five.
- **Nothing more is synced.** Losing the pending marks is safe: the replica then answers "I may have vouched", and the
  writer asks the third. Only if two replicas cannot say does a write fail.

## How we know

`testing/proofs/src/offers.rs` checks 2.1 million states, and each of nine rules taken out gives a wrong history. It has two
writers and leaves out marks, joins and moves. [One move](#a-model-of-an-offer-across-a-move) has a model of its own, and
the simulator covers the rest, with offers on in every random run and the
quiet time drawn as low as 200 ms. One run with both rival offers and forgetful replicas passed 8 GB of memory unfinished,
so the model checks those two troubles apart.

## What failed on the way

- **A refusing replica must remember the past.** "I hold S" does not say that it never held T: repair may have brought T,
  and a reader returned it, before the offer itself arrived. So an entry's row lists the few offered stamps before it.
- **Withdrawing and restamping in one message** looked like a saved trip. But one replica can take the new stamp while the
  other two vouch for the old, and a later reader cannot tell which of them counts.
- **Reads that never ended** (55 of the first 1,500 seeds). After a write-back the reader asked again, and asked the same
  nearest replica, whose disk was full: it answered reads and refused the write-back every time. Now a write-back's answer
  says whether the replica vouches, and the next attempt avoids whoever did not take it.
- **Writes that failed after a single restart** (5 of 1,500 seeds). The writer gave up when one of two replicas had
  forgotten, without asking the third.
- Wrong guess: that the wait would be safe to trim by choosing stamps in the future and having replicas release them in
  order. It removes most conflicts, and none of the doubt.
- **Writes that failed where clocks had been wrong** (21 of 100,000 seeds). Stamps left in the future made two replicas
  answer "I cannot say" for every present-day offer. Now a replica takes no offer that it could not later speak of, and a
  gateway that hears of future stamps makes no offers in that partition until their time has come. That left 3 in 28,000.
  We blamed the length of the list of past offers, and were wrong: one future stamp taken during a join had cast doubt on
  every key of the partition. Now the doubt is bounded for each key by what that key held since.
- **Writes that failed when a move overtook them** (about 1 seed in 25,000). A small move ended in under a second, and took
  the one replica away that could speak of the offer. Carrying each key's past through a join would not have been enough,
  since the leaver goes on vouching after the newcomer's pull. A move now ends no sooner than four seconds after its joins. A write that is held up
  for longer than that, while a third replica is down, can still fail.

## What it gained

`cobble-lab run peak --nodes 24 --scale 0.2`: the small PUT's p99 fell from 2.05 trips to 1.02 with a site cut, and the
GET's stayed at 1.01. [benchmark-history.md](../runs/benchmark-history.md) has the alternated runs against the baseline, on both
loads. In `photos` the small PUT's p99 with a site cut was 409, 343 and 368 ms against 607, 568 and 608.

## What it costs

- A read that comes between an offer and its confirmation, about one trip long, waits for that confirmation or takes
  further trips, [whichever ends first](slowest-requests.md). A LIST whose page holds such a key takes two trips.
- The third copy is written one trip later.
- A busy key's body is sent five times instead of three, unless the gateway already knows that the key is busy.
- A read is no longer wait-free in theory: it starts again if it meets a new offer, so a reader whose trips take over a
  second could lose to a key rewritten that often, if no word of an acknowledgement reaches it. It gives up with a 503 after ten attempts.
- Large objects keep two trips. Their first runs beside the blocks, so it costs nothing.

## A deleted object came back after a move

Found by reading, and then staged; no random run had met it. Two replicas take an offer, a reader returns it, and it is
deleted, while the writer hears nothing. A move begins, and the writer sends the offer again under the new placement. The
newcomer is still empty, so it accepts. If the move ends before the withdrawal arrives, the newcomer says that it never
vouched for the offer, which is true of itself and false of its seat, and the writer restamps.

We had guarded the seat's past at a join, but only for offers that the replica had not accepted itself. The four seconds
that a move waits after a join hid the rest. Refusing offers until the join would cure it, at two trips for every write
meanwhile. Instead the newcomer remembers that the offer came early, and answers that it cannot say.

## A model of an offer across a move

That bug lay exactly in what the first model leaves out, and the rules of withdrawal changed twice more after it. So
`testing/proofs/src/fast_writes_in_a_move` has one offer, one rival with a greater stamp, and readers, while D replaces C. It
calls the product's rules for traces, pasts, withdrawals and quorums, and copies the gateway's and the replica's steps
around them by hand. It checks 5.1 million states, in 16 s on four cores of a busy machine, and finds nothing wrong.

Without `early_fast_write_has_no_past` it finds the resurrection in nine steps. It also finds a lost write, which we had not
seen: the rival is complete on A and C, and B and the empty D take the offer. After the move B, which has restarted, says
that it held the offer, and D that it took it. They pass for a quorum, and the write is acknowledged under a stamp that
has lost. So `taker_is_a_holder` is safe only beside that rule. Six other rules each give a wrong history when taken out.

| Version | States | Outcome |
|---|---|---|
| The writer's every step, and readers that confirm | 218 million | Nothing found, in 390 s on eight cores |
| The same without busy keys, lost standings, lost withdrawals or other keys | 31.5 million | Nothing found |
| Two cases apart: the rival is complete before the write begins, or is not | 19.6 million | Nothing found |
| As kept: each case tracks only what can make it go wrong | 2.6 million | Nothing found |

Only the last was kept. These counts are for a key that was absent. The test also starts from a key that has an entry, which doubles them.

Left out, and so covered by the simulator alone:

- A second move, a move that another replaces, and two newcomers at once. So the model never has a replica that joins in
  another move after it took the offer.
- Marks, purges, edits and seals.
- A rival that is an offer too. The first model has that, without a move.
- The reader's own steps. Whatever a quorum has vouched for counts as read; the first model has the steps.

## A withdrawal that needed all three

Two seeds, 30066778 at `073c2ef` and 90021658 at `4a68707`, each failed a write during a move with one site in trouble. Both
traces end alike: of the two old replicas that answer, one has never held the offer, and the other has held it and does not
know how it came.

> A held the offer T. B holds a greater S, and never held T. C is silent.
>
> 1. A got T from C, a reader returned it from both, and S came later. The writer **must not** restamp.
> 2. A got T from the newcomer, and S was complete on B and C before the write began. The writer **must**.

It is the doubt that this page began with. Readers were made to leave a trace, but only at a replica that had been *offered*
the entry: one that got a copy vouched at once. Among three replicas that seemed harmless, since a copy and its source are a
quorum. A newcomer and one old replica are not.

| Option | Trips in a move | Why not, or why |
|---|---|---|
| No offer while an old replica is suspect (what we had) | one, and two with a site cut | Nobody is suspect in a fault's first moment, which is where both seeds struck |
| No offers in a moving partition | two | Misses the bar for waits during a move, and an offer can be under way when the move begins |
| Offer to the old replicas only | one if the two that stay are the nearest, else two | The newcomer is needed for the new quorum whenever one of those two is away |
| Never copy from a newcomer | one | Once the move has ended, a copy from the leaver raises the same doubt |
| Each copy carries its source's standing | one | Needs no clock, but a new field in write-backs, withdrawals and every page of repair |
| **The copy of a fresh offer is pending too** | one | Chosen. No message changes |

A replica that has joined treats the copy of an offer under thirty seconds old as if the offer itself had come late. Then it can
answer a withdrawal only with "never", "withdrawn" or "confirmed", and any two such answers decide. "Held" is left to a replica
that has restarted, and that is the one site in trouble. The clock chooses between two safe things. A copy that wrongly looks
old is what every copy used to be, and one that wrongly looks fresh costs its first reader a trip. Repair and the marks never
look at a standing, so a copy that stays pending is compared and purged like any other.

The model of a move has a third case for this: any two replicas decide (1.6 million states). Without the rule that fails in
four steps. Safety holds with the new step, also if one replica loses its disk and joins again (21 million states, with
`--run-ignored all`), and in the first model with copies fresh or old (8.2 million).

- **Wrong guess: that this takes a move.** A copy can overtake the offer, and the replica that took it can be cut off before it
  answers. `a_fast_write_whose_copy_overtook_it_is_aborted_without_the_replica_that_took_it` failed with three replicas at rest.
- **A story that proved nothing.** Our first staging stalled the third replica's syncs, as the seed had. It failed without the
  new rule, and yet passed on the old code, where the reader got to confirm the offer. Running each new story against the old
  commit caught that.
- **Five seconds were too few.** With the default settings, the same story failed when the copy came after 6, 10 or 15 s. An offer is
  now fresh for 30 s, and a round waits 20 s at most. The models allow either. By the code a GET pays nothing for it where the
  other replica has the writer's word, and a LIST may take a second trip. In `peak` the healed phase's GET p99
  [did not move](../runs/benchmark-history.md#a-thousand-nodes); we did not measure the LIST.
- **Wrong guess: that this was why stalled writes failed.** We paused a gateway in mid-write with a site away and no rival, and 9
  of 30 timings failed for every pause from 6 s up. The round woke before the answers were read, and its patience was over. Now
  a round that has overslept begins its patience anew, at most twice (`own_pause_is_no_silence`): none of 792 failed, with pauses of 3 to 60 s.
- **What remains.** A write whose gateway is paused for over 30 s, or whose replica's clock is that far from the cluster's, may
  still need the third replica if it also meets a rival. A third pause within one round may fail it too; no story shows that.

## A reader that never caught up

A key that is written ten times a second stays quiet enough for one offer after another, if the quiet time is as short as
random runs draw it. A far reader met ten in a row and gave up, though several were acknowledged meanwhile: it listened for
the writer's word of the first alone. Now it listens for each (`read_listens_for_every_fast_write`).


## An offer below the fences, and a site just cut off

The outside check set most clocks an hour back and cut a site, and the first PUT to a quiet bucket got a 503. Its offer lay
below the fences. Two replicas refused it and the third was silent, so it could be neither given up nor spread. A gateway
stopped offering once a refusal had shown it such marks, but for that partition only, and so one write too late.

Two refusals do not allow a new stamp: the silent replica may have taken the offer before it announced that fence, and only
elapsed time says otherwise. So the gateway now looks at its own marks first, which rise together with everybody's. For a node
that holds no partition, or whose marks stood still, see [wrong-clocks.md](wrong-clocks.md#the-first-write-after-a-setback).
