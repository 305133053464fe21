# Bugs 720 to 722: rights that outlast their end

**Found by** models, by reading. All three are open, and no fix was built.

## 720: a machine that is frozen with its clocks

It wakes with leases that seem to have up to 3.5 s left, and nothing in it shows that time has passed. So only another node can stop it.
The cure is that [replicas refuse a gateway whose rights are old](leases.md#the-options), which changes every call. The test is `tests/faults/test_frozen_machines.py`.

## 721: a write that is held up after its last look

The gateway judges a write last before its content leaves. Nothing bounds the time from there to the replicas, and a revocation does not wait for it. The cure is that of 720.
The test is `a_write_that_is_held_up_after_its_last_look_does_not_land_once_its_right_has_ended`.

## 722: a grantor that could not save a revocation

A grantor waits only a second for its disk, so that a hung one does not keep keys from being revoked while a site is away. After a restart it catches up from any node that takes itself to be caught up.
On the smaller side of a cut through a site, such a node lacks the revocation too, and with the grantor that side is a quorum.

| Option | Why not |
|---|---|
| Count only grantors that have saved the change | With a site away and one voter's disk full, no key could be revoked |
| After every start, a voter needs the leases of a quorum of the others, or reads all registers | With a site away, each restart would read all registers. With a node dead too, it would end all leases |

The test is `nor_does_one_whose_disk_has_hung`.
