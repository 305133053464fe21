//! The nodes that give leases on rights, and confirm changes of rights.
//!
//! Invariant: two quorums have a node in common.

use serde::{Deserialize, Serialize};

use super::{Layout, Sites, Voters};
use crate::{NodeId, Site, mutation::rule};

/// A layout's voters. Unlike for a layout, half of the sites are a quorum if they are [most](Sites).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grantors {
    pub voters: Voters,
    tie_breaker: Option<Site>,
}

impl Grantors {
    pub fn of(layout: &Layout) -> Self {
        Self::new(layout, layout.voters())
    }

    /// As they would be if the layout had these `voters`.
    pub fn new(layout: &Layout, voters: Voters) -> Self {
        Self { tie_breaker: Sites::among(layout, |site| voters.by_site.contains_key(site)).tie_breaker, voters }
    }

    pub fn is_quorum(&self, test: impl Fn(NodeId) -> bool) -> bool {
        let breaks_a_tie = |site| self.voters.votes_of(site, &test) == 2 || !rule("only_one_half_is_most");
        let is_half = || self.voters.by_site.len().is_multiple_of(2) && self.voters.against_half(&test).is_eq();
        self.voters.is_quorum(&test) || (is_half() && self.tie_breaker.iter().any(breaks_a_tie))
    }
}
