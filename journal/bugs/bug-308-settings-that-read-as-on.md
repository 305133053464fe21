# Protection that had failed read as on, and did not protect

A model found it on real nodes of 774372d.

**How it showed.** A gateway was cut off amid a change of versioning or of a default retention, and answered 503. The setting then read as on. A write through another node still replaced the only version, or got no lock, for 4 of 12 to 16 buckets.
Deletions that had stalled erased 11 to 22 of about 90 versions that had been read as current under a rolling default.

**The cause.** The register changes first. The seals and burials that make other gateways go by it follow, and nobody owned them once the request had failed. A read showed the register alone.

**The fix** (`objects/src/buckets/enforcing.rs`). The change and the read now call one function, which seals and buries before either is answered. A node remembers the steps that it has enforced, so a reader causes this once for each node and change.
Noting "sealed" in the record was the other option. It needs a new format, and a second change of the register for each setting.

**The cost.** A node's first GetBucketVersioning or GetObjectLockConfiguration after a change takes one more trip, or two and more under a default. It needs a quorum of every shard, and can get 503. Requests for objects are untouched.

**Tests.** `tests/faults/buckets/test_failed_settings.py`.
