# A step that was under way escaped a new default

**How it showed.** A tester froze a gateway amid overwrites and deletions, and turned on "Protect my backups". Of 99 versions that were read as current afterwards, 8 were removed.

**Cause.** A step looks at its shard's seal in its prepare. Once it has its promises, nothing stopped its accept, however late. Reading the code showed two cousins, in which even the prepare was blind:

- While a bucket moves, keys are still swapped in the old shards, whose seal told only of the move.
- A step that stalled through the change and a later move went on in the new shards, which have no seal.

| Option | Why not |
|---|---|
| Judge a removal by the bucket's setting and the date of the version's successor | A late deletion by id has removed the version before anything could judge it |
| Replicas refuse an accept that names an older step | A new form of the busiest swap call. An accept that an absent replica has taken still surfaces when that returns |
| Fence all three replicas, as first versioning does | The switch would not work with a site away |
| Store every key again | 100,000 swaps for 100,000 files |
| **Store again only the keys with an open ballot** | Chosen |

**Fix.** Every swap leaves a promise on a quorum's disks before it sends its accept. So the change asks a sealed quorum for its promises (`RecentBallots`), and stores a key again unless all of them hold one entry at or above
its promise. That is how a [removed rule](bug-05-removed-rule.md) buries its deletions, and the two share that code. A stale step has then taken effect before the change was answered, or reads its head again.
The same call seals a move's old shards, and a swap that follows its bucket to new shards begins again if the lock has changed.

**The model** (`open_ballots.rs`) catches each of its six rules taken out. Among them: a promise that one replica has answered is still open, and one replica's watermark does not close it.
Its first run failed by its own fault. It let a read return a late entry, which no replica votes for. The second found a real hole. I had taken the burial's ballot to be the higher, since it comes later.
But a step's may run ahead of the clock. The burial then succeeded on the two replicas that had not promised it, and the step got its second promise afterwards, from the unsealed one. So the burial bids above the promise that it was shown.

**Cost,** counted from the code. Members' writes pay nothing. Setting a default takes one more trip for each 1,000 keys of a shard that were written since its tombstones were last purged, at about 30 bytes and the name for each.
That is the last hours, or the whole of a site's absence. Each key with an open ballot takes one swap, which may first wait 2 s for a silent gateway's turn. If a replica that is far behind answers, every key that it lacks counts as open.

**What is left.** The promise begins with the answer. After a 503 the default may be in force with nothing buried, and sending the request again finishes that.

**Tests.** The scenarios that begin with `so_does_one` in `versions/locks.rs`. The random runs with `--locks` set defaults amid faults.
