# Quotas that hold, and cost a PUT nothing

## The problem

A gateway had the replicas add up a bucket's heads when it wanted to know, and trusted the sum for a few seconds. We had
called that "soft". `tests/faults/buckets/test_quotas.py` shows what it meant under a quota of 10 MB: thirty PUTs begun together
stored 270 MB, PUTs with a wrong MD5 left 241 MiB that counted as nothing, and so did metadata and unfinished uploads.

It was dear too. We had pictured one member sending many PUTs through one node. With 40,000 members and 120 nodes, nearly
every PUT meets a sum that is older than a few seconds, and set off a scan of all its owner's buckets.

## The options

| Option | Why not, or why |
|---|---|
| One register for each quota | Exact, for two more trips on every PUT |
| Each node leases a part of the quota | Exact. But a 120th of 5 GB holds no film, so leases must be moved by trips, and taken back from sites that are away |
| A row of counts beside each shard's entries | One more read and one more write for every PUT on a spinning disk, with or without a quota |
| **Running counts in the replicas' memory** | One scan after a start, and only for a bucket that is asked about. They cannot drift past a restart |
| Gateways read them when their copy is old | No scan, but as many packets as before |
| Gateways read them after adding a part of the quota | The work follows the bytes. But each of 4.8 million pairs of member and node needs a first count, which either costs a trip or lets that PUT through |
| **The same, and sums that have moved by a twentieth go on the bulletin** | A node that has never seen the member knows enough. Filling a quota causes 20 gossiped changes |

Only the chosen ones were built; the others fell to this arithmetic.

## What it costs

Packets for each PUT of 5 kB, on three real nodes. Eight members each upload through each node every 7 s. The count is of the
whole loopback, so it includes the client's connection and 2 packets of idle traffic. Three runs each, on a busy machine:

| Quota | Before | After |
|---|---|---|
| none | 22.0, 22.2, 22.0 | 21.4, 22.3, 22.3 |
| 50 GB, a member's first PUT through a node | 121, 140, 118 | 21.5, 21.9, 21.9 |
| 50 GB, later ones | 109, 115, 118 | 21.7, 22.1, 22.0 |
| 1 MB, so that every fourth PUT is followed by a count | 117, 121, 118 | 35.6, 36.5, 37.1 |

A node counts after adding the quota divided by 20 times the number of nodes: 21 MB of 50 GB with 120 nodes. So a tiny quota
in a large cluster is still dear, up to the 400 packets a second that a node spends on one quota at most.

## How far it holds

In the simulator, twelve nodes took one PUT a second in turn, under a quota of 500 kB:

| Objects of | Stored | Without the sums on the bulletin |
|---|---|---|
| 500 bytes | 519 kB | 526 kB |
| 16 kB | 484 kB | 662 kB |

Uploads that run at the same moment through different nodes do not see each other. A member who times it well can store
the room that is left once through each node. Large uploads could afford to write a reservation beside their blocks and then
count, as [holdings](gossip.md) do. We did not build that, and [the guide](../../docs/members/s3.md#quotas) states the bound.

## Three traps

- **Counting failed uploads in full** would lock a member out for four hours after a backup broke off at 90%, also when the
  fault was ours. So they have as much room again as the quota, and only the rest counts.
- **A count can miss an acknowledged write.** Each of two replicas may lack another one. So when they disagree, a count does
  not lower the estimate of a gateway that has just written.
- **A restart forgets what the node has added**, and would give that room out again. So a node hands out the last tenth only after
  a count of its own. That, and a refusal, are the only waits.
