# Bug 72: a disk that lies about its syncs

**How it shows.** porto's disk reports syncs that it has not done. gent is away, lyon and porto acknowledge deletions, and both lose power. gent and porto return, and serve the deleted objects.
A reading of 6f2fd36 listed it, and `test_a_disk_that_lies_about_its_syncs_brings_no_deleted_object_back` stages it.

**Why it cannot be mended.** The disk comes back exactly as an honest one would, had the power failed before the deletions. That is [the argument of bug 25](bug-25-rolled-back-image.md), and here no generation id changes.

| Option | What is wrong with it |
|---|---|
| Sync twice, or read the write back | The same cache answers |
| Wait before acknowledging | Nothing bounds how long such a cache keeps a write |
| Refuse a disk whose syncs are too fast | A cache with a battery is as fast, and honest |
| After any power cut, wait for both other replicas | The survivors of a blackout and a lost site would need an operator |

**What is noticed.** Any node that remembers porto's later position exposes it, as lyon does when it returns. A disk that has kept a [receipt](bug-24-damage-passed-for-a-torn-write.md) and lost its commit shows
a gap by itself. The README of 0.4 listed an honest sync as an assumption, and its test had lyon return.

**Since 0.5 it is a [known issue](../../docs/known-issues.md) again,** because an assumption mends nothing. `test_a_disk_that_lies_about_its_syncs_brings_no_deleted_object_back` is back, and is expected to fail.

## Waiting for both other replicas

The last option above is now built, as `doubt_every_start`. With it `test_a_lying_disk_brings_no_deleted_object_back_if_its_node_doubts_every_start` passes. It cannot be the default: an honest node that restarts while a site is away must serve, and a lying one has the same bytes.
A warning of fast syncs was not built. It would name honest SSDs, and stop no wrong answer.
