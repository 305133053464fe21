# Bug 309: one `accept-loss` on the small side of a cut split the cluster

**How it showed.** A model cut three sites of seven off, removed the other four there, and ran `accept-loss --yes`. Afterwards each side answered 404 for what the other had saved.

**The cause.** Any removed node that was silent was shut out. The question named no node, and said nothing of a cut. The command then surveyed again, and acted on whatever it found.

**The fix** (`admin/src/routes/loss.rs`).

- Each node that is to be shut out must be named in `--shut-out`. That holds for a majority too, whose command loses the small side's writes.
- Sites that are no majority decide nothing, unless the operator adds `--without-majority`.
- The description has an id, which covers the partitions, the nodes, the votes and the next layout's nodes. The command sends it back, and is refused if it has changed.
- The question names the nodes that are off, since what only they know of buckets and keys is lost.
- Nobody is expelled unless the voters that answer can then decide.

**What no program can do.** A site whose two peers have burnt down hears exactly what one hears that is cut off from them. The first must be able to go on, so the second can too, if its operator vouches for something false.
Refusing every minority was the first idea, and would leave three sites with no way to survive the loss of two.

Nor can the other side yield. It hears what it would if the small side had lost power, and then it must go on acknowledging writes. So in the marked test both sides must serve, with no message between them, and one cannot show the other's writes.
A wait does not help, since a cut can last longer. A witness outside the cluster can be cut off too. Merging the sides afterwards would have to trust nodes that were expelled, which is how a stolen one is shut out.

**The cost.** Scripts that accept the loss of whole machines need the flags.

**Tests.** `test_neither_side_of_a_cut_shuts_the_other_out_by_a_mere_yes`, `test_a_node_that_falls_silent_after_the_question_is_not_passed_over`, and `test_two_sites_that_are_gone_for_good_need_an_explicit_command`, which now demands both refusals.
