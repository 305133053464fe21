# Bug 338: a resumed virtual machine served deleted objects

**Found** by a model that ran a node under QEMU, on Debian 12's kernel. It was resumed from a snapshot of its memory with a new generation id, and 20 of 20 deleted objects got 200.

**The cause.** The node waited for an event that only Linux 6.8 sends. QEMU shows the id in a file, but only to root, so the packaged service could not use `generation_file` either.

**The fix.** The service lets its own group read that file, and a node reads it ten times a second with no setting (`cobble/src/generation.rs`). Only a change within a run counts, since QEMU may draw a new id at every boot.

**What was rejected,** by reasoning. The kernel's log tells of a new id under any hypervisor, but the service would need `CAP_SYSLOG`. Reading the file for each message leaves the virtual machine each time, so that stays with `generation_file`.

**Test.** `tests/faults/restores/test_virtual_machines.py`, which runs the unit's command and the node as an ordinary user.

**Cost.** Under QEMU, one thread and ten small reads a second.

**What remains** belongs to [bug 25](bug-25-rolled-back-image.md): other hypervisors, and the first 0.1 s.
