# A thief could freeze a key, and can move partitions away

**How it shows.** A reading of 6f2fd36 found it. A thief with a running node invites two more, and removes the honest ones from the layout. They erase their copies as soon as the move has finished. With a changed program he can
also freeze a key, by a stamp of the greatest value.

**The cause.** Every node is an operator, so such a move looks like any other. And no stamp is judged by a clock, so that wrong clocks lose no write.

**What was tried: keeping the copies that have moved away.** A prototype on fe79a7d never erased them: neither entries (`layout/leave.rs`) nor blocks (`Duty::erases`). It had no limit of days or of room, so it shows the best that keeping alone can do.
On real nodes with 68 objects, a thief moved all 16 partitions to three nodes of his. Then those were killed, and the honest sites accepted a trust list and ran `accept-loss`.

| Honest sites | Runs | Objects still on their disks | Afterwards |
|---|---|---|---|
| 2 | 2 | all | All could be read, with their blocks. Before `accept-loss` each got 503. In one run 20 had been deleted after the move, and those came back |
| 6 | 2 | all | 5 and 2 objects got 404. In the second run 2 more got 503. `doctor` said that the data was safe |

The marked test passed with it. It was not kept, for these reasons:

- **It does not bring the objects back beyond three sites.** The layout has forgotten who held a partition, so `take_back` gives it to any three nodes. If none of them has it, `accept-loss` goes on with an empty one. That cause is by reading.
- **Kept copies take room that nothing gives back.** A move is planned as if a node's leaving partitions made way for those that arrive. Erasing under pressure must come first, and a thief can make that pressure by uploading.
- **A removed node would never be `safe to stop`,** which waits for an empty disk. Without that wait, members' data leaves with the disk.

Keeping a copy only where two replicas left at once does not help: the thief then moves one at a time.

**A second try: also finding who has kept them.** A prototype for 0.5 never erased entries, and a trust list's first layout asked each trusted node which partitions it still held.
A thief moved all 16 partitions away from six honest sites, with 40 small objects. There was one run of each, on real nodes.

| The thief | After the trust list and `accept-loss` |
|---|---|
| only moves | All 40 can be read |
| first runs `bucket delete --yes` | All 40 get 404 |

So the first reason above can be overcome, and a move alone can be undone. The other two stand, blocks were not tried, and one more command of the thief's defeats it. It was not kept.
A whole fix would also have to keep what is deleted for some days, and find room for both.

## Why the move cannot be prevented

`layout remove` and `layout apply --yes` work at any node, with nothing but its folder. The thief has the folder. So whatever he sends, an honest operator could have sent from that node, byte for byte, and the others must obey or break the command.

| Option | Why not |
|---|---|
| An operator's key, kept on no node, signs each layout | The commands would need it, at every site. If it is optional it protects no cluster by default. Dead nodes are replaced with nobody there to sign |
| Demand the key only for changes that add nodes | The same, for the commonest change |
| Ask a second site to confirm | One volunteer could no longer act, and the thief invites the second site first |
| Erase a drained copy only after some days | Tried, above. It would also make a removed node wait for days until it is `safe to stop` |

And none of them would save an object. Every node holds every member's key, since it checks signatures by itself, and a signature of S3 needs the secret. So the thief can delete each object and version as its owner, which is quicker than a move.
That a node is not in hostile hands while it belongs is therefore an assumption, and the README lists it as one. An encrypted disk makes it true of a machine that is carried off.

## Forged stamps: the horizon

What a thief destroys cannot be helped, but the cluster should work again once he is out. A stamp, ballot, watermark or version of the greatest value prevented that, even the revocation of an access key.

| Option | Why not, or why |
|---|---|
| A fixed bound | He forges the bound itself |
| A bound by the calendar, or by the cluster's time | The later of two calendars wins, so one heartbeat moves the first. Sites that he invites move the second |
| A bound a few days ahead | Wrong clocks would then refuse honest writes |
| **A thousand years ahead of each machine's own clock** | Built (`model/src/horizon.rs`). No Linux clock is wrong by over 292 years, and the bound rises a million steps a second, where a change needs two |

It is enforced in two places: where a replica changes an entry or a watermark, and where the gossip map takes a peer's record. Ballots of registers and edits are stamps of entries. It costs a reading of the clock for each batch, and no byte.

A forgery just within the horizon is taken, and later changes pass it. A replica whose clock is behind refuses those for as long as it is behind, and what they replace keeps its room for good. A first version missed that a
forged plain record could sit under an account's name, where no change of the register would pass it. A register now passes whatever the map holds under its name.

Seals are exempt, since a deleted bucket's is the greatest value. A forged one amounts to deleting the bucket.

**Tests.** The scenarios of `forgeries.rs`, and `no_watermark_passes_the_horizon`. `test_a_thiefs_move_does_not_erase_the_honest_copies_at_once` asked for what is not promised, and has gone.

**Since 0.5 it is a [known issue](../../docs/known-issues.md) again,** because an assumption mends nothing. `test_a_thiefs_move_does_not_erase_the_honest_copies_at_once` is back, and is expected to fail.
