# Bug 740: an upload from format 7 stays in doubt

A model found it, in 3 of 80 completions that were interrupted in format 7. It is what remains of [bug 3](bug-03-uploads-once.md).

**How it shows.** Each repetition of the completion gets 503, until the upload is aborted.

**The cause.** That format recorded only the attempt. Once the key has changed and its lineage is purged, an attempt that was made and one that was not leave the same bytes.

**Why it stays open.** Making the object could revive a deleted one, and answering with success could confirm one that was never stored. This release makes no such uploads.

**Test.** `such_an_upload_gets_its_answer`, which is marked.
