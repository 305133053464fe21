//! Making a version of the layout for the sake of its voters alone. No partition moves.
//!
//! Of the two sides of a cut, only one can have a quorum, and a node cannot tell a cut from failures. So no fixed voters survive
//! every loss of a site and one more node. But failures seldom come at once. After each, the votes go to nodes that answer,
//! while there is still a quorum to decide that.
//!
//! The sites and the voters of a proposal that has failed are needed until the next version, so that is a reason for one too.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use cobble_model::{Layout, LayoutNode, NodeId, layout::Grantors, mutation::rule};
use tokio::time::{Instant, sleep};

use super::{
    replace::{Complaint, confirmed, wait_for_turn},
    voter::candidates,
};
use crate::Cluster;

const CHECK_EVERY: Duration = Duration::from_secs(2);
/// Longer than a node takes to restart.
const PATIENCE: Duration = Duration::from_secs(30);
/// Longer than any proposal takes, so that no `layout apply` is overtaken.
const PROPOSAL_LIFE: Duration = Duration::from_secs(5 * 60);

/// Since when something has been so, and in which version of the layout.
#[derive(Default)]
struct Since(Option<(u32, Instant)>);

impl Since {
    fn lasted(&mut self, layout: &Layout, is_so: bool) -> Duration {
        self.0.take_if(|(version, _)| *version != layout.version || !is_so);
        if is_so { self.0.get_or_insert((layout.version, Instant::now())).1.elapsed() } else { Duration::ZERO }
    }
}

pub(super) async fn run(cluster: Arc<Cluster>) {
    cluster.spawn(ask_for_the_votes_of_an_idle_site(cluster.clone()));
    let (mut announced, mut weakened, mut complaint) = (Since::default(), Since::default(), Complaint::default());
    loop {
        sleep(CHECK_EVERY).await;
        let Some(base) = cluster.layout().filter(|layout| layout.voter(cluster.id()).is_some()) else { continue };
        let can_decide = base.voters().is_quorum(|node| cluster.can_vote(node))
            && !cluster.says_its_store_fails(cluster.id())
            && rule("voters_are_appointed_anew");
        let silent = if can_decide { silent_voters_that_matter(&cluster, &base) } else { Vec::new() };
        let is_weak = weakened.lasted(&base, !silent.is_empty()) >= PATIENCE;
        let is_due = announced.lasted(&base, cluster.is_a_proposal_announced(&base)) >= PROPOSAL_LIFE
            || has_a_needless_absent_voter(&cluster, &base);
        if !(can_decide && (is_weak || is_due)) {
            continue;
        }
        wait_for_turn(&cluster, &base).await;
        // Handovers make an epoch every few seconds, and change no voter.
        let is_handover =
            |it: &Layout| base.planned_moves() > 0 && it.version == base.version && it.voters == base.voters;
        let current = || cluster.layout().filter(|it| it.epoch == base.epoch || is_handover(it));
        // Without witnesses, two sites that cannot reach each other would keep taking each other's votes.
        let is_admitted = silent.iter().any(|&node| cluster.says_its_store_fails(node));
        if current().is_some()
            && (is_due || is_admitted || confirmed(&cluster, &base, silent).await.is_some())
            && let Some(base) = current()
        {
            let outcome = cluster.propose_version(base.clone(), base.next_version()).await;
            let pause = if outcome.is_ok() { Duration::ZERO } else { PATIENCE };
            complaint.note("the voters cannot be appointed anew", outcome.inspect(|()| cluster.note_voters(&base)));
            sleep(pause).await;
        }
    }
}

/// A site without places has none to take back, so no other version marks its return. It asks by itself, since a node that
/// reaches a quorum is not missed by one.
async fn ask_for_the_votes_of_an_idle_site(cluster: Arc<Cluster>) {
    let (mut back, mut complaint) = (Since::default(), Complaint::default());
    loop {
        sleep(CHECK_EVERY).await;
        let Some(base) = cluster.layout() else { continue };
        let voters = base.voters();
        let is_back = base.node(cluster.id()).is_some_and(|own| !voters.by_site.contains_key(&own.site))
            && !base.has_a_place(cluster.id())
            && voters.is_quorum(|node| cluster.is_up(node))
            && cluster.is_ready()
            && !cluster.host.store.is_failing();
        if back.lasted(&base, is_back) >= PATIENCE && rule("idle_site_asks_for_its_votes") {
            let outcome = cluster.propose_version(base.clone(), base.next_version()).await;
            complaint.note("this site cannot get its votes back", outcome.inspect(|()| cluster.note_voters(&base)));
            back = Since::default();
        }
    }
}

/// The voters that do not answer or cannot save, proposed ones included, if others would survive more of the failures that may come next.
fn silent_voters_that_matter(cluster: &Cluster, layout: &Layout) -> Vec<NodeId> {
    let now = cluster.grantors(layout);
    let silent = BTreeSet::from_iter(now.iter().flat_map(|set| set.voters.nodes()).filter(|&it| !cluster.can_vote(it)));
    if silent.is_empty() || !rule("votes_go_to_nodes_that_answer") {
        return Vec::new();
    }
    let anew = [Grantors::new(layout, cluster.fittest_voters(layout, &candidates(cluster, layout)))];
    let is_better = fatal_failures(cluster, layout, &anew) < fatal_failures(cluster, layout, &now);
    silent.into_iter().filter(|_| is_better).collect()
}

/// How many sites, and then how many nodes, would each leave one of these sets unable to decide.
fn fatal_failures(cluster: &Cluster, layout: &Layout, sets: &[Grantors]) -> (usize, usize) {
    let up = BTreeSet::from_iter(sets.iter().flat_map(|set| set.voters.nodes()).filter(|&it| cluster.can_vote(it)));
    let is_fatal = |is_lost: &dyn Fn(NodeId) -> bool| {
        !sets.iter().all(|set| set.voters.is_quorum(|node| up.contains(&node) && !is_lost(node)))
    };
    let sites = BTreeSet::from_iter(layout.nodes.iter().map(|node| Some(node.site.clone())));
    (
        sites.iter().filter(|&site| is_fatal(&|node| cluster.peers.site_of(node) == *site)).count(),
        up.iter().filter(|&&lost| is_fatal(&|node| node == lost)).count(),
    )
}

/// Whether an absent node is a voter although its site has others, as in a layout that release 0.4 made.
fn has_a_needless_absent_voter(cluster: &Cluster, layout: &Layout) -> bool {
    let has_a_mate = |voter: &LayoutNode| {
        layout.nodes.iter().any(|it| it.site == voter.site && cluster.can_vote(it.id) && !layout.has_given_up(it.id))
    };
    let absent = layout.absent_nodes().into_keys().filter(|&node| layout.voter(node).is_some());
    absent.filter_map(|node| layout.node(node)).any(has_a_mate) && rule("absent_node_is_no_voter")
}
