# Wrong clocks may cost time, and nothing else

## The problem

No answer ever depended on a clock, but two other things did. Of 100,000 random runs, 18 ended with a PUT refused as
stalled, and two with a block reference that nothing would release. All came after clocks had jumped.

Each replica announced a fence from its own idea of the time, and enforced it a collection delay later. So two replicas
could be fenced a year ahead while the third, which had missed those rounds, still took today's offers. Such an offer could
not be spread, because of the fences, and not withdrawn, because nothing greater existed. And a mark that was ahead of the
clock stood still until the clock arrived, as did one whose replica's clock was behind. Meanwhile that partition purged no
tombstone and freed no block. The runs only showed the tip of this, where a leftover reference had also lost its one copy.

## Fences

| Option | Why not, or why |
|---|---|
| Let the offer pass the fences, as a write-back does | An expiry that is stamped above those fences would beat an acknowledged PUT |
| Withdraw it without a greater entry | The replicas that never took it would have to remember that on disk, for each key |
| Copy the highest announcement from the others | Narrows the window, and leaves it open while a link is cut |
| **Enforce only what all three have announced** | Chosen. A stamp above any one replica's announcement then meets no fence. Floors never passed the lowest fence anyway, so nothing is purged later |

The announcements are asked for in a call of their own, once a round. Repair's exchanges carry them too, but then a busy
repair would hold up fences. Safety is untouched: the models already let a replica fence anywhere below its announcement.

## Marks that are ahead of the time

| Option | Why not, or why |
|---|---|
| Wait for the clock | That was the leak |
| Go on at the usual pace | The partition would stay in the future for ever, and take no offers |
| **Follow the highest announcement, and go on at half pace** | Chosen. Collection takes twice as long, and marks that were an hour ahead meet the time after two |

Half a step is added to a replica's own announcement and not to the highest, or three replicas whose rounds are out of step
would leapfrog each other and outrun the clock.

## Deadlines of references

A reference is now also checked when its deadline is far ahead, since the floors may pass it long before the time does. And
a gateway whose clock no others bear out, as just after a blackout, reckons an upload's first deadline from the object's
announced fence. That costs such an upload one trip.

**A wrong guess.** We had taken every leftover reference for one with a deadline in the future. In one of the two that we
traced it was ten minutes in the past: two of four zones disagreed with the others, some nodes lived five years back, and
their fences held the floors down.

## When most clocks jump

The outside check sets clocks at random, and twice ended with most of them an hour or a day off the same way. The median
followed, and every rightly dated request got 403. **Our wrong guess** was that nothing could be done, since such a request
looks like a replay, and we narrowed the promise. But the nodes had known the time a moment before, and their monotonic
clocks had not jumped. Looking again showed worse than a 403: all clocks a year ahead expired objects that were an hour old.

| Option | Why not, or why |
|---|---|
| Accept a date near any one member's clock | One dead battery lets old requests be replayed, and it fails when all clocks are wrong |
| Never follow a jump | Clocks that were wrong could not be set right |
| Keep the old time while some clock bears it out | With three nodes all three can be wrong. And one clock that nobody sets keeps it for ever |
| Keep it on disk | A node cannot know how long it was off |
| Take it from the node that has run longest | A suspended machine's monotonic clock stands still, and it would mislead all others |
| **A second median, of times carried by monotonic clocks, for a day** | Chosen. It adds about 17 bytes to a probe's reply |

Stamps and marks still go by the plain median, for which they were already safe. Each other use takes the time that errs
on the harmless side; [see the table below](#which-time-decides-what). Dead nodes
were already timed by the monotonic clock. The day is a guess at a balance: longer protects objects from clocks that nobody
sets, and shorter ends sooner the doubt after clocks were set right.

A steady time begins only when the clocks of most zones agree, counting those that are not heard. Otherwise two wrong
clocks that came back first from a blackout would hand theirs to everybody for a day.

The failing runs' draws were not recorded, so we ran `amnesia+edits` and `mayhem+edits` with the worst: every draw an hour
or a day ahead, which left all clocks wrong. The code before failed both, with thousands of keys unreadable at the end.
`cc3b6d5` passed both, and again with every draw behind. With their own draws they passed at `a6a16bb`, and so did `clocks`.

### Which time decides what

| For a day after most clocks jump | Goes by |
|---|---|
| A request signed in its header | either time: it must be dated within 15 minutes of one |
| A presigned URL of version 4 | the steady time, or the median if that is later |
| The end of an access key, an invitation, a form or a URL of version 2 | the later time, so that nothing expired works again |
| The date of an object, a version or an unfinished upload, from which lifecycle rules count | the later time, and [of two sites that differ the later one's](../bugs/bug-09-back-dating.md) |
| Expiring objects and aborting uploads | the earlier time, and never one that only half of the reachable clocks have passed |

**A wrong guess** was that no cluster without an outside clock can do better in the following cases. [The calendar](../bugs/bug-23-clocks-ahead.md) has since kept them from expiring
objects early and from reviving URLs, here and in the sections below. They still decide whether a request's date is accepted. Wrong clocks are believed once the day is over, or if
all reachable sites are stopped at once, since the steady time is kept only in memory. So are clocks that drifted away slowly, or that most
sites had wrong alike from the start. There is a steady time only once most sites' clocks have agreed within a second. An invitation that is
made in the day after the clocks were set back lasts longer by the jump. [What is left](#what-is-left) has the cases with a site away.

### Restarts undid it five times

The stories restarted one node at a time, and asked only once it had settled.

| Found by | What happened | Now |
|---|---|---|
| The outside check | For its first second a restarted node judged dates by its own wrong clock. It refused right ones, and served expired URLs | A signed request waits until another zone's time is heard: `dates_wait_for_other_clocks` |
| A review | A restarted node took one wrong node's steady time, and then gave it a second vote | A time that rests on one zone's word is **borrowed**, and counts only where nobody has a firm one |
| A review of that cure | Two nodes that restarted together heard each other first, founded a wrong time, and outvoted the one that knew. Hiding borrowed times also lost the right one in a rolling restart | Nothing is founded until all zones have answered, or have had 2 s to. Borrowed times are passed on as such |
| The same | Waiting for most zones to answer never ended where some had been dead for long, and a new node that knew only itself did not wait at all | One other zone is enough after those 2 s, and none is never enough |
| An old test, in 14 runs of 24 | A node with its own clock ahead stopped waiting at the first steady time. The median of two readings was still its own, so it took URLs of version 2 for expired | It waits on while the two times differ (`50c6f1e`): 0 of 24 |

### Two clocks left

Of two readings the median was a node's own. So with three sites of which one was away, a node whose clock was ahead refused URLs
of version 2, forms, and keys that have an end. Now the steady time breaks the tie. That can move a node's time back, which revives
URLs if the steady time is the wrong one, and we found two ways in which it is.

- The clocks were behind, two were set right, and one of those left.
- It followed a clock that crept back while a site was away, and a restarted node took it from there.

So it has no say from when the median gainsays it until most clocks bear it out again (`tie_undoes_no_jump`). The first version
(`7e24b4f`) noticed a jump only if the clocks agreed within a second, which clocks set by hand do not, and so **revived URLs**. Review found
that. The mended rule also covers the second way, which had needed one of its own.

**A wrong guess** was that this would replace the wait of `50c6f1e`. A starting node has only a borrowed time, so the wait stays.

### A clock that leaves takes its vote along

All three clocks are wrong alike, and two are set right. The third node goes by those two, until one has been away for two minutes. Then it
fell back to its own clock, which the steady time bears out. If that was behind it **took URLs that it had refused,** and if ahead it would have **expired
objects early**. Both were found by reading. Stories then showed them, and so did `left_behind` and `left_ahead` on real processes. That node cannot tell this from two clocks that broke, so it must be harmless in both.

| Option | Why not, or why |
|---|---|
| Let the absent clock go on voting in the median (`1aaa9f3`) | Review: if the two had broken, the dead site's vote outlasts the day of doubt, founds a wrong steady time, and objects expire a year early |
| Let it only put off what has run out (`5080613`) | Mends the URLs, and not the objects |
| **Keep the jump for dates alone, either way, for a day** (`8e2a0ec`) | Chosen. The node judges dates as it did before the site left. Stamps and the steady time know nothing of it |
| **And remove nothing that only half of the clocks have passed** (`3ddf0ea`) | Chosen too. It needs no memory, so it survives a restart and the end of the day |

If the two clocks did break, the right node now ends keys and URLs early for up to a day, where it had recovered in two minutes. And
expiries wait while one of two clocks is behind. Both err on the side that can be undone.

**A wrong guess** was that the first option changed nothing but what the node had believed a moment before. The median also feeds the steady time, which
lasts far longer.

## Taking rules out again

By then the clock had seven named rules, four flags and counters beside two locks, and a section of the S3 guide on which no operator could act. We set
out to remove whatever the scenarios do not need.

**That was less than we had hoped.** Each of the seven has a scenario that fails without it, by construction, and so do the rules for the first write after a setback. To drop one
would be to drop a promise, and four of them guard against early expiry or revived URLs.

| What went | In its place | What it costs |
|---|---|---|
| **Borrowed** steady times: a flag in every heartbeat's reply, and two classes of vote | A node that has just started takes a steady time that differs from the median only once all sites have answered, or have had 2 s to. It already waited that long before it judged a date | Three faults at once, below |
| The separate locks, flags and counters, and the function for ties | One state under one lock, which one function works out from top to bottom | Nothing that we know of |
| The guide's table of which time decides what, and its six exceptions | A table of what an operator sees, and what to do. The rules are [above](#which-time-decides-what) | |

The three faults: of three sites, one has a wrong steady time because its machine was suspended, a second restarts, and the third is away for those 2 s. The first two
then outvote the third when it returns, for up to a day. Presigned URLs of version 4 last longer meanwhile, by the time of the suspension, and expiries wait as long. Nothing is deleted early.
The test for which the flag was added, in which the third site answers in time, passes without it.

We also considered having no vote on the steady time at all, and taking any that matches the median. But one node that began a wrong one would then end every node's
day of grace, and objects would expire early.

## The first write after a setback

[The stamp clock](stamp-clock.md) has since replaced all of this: stamps and marks no longer follow the clocks back.

A gateway whose own marks did not show it learned that a partition's fences were in the future from its first offer there. If that
very offer went to a replica that had just died, nobody could say whether it was taken, and the PUT got a 503. A story shows it with
the default collection delay.

| Option | Why not, or why |
|---|---|
| Restamp after two refusals | Unsafe: the silent replica may have taken the offer, and repair would bring it past the fences |
| No offers while the median is behind the steady time | Misses clocks that ran ahead and were set right, and costs every write a trip for a day |
| No offers until the time is back where it was | Clocks that were a year ahead for a minute would cost a year |
| Pass the highest announcement on in probes | Would also reach a gateway that missed the jump. But it changes a message, and one partition's marks would stop offers in all |
| **After its time has jumped back by a minute, a gateway's first write to each partition takes two trips** | Chosen. Two trips are always safe, and the first shows where the fences are |

Writing the story showed a second way. A gateway offered again once the time had reached the announcement that it had heard, but those
marks go on at half pace, and after a lull they were still ahead. It now allows for that, by the marks as it last saw them: at first it kept the
highest estimate, and clocks that were a year behind for a moment cost a year of offers. Six older stories set the clocks back in order to get a
low offer. They run with the new rule taken out, which is how a gateway that missed the jump behaves. Three of them make sense without an
offer, and run with it too.

## What is left

A node that restarts with its clock ahead, while one of three sites is away, still ends those things early. It sees exactly what
the restarted node of the second way above sees, and refusing a URL is the lesser harm. By the code it may do the same in a later absence, if the other two
clocks have not been within a second of each other since it started.

A node whose clock was left behind when the others were set right still takes expired URLs while one of those is away, if it restarts, if
its own clock jumps too, or once that site has been away for a day. Behind or ahead, it then refuses rightly dated requests. With five sites of which
two are away, two wrong clocks that agree are believed.

A version that was committed under a stamp far beyond its partition's marks keeps its blocks after it is replaced, and its
tombstone after it is deleted, until the marks get there. That takes a majority of clocks wrong for less than a collection
delay. Dragging the marks after it would cost the whole partition its one-trip writes, which is worse.
