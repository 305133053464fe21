# An upload without a length was stored empty, and one in unannounced chunks with its framing

**How it showed.** Only with hand-written clients. A PUT with a body, and with neither `Content-Length` nor
`Transfer-Encoding`, got 200 and replaced the object by an empty one. A body with `Content-Encoding: aws-chunked` and an
ordinary payload hash got 200, and the chunks' lengths became part of the object. Release 0.2 has both bugs.

**The cause.** HTTP/1 gives the first request no body. Chunks are decoded only if `x-amz-content-sha256` announces them, while
`aws-chunked` was always taken off the stored encoding.

**The fix.** `strict::check_framing` refuses both, for objects and for parts: with 411 and 400. Over HTTP/2 a
body's end is always known, so no length is needed there.

**The cost.** A client that makes an empty object must send `Content-Length: 0`, as it must for Amazon.

**The tests.** `test_an_upload_without_a_length_is_not_stored_empty` and
`test_chunks_that_the_signature_does_not_announce_are_not_stored_with_their_framing`, in `tests/test_s3_bad_input.py`.
