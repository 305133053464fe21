# A node that returned obeyed rights that had been taken away

**How it showed.** A key was rotated, a policy removed or a bucket suspended while a node was stopped or cut off. For up to a second after its return it
allowed what it had allowed before. Whoever kept trying won every time: one request opened a bucket for good, and others read an object that had never been public.

**The cause.** Rights were judged by the node's gossip map, whatever its age. And a change waited for the other sites for only half a second more than a round trip, so
even a node that had been away for one second could miss it.

**The fix** has two halves, like a lease.

- A node is **caught up** only while other sites keep answering it, with no silence of 3 s, and it hears most sites (`cluster/src/gossip/catch_up.rs`). That covers a start, a pause and a cut alike. A
  jump of the machine's clock counts too, since the monotonic clock does not show a machine's sleep. To catch up again it waits 2 s, for the others to notice its return, and
  pulls from a node that says that it is caught up. If there is none, as after a blackout, it pulls from every node of a majority of the sites. It also looks up
  each old record that the peer lacks, whose tombstone may have gone. Until then each key, account, bucket and domain is read from its register before it is used. Requests share those lookups.
- A change of an account, a domain, or a bucket's settings or standing waits until each node has it, or has been silent for 4 s (`gossip/to_all.rs`). It fails unless most sites answer.
  A site that has not answered in time may still hear others. So every other site is asked to pass the change on to it, and waits in the same way.

[Bug 15](bug-15-expelled-node.md#most-sites-on-one-side-only) tells what most sites are.

A read is judged again when its answer has come, since it may have waited through a cut. A write is judged again at its commit.

**What it costs.** Measured once, on three real nodes with round trips of 100 ms, with a small object:

| | Before | After |
|---|---|---|
| GET, in the first 2.5 s after a start or a cut | 0.1 s | 0.5 to 0.9 s |
| PUT, in the same time | 0.1 s | 0.7 to 1.1 s |
| The first answer after a restart, while another site is away | 1.3 s after the start | 3.1 s after it |
| Either, from 3 s after the return | 0.1 s | 0.1 s |
| A change of an ACL, with all sites up | 0.4 s | 0.4 s |
| The same, just as a site is cut off | 0.9 s | 4.1 s |
| The next one | 0.9 s | 0.4 s |

By the code: passing on came later, and adds a round trip while a site is away, and under a second just as it is cut off. Without most sites, changes of rights fail, and a request needs the quorums of its account and its bucket as well as its object's. A node that finds neither a
witness nor a majority of whole sites goes on asking quorums until it does. A node that answers heartbeats, but whose disk hangs, can make each change of rights take 4 s. Every read decodes its key and its bucket once more. There are three new calls,
which release 0.2 can do without.

**What is left.**

- A write that has passed its commit, and whose calls are held up, may still land. It began before the right ended.
- Three windows, which [leases](../decisions/leases.md) have since closed: a change that took over 4 s to reach a node, a node that only third sites could reach, and sites that were cut off together.
  They stay open until an upgrade from 0.3 has ended.

A request that fails because its key cannot be looked up is still logged under its operation, if that is a change or a common read.

**Tests.** The model `testing/proofs/src/catching_up.rs`, the scenarios of `returning.rs`, and `tests/faults/rights/test_returning.py`.
For a site that only others reach: `a_site_that_is_reached_only_through_others_obeys_no_revoked_key`, and its slow twin in `tests/faults/rights/test_windows.py`.
