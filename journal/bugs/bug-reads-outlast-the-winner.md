# Reads that met a dead deletion went on competing after one of them had won

**How it showed.** In about 2 draws of 100, `a_crowd_of_reads_that_meet_a_dead_deletions_seal_does_not_fight_over_the_bucket` had a read that took 10 to 12 s. Every answer was right.

**The cause.** The read that fails the attempt must go on, to spread its change. But every read that had once been shown the old record took itself for that one, also if its ballot then lost. Each of them
waited for a ballot of its own, although gossip had long brought the outcome.

**The fix.** A read goes on only if its own step has put the outcome into the gossip map (`objects/src/deletion.rs`). It costs nothing.

**Tests.** That scenario.
