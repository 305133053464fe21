# Bugs 1580, 2161, 2004 and 2339: the verdict of `status` was wrong in both directions

Models found all four: 1580 in a random run with `--small-limits --versions --shards`, and the others on real nodes. Nothing was lost, but restarts in turn act on the verdict.

| Bug | How it showed | Cause |
|---|---|---|
| 1580 | While an emptied disk refilled, a site was called spare that had a new block's only copy | The node asked about a sample of 256 missing blocks. The third replica had not heard of the block |
| 2161 | The same after a dead node was replaced. Once that site was off, the photo got 503 | The same sample. A new node also looked whole from the end of its join until its next audit |
| 2004 | At a healthy peak no site was called spare | Late third copies were reported before their holders had been asked. A lost call counted as "no" |
| 2339 | Beside a btrfs quota that another program had used up, any site was called spare. With one away, uploads got 507 | Only a member's refused write revealed a quota |

One sample answered two questions: what to fetch next, and whether any block is down to one site. It is good for the first only.

## The fix

A block is acknowledged in two sites, so only a loss calls for proof (`blocks/src/store/doubt.rs`).
A replica owes a **count** after a start, any join, a change of disks, damage, or the claims of an accepted loss. Beside a stand-in, the regular replicas owe one once they have caught up.
Until then it names no holder. Any other replica reports nothing, however late it is.

The count (`blocks/src/resync/count.rs`) is an audit that asks about every block that the replica lacks. It lists up to 512 that another replica lacks too, and each round asks about those until they are here.
If there are more, it reports the nodes that had them all, and is repeated. So the verdict comes back long before a refill ends.

- It replaces three rules that went by time (`sample_vouches_for_no_new_block`, `refilled_disk_has_lost_its_newest_blocks`, `claimed_block_is_not_on_its_way`), the holders of the sample, and the search that only stand-ins made.
- A stand-in that may have lost blocks now asks about all that it lacks. The cleared watermark showed only that both others have the reference, and they no longer report what is late.
- Where nothing was lost or is away, a block with one copy belongs to an unfinished upload, and endangers nothing. Nor does a block about which a call was lost.
- For 2339, the probe that syncs a page every 10 s also allocates a block's worth, and reports a refusal.

No call and no record has changed.

## What it costs

Nothing at the peak. A count sends 38 bytes for each missing block to each holder: by arithmetic, 76 MB for a million. Only third copies are fetched while it runs.
A stand-in pays that for its old blocks at each start. No site is called spare meanwhile.

A quota is still unknown for up to 10 s, or 100 s on a strained disk, whose own writes show it sooner.
A node of an older release still judges its own refill by a sample. [Newer ones make up for that](bug-2600-2601-2610-2612-flaws-of-the-fixes.md) until the switch to format 10.

## Not chosen

| Cure | Why not |
|---|---|
| Doubt a sample for 20 s after a refill | It was built first. A third replica can be unaware for longer |
| Name no holders while any block is unnamed | No site could be spared for the days that a refill takes |
| Always name the newest missing blocks | In 2161 the late replica has the newest, and lacks older ones |
| Take a fresh block to be in two sites | That is 1580 |
| All replicas count when one leaves | The one that takes its place knows every reference, so its count is enough |
| A task of its own for the count | It would read all references twice at each start. In exchange, a count now waits for the round of fetches that is running |
| Let each audit ask about its few missing blocks itself | It was built first. With 256 partitions, a round trip for each held up a drain for over 30 s. A few are now listed unasked, and the round asks about all at once |
| Write a block in each probe | That is 8.6 GB a day on an idle SSD |

## Tests

`blocks/late_and_lost.rs` draws late copies, lost calls, emptied disks and replaced nodes under uploads, and judges both directions ten times a second. `blocks/verdicts.rs` stages 1580.
Every random run must now also end with the verdict "safe". On real nodes: `operators/test_late_and_lost_copies.py` and `full_disks/test_unseen_quotas.py`.
