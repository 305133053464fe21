//! What must hold across every change to a replica, checked in the product before the change reaches the disk.
//!
//! A failure is a bug, and ends the node, which the cluster survives better than a wrong answer. So each check compares only a
//! state with the one before it, and rests on a guard in this node's own code: no message can fail one, and no start
//! fails one again.

use cobble_model::{Stamp, Watermarks};

use super::state::{PartitionState, State};

pub(super) fn check_entry(held: Option<Stamp>, new: Option<Stamp>) {
    assert!(new.is_none() || new >= held, "an entry at {held:?} is replaced by an earlier one at {new:?}");
}

pub(super) fn check_partition(before: &PartitionState, after: &PartitionState) {
    let (old, new) = (before.watermarks, after.watermarks);
    // A node erases them when it has left the partition, and begins anew when it enters it as a learner.
    if new != Watermarks::default() && after.entered == before.entered {
        assert!(new.announced >= old.announced && new.closed >= old.closed, "{old:?} is opened again to {new:?}");
        let has_risen = new.resolved >= old.resolved && new.cleared >= old.cleared;
        assert!(has_risen || after.joining, "{old:?} falls to {new:?} in a replica that still counts");
    }
}

pub(super) fn check_state(before: &State, after: &State) {
    assert!(after.epoch() >= before.epoch(), "a node goes back to an earlier layout");
    assert!(after.disk.history.life() >= before.disk.history.life(), "a disk goes back to an earlier life");
}

#[cfg(test)]
mod tests {
    use std::panic::catch_unwind;

    use cobble_model::Watermark;

    use super::*;

    #[test]
    fn watermarks_fall_only_in_a_join_or_all_at_once() {
        let state = |closed, resolved, joining| {
            let [closed, resolved] = [closed, resolved].map(Watermark::at);
            let watermarks = Watermarks { announced: closed, closed, resolved, cleared: resolved };
            PartitionState { watermarks, joining, ..PartitionState::default() }
        };
        let passes =
            |after| catch_unwind(std::panic::AssertUnwindSafe(|| check_partition(&state(5, 3, false), &after))).is_ok();
        assert_eq!([state(6, 4, false), state(5, 0, true), state(0, 0, false)].map(passes), [true; 3]);
        assert_eq!([state(4, 3, true), state(5, 2, false)].map(passes), [false; 2]);
    }
}
