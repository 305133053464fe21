# `bucket domain` gave away a host that was in use

**How it showed.** An operator who did what a member asked could point another member's domain, or the cluster's own S3 address, at that member's website. A reading of `6f2fd36` found it.

**The cause.** The command wrote the host's register without reading it.

**The fix.** It refuses the cluster's own names, and, since an AI tester showed that gap, the hosts that nodes advertise. It looks the host up by quorum, and refuses it if its bucket still exists. The write replaces only what was looked up, so of two operators at once one is refused.

**What it costs.** One or two lookups more for that command. Moving a domain takes `--remove` first.

**Test.** `test_a_host_that_is_in_use_is_not_given_to_another_member`, in `tests/faults/clients/test_neighbours.py`.
