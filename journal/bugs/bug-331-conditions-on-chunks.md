# Bug 331: over HTTPS, conditional uploads got 403

A model that tested 0.4.0 with real clients found it. Over HTTPS boto3 sends every body in chunks. With `If-None-Match`, `If-Match` or `Content-Disposition` it got `SignatureDoesNotMatch`, and with the region `Lyon` 400.

`s3s` decodes chunks only after it has verified the signature itself. By then the node had taken those signed headers away, and `s3s` has its own rule for regions.

The node now decodes all chunks, signed ones too (`s3/src/chunks.rs`), and `s3s` never sees a signature. Its decoder could not be used alone, since it keeps the trailer private.
Leaving the headers in place would have refused file names with accents.

**Cost:** a signed chunk is copied once more.

The gate had used HTTPS for one plain upload. `tests/test_clients.py` and `tests/test_members_guide.py` now run over both, and `tests/test_s3_bad_input.py` has signed chunks with conditions and trailers.
