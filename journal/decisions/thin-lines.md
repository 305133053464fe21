# Half the peak on home lines

**The problem.** With each site behind one line of 20 to 200 Mbit/s, half the peak brought the cluster down. A small request
has no window, so a full line dropped packets of all of them. Each loss was sent again, each late answer sent a body to a third
replica, and lines were offered two or three times their rate. A choked site held its clients for 20 s.

[Later runs](../runs/lines-measured.md) replace the figures below, and two things that are listed as not built have been since: [uploads in one trip](near-blocks.md), and
one copy out of a thin line for any key.

The figures here are from one machine of 32 cores, with untuned builds and phases of 10 or 15 s. **They are single runs**, unless a
cell has two. The clients sit inside the sites. In life members' own downloads cross the same lines, so every byte saved
here is theirs, and the lines carry less than this.

## Where the bytes go

We counted what was sent to a site at 20 Mbit/s, by call, at half of `lines`. Downlinks fill first, since an uplink can be
spared by asking another replica.

| Mbit/s, over 5 s, while the line was full | | Can it give way? |
|---|---|---|
| Bodies that its own clients read | 6 to 10 | Only by a cache, or by a refusal |
| Other sites' writes, as one of the first two copies | 4 to 9 | At the price of a longer trip |
| Third copies, blocks and repair, already held back | 1 to 2 | Yes |
| Calls without a body | 2 to 3 | No |
| Not in any call: receipts, parity, packets sent twice | about 3 | Once the line stops overflowing |

With all three copies sent at once, arithmetic gives that site 12 Mbit/s of writes, 7 to 9 of reads and 2.5 of calls: more than
its line. So at half the peak something must wait, and the design is the order in which things do.

## What we built

A node must first know whose line is full. Calls' round trips cannot tell a queue from a busy processor, nor one direction from
the other. So the transport reports each packet's one-way wait, timed by the kernel on arrival, and what most other sites have
in common is taken for the own line's. Each packet announces the resulting pressure, for one more byte.
[The architecture](../../docs/ARCHITECTURE.md#thin-lines) lists what then gives way.

`cobble-lab run lines --scale 0.5 --nodes 48 --seconds 10`. Small p99 of GET and PUT, in trips. Both builds give buckets homes.

| | Healthy | Cut | Healed | Choked | Failed at connected sites | Mbit/s, healthy |
|---|---|---|---|---|---|---|
| World, before (`2ca8cb4`) | failed | failed | failed | failed | 41,134 | 1,579 offered |
| World, just before its last changes | 1.26, 1.44 | 1.11, 1.14 | 1.34, 1.30 | 1.20, 1.19 | **35** | 733 |
| World (`f597bed`) | 1.15, 1.25 | 1.09, 1.15 | 1.31, 1.24 | 1.20, 1.23 | **23** | 733 |
| Continent | 1.23, 1.33 | 0.88, 1.05 | 1.14, 1.23 | 0.89, 0.99 | 0 | 732 |
| `homes`, world, just before the last changes | 0.96, 1.02 | 0.93, 0.97 | 0.98, 1.06 | 0.94, 1.00 | 0 | 513 |

On the world map the waits are within the bar of 1.25 trips, but **the gate is missed**: some requests get 503, among them large
ones in the warm-up, when every cache is empty. The replicas agreed 18 to 26 s after the load. That is third copies still owed, so
**the thinnest lines do not keep up with this load for good**: their sites fall behind, and those objects have two copies meanwhile.

Earlier stages did far worse. They also lacked homes, and their 60 or 120 nodes left the machine short of CPU, so we cannot say
how much each step gained.

| World, PUT p99 in trips | Cut | Choked | Failed |
|---|---|---|---|
| Admission, the site's cache, and third copies left to repair | 1.19 | 3.01 | 2,279 |
| And blocks go elsewhere, and a write goes up to 120 ms further to spare a full downlink (a void run) | 3.55 | 4.79 | 13,254 |

The second run's counts showed the full line still taking 4 to 9 Mbit/s of writes while it refused its own clients. So a write
now goes up to 300 ms further, nothing is hedged onto or from a full line, and overflow no longer turns parity on.

## A line that is offered too much

`surge --nodes 48 --seconds 10`: the members of a site at 20 Mbit/s ask for 1,900 requests a second, of which the line carries about
950 before it refuses any. The first two rows ran side by side.

| | Answered a second | Their p99 | The rest fail after, p99 | Offered to the uplink | Others' GET p99 in the 10 s after |
|---|---|---|---|---|---|
| `6bdc213` | 967 | 15 s | 2.0 s, and 30 s at half that load | 63 Mbit/s | 1.75 trips |
| Waiting up to 0.8 s for a permit | 1,283 | 1.0 s | 1.0 s | 20.4 | 1.04 |
| **Up to 1.2 s**, and 0.2 s once one was refused | 1,203 | 1.4 s | 1.8 s | 20.5 | 1.03 |

The longer wait refuses less of a load that nearly fits: 3 requests a second at half that load, against 55. Neither saw a
failure once the surge had ended. A site choked to a sixteenth of its traffic refuses within 1.8 s, where it took 8 until we also gave
up requests that were let in before the limit fell. But it then answers only 25 a second, the slowest after 10 s, because other sites
still send it several times its line in those first 10 s.

## Repair under photos

Repair's blocks get a rate that falls while the line's queue is long and otherwise doubles each second. In `refill`, members use 6.1
and 7.4 Mbit/s of a downlink of 20 in two runs. In the 15 s after the wipe it carried 15.7 and 15.1, and in the next 30 s 15.2 and
12.6. That is 67% and 48% of what members leave, against a bar of 60%. The line's mean takes in the node's restart and its
joining. We did not measure a drain. In those runs a long second cut the rate to a quarter, which on a line that looks full every third
second never let it recover. It is now cut to a half, and we have not measured that on real lines.

The estimate of time left was wrong because it knew only the partitions that had been joined and audited: it said 2 s with 37 to go.
A node now gives none until it has looked at them all, and the bars of `cobble wait` follow the slowest node. After that point
the second run's estimates were 1.1 to 1.5 times the truth, and 2 to 3 times in its last 12 s. A short refill has none for half its time.

## What it costs

- In `peak` at a fifth, side by side with `2ca8cb4`: the same waits within 0.04 trips, 3 to 4% more CPU, up to 3% more bytes, and 18%
  fewer with a site choked. The replicas agreed 15 s after the choke, and not 3.
- A site whose downlink is often queued gets fewer blocks, so its disks fill more slowly. We did not measure by how much.
- A household that keeps its router's queue long looks like a full line, so third copies reach that site late, by repair.
- Heavy jitter looks like a queue too, to this and to the transport's windows. On a starved machine uploads of 20 kB timed out beside one
  of 6 MB. We take it that they stood behind whole blocks in the least window, so a small block now overtakes. We have not repeated that run.
- It takes two other sites to tell whose line is full.

## Not built

- **Calls to one peer sharing packets.** At half the peak on 120 nodes, two nodes exchange about three calls a second. A call would
  wait a third of a second for company, to save 60 bytes.
- **Uploads of 16 kB to 1 MB in one trip.** An entry may not be visible before its block is in two zones, so the bytes would have to
  travel in the entry. [That costs every line 10%](inline-size.md). In `homes` such a GET now takes 91 ms against a small one's 74, and
  a PUT 272 against 79. Raising the limit only where the key has a replica in the writer's site is the next thing to try.
- **One copy out of a thin line when the key has no replica there.** Passing it on would put a second trip before the acknowledgement.

Small bodies are compressed if that saves a sixteenth. The lab's do not compress, so no figure here owes anything to it.

## Wrong guesses

- That uplinks would be the limit. The first count showed downlinks at 100% beside uplinks at 75%.
- That two requests in progress were a safe least for a node. Large downloads can overflow a line by themselves, and seven reads were
  refused beside them. We take the least for the cause: it is now 48 for a site, and that has not recurred.
- That a node with its own copy of a body need not ask its site's keeper. Each node then fetched every new version for itself.
