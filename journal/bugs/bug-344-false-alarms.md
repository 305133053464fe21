# Bug 344: two false alarms of `doctor`

**Found** by a model that followed the operators' guide on real nodes.

**A moved folder was called damaged.** A copy lists all its values as lost, so that they are read once, and every rebuild counted as damage. Where only values are in doubt, damage is now noted once the rebuild has found something amiss (`table/src/replica/damage.rs`).

**A removed node that had died before any layout was named for ever.** `status` hid only retired nodes, and this one never becomes one. It now also hides a silent node that is neither in the layout nor wanted in the next (`admin/src/health/mod.rs`).

**Tests.** `tests/faults/operators/test_false_alarms.py`. Neither fix costs anything.
