# Thumbnails in one trip

**The problem.** An object of 16 kB to 1 MB is a block and an entry. Its PUT took two trips, the first to a site drawn at
random: 285 ms in `homes`, against 110 for a small one. And a site on a thin line held no copy of three in ten of its own
members' blocks, since only 16 candidate partitions were drawn and it has few.

The invariant to keep: **no entry is visible anywhere before its blocks are synced in two sites.**

## The options

| | Trips | Why not |
|---|---|---|
| Put the bytes in the entry | 1 | [Every line pays 10% more](inline-size.md), and a catch-up carries them too |
| Send block and entry to all replicas at once, and hide the entry until both copies are known | 1 | Readers and repair spread any entry that they meet. Each would need a new state, and a way to end it when the gateway dies |
| Keep the block in the entry's own partition | 1 | A bucket's photos would fill its 16 partitions, and moving a shard would move them |
| Only put the block near | 2 | About 0.6 of the old wait. It is what happens when the next row cannot |
| **Sync the block on the LAN first, and send the entry along with the second copy** | 1, and two syncs on the LAN | Chosen |

## The protocol

G is the gateway. The block's partition has replicas A in G's site and B in a second site. The entry's partition has A′
and B′ in the same two sites.

1. G sends A the block and a reference, and gets its vote.
2. G stamps the entry as a fast write, with the upload's id and within the reference's deadline. It counts B′ as asked.
3. G sends B the block, the reference, A's vote and the fast write.
4. B syncs block and reference. Under the placement that G named, it puts A's vote and its own to the test that G would
   apply, incarnations included. Only if they are a quorum does it pass the fast write to B′, and wait up to 250 ms for that vote.
5. G gets both votes, and goes on with the fast write as with any other: it asks A′, and the third replica if need be.

**Why it is safe.** The entry leaves B on the same two votes, judged by the same function, on which it would have left G.
To the entry's replicas, B is a slow stretch of the network: it may deliver the fast write late or never, and its answer may be
lost, all of which [the model of fast writes](one-trip-writes.md) allows. So neither model changes. G sends the entry to nobody
else before it has a quorum for the block itself.

**The one new trap.** A gateway whose replicas fail used to move the block to another partition. Once the entry may be out, that
would leave it naming a partition with one copy, or give one PUT two versions. So the block then stays, and the third
replica is the only way on. If B refuses the call it has forwarded nothing, and G is free again. Such a PUT therefore fails
when two of the block's three replicas have just failed, as a small one does.

## Where blocks lie

A hash now names 64 candidates. They are ranked by their replicas' health and by having one in the gateway's site, as before;
then by room on their lines; then by how many are over 3 points fuller than the mean; and only then by nearness: a replica in the
bucket's home, one in the site of B′, and the rest in sites that hold the bucket's shards.

## Measured

In [`homes`](../runs/lines-measured.md#homes) the median PUT of such an object takes 0.45 to 0.6 of its old time, and the median GET 0.71 to 0.75.

That is one trip only up to about 125 kB, which starts at 20 Mbit/s where both lines are free. Photos did too at first. But in the transport's test four
of 450 kB at once held a small call up for 460 ms, so they start with a small window again, and 250 kB take about three round trips.
