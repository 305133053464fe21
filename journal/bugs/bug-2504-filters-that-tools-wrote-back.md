# Bug 2504: a rule lost its prefix when a tool wrote it back

A model that tested members' tools found it. Cobble takes a lifecycle filter with two conditions outside `And`, which S3 refuses, and returned it as it came. `mc ilm rule add` writes back all rules, and keeps only one such condition.
The rule then had no prefix, and emptied the bucket. `ObjectSizeLessThan` of 0 came back as no filter at all.

GetBucketLifecycleConfiguration now returns each filter in a form that S3 could (`make_canonical` in `s3/src/rules/lifecycle.rs`). Refusing such rules would break scripts that work, and would leave the stored and the imported ones as they are.

**Cost.** A client that compares what it reads with what it sent sees a difference in those rules.

The tests are in `tests/faults/buckets/test_rules_written_back.py`.
