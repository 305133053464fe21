# Bugs 657, 955 and 957: a bucket's record says how far back its shards know the past

**How they showed.** Behind a proxy, a request got 503 if its bucket's record had changed since it was sent: by a grant, or by the request itself. That took a bucket that had moved, was made by 0.4, or had a used name.

**Cause.** Such a bucket's entries do not tell of every write under its name, and its record did not say since when they do. So its last change stood in for that date.

**Fix.** The record has the date (`KnownPast`, in a fifth form, of format 10).

| The bucket | The date |
|---|---|
| has a used name | when the last bucket of that name was deleted. Its own creation would be later than need be, and would leave 657 |
| has moved | when the move ended |
| has an older record | that record's version, taken at its next change |

All but the first are set in one place, which every change of a record passes.

**What is left** is known issue 957. Amid a move each step still counts as a write of every key, since [the fix that did not](bug-950-952-delays-that-a-proxy-hides.md) lost a write.
A request that is dated before the end of a move, or before the deletion, cannot be told from one that was given up then.

**Cost.** Up to 15 bytes in such a record.

**Tests.** `test_versioning_behind_proxies.py`, `test_slow_clocks_behind_proxies.py` and `test_changed_buckets_behind_proxies.py`, whose case of a move is still marked.
