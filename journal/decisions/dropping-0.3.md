# Dropping release 0.3

**The problem.** Some forty branches, six calls and a second Paxos existed only to run in format 7, and kept the bugs of 0.3 alive there. But what was stored in formats 6 and 7 must still open.

| Option, judged by reading | |
|---|---|
| Take a folder of format 7 for one of format 8 | One such node would switch a running cluster, and shut out its nodes of 0.3. It would also skip the pass that ends [inherited uploads](../bugs/bug-110-inherited-uploads.md) |
| Refuse every label of format 7 | 0.4 labels a new node so until its cluster has a layout. And a folder whose label is lost would pass |
| **Refuse a store that has confirmed format 7,** unless its label is newer | Chosen. Such a folder goes by way of 0.4, as those of 0.2 went by way of 0.3 |

The refusal comes after the store is opened, so it changes the folder as any start does. `tests/test_stored_data.py` has real folders of 0.3 refused twice, and then takes them through 0.4 to this release.
Its other archives of formats 6 and 7 have been through 0.4.

**What went.** Making and voting on edits, listing attempts, the hold on the switch, the old heartbeat, changes of rights without leases, and turns by leads for keys and registers.

**What stays,** since an absent node or a backup can hold it:

| On disk | Read by | Scenarios |
|---|---|---|
| edited stamps and expiry markers | `model/src/stored_edits.rs`, `table/src/gc/expiry_markers.rs` | `stored_edits.rs` |
| uploads that list attempts, or lie open behind their objects | `objects/src/uploads/stored_attempts.rs`, housekeeping | `uploads/inherited.rs` |

Those scenarios plant the entries. The model of completions keeps its format 7, which is how it reaches such uploads.

**A wrong guess:** that the scenario of `write_waits_out_a_lead` needed that rule in every format. Only format 7 reached it. The rule stays, since a ballot can still lead by 400 ms. `leads.rs` plants such a ballot, and fails without it.

**The cost.** Empty disks of 0.4 and 0.5 have different formats, so a new cluster cannot be founded with both.
