# Bug 970: a PUT and the deletion of an object from before versioning both get 503

A model found it with the second checker (`bucket_faults`, seed 65023), after the last fix of 0.5. It is **open**, and no fix has been tried. Release 0.4 has it too. It loses nothing, and gives no wrong answer.

**How it shows.** 120 keys, each with one object from before versioning, get one PUT and one deletion of `null` within 0.2 s, through two sites. With no fault, 36 and 48 of the 240 requests got 503, and 48 with 0.4.
It depends on the delays between the sites. None failed where versioning came first.

**Cause,** by reading. The PUT must first renew the head. The deletion then takes two steps, of which the first lists the current version as removed. The PUT renews again, which takes it off that list, and so on.
Each step ends its request's turn, so the two alternate until [the tenth probe](bug-930-tenth-probe.md) refuses them. That does not explain why the control escapes.

**Test.** `tests/faults/buckets/test_last_versions.py`, marked.
