# A cold start needed the cluster's own DNS

**How it showed.** The operators' guide had nodes advertise `lyon.example.org`, and the next guide gave the cluster `example.org`. All ran well until every node had
restarted. Then the nodes needed the DNS to find each other, and the DNS failed until they had. A reading of `6f2fd36` found it.

**The cause.** Where a peer had last answered from was kept only in memory.

**The fix.** The `peers` file has that address too, and a node dials it beside what the peer advertises. That also serves a cluster which has such settings already, and one whose
dynamic DNS provider is down. Addresses can change in the same power cut, so `settings set` refuses a `domain` under which a node advertises. The guides' examples are corrected.

**What it costs.** The file is written again when a peer's address changes. Release 0.2 passes over the new field. A cluster that has such settings from 0.2, and whose homes all get new
addresses in one power cut, still needs its `advertise` edited.

**Tests.** In `tests/faults/clients/test_the_name.py`: `test_a_cluster_that_follows_both_guides_comes_back_after_a_power_cut` first showed it, and now meets the refusal.
`test_a_cluster_comes_back_after_a_power_cut_while_its_nodes_names_do_not_resolve` needs the saved addresses.
