//! What is left on disks of **edits**, by which format 7 expired objects and changed uploads' entries. Nobody makes one any
//! more, but a replica that was away, or a backup, can still hold one that the others lack.
//!
//! Invariant: no write is stamped between a version and its edit.
//!
//! An edit keeps the version's time and adds one to the writer, so it is the very next stamp. A replica that holds the write
//! accepts its edit even below the closed watermark, since resolved watermarks need to know only of writes.
//!
//! A deletion that is stamped so is an **expiry marker**: a tombstone that resolved watermarks do not cover, and that is
//! therefore never purged. A replica converts it to an ordinary tombstone once its own resolved watermark has reached its
//! closed one.

use serde::{Deserialize, Serialize};

use crate::{Content, Stamp, Watermarks, mutation::rule};

/// An edit as it was proposed. Readers never saw it, and it is purged like a tombstone.
#[derive(Serialize, Deserialize)]
pub struct Proposal {
    of: Stamp,
    content: Option<Content>,
}

crate::record!(pub const PROPOSAL: Proposal = "proposed edit");

/// The stamp of the tombstone to which a replica with these watermarks may convert its expiry marker. No write lies
/// between the two, or the replica would hold it. And no resolved watermark has passed the new stamp, since this
/// replica's closed one has not.
///
/// There is none while the replica holds the proposal. Until that is purged the marker may be the only one, and a
/// tombstone that outlived both could come back from a slow reader and beat a later edit.
pub fn tombstone_for_expiry(expiry_marker: Stamp, watermarks: &Watermarks, holds_proposal: bool) -> Option<Stamp> {
    if holds_proposal && rule("burial_waits_for_its_proposal") {
        return None;
    }
    let stamp = Stamp::just_above(if rule("conversion_above_a_resolved_watermark") {
        watermarks.resolved
    } else {
        watermarks.closed
    });
    (stamp > expiry_marker && (watermarks.admits(stamp) || !rule("conversion_above_the_closed_watermark")))
        .then_some(stamp)
}

/// Whether a reader may return a version that it has written back. `has_first_holder` says that the vote of a replica
/// that showed it the version still counts. If an edit's only copy was lost, it is given up with its proposal, and
/// another edit may get its stamp.
pub fn may_return(stamp: Stamp, has_first_holder: bool) -> bool {
    stamp.edits() == 0 || has_first_holder || !rule("edit_is_read_from_a_holder")
}
