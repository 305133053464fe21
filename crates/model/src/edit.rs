//! The rules of an edit: replacing one version by another that is made from it, such as an object with other tags.
//!
//! Invariant: a version has at most one edit, and no write is stamped between the two.
//!
//! **Which edit** is decided by Paxos, in two entries beside the key's own: the highest **bid**, and the **proposal**
//! last accepted. Only a chosen proposal is **installed** as the key's entry, so readers need not look at those two.
//! The watermarks collect bids and proposals like tombstones. That is safe because a replica heeds no ballot below its
//! closed watermark: by the time a proposal is purged, it has been installed on all three replicas or never will be.
//!
//! **Which stamp** follows from the version. An edit keeps its time and counts on in its writer, so it is the very next
//! stamp. It passes the closed watermark of a replica that holds its write, since resolved watermarks need to know only
//! of writes. An expiry is stamped just above a resolved watermark, below which no write is unknown, and is then a
//! tombstone like any other.
//!
//! While a closed watermark is ahead of the resolved watermarks there is no such stamp, and the expiry takes an edit's.
//! That is an **expiry marker**: a tombstone of which resolved watermarks know nothing, and which therefore is never
//! purged. A replica **buries** it once its own resolved watermark has reached its closed watermark, by putting the
//! ordinary tombstone in its place. So any quorum can finish any proposal.

use serde::{Deserialize, Serialize};

use crate::{Stamp, Watermarks, mutation::rule, watermarks::absence_kills};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Proposal<C> {
    /// The version to be replaced. A quorum held it before this was proposed.
    pub of: Stamp,
    /// `None` is an expiry.
    pub content: Option<C>,
}

/// A replica's answer to a bid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Promise<C> {
    /// This is the bid's ballot if the replica will accept no lower one, and otherwise what a ballot has to pass.
    pub promised: Stamp,
    /// With its ballot. One for an earlier version than the bid's is left out.
    pub accepted: Option<(Stamp, Proposal<C>)>,
    /// The stamp of the key's own entry.
    pub held: Option<Stamp>,
    pub watermarks: Watermarks,
}

/// What a ballot has to reach at a replica, given those of its bid and its proposal. `watermark` stands in for purged
/// ones.
pub fn promised(ballots: [Option<Stamp>; 2], watermark: Stamp) -> Stamp {
    ballots.into_iter().flatten().fold(watermark, Stamp::max)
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

/// The proposal that a whole quorum has accepted under one ballot. No other edit of its version will be installed.
pub fn chosen<C>(promises: &[Promise<C>]) -> Option<&Proposal<C>> {
    let (ballot, proposal) = promises.first()?.accepted.as_ref()?;
    let has_accepted = |promise: &Promise<C>| promise.accepted.as_ref().is_some_and(|(other, _)| other == ballot);
    (promises.iter().all(has_accepted) && rule("edit_sees_that_it_lost")).then_some(proposal)
}

/// The stamp under which `proposal` is installed. An expiry is an expiry marker while the resolved watermarks have yet
/// to reach the closed watermarks, since a write that nobody here has seen may lie between them. So is one that a rival
/// finishes: that has a client waiting, and a closed watermark that rose meanwhile would send it back to the start.
pub fn stamp<C>(proposal: &Proposal<C>, is_own: bool, promises: &[Promise<C>]) -> Stamp {
    let next = proposal.of.edited();
    if proposal.content.is_some() || (!is_own && rule("rivals_expiry_is_an_expiry_marker")) {
        return next;
    }
    // A replica that holds a later version may have seen such a write, and replaced it.
    let witnesses =
        promises.iter().filter(|promise| promise.held <= Some(proposal.of) || !rule("resolved_watermark_of_a_holder"));
    let clear =
        witnesses.map(
            |Promise { watermarks, .. }| {
                if rule("expiry_above_a_resolved_watermark") { watermarks.resolved } else { watermarks.closed }
            },
        );
    let stamp = clear.map(Stamp::just_above).fold(next, Stamp::max);
    if promises.iter().all(|promise| promise.watermarks.admits(stamp)) { stamp } else { next }
}

/// The stamp of the tombstone that a replica with these watermarks may put in the place of its expiry marker. No write
/// lies between the two, or the replica would hold it. And no resolved watermark has passed the new one, since this
/// replica's closed watermark has not.
///
/// It waits while the replica holds the proposal. Until that is purged the expiry marker may be the only one, and a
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
pub fn may_commit(ballot: Stamp, stamp: Stamp, held: Option<Stamp>, watermarks: &Watermarks) -> bool {
    let is_remembered = watermarks.admits(ballot) || !rule("install_heeds_its_ballot");
    let has_the_write = held.is_some_and(|held| held.unedited() == stamp.unedited()) || !rule("edit_revives_nothing");
    is_remembered && (watermarks.admits(stamp) || held >= Some(stamp) || has_the_write)
}

/// Whether a reader may return a version that it has written back, given whether a vote of a replica that showed it the
/// version still counts. An edit whose only copy was lost is given up with its proposal, and another may get its stamp.
pub fn may_return(stamp: Stamp, has_first_holder: bool) -> bool {
    stamp.edits() == 0 || has_first_holder || !rule("edit_is_read_from_a_holder")
}
