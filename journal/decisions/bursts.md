# Bursts on busy lines

**With "Hold a burst to what fits the line", a burst waits at the door and not on the line, and fails about a tenth as many requests, or fewer.** That commit is only in the history. It waits until two failures just after a choke have been explained.

## The problem

A copy of `cobblenet` had versions, twice the peak for 3 s, 1.5 times for 8 s, and 1.25 times for 25 s, with 10 s of the peak between them. `15418f02` failed 14,930 requests, and 4,792 of those were due after a burst had ended. The trace showed why.

| Athens, 16 Mbit/s, second | Due | Served | Refused | Offered upwards, Mbit/s |
|---|---|---|---|---|
| before | 674 | 693 | 0 | 12 |
| 1, 2, 3 | about 1,400 | 751, 843, 660 | 0 | **28, 26, 20** |
| 4, 5 | 717 | **378, 364** | 1,294, 1,204 | 14, 10 |

1. **The limit came late, and then fell too far.** It waits a second for third copies to give way, and then searches downwards from a number that losses have inflated. Meanwhile a sixth of all packets were lost.
2. **Members paid for other sites' writes.** Reykjavik's own replies were a fifth of its downlink. Its limit was cut to the least all the same, and it served 350 to 400 a second where it serves 580 at the peak.
3. **A site whose members waited announced both directions as full.** With many full uplinks, writers could no longer tell which downlinks had room.

Members wait for 73% of Reykjavik's uplink at the peak, so no admission can carry more than 1.37 times the peak there. Cold disks are 97 to 99% busy at 1.5 times, and bodies then leave their homes, which fills the lines further.

## Options

| Way | Verdict |
|---|---|
| Admit requests at a rate, from the line's capacity | A second mechanism. The estimate of the capacity also rises just as an overflow begins, since losses are heard late. Only reasoned |
| A limit that always stands | It would hold requests back whenever a site is cut off, and so lengthen the main p99. Only reasoned |
| **Remember what fits:** the requests in progress while the line has room, over the share of it that members then take | Built. It applies only behind a long queue, on a line that members fill |

No rule could go, since a line without a budget has no such number, and still needs the search. Two smaller changes came with it: a cut stops at the usual number unless the loss is ruinous, and only the direction that holds members back is announced as full.

## Measured

Each row is one run on 14 cores of a crowded machine. No answer was wrong. **The three changes were not measured apart.** Unit tests show the first two by themselves, on a model of a line.

| | Failed: twice the peak and after | 1.5 times and after | Packets that overflowed, %: twice; 1.5 times | GET / PUT p99 at 1.25 times |
|---|---|---|---|---|
| `15418f02` | 9,698, void | 5,232 | 16.7; 3.7 | 1,570 / 1,730 |
| Held from the first overflow | 6,410 | 4,108 | 4.9; 1.7 | 1,046 / 1,227 |
| Held from the first long queue | 6,251, void | 3,504, void | 1.7; 1.5 | 877 / 1,086 |

With the second row's build, `cobblenet` failed nothing, and its p99 was 348 / 436 ms with a site cut and 313 / 394 choked, as before.
The third row's build ran once more, without versions and not void. It had 335 / 408 cut and 321 / 427 choked, and **both bursts together failed 62 requests**.

**The cost.** In the third row's burst, lines were only 83% full. Requests now wait in the node, so nodes of 1.5 GB run out of room for them, and wide sites refused some that they had served before.
Two guards were added afterwards: members must fill 85% of the line, and one hold at most halves what is in progress, since a burst may come to one node of ten.

With those guards, and with [the second try of bug 1521](../bugs/bug-1521-busy-replica-is-not-asked-again.md), it took turns with `aa73cfd0` on an idle machine of 32 cores. The load had no versions, and no run was void.

| | Before | After |
|---|---|---|
| Failed in and after both bursts | 11,628; 10,477; 12,441 | 0; 1,125; 0 |
| Cut: GET p99, ms | 337, 346, 345 | 353, 345, 352 |
| PUT p99 | 417, 436, 438 | 452, 436, 431 |
| Choked: GET p99 | 306, 305, 303 | **315, 318, 312** |
| PUT p99 | 381, 388, 389 | **415, 413, 392** |
| Failed just after the choke | 0, 0, 0 | **2**, 0, 0 |

Without that second try it ran once, on a crowded machine and partly void: 3,514 failed in and after the burst of twice the peak and none elsewhere, with 376 / 475 ms cut and 348 / 480 choked.

**The two failures were not traced.** A guess: what a node has learnt to be usual outlives the choke, so a hold on the widened line may lower the limit and mark the line as full again. A widening could forget it.

**Our wrong guess** was that a burst of 3 s would fail nothing, since its backlog is under 4 s of a full line. But in the first runs thin sites served no more in a burst than at the peak: reads left the busy disks, and took half again as much of the line.
