# Where rivals meet

## The problem

Rivals for one key were kept apart in seven ways, most of which set a ballot ahead of the clock and had the others sleep until then. Each such promise made the plain writes under way
[late](conditional-writes.md), and each late write then bid with a lead of its own. One change of tags could so slow a busy key for as long as its load lasted (known issue 56).
Changes of one register through 120 nodes starved (61), and so did changes of a versioned key (64).

## The options

| Option | Why not, or why |
|---|---|
| A loser hands its change, as data, to one replica, which puts all into one ballot | It was the plan. But a plain write learns that it is late only after its two trips, and then needs at least two more, so 2.5 is out of reach. Every condition and every change of an account would have to become data, with an id. The last look would need a trip back |
| That replica only hands out turns | About five trips for each commit, a stand-in for when it is silent, and nothing for plain writes |
| Plain writes run ahead of the clock while a key is swapped | One that is given up would undo a later one |
| **Each replica orders what arrives** | Chosen. It needs no new step of Paxos, nothing on disk, and no node that could fail |

Only the last was built; the others' trips are counted on paper. [The swap's page](../../docs/internals/protocols/swap.md#rivals) has its rules. They only delay, refuse or repeat messages, which the models of swaps and registers allow already.
`testing/proofs/src/turns.rs` is about progress: of two proposers, the older has its promises within three ballots.

Registers need more, since 120 turns do not fit into 20 s. A proposer that has had to wait passes its value through the other nodes of its site, a call on the LAN each. So changes stay closures, and keep their own last looks.

## The figures

`count_the_trips` in `testing/sim/tests/scenarios/crowded_keys.rs`: 12 sites, one key, 60 simulated seconds, one seed. Each cell has every site up, and then one replica's site away. Jitter makes one trip count as about 1.07. They were counted before uploads had permits, and before the last of the wrong guesses below was mended.

| | Before, 200 ms | After | Before, 40 to 300 ms | After |
|---|---|---|---|---|
| 12 writers alone: p99, trips | 2.20, 2.21 | the same | 2.28, 2.29 | the same |
| Beside 3 conditional writers and 3 taggers | 63.6, 27.3 | 2.25, 2.36 | 92.4, 31.1 | 2.43, 2.47 |
| Changes of tags made there | 12, 17 | 86, 75 | 11, 13 | 84, 77 |
| GET p99 there | 6.9, 7.9 | 2.17, 2.18 | 5.5, 3.2 | 2.24, 2.18 |
| LIST p99 there | 6.4, 7.7 | 3.23, 3.25 | 8.8, 3.2 | 4.07, 3.24 |
| 12 conditional writers: commits | 17, 17 | 74, 74 | 43, 53 | 113, **102** |
| GET p99 there | 13.9, 24.6 | 2.15, 2.13 | 10.7, 8.0 | 1.67, 1.71 |
| One conditional writer: commits | 90, 89 | the same | 123, 123 | the same |
| 12 taggers: commits | 133, 137 | 237, 224 | 204, 178 | 306, 281 |
| 12 writers of versions: commits | 60, 61, and 3 failed | 82, 81 | 85, 73 | 109, 97 |

We wanted twice the commits, and 102 is 1.92 times. Each commit needs a read of the one before, a prepare and an accept, so the lone writer's row is about the limit. What is lost is a stale request at the head of the queue, which takes a trip to leave.

## Wrong guesses

- **That a write above a promise may wait for as long as that promise does.** A near writer then waits for far ones, and p99 was 2.65 and 3.04 at unequal distances. With no wait it was 2.28, but only 40 and 31 changes of tags got through.
  A replica sees a write's two calls one trip apart, and so knows how much time it has. It now slows a write by a fifth of a trip at most, until four turns have come to nothing.
- **That whoever is not first should be told at once.** A swap right after a refused one met that one's place, and took three trips.
- **That the second should then always wait.** Its ballot grew stale, and 12 taggers fell from 232 commits to 168. Only a request's first prepare waits so.
- **That a change of versions may draw its ticket after its gateway's queue.** A second client on one node waited for two rounds, 94 trips in place of 54.
- **That the older request also wins within three ballots.** The model, which was first run after the code, showed otherwise: an accept ends its turn at one replica, and a rival can get two promises before it reaches the next.
- **That a late write should still look before it bids again.** Its ballot was then a trip old, so other writes outbid it for seconds while it held the turn.

## The lineage

The plan was to put a swap's lineage into its entry. But a tombstone has no content, every call that carries an entry would change, and 500 bytes would stay for good that matter for 30 s.
A replica now refuses a gateway's copy of a recent swap whose lineage it lacks. The reader then settles the key, which brings both. That takes it about six trips, where the swap is on only one replica in reach.
Repair can still bring the two rows apart, so a proposer still asks the third replica, and that much of known issue 57 stays.

## Two more waits

A read that met a provisional object sighted it and read again, and could meet the next upload's. It now returns the first once that upload has ended with its receipt.
A change of tags read the object only to judge rights and quota. Where the bucket's rights suffice and the tags fit whatever they replace, it begins with its prepare, and takes two trips in place of three.

## What is left of known issue 56

Completions of uploads in parts do not keep their place: each renews its permit with a lead of up to 1.9 s, and so makes plain writes late. Of 12 clients that kept completing one key, up to 3 of 57 uploads failed, and GET p99 was 10 to 11 trips.
Beside three such clients, the p99 of plain writes was 7 to 17 trips. With completions in four trips those figures are no better: 3 to 7 of 60 to 77 fail, and plain writes take 10 to 19 trips.

**Letting a completion keep its place made it worse.** It then holds the key's turn while it renews its permit, which others could have done meanwhile. Of the 12 clients' uploads, at equal and unequal distances, with
every site up and one away:

| | Made | Failed |
|---|---|---|
| As it is | 53, 52; 74, 73 | 7, 7; 3, 3 |
| Keeping its place | 28, 26; 41, 46 | 12, 15; 5, 2 |

One key takes a completion about every six trips, so twelve clients at 200 ms wait 14 s on average, of the 20 that a request has. Only a completion that may count as overwritten, and needs no turn, would end that.

## What it costs

- A swap that ends without an accept sends three packets more. No sync is added.
- A write in two trips notes itself in a map at each replica that it asks, and every stored copy looks there. That is not measured.
- Among plain writes a prepare waits about half a trip. A gateway that dies in its turn, or whose last packet is lost, holds up other swaps for 2 s.
- The first swap of a busy key can still make a few writes late, as can an upload that asked over 4 s before it ended. The slowest of 1,574 writes took 14 trips.
- Versions are still made one at a time, in about four trips each. So some 16 clients at 300 ms reach the 20 s after which a request gives up.
- Until an upgrade from 0.3 has ended, registers keep their turns by leads, without the jump. An operator's change gets the greatest lead instead.
- `table` has grown: the queue and the riders are more code than the leads were.

## On real processes

The first change of tags on a real node overflowed a thread's stack, in a build at optimisation level 1: its function had a frame of 1.2 MB. The simulator has no S3 front, and so never showed it.
An `async fn` that takes a future holds it twice, and [such wrappers nest](cpu.md#a-sixth-round-the-size-of-a-request). The swap is now boxed first, and extra threads get the 8 MiB that the first one has.

**Deletions of the `null` version still starved,** for up to 54 s beside three writers, although their scenario passed. A key's last version goes in two steps. Each drew a new ticket, so a writer always came between them,
and made a new last version. Both steps now share one ticket and one deadline, and a deletion that has been overtaken once takes up its place again straight after its first step.
The slowest of three runs took 8, 8 and 13 s, in place of 53, 53 and 54 (`test_null_deletions.py`). We did not try the two halves apart.

`read_does_not_chase_completions` has no test that is known to fail without it. The random runs and the outside checker still have their excuses for waits among swaps.
Turns by leads lost their shifted clock, which format 7 still needs where ballots are far ahead: six sites starved each other. It is back, for a ballot over 2 s ahead, and without 0.3's test for a rival.
So until the upgrade has ended, even a lone change of such a register waits 1.5 s.
