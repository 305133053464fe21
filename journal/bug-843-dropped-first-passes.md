# Bug 843: the first pass of new lifecycle rules can still be dropped

**Open.** Two models found it on real nodes. No fix has been tried.

**How it shows.** Rules were put with two of five sites away. A minute after those had returned, due objects were still there. The same followed a restart of the rules' node before the switch to format 9.

**Causes, by reading** (`objects/src/upkeep/first_pass.rs`). A pass that finds no quorum uses up one of eight attempts. And a pass is owed only in a register, which may have no quorum, and needs format 9.

**Tests.** `tests/faults/test_first_passes.py`, which are marked.
