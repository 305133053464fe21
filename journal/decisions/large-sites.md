# A cut and a heal among 1,000 nodes

## The problem, and how we knew

With 1,000 nodes, a site that returned made requests fail: 2 or 3 on one large machine, and 801 on slow ones. A request took 12 packets
while all was well, 33 during the cut and 17 after it. We profiled the whole machine, second by second, through
`cobble-lab run peak --nodes 1000 --scale 0.2 --until healed` at `1b8f4e4`:

| Cores | Healthy | A site cut | The three seconds after the heal |
|---|---|---|---|
| Making keys | 0.7 | 1.3 | 6.5, 10.7, 6.6 |
| Idle | 9.5 | 5.4 | 3.3, 0.2, 1.3 |

That is about 50,000 handshakes at once, and half of each falls on the 84 nodes of the returning site. The same run showed a
second defect that we had not been looking for: **two keys still lacked replicas two minutes after the load.**

## Four causes

**Relays dialled in a chain.** A hello that gets no answer also goes through two relays. A relay with no session to that node dialled it
as for a call of its own, and so through two more relays, three times over. So a dial began up to six, and in a test of 30 nodes one call set all 29 dialling the
one that was cut off. At 120 nodes it was cheap enough to miss.

**A returning link got new keys,** although the old ones were good at both ends.

**The cluster called every node of the absent site in turn,** with its probes and its second chances, so all their sessions fell silent.

**Each of those nodes then stayed away.** A node that had left a call unanswered was away until it answered one, and repair calls no node
that is away. Two suspects in each zone are probed in each round of the zones. For 10 nodes that clears them within two minutes even with no
traffic, and for 84 it takes a quarter of an hour. It probably also explains why the earlier runs took 49 and 56 s to converge.

## Options

| Option | |
|---|---|
| A relay never dials | Then it is no relay to a node from which it was once cut off, until that is warmed again minutes later |
| **A relay tries once for each packet, and only directly** | Built |
| Move the old session to whichever route answers | No handshake at all, but packets by two routes would pull it back and forth. Not built |
| The hello names the old session, and the peer decides | Changes the handshake, and is wrong where the link works one way. Not built |
| Ping the old session in place of a hello | The peer would take the pings for a working link, and in a one-way cut its own calls would never fail |
| **Knock on it: a frame that asks for a ping, and proves nothing** | Built. One attempt in five is still a hello, in case the node's own address has changed |
| A ration of relayed hellos, earned by success | A site that is gone would use up the ration of one that needs a relay. Not built |
| **Probe an absent zone through ten of its nodes, and give it no second chances** | Built. Nothing changes in the probes of a zone of ten |
| When a zone returns, trust all its nodes again | Requests would rely on sessions that are still silent |
| **They stay suspects, but are no longer away; and one that calls is probed at once** | Built |

An older node ignores a knock, so during an upgrade a link to it may take 2.5 s to return, and not half a second. We did not run that.

Two walks that cost an idle node more the larger its cluster went too: one over an empty note for each of 4,096 partitions, four times a
second, and one that copied every member's record.

Those changes (`eae4ee0`) took the making of keys after the heal from 24 core-seconds to 3, and the healed phase's GET p99 from 864 to 261 ms, with
nothing failed and every key in place at once. We took the matter for closed.

## A fifth cause, on a machine with less to spare

Then the two builds ran in turns on a machine whose host withheld part of its cores. **The new one did no better:** it failed 0, 1,120 and 272 requests,
and the old one 22 and 67, many of them before any site was cut. On separate machines, `e097973` passed at a fifth of the peak, and at a quarter refused 16
requests with every site connected. We first put that down to full machines. But packets had risen from 12 to 19 a request, and a machine that is merely full sends no more.

So we held the lab to 26 cores, and counted the calls by kind. **Half of all calls were warnings.** A node that finds a zone late
[tells its neighbours](slowest-requests.md#whom-to-ask), and here it has 82. A node that serves eight requests a second takes nearly any late call for a late zone.
Each neighbour then probes that zone twice a second, the machine gets fuller, and more calls are late.

| `--seconds 12` on 26 cores, one run each | Warnings a second | GET p99: healthy, cut, healed | Failed |
|---|---|---|---|
| All neighbours | 21,000 to 40,000 | 4,105, 6,191, 3,766 | 1 |
| Nine, and none while most zones are slow | up to 3,800 | 1,153, 1,653, 303 | 0 |
| **Nine**, in the tuned build, which the other two were not (`4e0d171`) | not counted | 277, 300, 273 | 0 |

Nine is every neighbour in a site of ten, so nothing changes there. In a real cut many nodes of a large site notice within a moment, and each warns nine others. We
left out the second condition, which was a throwaway: most zones also look slow from behind a busy thin line, where the warning is still wanted.

[The benchmarks](../runs/benchmark-history.md#a-thousand-nodes) have the runs of the final build.

## What review found

- A knock that met a restarted peer used up a call's last attempt, so the call failed against a node that was there.
- With only ten nodes probed, the one survivor of a large site could go unfound for six minutes. Hence the probe of a caller.
- Those probes could answer each other without end on a link slower than their time limit. Now a zone gets one a second.

## Wrong guesses

- *The storm is the pairs that have calls waiting.* Most were dialling for nobody.
- *What remained of the cut's wait, 1.4 to 1.6 trips, was a new cluster's nodes meeting.* With fewer warnings, one as new waits 1.0 to 1.2.
- *The chain goes on for as long as the cut.* Our first test looked for it after 200 s, and so passed on the old code too. After a pair's eighth hello, only one in five is relayed.
- *A run with cores to spare shows that a storm is gone.* Both storms feed on lateness, and only a machine at its limit shows them whole.

## The waits of seconds on one machine

After all that, most runs of 1,000 nodes on one machine still had a phase with a p99 of 2 to 4 s. So a throwaway build counted every call and every kind of packet, second by second, in
`run peak --nodes 1000 --scale 0.2 --seconds 16 --until healed` on 32 cores. That run had such waits in every phase, and failed 776 requests.

| Thousands a second | Healthy | The worst 4 s of the cut |
|---|---|---|
| Datagrams sent, or runs of them | 138 to 152 | 301 |
| Reads that members' requests needed | 16 | 15 |
| Probes for a lost packet, and the answers to them | 13 to 16, and as many | 34, and 16 |
| Warnings, each with a reply | 7 to 9 | 5 |
| Calls to the site's cache, which is only for a thin line | 7 | over 4 |
| Reports for surveys | 1 to 2 | 7 to 9 |
| Hellos, and packets for relays | | 62, and 75 |
| Pings | 6 to 9 | 49 |

**The machine has no room, and four things feed on the lateness.** The nodes took 23 to 25 cores, and 17 while the load had hardly begun. An idle node costs 6 ms a second even
among 240, nearly half of it in waking up for one of some twenty timers. On its own desktop that is nothing, and we left it.

- **Probes.** A caller learns how long each peer takes, from probes that prove needless. Among 1,000 nodes a session has a call every few seconds, and never learns. Now a node also learns from all its calls together.
  The test for that failed, and showed an older fault: a probe that leaves just before the reply comes was answered with a second reply, and taught nothing. So a peer that was always 20 to 55 ms late got a
  probe with every call, for ever. That is just how late a node is whose machine is full. At the whole peak on 120 nodes, probes and their answers were a fifth of all datagrams.
- **Warnings** now get no reply.
- **Surveys.** Each node that saw the safety change asked the whole cluster for reports, only to word a line of its log. It now logs what it sees itself.
- **The first ten seconds of a cut triple the packets,** mostly with hellos through relays: a session that falls silent tries two relays twice a second, and a node of the cut site has a hundred such sessions. A limit for each
  node would save about two fifths of them. But it would slow a site that really needs relays for many peers, and fail its members' requests, to help a machine that runs 1,000 nodes. Not built.

With 300 nodes on 8 cores at 0.07 of the peak, learning from all calls halved the probes of the healthy phase, from 700 to 2,700 a second to 200 to 700. The GET p99 with a site cut was 1,348 and 428 ms without it, and 385
and 542 with it, which shows nothing. In those runs the waits came exactly when packets lay in the sockets for over 200 ms, so the nodes were waiting for a core. Disks and the lines' admission had next to no part.

## The whole peak on separate machines

If the trace is right, the waits go once each node can have a core when it wants one. They do: with 25 nodes on each of 40 machines, at the whole peak, a cut and a heal
[failed no request](../runs/release-0.2.md#a-thousand-nodes) in two runs, and the slowest 1% waited 1.02 and 1.05 trips with the site cut. The cut shows for one second.

## What is left

A request among 1,000 nodes still costs 1,800 to 2,200 µs at these loads, for nodes that each serve ten a second on cold caches.

Each node that joins is announced to every other, so 1,000 that join at once make a million calls. On a machine that was short of cores, `layout apply` in the
middle of that was twice refused for want of votes, and told the operator to try again. We left that.
