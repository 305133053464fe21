# Upgrading without stopping

## The problem

No format could change on a running cluster. A node refused every wire version and disk format but its own, so upgrading
node by node split the cluster in two. We knew from reading, and from the history: fc04796 and a619e0d changed messages
and left the version at 3, and nothing failed. Reading also found three ways in which a newer record would have been
damaged and not refused:

- postcard ignores bytes after the last field that it knows, so an old node dropped a new field when it rewrote a record;
- the registers of names and certificates took bytes that did not parse for "never written", and wrote over them;
- an unknown call got no reply, and so looked like a dead peer.

## The design

**One number.** A **format** is everything that nodes send each other and store. A release reads a range of formats, and
neighbouring releases share at least one. The cluster has one **format in force**, and a node writes nothing newer.

**Invariant: a node never takes in a message from a node whose format in force it cannot read, and its disk never holds a row
of a format that is newer than the disk says.** Safety rests on this alone. Who raises the format, and when, decides only who
is inconvenienced.

1. The format in force only rises, and spreads as a term does in Raft. Every request and reply carries its sender's, read
   after the message was encoded. The receiver raises its own to that before it looks at the message. Strangers, and nodes
   with another trust list, are not believed.
2. The store adds the format's row to every commit until one has succeeded. So the row is on disk no later than the first
   row in that format, and a node with a full or hung disk goes on serving as a gateway.
3. A node that cannot read the sender's format refuses the message. It stays up, logs what to do, and says so in `status` and in
   its 503s. It does not stop, since then one faulty peer could stop every node. A request also carries the newest format that its
   sender reads, so the other direction is refused too, before it has any effect.
4. A release refuses to start on a disk whose format it cannot read, and changes nothing there. It looks at `meta/label.toml`
   before it opens the store, and at the row before it reads any other. The label follows the row, and the store's own files
   may change their layout only once the label says so.
5. A hello carries the range of formats that its sender reads. Two nodes with none in common do not connect, and both say why.
6. A call that the receiver does not know is refused, and the caller names it in the error. So a release may use a new call before
   the switch, if it can do without.

**The switch.** Each node counts how long it has run with its newest format, by the monotonic clock and across restarts. The count
starts again when it goes back. The first node of the layout asks all that hold data, and raises the format once every one of them
answers that it has run for a day. Old answers do not count: a site that is away may have gone back since.
`cobble upgrade finish` does the same without the day. With `--force` it passes over nodes that do not answer, provided that
those that answer can all read the format and give every partition a quorum.

A node may go back between its answer and the switch. It is then in the same position as a site that was forced past.

**A site that was forced past** runs on among itself in the old format, cut off by rule 3, with all that it held. Once it is
upgraded, the first reply raises its format, and it catches up as after any outage.

**A founder** starts with its newest format. Every other node, and any empty disk, starts with the oldest and learns the rest
from its first reply. Writing an older format than the one in force is always safe.

**Records.** Each stored record is an enum of its versions. Decoding must use up every byte, and a record that does not decode
is an error, never a default. A record is converted when it is read, and written in the format in force when it is next changed.
Nothing sweeps the disks, so a version's reader is never removed.

## Options

| Where the format in force lives | For | Against |
|---|---|---|
| In the layout, raised by its Paxos (the first sketch) | No bytes on each call | A layout spreads more slowly than data. A node that has the new layout writes to one that has not, which then goes back, or passes the record to an old node. Closing that needs the number on every call anyway |
| In the handshake | No bytes on each call | Sessions last for hours, so every switch would have to end them all, and the simulator has no handshake |
| **On every call, the greater winning** | No agreement is needed, since two nodes that raise it at once want the same | Two bytes a request and one a reply |
