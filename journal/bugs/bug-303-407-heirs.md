# Bugs 303 and 407: `accept-loss` erased what the survivor held, and forgot its order

A model found both, on real nodes. It also gave two leads by reading, which are mended here as 521 and 522.

| | How it showed | The cause |
|---|---|---|
| 303 | Two sites were gone, and the third's folder had been moved. After the command, half of 220 objects got 404 for good | A replica that is joining counted as empty. So every node was allowed to join from nobody, and an empty one won the race |
| 407 | Two nodes restarted a second after "Accepted", and no partition had a quorum again | The order was only in memory |
| 521 | A learner that lost its place and later got another joined from one source | The order ended only when that join did |
| 522 | An absent node held the last copy of a write, and dropped it when it returned | Only the three owners were asked |

## The fix

Each lost partition gets one **heir** (`cluster/src/layout/heirs.rs`): the owner that still counts, or else the one with the highest resolved watermark.
Before anybody goes on, it **gathers** from every other holder, voting or not, each version that its watermark does not prove dead (`table/src/recovery/gathering.rs`).
A damaged owner also gathers whatever lies in its damaged ranges, as untrusted entries.
The heir counts as it is, and all others need a source. The command refuses while a holder that was not removed is off.

An old disk used to lose its resolved watermark as soon as it was found out. It now keeps that until its join pulls, since nothing else shows what it had purged.

The order is a row of its own (`table/src/replica/accepted.rs`). It ends with the join, with the node's place, and when the disk is found to be old or a copy.
It is written before the switch to format 9 too: release 0.4 never reads that row.

## What else was considered

| Option | What is wrong with it |
|---|---|
| Those that hold entries join first | With two, the staler brings purged objects back |
| A strict order, each from those before it | The first two are a quorum before the third has given what only it holds, and a move can end and erase that. Absent nodes give nothing |
| Let joining replicas serve pulls | A returning node could mirror an empty one |
| Let a returning node look for a mark of the loss | By then the watermarks have passed its entries, and a lost write looks like a purged one |

Two wrong guesses, both in tests. A scenario of a restored order passed without its rule, because with three sites the old disk was waiting for the layout and not for a source.
And `a_redirected_learner_has_the_last_copy…` began to pass without its own rule: gathering found the write on a former learner. It now switches gathering off to show its rule.

## What it costs

Every holder must run, or be removed. The command lasts until the heirs have gathered, which reads each holder's heads once, so it has no time limit any more. Small requests are untouched.

## Tests

The model `proofs/src/heirs.rs`, the scenarios of `accepted_losses.rs`, and `tests/faults/losses/test_accepted_losses.py`.
