# An interrupted completion always gets its answer

**The problem** was known issue 3. A gateway dies amid a completion, and the key is then written again. A repetition must know whether the [attempt](../bugs/bug-03-uploads-once.md) was made: if so it may not bring the object back, and if not
it may not answer 200 for nothing. Only the key's lineage and tombstone told, and those last for an hour, for 32 swaps, or until the bucket moves. After that every repetition got 503.

**What has to be known is less than that.** An attempt whose object nobody has seen can always count as not made, since its request failed. So it is enough to record, for good, that an object has been *seen*.

## The fix

In a bucket without versioning, the attempt's swap stores a **provisional** object, whose head names the attempt.

- Whoever finds a provisional object writes a **sighting**, an entry outside the shards that is named by the attempt, and then reads the key again. Reads, listings and swaps each do so in one place.
- The completing gateway is the usual finder. Its second read is a swap that takes the mark off. Whoever finishes a dead gateway's upload does the same.
- Whoever finds the base gone, and no other evidence, reads the sighting after the key. Without one the attempt was not made. A reader who writes it later finds the object gone too.
- With one, it was made. That is entered in the upload by compare-and-set, since a rival may have looked before the sighting came.
- A key without any entry proves nothing, since one replica may still hold the purged base. It gets a tombstone first. We had let a sighting decide even then, and the model
  showed the flaw: a request's attempts share one name, so a late sighting of its first ended the upload while its second could still be made.

A sighting is deleted by daily housekeeping once its upload has ended. No step depends on a clock, on a move, or on an attempt's being listed whole.

| Option | Why not |
|---|---|
| Keep the lineage and tombstone while an attempt is listed, and copy them in a move | Replicas would have to know of attempts, which lie in another entry and may be half listed. And 32 swaps, or two plain writes 30 s apart, still push the evidence out |
| Have each replica note that it held the object | One replica's note does not tell a swap that was read from one that lost to a rival. With a site away, nothing does |
| Count the attempt as made unless proved otherwise | That was [a bug](../bugs/bug-completion-that-stored-nothing.md) |
| End the upload with 404 when in doubt | True, but the member has to send the whole file again |
| Have readers enter the answer in the upload by compare-and-set | No second kind of record, but a read takes eight trips then, and readers outbid each other |

The first fix had turned a mark down because "every conditional write, edit, expiry and listing would have to know of it". They all pass through three functions.

## What it costs

Counted from the code. A completion without versioning takes three trips more, 19 in place of 16: one write and one swap. A read or a conditional write that meets the object in those three trips takes two or three more, and a listing three or four.
If the gateway dies there, that lasts until the next repetition, or housekeeping within 20 minutes. Other reads compare one byte. A sighting is one row with the key's name, for up to a day. Buckets with versioning pay nothing.

A reader first looks whether a sighting is there. We had every reader write one, and a random run showed the price: on a key that several clients kept completing, a GET took 4.2 s. It met provisional
objects, and its fast write of a sighting lost to another's and had to be aborted. The look costs the first reader one trip more.

## What is left

- A read goes on until it finds an object that is not provisional, or that it has sighted. Completions that follow each other within three trips can keep it at that.
- Attempts that were listed in format 7 made no provisional objects. So the lineage, the settling before a move, and the doubt all stay until no such upload can exist. The older scenarios switch `completed_object_is_provisional` off to test them.
- A count of usage records no sighting. At first a listing that showed only the object's *folder* recorded none either: [that is mended](dates-while-stamps-lead.md#a-folder-came-back).

## Tests

`proofs/src/sightings.rs` is the model, with a reader and four broken variants. `scenarios/uploads/sightings.rs` cuts the gateway's power at every half trip, lets a member look in each of the three ways, and removes all history before the repetition.
`cobble-sim run --interruptions` drops completions at random amid faults, and the judge takes all completions of an upload for one write.
