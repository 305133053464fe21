# Bug 335: a completion showed a checksum, and did not keep it

A model that checked 0.4.0 against a model of S3 found it. After an upload in parts that began in a move or lasted for hours, reads had no checksum, so clients skipped their check.

The gateway put the checksum into its copy of the upload. A completion that needed a second turn read the upload again, and lost it. The answer came from an earlier copy.

A completion now keeps the object's attributes apart from the upload (`objects/src/uploads/completion.rs`). The answer shows the checksum of the stored receipt, which may be a rival's. It costs nothing.

The test is `tests/faults/buckets/test_checksums.py`.
