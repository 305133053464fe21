# What became of 0.4's known faults of disks and reports

Models listed the faults that the journal and the guides of release 0.4 admitted. This is how these rows ended. Each marked one was shown on real nodes, and no fix was tried for it.

| Row | What it was | End |
|---|---|---|
| A34, A49, D65 | A folder that was moved, changed by `chmod -R`, or lost power on ZFS waits for both other replicas | Marked: 772, in `test_forgetful_restarts.py`. Such a folder looks like a backup, which must not vote. [520](bug-520-three-restored-folders.md) now tells some of them apart, so those might vote sooner. Nothing ran on ZFS |
| A36 | Deleting many tiny objects used up a full disk's reserve | Mended as [156](bug-156-431-rows-that-free-nothing.md): `test_mass_deletions.py` |
| A42 | An idle data disk hung unnoticed, and a restart began a hung node's three days anew | The first is mended as [433](bug-347-433-436-564-hung-disks.md): `test_hung_disks.py`. The second is mended as [775](bug-775-792-timers-and-restarts.md) |
| A47 | A stopped node lost its data disk to another node that was given the same folder | No bug. That is how a new node takes over a dead one's disks, and it frees a block only on proof. The first node names the disk when it starts: `a_folder_passes_to_another_node_but_not_to_another_cluster_and_not_while_it_is_in_use` |
| A48, D68 | With a site away, reads of what a full node had missed got 507 | Marked: 773, in `test_drained_reserve.py`. Such a read must first copy its answer to a second replica, or a later read could show an older one |
| A50 | `status` tried only the paths of the node that asked, and requests are not steered around a narrow one | The first is mended as [333](bug-333-347-659-what-status-calls-safe.md): `a_survey_finds_a_narrow_path_between_any_two_nodes`. The steering was not examined |
| A57 | `doctor` said that repair was fetching blocks for which no disk was left | Mended: `repair_is_not_said_to_fetch_onto_a_node_that_takes_no_blocks`. The row's probes, tokens and rotations were not examined |
| A62 | After a power cut, a drain called a sound disk unreadable | Not examined on a real cut. By reading, a drain now tries again when the disks' health changes, and otherwise every ten minutes |
| D12 | One house under two site names can get two copies | No bug: only operators know what fails together. `doctor` warns of a shared LAN, in `test_safety.py` |
| D26 | A restart sets the age of late copies to zero, and `entries_missing` ignores small gaps | The first is mended as [776](bug-776-791-figures-of-a-catch-up.md). The second is no bug: that figure is a lower bound, and `late_copies` counts small gaps |
| D51 | A second copy of a folder did not start on a disk that stayed full | Marked: [774](bug-774-830-copies-on-a-full-disk.md), in `test_full_copies.py` |
| D60 | A node kept its share after a drain | No bug: another disk usually follows, and without one it takes a smaller share after a day. `the_weight_follows_a_loss_that_matters_and_nothing_else` tests the rule |
