# Bugs 2342 and 2344: two deletions left no trace for an import

A model found both by reading, and showed them on real nodes. What had been deleted came back with the next run.

**2342.** While versioning is suspended, a rule's marker erases the `null` version, and only the version that expired was traced. Each attempt now also traces the `null` version of the head that it has read. That costs such an expiry two trips.

**2344.** A DELETE by the id of a version that had yet to arrive got 204, and took no step, so it left no trace. It now gets 409 `OperationAborted` while the bucket is open, unless the key or that version has a trace, so a repeated deletion still gets 204.

We first meant to trace the id. But that would delete a version unseen, whatever lock or condition it has, and made-up ids would fill disks. It would also need a ballot of its own against an import that is just adding the version.

**Cost.** Until `import finish`, deleting an id that the old store has dropped gets 409 too.

The tests are in `tests/faults/buckets/test_deletions_amid_imports.py`.
