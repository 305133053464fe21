# Bug 843: the first pass of new lifecycle rules could still be dropped

Two models found it on real nodes. Both of their cases are mended, and a narrower one stays open.

**How it showed.** Rules were put with two of five sites away. A minute after those had returned, due objects were still there. The same followed a restart of the rules' node before the switch to format 9.

| Cause | Fix, in `objects/src/upkeep/first_pass.rs` |
|---|---|
| A pass that found no quorum used up one of eight attempts | One that fails because sites are unreachable uses up none |
| A pass was owed only in a register, which may have no quorum, and needs format 9 | The node then owes it in its memory |
| Before the switch, a restart forgot it | Such a start owes a pass for each bucket with rules whose record was changed within the hour |

**Cost.** During an outage such a pass is begun again every 10 s. Before the switch, each node that starts repeats the passes of buckets that were changed within the hour.

**What stays open.** No other node takes over a pass that is in no register. So it is lost if its node stays down before the switch, or stops after it while the register has no quorum.
A housekeeper could compare each bucket's record with its register, but would have to decode all buckets at every look. That was only reasoned.

**Tests.** `first_passes.rs`, whose last test is marked, and `tests/faults/buckets/test_first_passes.py`.
