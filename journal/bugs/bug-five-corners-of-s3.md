# Five corners of S3

An AI tester found them. No fix costs anything, and each has a test in `tests/faults/clients/test_tools.py`.

| How it showed | The cause | The fix |
|---|---|---|
| A form stored `${filename}` as it stood, except in the key | Only that field was searched | All are, within the size that fields may have |
| A copy passed over a condition with a date before 1970 | Copies were judged as reads are, which pass over what they cannot read | 400 |
| `x-amz-checksum-sha384` got 200, unverified | Every header with that prefix counted as known | Only those of the known algorithms do |
| CreateMultipartUpload with the type `multipart/form-data` got 405 | It was taken for a form | Not if it has `uploads` or `uploadId` |
| A `Content-Disposition` with an accent got 400 | `s3s` reads it as ASCII | It is withheld from `s3s` |
