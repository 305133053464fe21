# Floods of new members

## The problem

An import makes 40,000 accounts and as many buckets. On 48 nodes, 0.5.0 made 181 a second, 5 with a node dead, and 13 with a site choked to 2 Mbit/s (bug 1005).

- Each record spread alone. If some node had not confirmed it in time, every grantor pushed it to that node again, which made more nodes late. With a dead node every change took that step.
- Each lease listed every changed name, and a node holds about 16 leases. That was 27 kB for each record, where sending it to all took 7.
- In a flood all digests differ, so every heartbeat set off a pull.
- A node let 32 new accounts spread at once, and searched all accounts for each new name.

The least is one copy for each site: about 1.5 kB, or 0.5 Mbit/s into each site at 500 a second.

## The options

| Option | Why not, or why |
|---|---|
| Do not wait for all nodes, since a new record takes no right away | A node with leases takes its lack of an imported key's alias for proof, and an export lists what a caught-up node has. So absence must stay as sure as a revocation |
| One delivery in flight for each node, with all changes that are not urgent | A member's own revocation is not urgent, and would wait behind a batch that a choked site holds up for 5 s. New records would wait twice that |
| **Batches of first values only, several in flight** | Built. Whatever replaces a value leaves at once and alone, as before |
| List a hash of 8 bytes in place of each name | A quarter of the bytes, but it needs a new call, and still grows with grantors times changes |
| List batches in place of names | A record that a pull brings is in no batch |
| **List a new name only for the holders that it has missed** | Built. The second step of spreading already tells each grantor who those are |

[Leases](leases.md) had rejected such notes, since a grantor may lose them. It then voids its cursors, and each holder compares the whole map. `testing/proofs/src/missed_changes.rs` checks that for a restart, a handover and an old snapshot,
and fails without each of five rules. A record that replaces another is still listed for all. No call changed, so this works beside 0.5.

Three smaller changes go with it. Grantors push no new record, and only wait for the lease to end. The second step is given up once the late nodes have answered. And a heartbeat sets off a pull of more than 8 branches only once in 10 s.
No timer could go: the pause between batches and that between wide pulls are both new.

## An older bug that the new check found

Random runs now make new registers, and demand that every node with leases has each once it is acknowledged. That failed in 2 of 48 seeds. After the clocks had gone back, a new record's version lay before a tombstone that had been dropped.
Its receivers took it for old, left it to a later pull, and confirmed it all the same. For about a second they would have refused an imported key. A receiver now reads such a record from its register before it answers.

## Measured

**Real processes:** 48 nodes of `homes` with 1,024 partitions, on one crowded machine, in one run. 275 members came each second, whatever had been answered, through the nodes of eleven sites. Each got a key through the admin API, and then made a bucket.

| | Made a second, in the last third | Failed | Wait for each: p50, p99 |
|---|---|---|---|
| All well, 18 s | 549 | 0 | 1.3 s, 2.6 s |
| One node dead, 18 s | 570 | 0 | 1.8 s, 3.1 s |
| Montreal at 2 Mbit/s and 2% loss, 30 s | 501 | 0 | 6.9 s, 9.2 s |

So the rate needs many requests at once: 700 when all is well, and 3,500 beside a choked site. Each change still waits until the slow site's leases have ended.

**Simulated:** the same load for 27 s, by the tests `at_full_size` in `testing/sim/tests/scenarios/floods.rs`. The simulated line has no headers and loses nothing, so 2 Mbit/s is enough for it. Bytes are between sites, for each record.

| | Made a second | The slowest member | Pushes | Second step | Leases | Pulls |
|---|---|---|---|---|---|---|
| All well | 545 | 3.8 s | 1.9 kB | | under 0.05 | 0.26 |
| One node dead | 549 | 7.7 s | 1.9 | 2.0 | 0.05 | 0.29 |
| A site choked | 547 | 4.0 s | 1.9 | | under 0.05 | 0.26 |
| The same, all through one node | 549 | 3.9 s | 1.5 | | under 0.05 | 0.22 |
| Choked, without batches | 548 | 3.7 s | 3.0 | | under 0.05 | 0.26 |
| Choked, with wide pulls at every heartbeat | **335** | 14.9 s | 1.9 | 2.3 | 0.39 | 1.9 |
| Choked, with grantors pushing new records | 547 | 4.0 s | 1.9 | | under 0.05 | 0.26 |

With every new name in every lease, the simulation had not ended after 500 s, where the others took about 200. Grantors' pushes cost nothing here, since no node is late.

**A wrong guess:** we took batches for the cure. By themselves they save a third of the pushes. The pulls, which nobody had counted, matter more.

## At 40,000 members

Five real nodes in four sites, 80 ms apart, on a crowded machine. One was off from the start.

| | |
|---|---|
| `import accounts` of 40,000 keys through one node, with its dry run | 234 s, for 40,000 accounts and as many aliases |
| 40,000 buckets, 800 at once | 114 s, and none failed |
| A node's memory | 74 MiB before, up to 247 afterwards, and 165 after a restart |
| An idle node | 2% of a core, and 1.7 kB/s with its own site's traffic |
| The node that was off | served the last member after 1.2 s, and had every bucket after 16 s and 27 MB |
| A restart | served after 3 s |

## What it costs

- A new record waits up to 0.3 s for its batch, unless it comes alone.
- While a node is dead, the second step sends each record to every site once more. Names alone would do, but need a new call.
- After a change of grantors every holder compares its map with each of them.
- A node that has missed many records that are no rights, twice within 10 s, gets the second lot that much later.
- The index of accounts by name takes about 60 bytes for each.

A flood of changes to existing records, such as a new quota for each member, still spreads one by one, 32 at a time for each node.
