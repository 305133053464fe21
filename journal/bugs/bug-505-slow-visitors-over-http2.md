# Bug 505: over HTTP/2, a slow visitor who keeps reading is cut off

**Found by** a model, on real nodes of 0.4.0.

**How it showed.** curl asked for 16 photos of 1 MB over a line of 360 kbit/s. After 305 s the connection ended, with 15 of them at about 84%. Over HTTP/1.1 all arrived.

**Cause.** From its 60th second on, a connection is dropped after any 120 s in which no frame was taken from a body (`has_sent` in `crates/s3/src/http/http2.rs`).
A frame is a whole block, so that happens once each stream gets less than a block in 120 s.

**The fix.** A visitor's body is cut into frames of 64 KiB, which [bug 368](bug-364-368-369-others-room.md) needed too. The socket's written bytes would not do, since they count answers to pings, by which a stalling client could stay.

**Test.** `test_a_slow_visitor_who_keeps_reading_gets_a_whole_gallery` in `tests/faults/clients/test_visitors.py`.
