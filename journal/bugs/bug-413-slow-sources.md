# Bug 413: a slow source was worse than a dead one

A model found it on real nodes of 0.4.0.

**How it showed.** A site that had missed 20,000 objects had a tenth of them after 180 s, since one of its two sources had a slow disk or a choked line. With that source off it took 10 s.
A new node likewise took all its entries from a choked replica, because that was the nearest.

**The cause.** Whichever source answered first got the work, and kept it unless it went away.

**The fix.** A node measures each source's pace over stints of 10 s in which it has work for it (`table/src/repair/paces.rs`). A source gives way to one that was twice as fast, or that has not been tried.

- In repair, the faster source takes the partition's claim away (`repair/claims.rs`). The slower pull then fails, and so raises no watermark.
- A join or a mirror breaks off, as it does when its source goes away, and chooses again by the paces (`recovery/sources.rs`). It still needs two whole pulls.
  Each break doubles that source's stints, so a join ends however the paces vary.

No call or stored byte changed, and a pull could always fail at any point. So no model in `testing/proofs` changed.

| Rejected, by reasoning | Why |
|---|---|
| Claim a partition for one page at a time | One call for gaps names 256 partitions, and only the source knows how many its page will cover |
| Let the holder finish its pages, and then hand over | It would send nothing twice, but the pages under way can take a slow disk most of a minute |
| Measure every page | Small pages of ordinary repair show only the round trip, so a sound source would look slow |
| Join from all sources at once | It would load the WAN although a node of the same site has everything |

**The cost.** Each change of source fetches the pages under way twice, and a join compares its partitions again. During a long transfer below 20 Mbit/s, a slow source is tried again for one stint in twelve.
A learner that knows its first two sources to be slow waits up to a second for the third.

**What remains.** A refill needs both other replicas, so it still compares with the slow one and takes from it what was written meanwhile. A holder of a claim that sends nothing at all keeps it until its call fails.

**Tests.** The scenarios of `slow_sources.rs`, and two cases in `tests/faults/lines/test_catching_up.py`.
