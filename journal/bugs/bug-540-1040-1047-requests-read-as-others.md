# Bugs 540, 1040, 1043, 1046 and 1047: requests that were read as others, or refused for nothing

A model found the last four by trying 0.5.0 with Amazon's newest clients and with other projects' bug reports.

**540.** Under a host name that no setting lists, only the signer's own buckets were looked for ([bug 346](bug-346-unknown-host-names.md)). An upload to `friends.elsewhere.test/letters/one` so replaced `one` in the bucket `letters`.
Now every bucket counts. One member's new bucket `store` can therefore block the unlisted endpoint `store.example.net`. That is a 400 which names its cure, against a silent overwrite. Addresses and listed names cannot be blocked.
A bucket that does not exist, or of which the node has not yet heard, is still overlooked. Asking a quorum would cost each request under an unlisted name a round trip for each label.

**1040.** AWS CLI 2.36 sends `x-amz-object-annotation-directive` with each small copy, and changes refuse unknown headers. The tests had only version 1 of the CLI. No object has annotations, so both values mean the same.

**1043.** The refusal of a range lost its `Content-Type`, since `s3s` sends an error's own headers in place of its usual ones. The first fix of this bug was tested by looking at the body, and not with the client. `Refusal::with_headers` now adds the type for all callers.

`tests/test_newest_clients.py` runs the real CLI, boto3 and CRT client. The last two are installed apart, since every boto3 that finds `awscrt` signs with it, and the other tests would no longer be of a default boto3.

**1046.** `s3s` serves the object or the listing for a subresource that it does not know.

| Option | Why not |
|---|---|
| List the subresources that `s3s` lacks | Right until S3's next one |
| Refuse every unknown parameter | Breaks `?v=3` in web pages, and MinIO's clients, which add `metadata=true` |
| Refuse every unknown parameter without a value | Breaks `style.css?2027` |
| **The same, only in signed reads, and the list for the rest** | Chosen. An unsigned read of a future subresource is still misread |

**1047.** `s3s` reads numbers below 2^63, and a range that cannot be read asks for everything. `range.rs` now saturates them, and also takes the unit in any case and the spaces that HTTP allows.
