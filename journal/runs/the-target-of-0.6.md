# The target of 0.6, once, whole

[`cobblenet` passes](cobblenet-passes.md), but it has a fifth of the nodes, lines and load, and 144 members. [The last runs at full size](where-the-time-goes.md) had 720 members and no dead node.
They failed requests after a choke, and their PUTs missed the bar. One machine of 32 cores cannot carry the whole peak on slow disks.

## The question

**Do 120 old desktops behind 12 home lines carry the whole peak for 40,000 members?** They run healthy, with a site cut, healed, with a site choked, with a dead node and then a site away, and while 20 nodes are added.
The bar is no failed request, no wrong answer, replicas that converge, and a small p99 within 1.1 trips and 120 ms with a site cut or choked.

The same run also shows how long 40,000 accounts and buckets take to make, how evenly they are placed (known issue 1260), what fails at 1.25 times the peak, and when late copies, stand-ins and a move end.

The smallest rig that can answer it has about 38 machines of 8 cores. With 29, and five nodes on most, packets were late and the waits void.
First, on four small machines: does `testing/fleet` find its tools there, and hold their clocks together?

The first run's waits were void, since hosts withheld up to 60% of some machines' time. So the question is still open, and a second run asks it in slow motion, on 31 machines.
A third asks it of the program after the later changes to moves, disks and CPU, which may change the answer.
