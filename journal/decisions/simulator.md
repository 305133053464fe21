# The simulator, and what it found

**The problem.** The bugs that lose data need three or four things to happen within a few milliseconds. Real processes
meet such an order once in hours and never again, so a fix cannot be shown to work. Models reach every order, but of a
model. We wanted the code that ships, in orders of our choosing, repeatable.

## Choices

| Option | Why not, or why |
|---|---|
| A protocol without I/O, stepped by hand | The surest determinism, but every quorum round becomes a state machine instead of a function |
| turmoil or madsim | They fake sockets and files. Our seam is higher (a call, a batch), and a story needs to say "hold that Store" |
| tokio on one thread, paused time, a seeded scheduler, fakes of `host` | Chosen: ordinary async code runs unchanged |

Only the last was built. Its price is `--cfg tokio_unstable`, and a rule that no `HashMap` order decides anything. One
seed in 25 is run twice and must send the same bytes at the same times. We expected to hunt leaks of real randomness
through caches and `select!`; none has shown.

**Taking a rule out.** A cargo feature for each planted bug means a build for each, and patches rot. Instead each rule is
wrapped in `probe::rule("name")`, which is the constant `true` in the shipped binary and a thread-local switch in tests.
`needs_rule` runs a story with and without, so a story that loses its teeth fails. The cost is that the wrong behaviour
is written in the source, beside the right one. A build with the feature `plant` has one switch for a whole process.

**Two kinds of seed.** With faults everywhere any request may fail, so a store that refused everything would pass. Half
the seeds therefore strike one site at a time, and require every request elsewhere to succeed within four seconds. That
half found most of the bugs below, which we did not expect: we had built the rig to catch wrong answers.

## What it found

Each is kept as a story in `testing/sim/tests/scenarios`, which fails without its fix.

| What happened | Found by | Cause, and wrong guesses | Fix |
|---|---|---|---|
| A request never ended | a story about something else ran for 30 simulated days | Two replicas failed it in turn. One was always being asked again, so the round never became hopeless | No retry once patience is over |
| A change of tags was acknowledged and dropped | review | Its first trip met a failed write's stamp on one replica, and took the object for replaced | A read settles that stamp first |
| An acknowledged PUT lost to the expiry of the version before it | review | The PUT stalled until a fence passed it. The expiry must stamp above the fence, and replicas that hold a greater stamp vote yes | A stalled write reads the key, and fails if an edit won |
| A LIST waited over 4 s with one site cut | 1 seed in 3,000 | When a cut ends, all that it held up arrives at once and looks like a pace of seconds. The link went again, and the gateway waited that out. We first blamed the ranking, and our first story passed without the fix | An answer is late after a second, whatever the pace |
| A GET stalled during a move | 1 in 1,800, with empty disks and moves together | A node left a partition, lost its disk, and came back through replicas that had never met it. The third remembered a higher incarnation, so its votes were void. We first suspected a newcomer that had not taken its fence | Incarnations start again with each placement |
| One empty disk froze the layout for good | 1 in 1,800 | An elector appointed while slow to answer had no vote until a quorum gave it one, and the empty disk needed the same | Nodes publish their life, so they can be appointed while away |
| A read waited over 4 s for a dead replica | 1 in about 1,000 | A newcomer had fenced off its write-back and only needed to be told who held the entry, but the round first waited for the third | A refusal at the fence ends the round |
| A site with two empty disks never rejoined | 1 in 450 | The two met each other first, and each stopped asking once it knew one other member | Ask until every remembered peer's record has come |
| A deleted bucket came back and took PUTs | 2 in 100,000 | Its creation had lost the answers to a round that succeeded. By its next round the bucket had been deleted, and another of that name too, so it wrote the same id again | A creation replaces only the record that it first found |

One alarm was the rig's own. About 20 seeds in 100,000 waited for ever for a rotten block to be mended: the one bit that
we flipped was, as far as we can tell, one that a zstd frame does not use. Rot now garbles a block's end.

**Closed since.** That first cure left a gap: if the PUT was let through by two replicas whose fences lagged the third's,
and the edit was between its own two trips, the edit still won. We thought that only a floor could close it. But the PUT
has yet to pass the fence of one replica that the edit asked, so an edit now stamps just above the *lowest* of those
fences, and a replica refuses a writer below its fence whatever it holds. No clock is involved any more. That still left two
wrong answers, which [edits.md](edits.md) tells, with the design that replaced this one.

## The load was too gentle at first

Planted bugs measure the rig. With the first load, taking out the write-back or the first trip's stamp failed none of
40 seeds: writes go to all three replicas at once and repair is quick, so replicas hardly ever differed when somebody
looked. We added reads in volleys on the last key used, loss or delay of one kind of call, held-up repair, and all clocks
jumping at once. The same two bugs then failed 1 and 6 of 80 seeds. So stories remain the sharp tool for a known trap, and
random runs are for the traps that nobody thought of.

## 100,000 fresh seeds

`cobble-sim run --first 200000 --seeds 100000` at 220425a, split over 20 machines of 8 cores: about 2,700 simulated
hours, 88 million requests and 1.5 million faults. No answer was wrong and no acknowledged object was unreadable. But
45 seeds failed, and their causes were open at that commit:

| Seeds | What happened | What we know |
|---|---|---|
| 21 | A request failed although only one site was in trouble | In the 100,000 seeds before, all such failures were writes. We suspect one-trip writes whose withdrawal stays undecided |
| 18 | A request took over 4 s, likewise | Before, mostly copies and PUTs with blocks. A copy waits over 3 s for a silent replica before it places a block again |
| 5 | A replica lacks a referenced block for ever (221093, 227137) | Each time the block was acknowledged in another partition, so it looks like the reference of an abandoned attempt whose one copy was lost |
| 1 | A partition refuses requests for good (291089) | After a blackout an old disk went unnoticed through 18 calm seconds, until its next start. By then a second site had lost a disk. Since mended: witnesses that were away are asked until they answer |

## 200,000 more

Three sweeps in between, of 28,000 to 72,000 seeds, led to the fixes told in [one-trip-writes.md](one-trip-writes.md), and
found one more wrong answer, told in [seals.md](seals.md). Then, at `f079ad7`, `cobble-sim run --first 10000000 --seeds
100000`: 2,691 simulated hours, 88.7 million requests and 1.48 million faults. **No answer was wrong. 23 seeds
failed.**

| Seeds | What happened | What we know |
|---|---|---|
| 15, such as 10005131 | A PUT after healing is refused as stalled | In the traces that we read, of this failure at earlier commits, clock jumps had left two replicas' fences in the future. The third takes an offer, which can then be neither acknowledged nor withdrawn. That gateway then makes no more offers in the partition. Letting the write past the fences would let an edit beat it, so we prefer the 503 |
| 2 (10016320, 10077442) | A PUT fails with one site in trouble | Not traced. Earlier ones were withdrawals in which two replicas could not say, after a join or during a change of layout |
| 3 (10031266, 10036312, 10096354) | A PUT takes over 4 s, likewise | Not traced |
| 3 (10062877, 10068007, 10099703) | A referenced block is on no replica | With that one check left out these seeds pass, and every object is read whole. So the reference is a leftover, with a deadline that wrong clocks have put in the future |

One seed of an earlier sweep showed a replica that stays behind for as long as the load lasts, with clocks that are all far
apart and a collection delay of a second. Nobody pulls from a replica that is behind, so what it alone holds waits too.

After the last fix, at `71465c1`, `cobble-sim run --first 20000000 --seeds 100000`: 2,695 simulated hours, 89.3 million
requests and 1.49 million faults. **No answer was wrong. 25 seeds failed.** 18 are PUTs refused as stalled (20007013),
one is a DELETE that fails (20026966), three are LISTs that take over 4 s (20002486), and two are leftover references
(20048115), with every object whole. One is new and the worst: in 20040593, after a series of empty disks and layout
changes, no further layout can be agreed and one node never finishes recovering.

## Tracing those

Any change of timing redraws the seeds, so each was traced with the build that failed it, with log lines added and nothing
else. Another 60,000 seeds of that build (from 21110000) gave 12 more failures, all of the same kinds. Each row has a story
that fails without its rule.

| What happened | Seeds | Cause, and wrong guesses | Fix, and its rule |
|---|---|---|---|
| No further layout could be agreed | 20040593 | An empty disk that was also full told its peers a position with no start in it. Much later it compared entries with one of them, was shown that position, and took itself for old. That cost an intact elector its vote just when a second one had really lost its disk. We had suspected the appointing of electors | A position with nothing synced proves nothing: `nothing_synced_proves_nothing` |
| A restarted node knew one member of three | the story for the row above | What it had heard while its disk was full stayed in memory, and no peer sent it again | It is saved when the disk takes it: `gossip_is_saved_later` |
| A PUT was refused as stalled | 20007013 | Two fences in the future: [wrong-clocks.md](wrong-clocks.md) | `closed_watermark_waits_for_all_announcements` |
| A reference was never released | 20048115, 21166725 | A deadline in the future, or a floor held in the past: the same page | `deadline_from_agreed_clock`, `far_deadlines_are_checked`, `watermarks_go_on_ahead_of_the_clock` |
| A write failed, or waited for a dead replica | 20026966, 21146770; at `f079ad7` 10016320, 10031266, 10036312, 10096354 | A whole move fitted between an offer and its withdrawal. The newcomer cannot say what the replica before it vouched for | A move ends no sooner than four seconds after its joins: `move_outlasts_fast_writes` |
| A PUT failed with every node well | 21153830, and by its traces 10077442 | Two replicas had joined while one stamp of the partition was in the future. Each took a rival's write to a new key for something that the join might have brought | A row says when its key was absent: `absent_key_has_no_past` |
| A LIST waited for a dead replica | 20002486 | A newcomer finished joining between a read and its write-back, and refused a tombstone that it had purged. We first blamed a round that did not notice a new layout, and built a cure for that before the trace showed that the placement had never changed | Its absence counts as a copy of that tombstone: `absence_stands_for_its_tombstone`, since replaced by `vain_fetch_ends_the_wait` |
| A PUT failed although two replicas had held its offer | 23286748, at `210c989` | Each holder counted only if the writer knew of a second one, and it did not count the other's answer as that | `two_holders_are_a_quorum` |
| Nobody pulled from a replica for as long as the load lasted | a story; the seed was not kept | A replica compared the source's snapshot with what it held a round trip later. In a busy partition that made the source look behind, so it was left to pull first, and floors stood still. We had blamed wrong clocks, and the story needs none | It compares with what it held before: `later_writes_are_no_lead` |
| A GET of a block took over 4 s | 24324916, just before `abbdf29` | After several moves three of its holders were in the site that had just died, and each was given its second | `next_holder_in_another_site` |
| A change of tags lost ten ballots with no rival | 24281329, the same | Our own cure for marks in the future: they now keep rising, and each new bid was only just above where they had been | `ballot_runs_ahead_of_the_watermarks` |
| A PUT was refused as stalled, again | 25284921, just before `526a57d`; 26246013 and 26310149, at it | All three fences were in the future. Two refusals were a quorum while the third was late, so the offer had to be spread, in case that one had taken it | The late answer is waited for: `closed_out_fast_write_awaits_every_refusal` |
| A PUT failed in a move, with every node well | 26288920, at `526a57d`; 28261498, 28301860 and 28307998, at `025b995` | Offers had just been allowed during moves. This one spread from the newcomer to two old replicas, whose answers came in different rounds. With one of them down it could not have been decided at all | `first_holder_is_remembered`, and no offer in a move while an old replica is suspect: `offer_in_a_move_needs_all_three`, since replaced by `copy_of_a_fast_write_is_pending` |
| A DELETE waited for a dead replica | 28243210, at `025b995` | One replica had taken the offer and another had held it, which is a quorum. But the first one's vote went with a change of placement, and its answer to the withdrawal only said "never vouched" | It now says that it took the offer: `taker_is_a_holder` |
| A LIST took over 4 s | 40003138, at `85b8416` | A node had left a partition before it refilled. Taken back much later, it still counted as forgetful, so it did not vote as a newcomer should. The model had this right, and the code did not. It looked like a join stuck on a dead source, which was only why it lasted | `forgetting_ends_with_its_placement` |

One more, 24250728, was a GET that kept meeting new offers on a busy key, by its trace. That was before a read could end on
the writer's word, and we have no story of our own for it.

## Where that leaves us

Each sweep was of fresh seeds and of the code of its moment, while edits, one-trip writes in moves and much else arrived.
None gave a wrong answer. Yet a review found one meanwhile, a deleted object that came back after a move (`1ac4c34`), so
seeds alone prove little about rare orders.

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| `a9f6ee5`, before any fix | 21110000 | 60,000 | 12 |
| Most of `210c989` | 22110000 | 60,000 | 0 |
| `210c989` | 23220000, in ranges | 120,000 | 1 |
| Four builds from just before `abbdf29` to `025b995` | 24220000 and on, in ranges | 72,000 each | 3, 1, 3, 4 |
| `073c2ef` | 30000000 | 120,000 | 2 |
| `d06850a` | 31000000 | 120,000 | 2 |
| **`4a68707`**: 4,198 simulated hours, 99 million requests, 1.6 million faults | 90000000 | 100,800 | **1** |

**These five have been mended since**, each with a story that fails on the code before. Each was one refused or slow request.

| Seeds | What happens | What we know |
|---|---|---|
| 30072759 at `073c2ef`; 31082569 at `d06850a`. **Mended** by [graves](edits.md#graves) | A change of tags gets a 503 after ten seconds, with every node well | In the first, a half-made expiry of that object stood in its way, which waits until the floors reach the fences. With a collection delay of seconds, a replica whose enquiry is slow misses a round, and then they seldom do. So it did in the second, by a later trace. With a delay of an hour an enquiry has seven minutes |
| 30066778 at `073c2ef` | A PUT fails during a move | A newcomer took the offer, one old replica got it from there, a rival overwrote it, and another old replica was cut off at that moment. Now [its copy is pending too](one-trip-writes.md#a-withdrawal-that-needed-all-three) |
| 90021658 at `4a68707` | A DELETE takes over 4 s during a move | Of the same kind, by its trace: one old replica had held its offer and one had not, while the third's syncs were stalled |
| 31055956 at `d06850a` | A LIST takes over 4 s as a move begins | We guessed that a newcomer waited for a dead holder. In fact [the holder had purged the tombstone](moves.md#a-write-back-that-waited-for-a-dead-replica), and the gateway waited for a dead replica |

### Dwelling on moves

One failure in 50,000 seeds cannot show that a fix works. `cobble-sim run --moves` draws from another mix, and leaves the
ordinary seeds as they were, message for message. The layout always changes, each fault waits for a move, and up to 24
clients come in a rush around its first moment.

| Code | Seeds | Failed |
|---|---|---|
| Before the fixes, with a first mix that had a steady crowd and unaimed faults | 400 | 1: [a reader that never caught up](one-trip-writes.md#a-reader-that-never-caught-up) |
| Before the fixes, when every second seed was a storm | 1,000 | 2 undecided withdrawals (1230, 1990) |
| With the fixes | 1,500 from 1000, and at `89d75c5` 1,500 from 100000 | 0 |
| `89d75c5`, ordinary seeds | 12,000 from 50000000 | 0 |
| `8d69470`, ordinary seeds | 3,600 from 52000000 | 0 |

We had expected far more. Such a seed costs four times the processor time of an ordinary one, so for the same time it
finds these about twenty times as often, by very small counts. It did not find the purged tombstone, whose story tries 120 moments.

### Dwelling on expiries

With `--expiries` every seed has edits, and 24 more objects. Each has an expiry that is dropped at a random moment, and
later one change of tags, which is owed a prompt answer. None of the failures below was a wrong answer.

| Code | Seeds | Failed |
|---|---|---|
| Before [graves](edits.md#graves) | 200 | 23, all changes behind an expiry |
| `f6fcefb` | 2,200 | 3. Two LISTs waited for a holder that had just gone (mended in `89d75c5`). One change finished the expiry twice, since a fence rose, and then paused for rivals that it did not have |
| `d503be5` | 4,130 | 1 (50000938). A replica with a full disk refused each write-back of an old edit before the healthy one could answer, and the GET started again and again |
| `a6a16bb` | 4,000 from 51000000 | 0 |

### The sweeps after that

| Code | First seed | Seeds | Failed |
|---|---|---|---|
| `fc04796`, before it was rebased | 110000000 | 1,500 | 6 that never converged: [repair starved on a lossy line](full-line.md#then-fewer-transfers) |
| `2fa8908` | 120000000, in ranges | 32,000 | 1 (121001638): a slow GET beside a full disk. It looks like 50000938 above, which we did not confirm |
| About `83e1407` | 130000000 and 140000000 | 11,500 | 1 (140001370): a slow PUT in a move. One newcomer had refused its block for a moment, and was not asked again while a slow one might still do: `retry_beside_a_slow_replica` |
| `ee001fe` | 150000000 and on, in ranges | 101,000, and 2,000 `--moves` and 3,000 `--expiries` | 0 |
| `a619e0d` | 360000000 and on, in ranges | 100,000 | 1 (3120000613): a PUT refused as stalled. Its gateway's time was behind the fences, but the replicas' was not, so it did not wait for the third refusal: `closed_watermark_is_judged_by_the_fast_write` |
| `9c4d071` | 460000000 and on, in ranges | 100,000 | 0 |
| `50c6f1e` | 593000000 and on, in ranges | 100,000 | 0 |
| `e097973`, broken off for the next change | 7000000000 | 25,000 | 0 |
| `4e0d171` | 7100000000 | 100,000, and 600 `--moves` and 1,500 `--expiries` | 0 |
| **`3ddf0ea`**: 4,166 simulated hours, 98 million requests, 1.6 million faults | 7500000000 | 100,000, and 600 `--moves` and 1,500 `--expiries` | **0** |

None gave a wrong answer. The faults share their dice with the network, so any change to the product draws a seed anew. That an old
seed now passes proves nothing; a story does. Clean sweeps also leave room for a failure in every 100,000 seeds or so, as `a619e0d` shows.

## Running a seed to its end

A seed used to stop at its first slow or refused request, before the judge had seen its record. Conditional writes and moving buckets made that a few seeds in a hundred, so nearly any
change could fail the tests for a cause that was known. Now such a request is noted, the run goes on, and it fails at the end. The judge gives its verdict even after a panic, and that comes first.

Some failures are only reported (`testing/sim/src/explore/known.rs`). `cobble-sim run` prints and counts them, and fails them with `--strict`. A request is excused by the branches that its own task took,
which `trail.rs` notes, and a cause that it met after the first 4 s is no cause. A slow one must end within 12 s. Delete each when its cause is mended.

| | Known failure | Excused only if |
|---|---|---|
| A | `PlainWriteIsRefusedAmongSwaps` | A PUT or DELETE of the key that others swap was late, could not tell its fate from the lineage, and got `Contended` within 4 s |
| B | `PlainWriteWaitsAmongSwaps` | Such a write was late and lost a ballot. Then it succeeded, or ended as in A |
| C | `ChangeWaitsForAFreeze` | A creation or a change of tags with no rival met a frozen set, and then succeeded |

In B and C, a request whose own site is struck while it waits is owed no answer any more.

Scenarios of open bugs are marked with `known_issue`, which accepts only the failure with the given message. Each of them, and its control, ended as expected on 100 other seeds.

These fresh seeds, from 7000000 and 7100000, ran once the [filter of promises](../bugs/bug-28-filter-of-promises.md) was back. **None gave a wrong answer, or any other failure.** The table counts seeds. The longest wait was 6.3 s.

| Mix | Seeds without `--swaps`, of which none met A to D | Seeds with it | A | B | C | D |
|---|---|---|---|---|---|---|
| The broad one | 60 | 200 | 3 | 2 | | |
| `--damage` | 60 | 60 | 1 | | | |
| `--expiries` | 40 | 40 | 1 | | | |
| `--moves` | 16 | 16 | 2 | | | |
| `--versions` | 40 | 40 | | | | |
| `--shards` | 60 | 200 | 2 | 1 | 5 | |
| `--versions --shards` | 30 | 200 | 6 | | 8 | 2 |

**Two failures of another kind** have since been [traced](random-streams.md#random-runs). They showed one commit earlier, without the filter, in 150 fresh seeds and 14 old ones. The judge found nothing wrong in either.

| Seed | What happens | What we know |
|---|---|---|
| `--versions --shards --swaps` 5000064 | A LIST takes 4.4 s with one site in trouble | A creation that took 11.1 s (C) had hidden it. Its bucket was moving, and its gateway kept reading and preparing swaps meanwhile. So it looks like a wait for a late key to be settled, which we did not confirm |
| `--shards --swaps` 6000059 | After wrong clocks and rotten blocks, a replica lacks a referenced block for good | It passes without `late_entry_frees_nothing`. So it looked like D, for a failed upload whose only copy had rotted. [It was not](../bugs/bug-overlapping-moves.md) |

## Planted bugs

[planted-bugs.md](../runs/planted-bugs.md) says which of ten the stories, the models and random runs catch, and which they miss.

## Left out

RocksDB, the packed block files, the transport, HTTP and real threads: the lab covers those.
Disks lost in two sites at once, and a disk that went back by less than any reachable peer remembers, which the
design does not promise to survive.
