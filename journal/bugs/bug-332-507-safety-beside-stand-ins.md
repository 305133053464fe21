# Bugs 332 and 507: `status` could spare a site that had the last copy of blocks

**Found by** models, on real nodes of 0.4.0.

**How it showed.** A site missed some uploads, and was still catching up when a node elsewhere died and got a stand-in. `status` said that any site could be lost. Without the third site, up to 25 of 48 photos got 503.

**Cause.** The verdict assumes that of the replicas that are left, one has each block or reports that it lacks it. The stand-in leaves old blocks out of its report, and the replica that was behind had not heard of them.

**Fix.** Under a placement with a stand-in, a replica reports that it may lack blocks until it has caught up with one peer, and has audited the partition after that. One peer is enough:
the stand-in has the whole history, and so has the other regular replica as far as this one has missed it. Blocks that it then finds with one copy are fetched first.

Having the stand-in ask both others about each block would take some hundred megabytes and millions of lookups for a node of 4 TB. The count of missing entries is no proof, since it can be zero before any comparison.

**Tests.** `beside_a_stand_in_and_a_replica_that_is_behind_the_third_site_is_needed`, and `tests/faults/operators/test_safety_beside_stand_ins.py`.

**Cost.** After stand-ins have joined, `status` says that a site can be lost one round of repair and one audit later.
