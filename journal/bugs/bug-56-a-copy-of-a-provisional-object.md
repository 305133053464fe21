# Known issue 56: a copy of an upload that is being completed can take over 4 s

**Open.** A model found it, when seed 2 of the mix `SHARDS` began to fail after changes that shifted the simulator's schedule.

**How it showed.** With a slow disk in one site and trips of 310 ms to the other two, a copy succeeded after 4.072 s. It was owed an answer in 4.
Seeds 16 to 111 of that mix showed nothing of the kind. Whether e78254a does so as often was not measured.

**Cause.** The trail shows that its read met a provisional object after one trip. Such a read looks for a sighting, may record one, and starts again, on a key that others keep changing.
By the trace of messages the read took about 2.8 s, and the write its usual four trips. That split is inferred, since messages do not name their request.

**Wrong guess: the hold of [2430](bug-2430-dropped-writes.md).** The answer came in the instant of the last replica's reply.

**No cure was tried.** The simulator lists it as the known failure `CopyWaitsForItsSource`: a copy that met a provisional object within 4 s, and then succeeded within 12 s or had its own site struck.
That excuses more than before, for copies alone. `a_copy_of_an_upload_that_is_being_completed_succeeds_promptly` is the marked case, which runs only with `--ignored`.
