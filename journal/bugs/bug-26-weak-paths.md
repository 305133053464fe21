# Bug 26: `status` called a site expendable although the others could not do without it

**How it showed.** A reading of 6f2fd36 found the first case, and an AI tester the others. `status` said that a site could be lost, or `doctor` found nothing, while

1. another site's line passed no full-sized packets,
2. the other two could talk only through that site,
3. losing it would have left too few sites to change a key or a bucket's settings, or
4. a node of the layout was expelled, or had changed its `zone`. Here `status` was right, and `doctor` and the webhook were silent.

**The cause.** Safety rested on who answers small packets, and on partitions alone. `doctor` looked only at the nodes that belong to the cluster.

**The fix.** Each survey also sends 1,400 bytes to each site and back (`cluster/src/survey.rs`). A site that fails this counts as away, and the first line says why. The reply tells which sites that node reaches only through
a relay, and which could relay. A site is needed if it is the only relay of two others, or if [most sites](bug-15-expelled-node.md) would be gone without it. `doctor` names such a relay, and the nodes of case 4.

**What it costs.** A survey takes 3 kB more for each site, and one new call, which release 0.2 can do without. Nothing is sent while nobody asks.

**Every node is tried.** At first one node of each site was. Trying them in turn would make a single `status` miss most, so a survey tries each node that has not passed in the last 30 s. One that fails counts as silent.
That is 3 kB for each node, twice a minute at most. `test_status_tries_full_packets_on_every_node_of_a_site` shows it.

**What is left.** Nodes are tried only from the one that asks. Requests are not steered around such a line.

**The tests.** `test_status_names_a_site_that_gets_no_full_packets_in_either_direction` and its slow twin, `tests/faults/operators/test_weak_spots.py`, and unit tests beside the code.
