//! Listing across a **gap**: the names between where a quorum's sketches begin to differ, and where they agree again.
//!
//! Keys that are being deleted in order make one. A listing that went on from its start would find that the deletions had
//! moved on too, and might never overtake them. But the sketches have already shown what follows, so only the gap is left.
//!
//! Invariant: each name is answered by the sketches or by a whole page, as a read at that moment would.

use std::sync::Arc;

use bytes::Bytes;
use cobble_model::{NodeId, PartitionId, mutation::reached};
use cobble_peers::Result;
use futures::future::try_join;

use super::{ListQuery, Listing, shard::Step};
use crate::{Table, replica::calls::Range};

/// A gap that so many pages do not cover is left to the next rounds.
const MOST_PAGES: usize = 3;
/// For names that are written into the gap meanwhile.
const SPARE_ROWS: usize = 8;

pub(super) struct Gap {
    pub until: Bytes,
    /// About how many it has.
    pub names: usize,
}

impl Step {
    /// Adds the step that follows it.
    fn extend(&mut self, Self { listing, skipped, cost_of_runs, .. }: Self) {
        let own = &mut self.listing;
        own.items.extend(listing.items);
        (own.next, own.passed_over) = (listing.next, own.passed_over + listing.passed_over);
        (own.seal, own.resolved) = (own.seal.max(listing.seal), own.resolved.max(listing.resolved));
        (self.skipped, self.cost_of_runs) = (self.skipped + skipped, self.cost_of_runs + cost_of_runs);
        self.has_met_a_difference = false;
    }
}

impl Table {
    /// Joins what lies before the gap, in it, and after it.
    pub(super) async fn list_across(
        self: &Arc<Self>,
        gap: Gap,
        (shard, laggard): (PartitionId, &mut Option<NodeId>),
        range: &Range,
        query: &ListQuery,
        (mut step, tail): (Step, impl Future<Output = Result<Step>>),
    ) -> Result<Step> {
        let in_gap = |Listing { next, .. }: &Listing| next.clone().filter(|next| *next < gap.until);
        let limit = range.limit.min((gap.names + SPARE_ROWS).try_into().unwrap_or(u32::MAX));
        let pages = async {
            for _ in 0..MOST_PAGES {
                let Some(from) = in_gap(&step.listing) else { break };
                step.extend(self.list_pages((shard, laggard), &Range { from, limit, ..range.clone() }, query).await?);
            }
            Ok(())
        };
        let ((), tail) = try_join(pages, tail).await?;
        let goes_further = |next: &Bytes| tail.listing.next.as_ref().is_none_or(|end| next < end);
        if in_gap(&step.listing).is_none() && step.listing.next.as_ref().is_some_and(goes_further) {
            reached("listing_crossed_a_gap");
            step.listing.items.retain(|item| *item.name() < gap.until);
            step.extend(tail);
        }
        Ok(step)
    }
}
