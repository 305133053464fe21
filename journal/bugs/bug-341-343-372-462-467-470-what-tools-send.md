# Bugs 341, 343, 372, 462, 467 and 470: smaller faults of the front

Models found them on 0.4.0, with real clients and by reading other stores' reports. Each fix was the first try.

| Bug | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| 341 | A body under `Transfer-Encoding: gzip, chunked` was stored compressed | hyper undoes only the last coding | Any other than `chunked` gets 501 | |
| 343 | Locking a delete marker got `NoSuchVersion` | An edit takes a marker for an absent version | A read then tells them apart | A trip before that refusal |
| 343 | A website's 416 lacked the size | The error page dropped all headers | It keeps `Content-Range` | |
| 343 | A rule's id broke `x-amz-expiration` | It was not encoded | It is, but for spaces | |
| 372 | Any client satisfied `aws:SecureTransport` | `X-Forwarded-Proto` was believed from anybody | Only over TLS, or from `tls_proxies` | Operators must name such a proxy |
| 462 | One visitor got 503 for most of a gallery | A connection of HTTP/2 began more downloads than its address may hold | Its streams wait for half of that room | Seven large photos at once on a node of 2 GB |
| 462 | boto3's tiny uploads over HTTPS got 503 | A body in chunks was charged as a large transfer | It is charged by its decoded length, to which it is held | |
| 467 | 90 fields of metadata got 431 | hyper takes 100 headers | It takes 1,124 | An allocation for each request |
| 467 | An older SDK's documents got `MalformedXML` | It names their roots by their types | Those names are known | |
| 467 | Nobody could sign in through Auth0 | It writes `updated_at` as a date | The library takes that, and booleans as text | |
| 470 | Through s3fs, `cp -p` got 501 and left an empty file | It sends `x-amz-metadata-directive: REPLACE` with a PUT | That is taken. `COPY` is still refused | |

**The form of 341.** A file that held a well-formed field with the form's own boundary was stored cut short. Its bytes are those of a form with a field after the file, so such forms are now refused.
A browser's are not: it draws its boundaries at random, and pages often have a named button last. It is known by `Origin`. Allowing the name `submit` to everybody would have left the bug for that name.
The cost is that a script which sends a field after its file, to no effect, now gets 400.

The tests are in `tests/faults/`, in `test_what_tools_send.py`, `test_nodes_of_2_gb.py` and `test_providers_tokens.py`, and in `tests/test_s3_policies.py`.
