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
   after the message was encoded. The receiver raises its own to that before it looks at the message. Strangers are not believed.
2. It is in the row that counts the store's commits. So it is on disk no later than the first row in that format, and a node with a
   full or hung disk goes on serving as a gateway.
3. A node that cannot read the sender's format refuses the message. It stays up, and says what to do in its log, `status` and
   `doctor`. It does not stop, since then one faulty peer could stop every node. A request also carries the newest format that its
   sender reads, so an old node's requests are refused before they have any effect. A refused *reply* counts as no answer, since the
   peer may have acted.
4. A release refuses to start on a disk whose format it cannot read. It looks at `meta/label.toml` before it opens the store, and then at
   the row. The label follows the row within a second, and never falls. Files outside the row store, and the store's own log, may take
   a new form only once the label says so. RocksDB's table format is pinned for the same reason.
5. A hello carries the range of formats that its sender reads. Two nodes with none in common do not connect, and the caller logs why.
6. A call that the receiver does not know is refused, and the caller names it in the error. So a release may use a new call before
   the switch, if it can do without.

**The switch.** Each node counts how long it has run with its newest format, by the monotonic clock and across restarts. The count
starts again when it goes back. The node with the lowest id asks every node of the layout, and every removed one that still holds data, and
raises the format once each answers within 5 s that it has run for a day. Gossip does not count: a site that is away may have gone back since.
`cobble upgrade finish` does the same without the day. With `--force` it passes over nodes that do not answer, provided that
those that answer can all read the format, give every partition a quorum, and can change the layout.

A node may go back between its answer and the switch. It is then in the same position as a site that was forced past.

**A site that was forced past** is cut off by rule 3, with all that it held. Once it is upgraded, the first reply raises its format, and it
catches up as after any outage. If it has missed two switches, it takes the releases in turn: the one between cannot join either, but
raises the disk as far as it reads, so that the next accepts it.

**An empty disk has no format of its own.** It writes the oldest of its release, marked *unconfirmed*, and nobody follows that. A cluster whose nodes are
all unconfirmed when it gets a layout is new, and takes the newest format that they all read.

**Records.** Each stored record is an enum of its versions. Decoding must use up every byte, and a record that does not decode
is never written back. A record is converted when it is read, and written in the format in force when it is next changed.
Nothing sweeps the disks, so a version's reader is never removed. Whatever must be equal on two nodes has to be compared as stored, not as encoded again.

## Options

| Where the format in force lives | For | Against |
|---|---|---|
| In the layout, raised by its Paxos (the first sketch) | No bytes on each call | A layout spreads more slowly than data. A node that has the new layout writes to one that has not, which then goes back, or passes the record to an old node. Closing that needs the number on every call anyway |
| In the handshake | No bytes on each call | Sessions last for hours, so every switch would have to end them all, and the simulator has no handshake |
| **On every call, the greater winning** | No agreement is needed, since two nodes that raise it at once want the same | Two bytes a request and one a reply |

## Two formats without two releases

A mechanism that has never switched proves nothing, and a format that exists only for tests is a stub. So format 6 is a small real change on
the busiest path: an object's media type takes one byte if it is among 16 common ones. That saves 25 bytes for `application/octet-stream` and 11 for
`image/jpeg`, on three disks and in each reply. `newest_format` holds a node to an older format, which operators can use to keep the way back open. A held node
refuses messages and disks as an older release would, but its decoders still know the newer record. The scenarios therefore also look at its disk.

From release 0.2 on, `./run test` builds the last release, and `testing/checks/upgrades.py` starts its cluster with that binary.

## Fixtures

| How | For | Against |
|---|---|---|
| A value written by hand for each type | Easy to read | Over 150 types, and nothing notices a variant that has none |
| `serde-reflection`, or a derived schema | A library | It wants every type's name to be unique, which generic calls break, or a derive on every type. Neither was built |
| **Samples made by answering each type's `Deserialize`** | Nobody writes any, and every variant gets one | 300 lines of our own |

Bytes alone are not enough: two `u64` fields that change places change no byte. So a fixture has the fields' names too, and a rename
after a release needs `#[serde(rename)]`. What is laid out by hand has a fixture only where somebody wrote `fixture!`. The files beside the store,
the parity of the index and most objects' keys have none, and rest on the test against the last release.

## Planned restarts

With a site away, a restart takes the quorum of every partition that the node shares with it. We first thought that a restart was short enough as it
was, and an empty node's is: requests waited 2.1 s at most, and none failed. But a node with ten million objects on a spinning disk takes 4 s to start, and a second more to
hear its witnesses. A gateway gives up on a silent site after 4 s, and refuses at once after 2 s if it hears no other. Making starts quicker would only move that edge.

So a node that stops while another is away says so, and its peers excuse its silence for 8 s, the time that they give any node whose site answers.
With 3 s added to each start, and four nodes in three sites under load, that still left 3 of 3,522 requests failing. All were uploads of blocks, which had a limit of 4 s of their own. With
that mended none failed. The price: if the stop was for good, requests without a quorum are refused after 8 s instead of 4, once.

`cobble wait` exits with 1 in this state, because scripts take its success to mean that a site may be switched off.

## What we got wrong

- **A fresh node could have thrown the switch.** The first design started an empty disk at its release's oldest format, and a founder at its newest. A
  volunteer who installed a later package on a new disk, or a founder that lost `meta/`, would have shut out every node that was not yet upgraded. A review found
  both before the code existed, and the unconfirmed state is the answer.
- **A row of its own for the format** cost a read at each start. That shifted the simulator's one stream of random numbers, and five scenarios about other things
  failed, each of which passes only for some seeds (of 8 other seeds, up to 4 failed). Sharing the row of the commit count is simpler anyway, and left them
  as they were. They are still brittle: two assume which node the planner picks.
- **The scenario of random upgrades found a block without its third copy,** for good. The replica told the block store of a new reference before it was synced. If the
  reference was old, as after an outage, the audit ran at once, did not see it, and was never repeated. It is now told after the sync.

## What is open

- A row that does not decode still counts as damage on a replica. No newer row can be there, but a bug in a decoder would look like a bad disk.
- A gossiped setting that does not decode is shown as its default. It is never written back.
- A node's answer to a survey holds the admin API's own types, so a new field in `Vitals` needs a new version of that record.
- Nothing checks that a writer asks for the format in force before it uses a new variant, except a test that uses that variant during the upgrade.
