# Four crates, one proposer, one quorum loop

**The problem.** Replication was one object, `Cluster`, with 196 methods in 53 files, 51 of them in one cycle. No part could be
built or tested alone. Paxos was written three times, and the loop that gathers a quorum four times, so a lesson that one had learnt
never reached the others. Only one of the four knew that the node itself may have been paused.

## The split

`peers`, `table`, `blocks` and `cluster` have about 3,800, 9,900, 3,900 and 3,700 lines. Each has one object that holds those below it.

| Question | Chosen | Not chosen |
|---|---|---|
| How does a part reach the one below? | By a field: `self.peers.call(..)` | `Deref` from each object to the next. No line would have changed, and a reader would still not know whose method it is |
| What do the crates above see? | `Cluster`, with a one-line method for each thing that they use | The parts themselves, which would let `objects` reach a replica's rows. The `delegate` crate: it switches on features of `syn`, which rebuilds half the tree, to save 120 lines |
| The router | A value that is generic in the object that answers. `Cluster` includes the parts' routers | A trait object for each call. The simulator and the fuzzer need the names and decoders without a running node |
| What points upwards | Three traits: `Observer`, `Layouts`, `Node`. Registers return their ballot, and `cluster` gossips it | Channels, which would have changed the order of events |

**How we know that nothing changed.** The simulator replays a seed message for message. Six seeds' full traces were the same, byte for
byte, before and after, and all 347 scenarios passed untouched. For that the tasks had to be spawned in the old order. The move was
made by a script, and the compiler's errors said where to insert `.peers` or `.table`, in 390 places.

**What `table` still knows of objects.** It stores bytes, but it heeds an entry's `Kind`: which kinds are collected, which belong to
a bucket, which count against a full disk. Its tallies read two numbers at the start of a head, and a partition's state keeps the names
of lost block references for `blocks`.

**Folders.** `tests/test_structure.py` follows paths, re-exports, and methods that a folder adds to the crate's object. It found ten folders
in cycles, in five crates. Most hung on a constant or a small function that lay too high. None is left.
The test does not follow fields, or look at cycles among single files.

## Types

A `Stamp` was also a watermark (with a writer of all ones) and a ballot. Now `Watermark` is only a time, which compares with stamps, and `Ballot`
serves all three uses of Paxos. A replica still stores a ballot as an entry's stamp, so that repair carries it, but converts at that one place.

A `Date` is a type of its own, and an object's head has its own modification time. It is stored only where it differs from the stamp's, as after a
[move](moving-shards.md).

An entry names its upload by an `UploadId`, which `Stamp::upload` gives and every reference holds. Its 40 bits lie in the stamp, where they also break ties. We
had meant to store a second copy in the head, so that an edit could bring a new body without its blocks being freed. But an edit cannot create a key, so conditional
writes need fresh stamps anyway, and a fresh stamp names its own upload. With one copy no entry can name two uploads, and `blocks` need not read heads.

## One proposer

`peers/src/paxos.rs` draws the ballots, backs off and gives up. A `Decision` says how to prepare, accept and commit. Three limits (30 s, ten ballots, ten
ballots), two back-offs and two kinds of ballot became one of each. The layout's ballots were counted from 1, and now come from the clock like the others.

**The first version starved distant sites,** as the registers' own had. An outside check had six nodes change one bucket's rules, and 2 of 304
requests got no answer in 30 s. Every newcomer's ballot is above all earlier ones, so a site whose two trips take 600 ms is always overtaken by one whose trips
take 100 ms. The first guess was that losers backed off too far. A throwaway model (three acceptors, round trips of 40 to 300 ms, an hour) said otherwise:

| Six proposers, 1 s between changes | Changes | 99% within | Longest | Over 25 s | Twenty proposers, 3 s: changes | Over 25 s |
|---|---|---|---|---|---|---|
| Back off up to 16 ballots' time | 8,870 | 18.8 s | 201 s | 50 | 8,462 | 427 |
| Up to 4 | 8,873 | 13.3 s | 37 s | 11 | 5,334 | 340 |
| Less after each loss | 8,555 | 9.5 s | 30 s | 3 | 2,873 | 192 |
| Ballots ahead of the clock, by a ballot's time for each loss | 6,897 | 6.0 s | 11 s | 0 | 5,210 | 3 |
| **Ahead by an eighth of the proposer's age** | 9,198 | 6.0 s | 9 s | 0 | 7,911 | 0 |

No back-off cures it, and the short ones collapse in a crowd. So an old proposer now sets its ballot up to 2 s in the future, and whoever meets such a
ballot waits for that time. The price is the median in a crowd: 5.6 s among twenty, where the near sites used to win in 0.5 s. While wrong clocks have left a
register's ballot further ahead than that, there are no turns. A proposer gives up after 20 s, so that a client hears 503 before its own timeout.

## One loop

`peers/src/quorum.rs` has the calls that are out, the state of each, and the loop. A `Round` says whom to ask and when it has enough. Gone are
three ways to record a call's state, three sets of pending calls, and a second copy of the error that names unreachable sites.

**What was not merged** is the choice of whom to ask. A small call is late after a round trip, and asking a third replica costs 100 bytes. A block may rightly take
seconds, and a hedge costs a megabyte. The layout asks everybody. One policy with switches for all that would be harder to read than four. So the code did
not shrink: the change added 300 lines, with the tests and the detector below.

The loop now reads every answer that is waiting before it calls any other late. That was not planned, and it made the scenario of a paused gateway
pass even without its rule, since the simulator has delivered the answers by the time that the gateway wakes. A real node's timers may fire first. A second scenario stages that.

## One detector of the node's own pause

Each quorum round watched its own timer, and the heartbeat another, with limits of 1 s and 2 s. Now `peers/src/health/pause.rs` notices a tick that is a second
late, in whichever task wakes first, and every timeout is reckoned from the pause's end. Block transfers are excused too, which they were not.
`s3/src/overload.rs` still judges for itself whether one very late tick was a pause or an overload.

## Nothing got worse

Seeds 0 to 59 of the simulator's broad mix, which has faults in every run, before and after each change. Waits are in simulated milliseconds, of requests that succeeded.
Other changes lie between the two pairs. One changed message reshuffles a whole seed, so a few percent mean nothing, and failures come in clumps.

| | Requests | Failed | Messages for each | GET: median, 90%, 99% | PUT: median, 90%, 99% |
|---|---|---|---|---|---|
| Three proposers | 47,484 | 2,565 | 28.8 | 153, 376, 9,458 | 312, 1,098, 3,889 |
| One, before the turns | 48,961 | 1,667 | 28.3 | 152, 365, 9,375 | 314, 1,093, 3,790 |
| Four loops | 55,922 | 4,082 | 25.0 | 154, 313, 8,559 | 279, 1,191, 3,995 |
| One | 54,941 | 3,956 | 25.3 | 155, 312, 8,675 | 281, 1,170, 3,761 |

No seed broke a promise. CPU was not measured for these changes alone.
