# Bug 700: a bucket that only stopped nodes knew of was replaced after `accept-loss`

A model found it by reading, as the rest of [671](bug-671-674-cannot-tell.md).

**How it showed.** Two sites of six missed the making of a bucket. Of the other four, three lost their disks and one was off. After `accept-loss` the bucket got 404, and a new one could take its name for good.

**The cause.** The command only named the nodes that were off, and went on. It also passed over a node that stopped while it ran, and did not look for one that had joined and was in no layout yet.

| Option | Why not, or why |
|---|---|
| Unknown names get 503 until those nodes return | Nobody could make a bucket meanwhile, and it needs a mark that somebody must end |
| Refuse while any node is off | Among 120 one nearly always is |
| **Refuse only if those that run cannot show that they have every record** | Chosen. It is the test that a node passes before it judges rights by its gossip |

**The fix** (`cluster/src/layout/loss.rs`). A bucket or key is acknowledged once most sites have it. So the command goes on without silent nodes only if its own node is caught up, or can pull from most sites that have forgotten nothing.
A node without partitions passes for that even on an empty disk, as the test on real nodes showed. But if such nodes are so many that the votes are lost, [every node is needed](bug-801-810-survivors-decide.md) anyway.
Otherwise they must be started, or removed, which names them as lost. Each node that has answered the survey must also give its records, or the command fails and can be run again.

**The cost.** After a loss in which most sites were off or have forgotten, a node that is away for long must be shut out, or waited for.

**What the operator still gives up.** The records of the nodes that he removes, and of one that no survivor has ever heard of. Those are put back if it returns, unless the name is taken by then.
He never named the latter, so that stays **known issue 700**. The marked scenario stages it: its third replica stops in the instant in which the other node joins.
Its twin waits ten seconds there, and passes. At first we kept only the twin and called the bug mended, which a second reader caught.

**Tests.** The last five scenarios of `lost_registers.rs`, and `test_a_bucket_that_only_a_stopped_node_knows_of_is_not_replaced`.
