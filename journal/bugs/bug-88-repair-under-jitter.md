# Bug 88: under jitter, repair used too little of a line

**How it showed.** `jitter_is_not_taken_for_a_queue` failed in 47 of 500 runs. Each time a transfer of repair, under 75 ms of jitter, got 24 to 33% of the line, where the test asks for over 33%.

**First, a run had to repeat.** The imaginary network was seeded, but the engine drew keys, session ids and pauses from the system, and walked maps in a random order. In tests all of that now follows the world's
seed (`chance.rs`), and `COBBLE_SEED_SHIFT`. The product is compiled without that code.

**The causes,** from the window of a bad run, round by round:

1. When jitter begins, the first slow fragments count as lost. Repair's first window is so small that two losses cut it, and it then rests for 3 s, although both arrive a moment later. Now an acknowledgement of the last fragment that was given up ends the rest. The cut stays.
2. The queue is the least of four samples, but they were cleared once a second. So once a second a single packet passed for the queue. They are now cleared only after a pause.
3. A small window gets few acknowledgements, and a jump in delay counts as jitter only by what exceeds the time between two packets. So a window that is small learns of jitter slowly, and stays small for seconds. That is left as it is.

**The options,** over 300 seeds each. The share is repair's under 75 ms of jitter, and the test asks for over 33%. The wait is what jitter and queues add to nine in ten small calls beside an upload under 40 ms of jitter, and it asks for under 120 ms.

| | Share: least, tenth percentile, median | Wait: median, most |
|---|---|---|
| Before | 22, 44, 57% | 90, 117 ms |
| 1 mended | 31, 52, 63% | 90, 117 ms |
| **1 and 2 mended** | **37, 55, 65%** | **90, 123 ms** |
| Also 3: a jump that is 20 ms beyond the time between two packets counts in full | 52, 65, 73% | 100, 131 ms |
| 1 and 2, and the least of six samples | 52, 60, 69% | 95, 124 ms |
| 1 and 2, and a margin of 2.7 jumps for 3 | 27, 49, 60% | 86, 112 ms |
| Six samples and a margin of 2.5 | 32, 49, 61% | 86, 106 ms |
| Eight samples and a margin of 2 | 14, 31, 46% | 82, 103 ms |

Every constant trades repair's share against members' waits, so none has changed. We had expected 3 to be the cause, and its cure to be free.

**What is left.** The limit on waits lies in the tail of what the design gives: delay of up to three jumps is taken for no queue, and a transfer fills that. With other seeds, about one in 300 exceeds it by a few milliseconds, as one in 500 did before.
And in one of 30 shifts, cause 3 kept an upload's window small for 12 of its 20 s under 150 ms of jitter, so that it got 31%. The test's own seed is fixed, so only a change to the transport can meet either.
