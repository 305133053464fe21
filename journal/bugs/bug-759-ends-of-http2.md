# Bug 759: over HTTP/2, long downloads lost their last bytes

**Found by** a model, when the slow test of bug 505 failed: 12 of 16 photos lacked their last 576 to 16,960 bytes.

**Cause.** A node ends each connection of HTTP/2 in order after a minute, and closed the socket once the last byte was in the kernel. A slow client still sends frames, such as updates of its window. The kernel answers one with a reset, and discards what it has not sent.

**Fix** (`s3/src/http/http2.rs`). The node reads on until the client has closed its side, as it does for HTTP/1.1, but for as long as it waits for any client that does not read.

**Cost.** A client that never closes keeps its connection's places for two minutes more, unless they are needed, and can hold a stop up for 10 s.

**Test.** `tests/faults/clients/test_ends_of_http2.py`.
