# A slow mail server got the same alert every minute

A model found it on real nodes of 774372d. The server kept each message and confirmed it after 22 s. The node gave up after 20 s, and the next watcher sent it again.

**The fix** (`admin/src/alerts`). A node waits for the ten minutes that RFC 5321 allows. It first tries a connection with the short limit, so that a node whose provider blocks mail soon leaves the message to another.
The sender names itself in the gossip map, and the others skip that contact for as long as it is a watcher. That needs no timer: a sender that restarts takes its name away at its next turn.

**The cost.** A second connection for each e-mail, and two small records. The name is of format 9, so during an upgrade each of the three watchers may send the message once. ntfy and the webhook keep their 20 s.

**Test.** `test_a_slow_mail_server_gets_one_message`, which now demands exactly one, also from a server that takes 200 s.
