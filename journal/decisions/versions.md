# Versions of objects

**The problem.** A member's backups were one mistake or one stolen key away from gone, in all three copies. S3's answer is
versioning. It must not slow a GET or a LIST, however many versions a key has, and must cost other buckets nothing.

## The design

The key's ordinary entry, its **head**, holds the current version or delete marker. So GET, LIST and conditional writes read
what they always read. Each older version is an entry of its own in the same shard, the key's **archive**, named by the key and
the version's inverted **number**, with its own claim on the blocks.

**Every change to a key's versions takes effect at one [swap](conditional-writes.md) of its head,** a **step**. The archive only follows. The head
carries a small `History` (`model/src/versions.rs`):

| Field | Meaning |
|---|---|
| `current` | the current version's number: the token's time when it was made, and a random part. It is also its version id |
| `null` | the number of the null version |
| `removed`, `amended` | **pending** changes: old versions that are deleted, or have new tags, whatever the archive still shows |
| `token` | the time under which, and the set of shards in which, anybody may write to the archive for this very head |
| `promotions` | how often an old version has become the current one |

1. **The head dictates every write to the archive.** For a given head, anybody may store tombstones for `removed`, the
   amended version, and a copy of the current version unless that is in `removed`. All send the same bytes under the same
   stamp, whose time rises with every step. So a late write loses to that of any later step, and once that one's tombstone is
   purged, the closed watermark refuses it. Nobody picks a stamp of their own, and no clock has to be right.
2. **A step first completes the pending changes of the head that it replaces.** If the token has grown old, or the bucket has moved, a
   **renewal** comes first: a step that changes only the token, and carries the pending changes on.
3. **A new version first copies the current one**, and then swaps the very head that it copied.
4. **Readers believe the head.** An archived entry counts only if its number is below `current` and not in `removed`. A
   reader that misses a version in the archive reads the head again, and starts over if `promotions` has changed. A listing always does that.

| Request | Steps |
|---|---|
| PUT, copy, completion, DELETE without an id | read the head; renew it if it is old; copy it; set the new version or marker |
| the same while suspended | the new head also has the null version in `removed`. If that is the current one, nothing is copied |
| DELETE of old versions | add up to 64 to `removed`; store the tombstones |
| DELETE of the current version | find the next in the archive, claim its blocks, and make it the head, with both numbers in `removed`; store the tombstones |
| DELETE of the last version | put its own number in `removed`; store that tombstone; set the head to a tombstone. So a key without a head has no archive |
| new tags or ACL | current version: a step with new content. Old version: a step that sets `amended`; store it; a step that clears it |
| a lifecycle rule | the same steps. The rule is judged again on the head that the step replaces, so a version that was restored meanwhile stays |

**Blocks.** Every entry that names blocks has a claim of its own, taken while the entry that it was made from still holds
its claim. The rule that frees blocks is unchanged.

**Delete markers** are live entries, so a bucket that holds one cannot be deleted, as in S3. A replica does not let a marker stand for
its common prefix, and a LIST treats it as a tombstone.

**Moves** copy the archive like any other entries. A token is good only in its set: otherwise a late copy could
land in the new set, while the tombstone that beats it stayed behind in the old. Amid a move that set is [the head's](../bugs/bug-851-961-one-replicas-versions.md#961-amid-a-move).

**A crash** leaves at worst an archived entry that readers ignore. The key's next step removes it, or else daily housekeeping. That leaves a
copy of the current version alone, since a PUT may be making it.

**[Object lock](object-lock.md)** is one more attribute that `amended` can change, and one more check where a removal already reads each version.
Changing a retention and deleting a version are ordered by the head.

## Turning it on

A plain write reads nothing and wins by its stamp, even if it reached one replica and failed. It would replace a head, and the key's history with it.

So the first change of versioning raises a **fence**. All three replicas of each shard take a seal under which they refuse plain writes of objects, and then
tell the latest stamp that they hold. Every version is stamped above that. A gateway that meets the seal fetches the bucket's record, and swaps. Each change
then seals a quorum with its step's number before it answers, and a write reads the head, and so the seal, before it decides. A head that has a history keeps it whatever the writer's record says.

A learner takes these seals before it votes, as it takes those of a move.

The price: the first change needs every replica of the bucket.

## The options

| Option | Why not |
|---|---|
| Every version an entry, and a GET reads a range of one | A GET would scan the tombstones of deleted versions, a LIST would pass over every version, and a condition has no one entry to test |
| Each archiver stamps its copy itself | One that stalled brings back a version that was deleted meanwhile, since nobody can know which stamp to beat |
| The swap's ballot as the token | It saves the renewal. But a higher ballot may copy a version and die, and a lower one's deletion of it may still be chosen. So the head needs its pending changes all the same |
| Archive every version when it is made | Twice the rows and references for the usual key, which has one version |
| Leave a promoted version's copy in the archive | It saves `promotions` and the listing's second look. But undoing a mass deletion would double the bucket's count and its small bodies |
| A fence on a quorum | A cut-off gateway can go on leaving fast writes on the third replica, with ever later stamps |
| The head under a name of its own | It needs no fence, but every GET and LIST would read two names. And that gateway's DELETE could still destroy an object from before versioning, after versioning was acknowledged |
| **A head that dictates, behind a fence on all three** | Chosen |

## Wrong guesses

- I took a quorum's seal to be enough for turning it on. An AI reviewer found the failed plain write on the third replica.
- Losers backed off, as edits do. A step takes four trips and the winner's next request begins at once, so four writers starved each other for over 20 s. Now a request
  that has lost sets its ballots in the future, by its age, as Paxos proposers here already do among themselves.
- A gateway that had not heard of versioning tested its condition on a delete marker as if that were an object.
- I took it that a learner counts only once it has joined. One random run in 600 lost a version: a gateway that had not heard of versioning was itself a learner, and took its own plain write.
  My first cure had the learner ask before each shard's first write, and a scenario that allows such a write one trip failed.
- The latest stamp in a partition included the fence's own seal, so the first versions were stamped in the year 75,000, and their blocks were never freed.
- A page that ended at the null version was resumed by the id `null`, and began the key again if that version had gone. One run in 3,000 found it.
  I kept `null` for objects from before versioning, and the outside checker found the same fault there.
- The model had no end: a PUT's renewal and the deletion of a last version can undo each other for ever. In the product, age settles that too.

## What we measured

| What | Result |
|---|---|
| The model | 411,204 states; all 14 broken variants are caught. It leaves out the fence, which scenarios test |
| `cobble-sim run --versions` | Seeds 0 to 2,999 pass at `c5dcc30`, and 3,000 to 3,599 at `4181541` |
| With `--shards` | 990 of 1,000 pass at `c5dcc30`, and 198 of the next 200 at `4181541`. In each of the twelve, a change of tags in the bucket without versions [waits over 4 s for a move](moving-shards.md). None gives a wrong answer |
| The lab's scenario `versions` | No wrong answer in 3,226. With two planted bugs, 228 and 21 |
| 100,000 PUTs of one key on real nodes, against a key with one version | Median GET 1.03 against 1.00 ms, LIST 5.6 against 5.9 ms. One run, on a busy machine |

The random runs have no lifecycle rules for versions and no damaged rows. `cobble inspect` does not show the archive. With `--shards`, seed 538 at `f5dc7b1` left a LIST of the bucket
without versions unanswered for 4 s; nobody has found out why.
