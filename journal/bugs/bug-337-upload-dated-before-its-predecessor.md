# A cache got 304 for an upload in parts that had replaced its copy

A model found it, in a record of clients' requests to release 0.4.0.

**How it showed.** An object was read. Over a second later an upload in parts replaced it, and `If-Modified-Since` with the old date got 304. After the clocks had been 0.9 s ahead for a moment, that hit 32 to 34 of 40 keys.

**The cause.** A PUT is dated by its stamp if that is within a second of the date. A completion, and a new version, were dated by the date. So the later object could show the earlier one's second.

**The fix.** All new objects are dated by one function, `Times::of_new_objects`, which follows a lead of up to a second. From there to two seconds it fades out, since a sharp edge would bring the bug back between two nodes on either side of it.
We did not date an object by the one that it replaces, which would pass a wrong date on.

**What it costs.** Completions and versions can be dated up to a second ahead, as PUTs already were.

**The test** is `tests/faults/clocks/test_dates_of_uploads.py`.
