# Batches on broken lines

A model found it on real nodes of 3420cf1.

**How it showed.** If a client's line breaks amid its batches of deletions, the account's other batches at that node wait for about 20 s.

**The cause,** by reading. s3/src/admission/batches.rs, `BatchWindow::run`: a deletion keeps its permit while it waits for the probe of its client (aa28736e).
Waiting in the window is also what makes it old enough to be probed. The dead client's deletions fill the window until they time out.

**The fix.** A deletion gives its room up once a probe of its batch has gone unanswered for half a second. Taking the room again after the probe was not built: its stamp is fixed by then, and would grow stale in the queue.

**The cost.** The batches of a client whose acknowledgements take that long are bounded by admission alone.

**Test.** `tests/faults/late_writes/test_batches_on_broken_lines.py`.
