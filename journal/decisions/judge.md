# How the judge decides linearizability

**The problem.** The lab records millions of requests, and its hottest keys get tens of thousands each, hundreds at
once. Failed writes stay open for ever, since they may land at any later time. Deletes are not unique: a 404 does not
say which delete it saw. The judge must never cry wolf, because every alarm is chased as a bug in the store.

| Option | Cost for one key | Finds |
|---|---|---|
| Search through orders (Knossos, Porcupine, stateright's tester) | exponential in what is open at once, and each failed write stays open | everything |
| Trust the stamps that nodes report | linear | nothing that a wrong stamp hides, and it cannot judge another store |
| Zones (Gibbons and Korach), with simple rules for 404s | n log n | everything about PUTs, but not one delete being used to excuse two absences |
| Zones, then a greedy matching of 404s to deletes | n log n | everything |

Only the last was built, with a plain search as its test. The others were rejected on paper.

**Why it is enough.** Unique values pin every version either to a stretch of time or to one instant in a window. What
remains is scheduling: versions make the key present, deletes make it absent, and each 404 needs an absent instant. Doing
everything as late as possible, and spending the delete whose window closes first, loses nothing
(`testing/judge/src/register.rs`). We expected to settle for a check that is sound but incomplete, because with repeated
values the problem is NP-complete in general. One repeated value turned out to be easy.

**How we know.** The argument is by exchanges and not machine-checked, so `tests/exactness.rs` compares the judge with
the search on 300,000 random histories of 3 to 13 requests, with ties and failed writes, over 50,000 of each verdict. They
agree on all. A test that builds a million requests on one key, about 500 open at once, and judges them twice takes
0.7 s on a shared machine.

**Listings** are reads of every key in their range, absences included. Writing those reads out would take listings times
keys of memory, so the judge sweeps the keys in order with a cursor in each open listing.

**Left out.** Order between different keys: linearizability is local, so per-key verdicts compose. A listing as a
snapshot: S3 does not promise one.
