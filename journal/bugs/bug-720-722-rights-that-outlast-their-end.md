# Bugs 720 to 722: rights that outlast their end

**Found by** models, by reading. 722 is mended, and the other two are open.

## 722: a grantor that could not save a revocation

**How it showed.** A grantor waited a second for its disk, and then confirmed the revocation anyway. It restarted on the smaller side of a cut through a site, and caught up from a node that lacked the revocation too. With it, that side was a quorum.

| Option | Why not, or why |
|---|---|
| After every start, a voter needs the leases of a quorum of the others, or reads all registers | With a site away, each restart would read all registers. With a node dead too, it would end all leases |
| The same only after a stop that was not in order | A disk that hangs can note nothing, so every crash and power cut would pay |
| Those who saved the change tell it at its start | They are on the other side of the cut |
| **Count only grantors that have saved the change** | Chosen |

We had turned the last one down, since with a site away one full disk would stop all revocations. That was a wrong guess. A full node saves the cluster's own records out of its reserve.
Only a disk that hangs, fails or has no byte left refuses them, and it can save no register and no vote either.

**Fix.** A grantor names itself in its reply only once the records are on its disk, and one that is slow is asked again (`cluster/src/gossip/outlasting.rs`, `saving.rs`).
New grantors had the same fault: they took over the old ones' records in memory. They now answer once all is saved. Until the switch to format 9 a relay speaks for its site, as before.

**Cost.** For changes of keys and buckets, a voter with such a disk counts as a dead one. Where its site then lacks a majority, and too many other sites are away, they get 503. The change still spreads to all nodes in reach.
A voter that is only slow is asked again for about 6 s. That is too little for a disk that stays 300 times slower than usual, which is **known issue 724**.
Its case had been replaced by a stall of 3 s, which passes. It is back, marked, as `so_they_are_beside_a_disk_that_stays_slow`.

Longer waits were tried in the simulator, under five draws. With a disk 300 times slower than usual, 66 of 200 keys were revoked. Giving grantors 15 s more (`LAST_WAIT`) changed nothing.
With 20 s for the first step too (`Delivery::until`), all 200 were, and all of 40 with a disk 1,000 times slower. The 70 other scenarios of grantors, leases and catching up passed.
That is not in the product. By reading, the same deadline ends the wait of a node that is cut off, so its refusal could take 20 s where 5 s are promised. That was not measured, and nothing ran on real nodes.
A fix should wait longer only for a site that answers and has yet to save.

**Tests.** The model `forgetful_grantors.rs`, and in `grantors.rs` the scenario `nor_does_one_whose_disk_has_hung_or_had_no_room` and the three after it.

## 721: a write that is held up after its last look

The gateway judges a write last before its content leaves. Nothing bounds the time from there to the replicas, and a revocation does not wait for it.
The test is `a_write_that_is_held_up_after_its_last_look_does_not_land_once_its_right_has_ended`.

We hoped that a bound on a write's age would end it. The model `late_writes.rs` shows that none can: the write may have reached one replica in time, and lie there unseen until a read or repair meets it.

| Option | What the model says | What it would cost |
|---|---|---|
| Replicas refuse old stamps, and a revocation waits as long | It narrows the bug, and does not end it | The bound that writes carry today is the closed watermark, which trails by the collection delay. One of seconds would fail writes on thin lines, and each revocation would wait for it |
| Replicas refuse a gateway whose rights are old | The same | Every call grows, and a revocation needs a quorum of every partition |
| That quorum also finishes each such write that it holds, and declares all others void | It ends the bug | The same, and each entry names its key. Readers must drop an entry, so a replica's stamp can fall, which repair, the Merkle trees and the watermarks rule out |

So the only cure is a new protocol, and it was not built. The write was allowed when it left, and the thief could have had the same effect a moment earlier.

## 720: a machine that is frozen with its clocks

It wakes with leases that seem to have up to 3.5 s left, and nothing in it shows that time has passed. So only another node can stop it. The test is `tests/faults/rights/test_frozen_machines.py`.

The same model has its writes. A quorum that refuses old rights is not enough, since the third replica takes the write and a read spreads it. The last option above stops it, and so does a limit on a stamp's age of a few seconds.
Neither stops a read, which carries no stamp, or a request that is answered from the gossip map alone. Those need a trip or a larger call for every request, so no fix was built.
