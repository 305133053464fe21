# Bugs 1284 and 1285: a starved listing, and a body that looks like an unused log

## 1284: a listing of versions gave up

A promotion takes a version out of the archive. So a listing reads the heads, the archive and the heads again, and began anew if a promotion had come between, eight times at most.
Writers that promote more often than once in two of its trips starve it for ever. Quicker writes only made that likelier. A GET of a deleted version had the same loop, with no end at all.

| Option | Verdict |
|---|---|
| Try for 20 s | It fails later |
| Begin anew only if the later head is above the first | It helps one writer. With several, the head is nearly always above |
| Keep the promoted version's copy | Quotas and 0.5 count on its removal |
| **Let the second attempt list the promotions' tombstones, and fetch those versions** | Chosen. Their stamps already tell them from deletions. No call or record changes |

The first attempt is as before, since the second cannot skip runs of deleted names. The second look remains for a replaced `null` version, and for a tombstone that may have been purged or left behind by a move.
A GET now stops at a deletion's tombstone. One for an id that the archive has never had, or has purged, still waits for a pause in the promotions.

In the scenario three writers are 10 ms from the replicas, and the listing 200 ms. Without the change it gets 503.

## 1285: mostly no bug

The reading that found it looked at `frame.rs` alone. `log.rs` already gave a receipt to any frame with a sector of filler, so damage there was reported. No random run had such a body, though, and the line had no rule.
Seeds from 20,000,000,000 on now have them, and the third loses a commit in silence without that receipt.

One case was real. A sector that differs from filler in one bit got no receipt, and damage to that very bit would have passed for a tear. Any 16 aligned bytes of the text now get one.
A filler that is secret to each store would have done too, but changes the format of logs for the same result.
