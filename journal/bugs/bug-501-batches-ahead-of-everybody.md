# One member's batches of deletions held up everybody's reads

A model found it, by tracing why `test_one_members_policy_and_batch_deletions_do_not_stop_other_members` failed on busy machines.

**How it showed.** With three nodes of 774372d on one core, another member's read took 4.9 s beside sixteen batches. All the batches failed.

**The cause.** A batch's calls are never refused, and go first. Each batch had 500 or 1,000 deletions under way, so the replicas' queues held some 7,000 ahead of the read.

**The fix** (`s3/src/admission/batches.rs`). All of one payer's batches at a node share a window of 1,000 deletions, or 250 while work waits for the processor. The slowest read then took 1.4 s, and five batches succeeded. That is one run of each.
Giving their calls the member's priority was [tried before](../decisions/one-queue.md), and made batches fail.

**The cost.** A lone batch is as quick as it was. Several at once take turns, so on far links each further one adds a trip or two.

**Test.** The one above, unchanged. It shows the bug only where processors are short, as under `taskset -c 0`.
