# Bugs 890 to 894: what the fixes of 642, 644 and 723 missed, and two more

**Found by** a model, on real nodes. All cost failed requests or a needless move, and none lost data.

## 890: a dead node without partitions kept its site's vote

**How it showed.** Of four sites of one node, one lost its data disk and its share, and was switched off. When another went away, no key could be revoked.

**Cause.** [723](bug-723-absent-site-kept-its-votes.md) takes the votes of a site whose nodes have stand-ins. A node that holds nothing never gets any.

**Fix.** A site whose nodes are all absent, or silent and without a place, is no candidate for votes. So the rule of [640](bug-640-votes-follow-failures.md) acts on it after half a minute, and with witnesses.
`Sites::present_in` stays a function of the layout alone, so the change is announced and handed over like that of 723, and the protocol is the same. A list of given-up nodes in the layout would have needed a new encoding.
The site asks for its votes itself when it has reached a quorum for half a minute. If the voters gave them back, one that reaches it and one that does not could take turns.
Such a site also counted as a second fault for good, so that no other dead site got stand-ins. It now counts like one that has them.

**Cost.** Two versions of the layout for each such absence. A node without a place whose `meta/` hangs still answers, and so kept its vote until [895](bug-895-hung-voters.md) was mended.

**Tests.** The first two scenarios of `idle_nodes.rs`, and `tests/faults/disks/test_idle_nodes.py`.

## 891: sites that were announced without their voters

**How it showed.** A node was killed amid an `apply` that added two sites, and those were put away. From then on, every change of a bucket failed while one of four sites was away.

**Cause.** Sites are announced at once, and voters a round trip later. The fix of [642](bug-640-644-voters-and-absences.md) looked only for the latter.

**Fix.** Either announcement is ended by a version in which nothing moves. That takes five minutes, so that no `apply` is overtaken. The test is the last scenario of `reappointing.rs`.

## 892: a first versioning as a partition begins to move

**How it showed.** With all nodes up, a few of a hundred such requests got 503 at once during a `layout apply`.

**Cause.** The fence asks all three replicas, which is refused in a moving partition. That refusal went to the client.

**Fix.** It counts as a replica that did not answer. So the request waits for up to 10 s, and then does without the third replica, as it would have from the start.

**Tests.** `a_bucket_is_given_versioning_although_its_partition_begins_to_move_just_then`, and `tests/faults/buckets/test_versioning_amid_changes.py`.

## 893: a stand-in without a data disk

**How it showed.** A node whose only data disk was dead stood in for its mate, or went on doing so, and `status` never became safe.

**Cause.** Stand-ins were chosen by their room for entries, and the absent node's own site came first.

**Fix.** A node without a share comes last. Every version replaces such a stand-in if another can, and so does the one that takes its share. Ruling it out altogether would leave three sites of two nodes with no stand-in, where its votes on entries are still of use.

**Cost.** Until its share falls, after `shrink_after`, it can still be chosen.

**Tests.** The last scenario of `idle_nodes.rs`, and `tests/faults/disks/test_idle_nodes.py`.

## 894: saved timers beside `newest_format`

**How it showed.** As [644](bug-640-644-voters-and-absences.md), on nodes with `newest_format = 8`.

**Cause.** A node told its last release by the newest format that it had published, which that setting makes the same in both.

**Fix.** It compares the release's number too. So the timers begin anew at every upgrade, which can delay a replacement.

**Test.** The last of `tests/faults/layout/test_saved_silences.py`. The simulator has only one release number.
