# Changing tags, and expiring an object

**The problem.** A PUT does not care what it replaces. A change of tags does: it keeps the body, and the ACL. So does an
expiry, whose rule may depend on the tags. These **edits** are read-modify-writes, among plain writes that must not pay
for them. The promise is still that each key is one linearizable register, and that what is deleted stays deleted.

Since format 7, tags and ACLs [change by swaps](../bugs/bug-85-failed-writes-that-surface.md). Expiries, and the entries of multipart uploads, are still edited.

## Two designs that were not enough

The first stamped an edit just above the version that it saw, or above the fence if that had passed. Two edits within a
round trip could both be acknowledged, and one be lost. The second ordered them by bids, as in Disk Paxos: bid, look
again, store, check the bid. That lost nothing. But it stored an edit where readers look *before* it knew that it had won.

We knew of one wrong answer, and had written that we saw no safe cure: an expiry that is outbid is seen, and then the
object is back. Working out what a cure must guarantee turned up a second that nobody had suspected. Both are stories in
`scenarios/expiries.rs`, and both were seen on that design, at `a9f6ee5`. `85b8416` replaced it.

- A PUT fails, on one replica. Fences pass it. An edit of the version before asks the other two, and is stamped above
  their fence, and so above the PUT. A reader meets the PUT and returns it. The edit lands, and **the old bytes are back**.

Random runs had made no edits. Once they did, that design failed 152 of 200 seeds, 139 of them on the judge's verdict.

## The options

| Option | Why not, or what it costs |
|---|---|
| An expiry outranks every edit of its version | Cures the known bug in a line. But a tag that saves an object could be acknowledged, and the object still go |
| Tags and ACL in entries of their own | A second lookup in every GET, leftovers to collect, and the same trouble with expiry |
| A compare-and-set register for each edited object | Registers are never purged |
| Paxos in the object's own entry | Readers and listings must then tell chosen from accepted, and run Paxos themselves |
| Paxos beside the entry, stamps above the fence as before | Leaves the second bug: a write can lie between a version and its edit |
| **Paxos beside the entry, and Gryff's stamps** | Live entries can now appear below a floor, which joins and repair must allow for |

Only the last was built; the others fell to counterexamples on paper. `model/src/edit.rs` has its rules.

| | Bids | Now |
|---|---|---|
| Trips to change tags, with the read | 6, and more to take references to the blocks | 4, at any size (a story counts them) |
| Trips to expire | 4 | 3 |
| Added to a PUT or a GET | nothing | nothing; a first trip's reply lost the fence's 8 bytes |
| Random bits in a stamp | 63 | 40. The other 24 count edits |

## Why Gryff's stamps did not clash with the marks after all

We had ruled them out at the very start, since an edit of an old object would be stamped below the fence. But what the
marks must know is every *write* below a floor. An edit that a replica takes only on top of its own write brings nothing
back. It also keeps its write's references, so the code that adopted a terabyte's blocks to change one tag is gone.

An expiry is different. A tombstone below the floors would be purged from one replica before the others had it. So it needs
a stamp above the fence, and then a write could lie between. The way out is the floor: a replica that has one, and holds
the version, proves that no write up to it exists anywhere. The tombstone goes just above it. For the seconds in each
hour in which the fence is ahead of the floor there is no such stamp, and the expiry leaves a [grave](#graves).

**Forgetting Paxos.** An acceptor must never forget, yet nothing may stay for ever. So bids and proposals are purged like
tombstones, and no replica heeds a ballot below its fence, not even to install. Once all floors have passed a ballot, its
edit is on every replica or will never be on any.

**Exactly once.** A rival may finish an edit whose gateway was outbid. Made again, it would show, go and show again. So a
version names the requests behind its last 32 edits. If the object was replaced as well, nobody can say, and the answer is 503.

## Graves

At first an expiry without a stamp was put off, and we wrote that nobody waits for one. That was wrong. One that had been
proposed just before a fence rose could be neither finished nor dropped, and every change of that object's tags got 503
until the floors caught up: with a site away, until it returned. We had called that a price. It broke the promise that
writes succeed with one zone away, and two of 240,000 random runs met it with every node well.

| Option | Why not, or what it costs |
|---|---|
| Let the change overrule the expiry | The replica that is away may have installed it. The tag would be acknowledged, and the object still go |
| Finish it above the fence, like a DELETE | Buries a PUT that the expiry never saw. The model shows it, without `expiry_above_a_resolved_watermark` |
| Keep the stamp in the proposal, and let it pass the fence | Floors have passed it, so one replica purges it before another has it. The model shows that too |
| Hold the floors back while an expiry is pending | Proposals are purged by those floors |
| A live edit that says "expired" | Every reader, listing, quota and bucket deletion would have to look inside, and somebody to come back for it |
| **A tombstone under an edit's stamp, which replicas bury** | Chosen. One more small table, so that a replica finds its graves, and one more write for each |

Readers take a grave for any tombstone. Repair takes it for an edit: it is compared below the cleared mark, and never purged.
The step that had to wait is still there, but each replica now takes it alone and with nobody behind it: once its floor has
reached its fence, it writes the tombstone just above. The object's blocks are released after that. Every expiry could go
this way, but when the floors are level the direct tombstone saves the second write. A change of tags that finishes
another's expiry always leaves a grave: we first let it try the direct way, and a fence that rose meanwhile cost it a ballot.

Writing a story for it showed one more 503. A change that had proposed, and was then overtaken by an expiry, found the
object gone and could not tell whether it had been made first. If a whole quorum shows the rival's proposal, now it can.
Otherwise, and when a plain DELETE or PUT overtakes it, it still cannot.

**A wrong guess.** The model first passed without the rule that a burial must lie above the fence. It had one fence and
began with no floor, so there was nowhere lower to bury. Some stories now begin with marks that have passed the object.

**The first graves could lose a change of tags.** Burial stamps the tombstone above the expiry's ballot, so it could outlive the
proposal. One replica alone held the grave and buried it, a reader fetched the tombstone and stalled, and that replica lost its
disk. The proposal was purged, a change of tags was acknowledged, and the reader's late write-back beat it. A review found
this within minutes, after thousands of seeds full of expiries had not. The model had missed it because its write-back never stored
anything. Now a replica buries nothing while it holds the key's proposal (`burial_waits_for_its_proposal`), and both the model
and a story fail without that.

## What we got wrong on the way

| Found by | The hole | The cure |
|---|---|---|
| Reading the join | A joiner drops what a source lacks below its floor. With one source an edit behind, it dropped the object altogether | It keeps an edit of any write that the source sent |
| Reading the join | The first rule let an edit past the fence unless absence proved it dead. A move's newcomer has no floor yet, and would take a purged object | Only a replica that holds the write lets its edit pass |
| A review | **A stamp no longer names one content.** An edit's only copy is lost, its proposal is purged, and the next edit gets its stamp. A stalled reader then returns the lost one, and caches it for ever | A reader returns an edit only while the vote of a replica that showed it still counts |
| The same review | An old disk with that lost edit looks equal in the hash tree, and keeps it | An edit's head is hashed into its item |
| The outside check | Attempts were counted, not timed. With 20 clients in 12 sites on one key, some had no answer in 30 s | A change gives up after 10 s. One object still takes only about one change in 2 s over such links |
| The model | We had made it a rule that bids and proposals below the fence are refused. The history is sound without it | It stays, for the marks' sake, but is not called a rule of edits |

The model (`proofs/src/edits/`) was written before the gateway, and at first had no lost disk, which is how it missed
the reviewer's hole. It now has three attempts, a stalled write, a fence, floors, purges and a lost disk, in ten stories
of up to 910,000 states, and catches each of eleven rules when it is taken out. It has no moves and no offers.

## What the random runs say

In a fifth of the seeds, clients change tags, expire, overwrite, delete, read and list two busy keys. Each edit appends
a value of its own to the tags, so an answer shows the object's whole history (`sim/src/edits.rs`). Edits of keys that
nobody else touches must succeed promptly with a site in trouble.

| `cobble-sim run --only-edits` at | Seeds | Wrong answers | Other failures |
|---|---|---|---|
| `85b8416` | 12,000 | 0 | 0 |
| `1eb177d` | 30,000 | 0 | 3. After clock jumps the marks ran ahead of the time, and outbid a lone edit ten times. They pass with the cure in `101b862` |
| `526a57d` | 21,000 | 0 | 0 |
| `23ae781` | 12,000 | 0 | 1 (75118558). A plain DELETE is refused during a move, while its offer is being withdrawn |

Taking each of eleven rules out, in the same 1,000 seeds at `85b8416`, shows how blunt random runs are. They caught three:
`edit_finishes_a_pending_one` in 971 seeds, `edit_looks_for_itself` in 828 and `join_keeps_edits` in 5. The other eight
need a gateway frozen through a purge, or a failed write below a fence, and only [stories or the model](../rules.md) catch
them. One of those seeds, 40003138, failed whichever of several rules was out: a slow LIST, since mended in the join.

## A crowd

Twenty changes of one object's tags through five gateways, 300 ms apart, outbid each other until their 10 seconds were up. In
5 of 50 seeds not one was made. A story had passed by the luck of its seed. Now the edits of a key take turns within each
gateway: 231 of the 1,000 are made instead of 63, and at least two in every seed.

## What is still not one step

A copy is a read and then a write, also onto itself. Aborting an upload does not stop a completion that is under way.
[docs/s3.md](../../docs/members/s3.md) says both.

Looking for more of the kind, we found two in uploads. Parts are removed after their upload has ended, and a request
that had found the upload just before could see some of them gone. ListParts then showed a part of the list as the whole,
and a repeated completion got `InvalidPart` for an object that was complete. Both now look for the upload again.
