# Bug 1400: blocks that were sent after their client had left

`test_nothing_more_is_sent_for_a_client_that_has_left[upload]` failed in the gate at `6a6b1c93`, and then in 2 of 20 runs: 3.0 MiB were sent from 5 to 15 s after the client had left.

**The cause.** A client's FIN waits behind the bytes that it has not sent yet, and a node whose line is full reads none. In 24 runs with debug logs the node noticed the close 2 to 7 s late, once it had stored enough blocks to read up to it.
How many that took depended on how large the kernel had made the two sockets' buffers. A sign of life would have been answered with a reset, but a client that has not sent `Expect` got its first after 45 s.
In the two runs that failed, blocks that had waited so long were also hedged, or fetched from this site by the third replica.

**Our wrong guess** was repair's new pacing, since we had misread the log as showing the request's end at once. The fault was older than that change, which at most moved the odds.

**The fix.** Once such a client's body has been left unread for a second, it is sent the first byte of its answer. A machine resets a connection that is closed with a byte unread, or that gets one afterwards.
The test then passed 30 of 30 runs side by side. `test_a_client_that_leaves_with_its_buffers_full_is_missed_at_once` fills the buffers first, so it does not depend on their size: `15418f02` kept its line full throughout.

**The cost** is one of the nine bytes with which that request can be [probed](bug-930-tenth-probe.md).

**What is left.** A client that reads while it sends, as Go's does, takes that byte. If it leaves later and has not sent `Expect`, the node still stores what its kernel held, about 4 MiB, or sends the next sign after 45 s. Behind a proxy nothing has changed.
More early bytes would use up the nine.
