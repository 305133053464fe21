# Attempts to break permits, sign-ins and priorities

These features were tried from outside, on three to five real processes of one busy machine. No acknowledged write was lost except by an accepted loss, and no read gave wrong bytes.

## What broke

| | How it showed | Now |
|---|---|---|
| 120 | Two nodes lost `meta/`, and the third's came from a backup. After `accept-loss`, 20 of 60 deleted objects answered HEAD and failed GET. `545cc48` had 24, and called the data safe | Open: `test_revived_objects.py` |
| 121 | Nine sessions of one account signed out at once. In two runs, three and six got 403, although each was ended | Mended: nine of nine succeed |
| 122 | One member's batches of deletions, on nodes short of CPU, had another member refused | Mended: `test_floods_of_batches.py` |
| | An unused sign-in link outlasted the rotation of its account, and no list showed it | A rotation ends it |

**120** is what remains of [bug 69](../bugs/bug-69-blocks-of-no-object.md). Where references are lost, a freed block looks like one [whose disk comes late](../bugs/bug-100-late-disks.md), and keeping the object is the safe mistake.
Deleting it again ends the alarm. Our first two stagings only kept the third node away. They showed nothing, since few blocks are freed while a replica is away. No run made a node delete a revived version by itself.

**122.** Three nodes shared one core for 20 s. One member had 870 clients that put and 27 that deleted 1,000 keys at a time. The core had other work too, so the figures are rough.

| | Runs | PUTs served | Batches served | The quiet member's refusals |
|---|---|---|---|---|
| Before [priorities](../decisions/one-queue.md) | 4 | 2,952 to 5,420 | 47 to 63 | 0 of 83 |
| With them, at first | 3 | 517 to 2,907 | 5 to 14 | 11 of 71 |
| With the fix | 2 | 3,096 and 4,309 | 51 and 66 | 0 of 37 |

The second row's program was less optimised, as was that of two runs in the first. Without the batches, priorities did no harm.

## What held

| Feature | What was tried |
|---|---|
| [Completions by swaps](../../docs/internals/protocols/uploads.md) | Two to four clients raced completions, aborts, PUTs, deletions and conditions on each of over 2,500 keys, and then repeated the completions. Every history was linearizable, and no upload made two versions. The runs had kills, freezes, cuts, moves, full disks, wrong clocks and changes of versioning. Four were upgrades from 0.3, through the switch. Five of the eleven runs used a draft of the completion in four trips |
| A second loss while marks were open | On the same two nodes, and on the other two, with three disks late. All 111 survivors could be read. Deleting them freed nine tenths of the space, and the blocks of later objects were freed as usual |
| `If-Modified-Since` in the future | It is passed over by GET, HEAD and copies. An object's own date got 304 in 500 of 500 tries just after its PUT |
| [Fresh starts](../decisions/fresh-start.md) | 180 buckets, with a site away, each with three of fifteen kinds of request racing its versioning. 127 got it at the first try, and the others later, unless deleted. Two of 35 listings got 503, and no write of an object did |
| Ranges | 8,785 at the edges of chunks and blocks, compressed and encrypted, with kills, a move and an upgrade |
| [The cap on downloads](../decisions/capping-downloads.md) | Bad and huge values, a cap lifted amid a download, and 24 visitors at 1 Mbit/s |
| [Sign-ins and links](../decisions/signing-in.md) | Three joins at once, replayed answers, another origin, 23 kinds of request with a link's key, expiry, suspension, rotation, a cut and a blackout |

Blocks that a node holds when a loss is accepted keep their space for good, as the guide says: 430 MB stayed on each of three nodes after every object was deleted.
A shared link outlasts the key that made it, and the use of a sign-in link.

## The outside check

On `87a8167`, the scenarios `races`, `bucket_faults` and `storm` had no breach on new seeds.

`expiries` reported an object that vanished and came back, and we first believed it. But a change of its tags had been broken off by a kill just before, and that tag made it due.
The judge leaves out a failed change of tags that nobody has read, although a rule can act on it. With that change counted as made, the record has no breach. The judge still has this gap. A second seed had no breach.
