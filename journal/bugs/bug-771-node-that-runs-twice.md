# Bug 771: two machines ran one node, and nothing said so

**Found by** a model, on real nodes. A folder was moved, and the old machine was switched on again. `doctor` found nothing in 23 of 24 looks. With one other site off, all reads got 503.

**Cause.** A node is its key, and its peers talk to whichever process shook hands last. Each then hears that the peers remember more than its disk has, and refills.

**Fix** (`net/src/engine/lives.rs`). Each process already names a random number in its handshakes. If a number comes back after another has replaced it, two processes have the key.
The peers log that, and tell surveys. The verdict counts the node as away, and `doctor` says what to do.

**What stays open.** Neither machine is kept out. We weighed these, and built none:

| Option | What is wrong with it |
|---|---|
| Each peer keeps the process that it met first | Peers can choose differently, and two disks would then vote as one replica, with nothing to expose them |
| The process that hears that it is old stops | Both hear it, and a restored backup must refill |
| Each peer refuses a process that another has replaced | The old machine starts last, so it would win. A peer that restarts forgets its choice, and two disks would again vote as one |
| The first process that most sites have met keeps the key, by a lease | It is a new protocol, and each restart would wait for the lease to end |
| A node stops at its second refill | Both stop, and systemd starts both again |

**Cost.** The finding lasts for two minutes after the second machine has stopped.

**Tests.** `test_twins.py`, whose last test is marked. It shows the bug by chance: in one of four runs.
