# Bug 803: a slow completion fails other writes of its key

**Open.** A model found it on real nodes, also of release 0.4.

**How it shows.** Beside a completion that takes 50 s, a PUT of one byte and a DELETE of the same key get 503 after 20 s. It needs versioning, and the same gateway.

**Cause, by reading.** The commit holds the key's queue (`objects/src/versions/changes.rs`) while it waits for its blocks. It should wait for them first. No fix has been tried.

**Test.** `tests/faults/test_slow_completions.py`, which is marked.
