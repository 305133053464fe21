# Bug 10: nothing checked `partitions` in `cobble.toml`

**How it showed.** With one flipped bit in that line, a node listed no buckets and gave away other members' bucket names, while `status` said safe.
`cobble init` over a folder that had lost its `cobble.toml` could lead to the same.

**The cause.** Registers' names are hashed by the setting, and it was never compared with the layout.

**The fix.** A node whose stored layout has another number refuses to start, and names the line to put in the file. A node never takes such a layout
(`table/src/replica/layout.rs`), so one with an empty disk serves nothing, and stops with the same message when it meets the cluster's. `init` refuses a folder
whose `meta/` or `blocks/` holds anything but `lost+found`.

**The cost.** None for a node with the right number.

**The tests.** `test_a_wrong_number_of_partitions_in_the_settings_gives_no_wrong_answer`, and `tests/faults/operators/test_settings.py`.
