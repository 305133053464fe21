//! Making a version of the layout for the sake of its voters alone.
//!
//! Voters are appointed with each version, and those of a proposal that has failed are needed until the next one. So the
//! cluster makes one if it depends on nodes on which it should not. No partition moves.

use std::{sync::Arc, time::Duration};

use cobble_model::{Layout, LayoutNode, mutation::rule};
use tokio::time::Instant;

use crate::{Cluster, Result};

/// Longer than any proposal takes, so that no `layout apply` is overtaken.
const PROPOSAL_LIFE: Duration = Duration::from_secs(5 * 60);

#[derive(Default)]
pub(super) struct Reappointment {
    /// Since when other voters have been announced for this version.
    announced: Option<(u32, Instant)>,
}

impl Reappointment {
    pub(super) async fn propose_if_due(&mut self, cluster: &Arc<Cluster>) -> Result<()> {
        let Some(base) = cluster.layout().filter(|layout| layout.voter(cluster.id()).is_some()) else { return Ok(()) };
        let is_due = self.has_a_proposal_failed(cluster, &base) || has_a_needless_absent_voter(cluster, &base);
        if !is_due || !base.voters(&[]).is_quorum(|node| cluster.is_up(node)) || !rule("voters_are_appointed_anew") {
            return Ok(());
        }
        cluster.propose_version(base.clone(), base.next_version()).await
    }

    fn has_a_proposal_failed(&mut self, cluster: &Cluster, base: &Layout) -> bool {
        self.announced.take_if(|(version, _)| *version != base.version);
        cluster.are_other_grantors_announced(base)
            && self.announced.get_or_insert((base.version, Instant::now())).1.elapsed() >= PROPOSAL_LIFE
    }
}

/// Release 0.4 leaves absent nodes as voters although their site has others.
fn has_a_needless_absent_voter(cluster: &Cluster, layout: &Layout) -> bool {
    let has_a_mate = |voter: &LayoutNode| {
        layout.nodes.iter().any(|it| it.site == voter.site && cluster.is_up(it.id) && !layout.has_given_up(it.id))
    };
    let absent = layout.absent_nodes().into_keys().filter(|&node| layout.voter(node).is_some());
    absent.filter_map(|node| layout.node(node)).any(has_a_mate) && rule("absent_node_is_no_voter")
}
