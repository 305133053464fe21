# Racing deletions of a key's last version got 503

The ways of taking turns that this page describes have since been [replaced](../decisions/rivals.md).

**How it showed.** Two clients deleted one version while a site went away, and one got 503. A reading of 6f2fd36 found it.

**Cause.** The rival's swap had reached the quorum without its lineage, so the request could not tell whether its own step had been made.

**Fix.** It need not know. It reads the key again, and succeeds if the version is gone. If the key has another `null` version by then it still gets 503, since one request must not delete two.

**They could also starve.** Among eight clients who kept replacing or deleting one `null` version, one got 503 after 20 s in 7 of 12 runs of the simulator. Older requests go first by the lead of their ballots, and after 4 s all had the greatest lead.
Now a promise says when its request began. While its time has not come and it has not been kept, a replica refuses the ballots of younger requests. Refusing a ballot is always safe.

**What is left.** In 2 of 24 runs a deletion still gets 503. The cause has not been traced.

**Cost.** One more read, where the request used to fail. A promise takes 8 bytes more. A request that dies in its turn holds up its rivals for under 3 s.

**Tests.** `a_deletion_of_the_last_version_succeeds_beside_a_rival_while_a_site_goes_away` and `deletions_of_the_null_version_succeed_among_writers_who_keep_replacing_it`.
