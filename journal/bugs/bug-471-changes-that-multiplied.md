# Bug 471: one member's changes of buckets filled every uplink

**Found by** a model, on 72 real nodes.

**How it showed.** A member put CORS rules of 7 kB on 120 buckets at once. The nodes sent 916 MB, most of his requests got 503, and another member's changes waited for 10 s.

**Cause.** His changes waited behind each other on one uplink, so nearly every node counted as missed. Each grantor then pushed the whole record to each of those.

**Fix.**

- A node spreads 32 KiB of one member's changes of buckets at a time, and counts each as 1 KiB at least. The others wait before they have changed anything, for up to 20 s (`objects/src/spreading.rs`). New accounts share one such queue.
- In format 9, a grantor asks a node whether it has a record of over 512 bytes before it pushes it. That helps where many members or a slow line cause the delay.

One queue for the whole node was not chosen, since a thief's changes would stand before his victim's.

**Cost.** Through one node, at most 32 accounts, or buckets of one member, are made at a time. A large change that a node has really missed takes a round trip and a quarter of a second longer. Requests for objects are not touched.

**Tests.** The last two scenarios of `gossip.rs`, and `test_a_member_who_changes_many_buckets_at_once_holds_up_no_other_member`.
