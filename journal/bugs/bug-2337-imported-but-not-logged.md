# Bug 2337: an import made objects that were in no log

A model that worked as a tester found it. While two sites stood still amid an import, 19 to 111 of 900 objects were stored, but neither logged nor counted as copied.
Stopping the run at such a moment did the same to 13.

**The cause.** A step was logged once it had succeeded. One that failed and took effect all the same was found done by the next plan, and so was never logged.

**The fix.** The write of each step has an entry that logs when it is dropped, as a request has (`import/src/log.rs`). It says `done`, or `unknown` if the write may have taken effect, and nothing after a sure refusal.
It begins only once the body has been fetched, or a stopped run would log every key that it was reading. A step in doubt counts as taken if the next plan no longer has it.

**What it costs.** One allocation for each step. A step that fails and is taken again has two lines.

**The test** is `test_import_log.py`.
