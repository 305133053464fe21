# Listing a bucket of 256 shards

**The problem.** Every shard sent every folder with a whole head, three times its share of a flat page, and a round of calls for each 131,072 deleted names.
At `af9fc2a` a page of 1,000 folders among a million keys took 42 MB and 6.9 s, and a flat page 276 to 515 kB.

## Hashes or ranges

[`ranges.py`](ranges.py) counts what a million keys on 256 partitions would cost, in equal ranges that are each hashed over 256, 16 or 1 of them. It runs no protocol.
The writes are the busiest bucket's 2,400 a second at the peak, all of new keys. A node's share of the whole peak is 200.

| Names | Hashed over | Shards in a flat page | Shards in a page of folders | Seeks for that | PUTs a second at the busiest shard |
|---|---|---|---|---|---|
| dated | 256 | 251 | 256 | 248,037 | 12 |
| dated | 16 | 16 | 240 | 16,208 | 154 |
| dated | 1 | 1 | 231 | 1,229 | 2,400 |
| hashed | 256 | 252 | 256 | 157,808 | 13 |
| hashed | 16 | 16 | 64 | 16,035 | 12 |
| hashed | 1 | 1 | 63 | 1,062 | 13 |
| nested | 256 | 253 | 256 | 248,447 | 11 |
| nested | 16 | 16 | 240 | 16,208 | 159 |
| nested | 1 | 1 | 231 | 1,229 | 2,400 |

Plain ranges put twelve nodes' writes on one. We had expected them to list folders from one or two shards, but a thousand top folders span most of a bucket.
**Ranges over 16 partitions are the best design on paper.** They were not built: every seal, hold and stage of a move would have to be for one range, and be modelled again.
So the hashes stay, and were repaired. That meets the bars for bytes. It cannot remove the seeks, since every shard must show that it has nothing between the folders.

## The repair

[The protocol](../../docs/internals/protocols/listing.md) has the steps, and [the benchmarks](../runs/benchmark-history.md#large-buckets) the figures. The three changes act on different listings, so each gain is its own.

| Change | Acts on | What it costs |
|---|---|---|
| The second replica sends hashes | flat pages | A trip more for a shard in which the nearer replica lacks a row that is over 2 s old. A gateway far from the bucket's home still gets one replica's rows |
| Scouts, and the folders sent once to each node. The store also leaps from folder to folder within one scan | pages of folders | The compressed names for each node that is asked. That was five nodes here, and may be forty among 120 |
| Runs of deleted names lie inside the page, and grow sixteenfold | listings after deletions | Replicas still read every deleted row, so the time grows with their number |

| Option | Why not |
|---|---|
| One digest for the whole page | Any write in flight would cost a trip, and replicas whose pages end at different names could not be compared |
| Digests of the folders, with nothing sent ahead | At 1,000 keys a folder, each shard lacks 2% of them, so no two have the same set |
| A Bloom filter of the folders | A false positive hides a folder |
| An index of live names, or of folders | A row more for every write. The delimiter is the client's to choose |

**What is left.** A page of folders costs more as the folders fill, until each has a key in every shard. That is at some 1,000 keys a folder, and takes 256,000 seeks on each of two replicas.

**Strangers at first paid too little.** Runs of deleted names between live ones are now skipped too, and each sends its last name, but only 8 bytes a name were charged. A page of 500 keys among 3,000 long markers
thus cost 48 kB for some 440 kB sent, by count. `test_trespass.py` caught it. A run's last name is now charged whole, and so is half of what a name that is only read has beyond 255 bytes.
That price is not measured. We first charged a quarter of each name, which is more than `dead_runs.rs` allows for names of 200 bytes, and then the whole excess, which is more than `short_pages.rs` allows.
