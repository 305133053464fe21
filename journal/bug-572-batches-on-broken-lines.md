# Batches on broken lines

A model found it on real nodes of 3420cf1.

**How it showed.** If a client's line breaks amid its batches of deletions, the account's other batches at that node wait for about 20 s.

**The cause,** by reading. s3/src/admission/batches.rs, `BatchWindow::run`: a deletion keeps its permit while it waits for the probe of its client (aa28736e).
Waiting in the window is also what makes it old enough to be probed. The dead client's deletions fill the window until they time out.

**It is open.** No fix has been tried.

**Test.** `tests/faults/test_batches_on_broken_lines.py`.
