# Bugs 410 and 415: a node stopped by its user's number, or by its logger

Models found both on the package and on real nodes of 0.4.0.

**410.** After the system was installed again, the user `cobble` had another number, and the node got "Permission denied" on its own disk. The package gave only the top folder to the new user,
which also kept systemd from mending the rest. It now hands over all that the former owner had there, and only if the owner differs, since the folder then counts as a copy.
Further data disks still need a `chown`, as the guide now says. The test is `test_a_node_starts_from_its_disk_after_a_new_system_has_given_its_user_another_number`.

**415.** With standard error a full pipe, the first line that was logged stopped the thread that serves. A thread of its own now writes the log (`cobble/src/logging.rs`).
A plain queue would lose the last lines before an exit, so whoever logs still waits for the line, but for half a second at most, and not again until the queue has emptied.
Beyond 1,024 waiting lines, further ones are dropped. Each line costs a switch of threads. The report of a panic is still written directly.
The test is `test_a_node_serves_while_nobody_reads_its_log`.
