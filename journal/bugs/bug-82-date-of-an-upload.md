# Bug 82: an upload in parts was dated by its end

**How it showed.** An AI tester changed a file in place while `aws s3 sync` uploaded it. The object was then newer than the file, so no later sync sent it again. S3 dates such an object by the start of its upload.

**The cause.** An object had one date, which was set by its completion.

**The fix.** The head of such an object also holds the upload's start, and only clients see that. Lifecycle rules and the evidence of completions still go by the completion.

A key's Last-Modified can now go back. So a condition on a date passes for the object's own date, and compares any other with the completion. An earlier object may have shown the very same second.
The completion therefore notes whether the key has changed since that second began. If so, its own date proves nothing: it gets no 304, no range by `If-Range`, and 412 from `If-Unmodified-Since` and from a deletion by date.
At first the last two were let pass, so that an object's own date would always match it. A stress test then read other bytes, and deleted them, with the date of the object before.

**What is left.** Dates cannot tell two objects that were stored in the same second, nor two that show it if the first was deleted and its tombstone purged before the completion. ETags can.

**The tests.** `test_sync_uploads_a_file_that_changed_during_its_last_upload`, and `test_an_object_shows_the_start_of_its_upload_and_misleads_no_cache`.

**The cost.** A new kind of head in format 7, about ten bytes longer. A cache that asks by date alone fetches an object again each time if its key changed during the upload.
