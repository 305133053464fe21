# Bug 1520: after a stall, members' connections were closed as strangers'

In [crowded runs of cobblenet](../runs/cobblenet-after-the-new-admission.md), starved nodes closed connections without an answer.

**The cause.** A connection is a stranger's until its first signature has been checked. A node that has stood still has no leases, and so looks each key up by quorum first. All that had piled up therefore sat in the strangers' share for a trip, and the oldest were closed.
A node of 2 GB that was frozen for 5 s closed 288 of 800 connections, which left exactly that share.

**The fix.** Without leases, a new connection's signature is first checked against the node's own copy of the key. That only decides in which share the connection counts, and the request is still judged by the lookup.
`test_connections_that_pile_up_during_a_stall_are_not_closed_as_strangers` now gets 800 answers.

**The cost** is a second check of the signature, once for each connection and only without leases. A key that was revoked during the stall can hold connections in its member's share, as those that it had opened earlier do.

We did not simply spare connections whose key is being looked up: anybody can name a key.
