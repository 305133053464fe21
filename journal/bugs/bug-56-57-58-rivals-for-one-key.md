# Rivals for one key got 503, with every site up

The ways of taking turns that this page describes have since been [replaced](../decisions/rivals.md).

**How it showed.** About 1% of plain PUTs beside a conditional one got 503 (bug 56). So did 2% of attempts to take a lock file that a plain DELETE releases (57), and up to 10% of changes of tags
beside overwrites or each other (58). A reading of 6f2fd36 found them.

**Cause.** A plain write does not say what it replaced. So the key's [lineage](../decisions/conditional-writes.md) had a gap before each, and a request whose attempt lay in a gap could not tell whether it had taken effect.
Changes of tags had the same doubt, and took no turns by age.

## The fix

**A swap in a gap is decided, as Paxos decides any value that may have been chosen.** Each replica tells a proposer the last swap that it has held or accepted. If the newest of those comes with its lineage, that swap counts as made
just before the plain write, and every other as not made. The verdict is given once a quorum has accepted the new lineage. A swap that a reader has seen was on a quorum, so none is overlooked.
A write-back brings a swap without its lineage. The proposer then asks the third replica for it.

That needs every swap's base to be one that may take effect. A fast write from a slow clock is not, and replicas used to refuse such a swap. Now a proposer that finds a fast write on one replica only asks a quorum again, and gives way if that holds anything greater.

**A late fast write asks what became of it,** in its first ballot. Replicas answer as they do to an abort. If a quorum held it, it counts as made before the write that replaced it. If a quorum never vouched for it, only a swap can have
built on it, and the lineage tells.

**A late write waits for no rival's turn.** Its ballots are at least 0.8 s ahead of the clock, and replicas give it its turn first. Once it has lost one, it looks without a promise before it bids again. The lineage names the last swap that finished a plain write, so an earlier late write counts as made just before that.

**A proposer forgets an attempt once a chosen lineage has passed it.** A far site's first attempt could otherwise drop out of the lineage while it was still waiting for its turn. Swaps also back off less, since [replicas keep the turns](bug-64-racing-deletions.md).

**A change of tags is a swap** ([bug 85](bug-85-failed-writes-that-surface.md)), so it has the same verdicts and goes by age.

**What is left** is known issue 57. If a swap reached one replica, a reader passed it on, and that replica falls silent at once, nobody who is left knows what the swap replaced. Its rivals get 503, and so does its own request if a plain write follows.
A write-back that carried the lineage would mend most of that, at a trip more for such reads; repair would have to carry the two rows together. That is untried. The same 503 can follow a stall of 30 s or of 32 changes.
In about 2% of the random runs with moves, a late plain write still takes 4 to 7 s. So the simulator keeps both its excuses for such writes.

## What the first fix broke

An AI tester found three things in it. Each has a test in `tests/faults/full_disks/test_contests.py`.

- **A PUT that was given up undid a later one,** just after a contest. Both were stamped just above a ballot that was ahead of the clock, and chance decided between them. With `If-Match` that was so before.
  Now a plain write waits until such a ballot's time has come, and asks again. After 1.5 s it goes on as a swap, whose promise every later write passes. So a plain write just after a contest can take that much longer.
- **One change of tags stopped a key that 18 clients kept overwriting.** Late writes outbid each other, and their promises made every new write late. Now they take turns by age, and new writes wait until they have ended.
  With round trips of 250 ms that takes over 1.5 s, so new writes join them, and each takes 2 to 6 s for as long as the load lasts. The change of tags can get 503, in 1 of 12 runs also at 40 ms. That is known issue 56. Letting them wait for 8 s behind late writes made it worse.
  Untried: a write that joins is stamped above the ballot under way, so that ballot does not end it, although it could. And one gateway's late writes could share a ballot.
- **New tags used up the reserve of full nodes.** Tags that grow now need room.

## What it costs

Counted from the code: a swap takes a trip more if its base is a fast write that one replica of its quorum still lacks. A request in doubt takes two more trips, where it used to fail. Rivals wait for 0.8 s behind a late write. A proposer waits up to 1 s, not 0.1 s, for a third replica that has the lineage.
An entry that has replaced a swap keeps that one's stamp, in 16 bytes. In format 7, a swap's calls and the lineage have new fields.

## Tests

The model (`testing/proofs/src/swaps.rs`) now has the bridged lineage, the third replica's answer, and a fast write with its confirmation and its traces. It catches four more rules. Its largest story is left out of the tests, and was run once. It leaves out two late writes at once, and restarts of replicas, which the model of fast writes has.
`testing/sim/tests/scenarios/rivals.rs` stages each case under the judge. `tests/faults/buckets/test_rivals.py` has those that first showed it.
