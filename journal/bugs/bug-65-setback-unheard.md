# A node without partitions did not know that the clocks had been set back

**How it showed.** The clocks were ahead, and are set right. A node starts that holds no partitions. If a site fell silent just then, its uploads got 503. Found by a reading of 6f2fd36.

**The cause.** It had seen no jump, and had no watermarks of its own in the future. So it made fast writes below the replicas' watermarks, which can be neither finished nor aborted while one replica is silent.

**The fix.** A heartbeat's reply says whether its sender's watermarks are ahead, and the news counts as a setback: the next write to each partition takes two trips.

**The cost.** One byte in the heartbeat of format 7, and that one trip.

**Tests.** `nor_when_it_has_started_only_since_clocks_that_were_ahead_were_set_right`, and on real nodes `test_uploads_survive_the_loss_of_a_site_just_after_the_clocks_were_set_back`.
