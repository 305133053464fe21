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

## What is left

A gateway learns that a partition's fences are in the future from its first offer there. If that very offer went to a
replica that has just died, nobody can say whether it was taken, and the PUT gets a 503. The next one succeeds.

A version that was committed under a stamp far beyond its partition's marks keeps its blocks after it is replaced, and its
tombstone after it is deleted, until the marks get there. That takes a majority of clocks wrong for less than a collection
delay. Dragging the marks after it would cost the whole partition its one-trip writes, which is worse.
