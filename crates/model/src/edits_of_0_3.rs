//! The rules of an **edit**, the compare-and-set by which release 0.3 expires objects and changes uploads' entries. This
//! release makes one only in format 7. `journal/deleting-the-edit.md` lists what goes with that format.
//!
//! Invariant: a version has at most one edit, and no write is stamped between the two.
//!
//! **Which edit wins** is decided by Paxos. Its state is two entries beside the key's own: the highest ballot
//! **promised**, and the **proposal** last accepted. Only a chosen proposal is **committed** as the key's entry, so
//! readers need not look at those two. Both are purged like tombstones. That is safe because a replica refuses ballots
//! below its closed watermark: by the time a proposal is purged, it has been committed on all three replicas or never
//! will be.
//!
//! **Which stamp it gets** follows from the version. An edit keeps the time and adds one to the writer, so it is the
//! very next stamp. A replica that holds the write accepts its edit even below the closed watermark, since resolved
//! watermarks need to know only of writes.
//!
//! A deletion that is stamped so is an **expiry marker**: a tombstone that resolved watermarks do not cover, and that is
//! therefore never purged. A replica converts it to an ordinary tombstone once its own resolved watermark has reached its
//! closed one. A node of 0.3 also stores such a tombstone at once, where it can.

use serde::{Deserialize, Serialize};

use crate::{Ballot, Stamp, Watermark, Watermarks, mutation::rule, watermarks::absence_kills};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Proposal<C> {
    /// The version to be replaced. A quorum held it before this was proposed.
    pub of: Stamp,
    /// `None` is an expiry.
    pub content: Option<C>,
}

/// A replica's answer to a prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise<C> {
    /// The prepare's own ballot if the replica has promised it, and otherwise what a ballot has to exceed.
    pub promised: Ballot,
    /// The proposal last accepted, with its ballot. One for an earlier version than the prepare's is left out.
    pub accepted: Option<(Ballot, Proposal<C>)>,
    /// The stamp of the key's own entry.
    pub held: Option<Stamp>,
    pub watermarks: Watermarks,
}

/// The lowest ballot that a replica accepts, given those of its promise and its proposal. `watermark` stands in for
/// purged ones.
pub fn promised(ballots: [Option<Ballot>; 2], watermark: Watermark) -> Ballot {
    ballots.into_iter().flatten().fold(Ballot::last_below(watermark), Ballot::max)
}

/// Whether a later version than `seen` is already being edited. A proposal for `seen` would overwrite that one's.
pub fn is_overtaken<C>(seen: Stamp, promises: &[Promise<C>]) -> bool {
    let mut proposals = promises.iter().filter_map(|promise| promise.accepted.as_ref());
    proposals.any(|(_, proposal)| proposal.of > seen) && rule("edit_yields_to_later_proposals")
}

/// Whether an edit of `seen` may have been chosen and its proposal purged. Then a read that begins now finds that edit.
pub fn must_read_again<C>(seen: Stamp, promises: &[Promise<C>]) -> bool {
    let is_past = |promise: &Promise<C>| {
        promise.held.map_or_else(|| absence_kills(promise.watermarks.resolved, seen), |held| held > seen)
    };
    promises.iter().any(is_past) && rule("edit_looks_again_after_its_bid")
}

/// The proposal that may have been chosen already, and so must be made again in place of one's own.
pub fn pending<C>(promises: &[Promise<C>]) -> Option<&Proposal<C>> {
    let latest = promises.iter().filter_map(|promise| promise.accepted.as_ref()).max_by_key(|(ballot, _)| *ballot);
    latest.map(|(_, proposal)| proposal).filter(|_| rule("edit_finishes_a_pending_one"))
}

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

/// Whether a replica that holds `held` votes for an entry that was chosen under `ballot`.
pub fn may_commit(ballot: Ballot, stamp: Stamp, held: Option<Stamp>, watermarks: &Watermarks) -> bool {
    let is_remembered = watermarks.admits(ballot.stamp()) || !rule("install_heeds_its_ballot");
    let has_the_write = held.is_some_and(|held| held.unedited() == stamp.unedited()) || !rule("edit_revives_nothing");
    is_remembered && (watermarks.admits(stamp) || held >= Some(stamp) || has_the_write)
}

/// Whether a reader may return a version that it has written back. `has_first_holder` says that the vote of a replica
/// that showed it the version still counts. If an edit's only copy was lost, it is given up with its proposal, and
/// another edit may get its stamp.
pub fn may_return(stamp: Stamp, has_first_holder: bool) -> bool {
    stamp.edits() == 0 || has_first_holder || !rule("edit_is_read_from_a_holder")
}
