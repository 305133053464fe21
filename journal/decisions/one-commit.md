# One commit for every change of an entry

## The problem

A review of 0.5 by reading found that the write path was the code most dangerous to change.

- Four functions each treated a moved, late or fenced write in their own way: `write_entry`, `commit_entry`, `commit_one_block` and `swap_anywhere`.
- Whether a write might be sent again was decided by which variant of `Error` came back. A stray `?` compiled. One was there: a read of the new set, made while a write was in doubt, could return `Moved`, which the outer loop took for "not sent". No test or run has shown it.
- `blocks` had a second copy of the two-trip write, for which `table` made five of its steps public.
- `None` meant both "no block yet" and "delete".
- The last look found its requester in a task-local, so a plain write had to wrap that requester to add the bucket's record.

## What was built

`Table::write`, `store` and `swap` return `Done`, `NotSent` or `InDoubt`. They take the requester and the block references as arguments.
`Objects::commit` has the one loop over those outcomes. A change is a put, a deletion or a remake, its claims, and an optional test.

| | 0.5 | Now |
|---|---|---|
| Public methods of `Table` that send an entry | 12 | 6 |
| Methods of `Upload` that do | 4 | 2 |
| Ways to change an entry in `objects/src/entries/` | 8 | 2 |
| Nested loops of retries in a versioned PUT of blocks | 6 | 4: moved blocks, rivals' steps, `commit`, ballots |
| Named rules in `table` and `objects`, by this work | | one fewer |
| Lines in `table` and `objects`, by this work | | 220 more, of which 140 are code. `blocks`, `peers` and `cluster` lost 50 |

**The aim of fewer lines was missed.** The four functions were short because they used errors and tuples. Their types, with comments, take more lines than their bodies did.

## Options

| Option | Why not |
|---|---|
| `commit` also stores the one block of a small upload | Its caller needs the block's place to follow moved blocks, and to add a version. So the block is stored first, and an entry that has left with it comes back as `Start::Sent` |
| Fold the versions' loop into `commit` | That loop reads and archives, and then makes a new change. It is a retry of compare-and-set, and has nothing to do with doubt |
| Finish a write that met a move by a swap, as a late one is | Parts are never swapped. It would also change what is sent |
| Pass the requester down from `s3` | Every public method of `Objects` would take it. It is an argument from `commit` down, and still a task-local above, and for registers |

## What changed in behaviour

- A plain write that is turned away by a fence no longer waits out its stamp before it becomes a swap. It was not sent.
- A client that passes its probe while the bucket's record refuses the write costs one more trip. That removed the case in which the last look came before the block.
- A swap and a late write are confirmed against the record and the set in which they ended, and not those in which they began.

## Fresh starts

No node begins one any more. An empty bucket with a replica away is fenced by quorum, like any other, which waits for one term of the stamp clock: 7 s in three sites of one node, and 27 s in twelve of ten.
Nodes of 0.5 still begin them, so the code that follows one stays until format 9 goes. The simulator keeps a stand-in for such a node.

One scenario staged its failed deletion by a raw copy, stamped a minute ahead. A fresh start survives that, and a fence by quorum does not. No gateway can send such a stamp, since it must be [covered](stamp-clock.md) first. The fence's scenario now uses a real deletion.

## Four rules without a test

`oldest_proposer_goes_first`, `long_queue_refuses` and `hedge_for_a_silent_site_is_free` each have a unit test that switches the rule off.
`read_does_not_chase_completions` is gone, with its code: it answered from an earlier read, and no scenario needed it. A read now reads again for as long as it meets a new provisional object each time.

## For saving trips

- A step that keeps its turn is sent as `AcceptAndStay`. It is the place for an accept that carries the next prepare.
- `New::Remake` makes the content from what the prepare has found. With a hook that archives before the accept, the prepare can be the read.
- `References::cover` is awaited between prepare and accept, so a block can travel beside the prepare.
