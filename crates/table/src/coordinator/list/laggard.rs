//! Listing without a **laggard**: a replica that lacks many of a range's changes, as one does that is catching up.
//!
//! Each name on which a quorum differs costs a read. The other two replicas agree on them, and are a quorum too.
//!
//! Invariant: this only chooses among quorums.

use std::sync::Arc;

use cobble_model::{
    NodeId, PartitionId,
    mutation::{Limit, reached},
};
use cobble_peers::Result;

use crate::{
    Table,
    coordinator::{Fanout, Votes},
    replica::{
        calls::{Page, PageRow, Range},
        range::sketch::YOUNG,
    },
};

/// Reading so many names takes longer than asking for the page again.
pub(super) const FAR_BEHIND: Limit = Limit::new(64, 2);

impl Table {
    /// A quorum's pages. If they show the shard's first laggard, this notes it and asks again.
    pub(super) async fn gather_pages(
        self: &Arc<Self>,
        shard: PartitionId,
        laggard: &mut Option<NodeId>,
        range: &Range,
    ) -> Result<Votes<Page>> {
        loop {
            let mut votes = self.no_votes(shard)?;
            votes.shunned.extend(*laggard);
            self.complete_quorum(&mut votes, Fanout::Nearest, &[], |_| range.clone()).await?;
            match laggard.is_none().then(|| self.laggard_among(&votes)).flatten() {
                Some(node) => *laggard = Some(node),
                None => return Ok(votes),
            }
            reached("listing_left_out_a_laggard");
        }
    }

    /// `None` also if the others are no quorum.
    fn laggard_among(&self, votes: &Votes<Page>) -> Option<NodeId> {
        let settled_until = self.peers.now().micros().saturating_sub(YOUNG);
        let is_behind = |page: &Page, other: &Page| {
            let state = |row: &PageRow| (row.stamp, row.reports_confirmed);
            let is_lacking = |row: &&PageRow| match page.rows.binary_search_by(|own| own.suffix.cmp(&row.suffix)) {
                Ok(at) => state(&page.rows[at]) < state(row),
                Err(at) => row.head.is_some() && (at < page.rows.len() || page.cut.is_none()),
            };
            let old = other.rows.iter().filter(|row| row.stamp.time < settled_until);
            !std::ptr::eq(page, other) && old.filter(is_lacking).count() >= FAR_BEHIND.get()
        };
        let node = votes.votes.iter().find(|vote| votes.answers().any(|other| is_behind(&vote.answer, other)))?.node;
        self.can_do_without(node, votes).then_some(node)
    }

    pub(super) fn can_do_without<A>(&self, node: NodeId, votes: &Votes<A>) -> bool {
        votes.placement().voters().all(|other| other == node || self.peers.is_up(other))
    }
}
