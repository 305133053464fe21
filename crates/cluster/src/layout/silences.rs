//! Timing how long nodes have been silent.
//!
//! Invariant: only time in which this node ran is counted, so no step of a clock makes a node overdue.
//!
//! The timers are kept twice. One set begins with this process, and has seen every return. The other is saved, so that it
//! runs out although the node restarts every night. It may have missed a return, so most sites must agree with it.
//! And it is dropped if this node has run without keeping it up to date, since most sites may have done so together.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_model::{Layout, LayoutNode, NodeId, Site, layout::site_pair, mutation::rule, record};
use cobble_peers::rpc::{Call, Router};
use cobble_table::replica::{
    Txn,
    rows::{self, Keyspace},
};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::POLL_LIMIT;
use crate::{Cluster, Tuning};

record!(const SAVED: Timers = "silences of nodes");
/// In [`Keyspace::Disk`]. No earlier release reads this row, so it waits for no format.
const ROW: &[u8] = b"silences";

/// For how long a node has not answered.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Silence {
    /// While others in its site did. The site's absence only pauses this, or a site that flaps would keep a dead node.
    alone: Duration,
    /// Since its whole site last fell silent.
    with_its_site: Duration,
    in_all: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Remedy {
    StandIns,
    Replacement,
}

/// Each remedy has timers of its own, since they stand still at different times.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Timers(BTreeMap<(Remedy, NodeId), Silence>);

pub(super) type Overdue = BTreeSet<(Remedy, NodeId)>;

/// Asks whose saved timers have run out.
#[derive(Serialize, Deserialize)]
struct AskOverdue;

impl Call for AskOverdue {
    const ID: u8 = 206;
    type Reply = Overdue;
}

pub(super) fn routes(router: &mut Router<Cluster>) {
    router.on(|cluster, _, AskOverdue| async move { Ok(cluster.layouts.overdue.lock().clone()) });
}

impl Silence {
    fn is_too_long(&self, remedy: Remedy, tuning: &Tuning, is_site_away: bool, has_mates: bool) -> bool {
        let (node_limit, site_limit) = (tuning.replace_node_after, tuning.replace_site_after);
        match remedy {
            Remedy::StandIns => {
                (if has_mates { self.alone } else { self.in_all }) >= tuning.stand_in_after
                    || self.with_its_site >= tuning.stand_in_for_site_after
            }
            Remedy::Replacement if self.in_all >= site_limit.saturating_add(node_limit) => true,
            Remedy::Replacement if is_site_away => self.with_its_site >= site_limit,
            Remedy::Replacement => {
                (if rule("absence_of_a_site_pauses_its_nodes") { self.alone } else { self.in_all }) >= node_limit
            }
        }
    }
}

impl Timers {
    fn advance(&mut self, tuning: &Tuning, layout: &Layout, silent: &BTreeSet<NodeId>, waited: Duration) -> Overdue {
        let (away, mut overdue) = (sites_away(layout, silent), Overdue::new());
        let mut unrelieved = away.clone();
        unrelieved.retain(|site| !(has_stand_ins(layout, site) && rule("site_with_stand_ins_is_no_second_fault")));
        for (remedy, faults) in
            [(Remedy::StandIns, &unrelieved), (Remedy::Replacement, &sites_out_of_order(layout, silent))]
        {
            if !are_one_fault(layout, faults) {
                continue;
            }
            for LayoutNode { id, site, .. } in layout.nodes.iter().filter(|node| silent.contains(&node.id)) {
                let step = if self.0.contains_key(&(remedy, *id)) { waited } else { Duration::ZERO };
                let silence = self.0.entry((remedy, *id)).or_default();
                silence.in_all += step;
                if away.contains(site) {
                    silence.with_its_site += step;
                } else {
                    (silence.alone, silence.with_its_site) = (silence.alone + step, Duration::ZERO);
                }
                let has_mates = layout.nodes.iter().any(|other| other.site == *site && other.id != *id);
                let is_overdue = silence.is_too_long(remedy, tuning, away.contains(site), has_mates);
                overdue.extend(is_overdue.then_some((remedy, *id)));
            }
        }
        overdue
    }
}

pub(crate) struct Silences {
    since_the_start: Timers,
    lasting: Timers,
    saved: Timers,
}

impl Silences {
    /// Whether this node last ran the same release, with room on its disk. Call it before the node publishes its record.
    pub(crate) fn were_kept(cluster: &Cluster) -> bool {
        let release = cluster.published_record(cluster.id()).and_then(|record| record.release);
        // A setting can hold the newest format back, so that alone does not tell releases apart.
        let is_the_same = release.is_some_and(|it| {
            it.version == env!("CARGO_PKG_VERSION") && it.newest_format == cluster.settings.tuning.newest_format()
        });
        (is_the_same && !cluster.host.was_full) || !rule("neglected_silences_are_dropped")
    }

    /// What cannot be read only costs time.
    pub(super) async fn load(cluster: &Cluster, were_kept: bool) -> Self {
        let saved = rows::get(&*cluster.host.store, Keyspace::Disk.key(&[ROW]), SAVED).await.ok().flatten();
        let saved = saved.filter(|_| rule("silences_outlast_restarts")).unwrap_or_default();
        let lasting = if were_kept { saved.clone() } else { Timers::default() };
        let mut silences = Self { since_the_start: Timers::default(), lasting, saved };
        silences.save(cluster).await;
        silences
    }

    /// The replacements that were due when the last run ended. From now on it says so to whoever asks.
    pub(super) fn resume(&self, cluster: &Cluster, layout: &Layout) -> Overdue {
        let mut overdue = self.lasting.clone().advance(&cluster.tuning(), layout, &self.nodes(), Duration::ZERO);
        overdue.retain(|&(remedy, _)| remedy == Remedy::Replacement && rule("due_replacement_resumes_at_the_start"));
        cluster.layouts.overdue.lock().clone_from(&overdue);
        overdue
    }

    pub(super) fn nodes(&self) -> BTreeSet<NodeId> {
        self.lasting.0.keys().map(|&(_, node)| node).collect()
    }

    pub(super) fn retain(&mut self, is_silent: impl Fn(NodeId) -> bool) {
        for timers in [&mut self.since_the_start, &mut self.lasting] {
            timers.0.retain(|&(_, node), _| is_silent(node));
        }
    }

    /// Counts the time that it has `waited`, and returns what this node is to propose.
    pub(super) async fn advance(
        &mut self,
        cluster: &Arc<Cluster>,
        layout: &Layout,
        silent: &BTreeSet<NodeId>,
        waited: Duration,
    ) -> Overdue {
        let [mut overdue, lasting] = [&mut self.since_the_start, &mut self.lasting]
            .map(|timers| timers.advance(&cluster.tuning(), layout, silent, waited));
        let doubtful = &lasting - &overdue;
        *cluster.layouts.overdue.lock() = lasting;
        self.save(cluster).await;
        if layout.voter(cluster.id()).is_none() {
            return Overdue::new();
        }
        overdue.extend(agreed(cluster, layout, doubtful).await);
        overdue
    }

    async fn save(&mut self, cluster: &Cluster) {
        if self.saved != self.lasting && save_timer(cluster, ROW, SAVED.encode(&self.lasting)).await {
            self.saved = self.lasting.clone();
        }
    }
}

/// Returns whether it could. With a disk that is full or hangs, a timer goes on in memory.
pub(super) async fn save_timer(cluster: &Cluster, row: &'static [u8], value: Bytes) -> bool {
    let save = move |txn: &mut Txn| txn.note(Keyspace::Disk.key(&[row]), value);
    !cluster.host.store.is_failing()
        && matches!(timeout(POLL_LIMIT, cluster.table.replica.update(Vec::new(), save)).await, Ok(Ok(())))
}

/// Those of `due` that most sites' saved timers have run out for too.
pub(super) async fn agreed(cluster: &Arc<Cluster>, layout: &Layout, mut due: Overdue) -> Overdue {
    if !due.is_empty() {
        let voters = layout.voters();
        let answers = BTreeMap::from_iter(cluster.poll(voters.nodes(), &AskOverdue).await);
        let is_agreed = |due: &_| voters.is_quorum(|by| answers.get(&by).is_some_and(|it| it.contains(due)));
        due.retain(|due| is_agreed(due) || !rule("saved_silence_needs_most_sites"));
    }
    due
}

/// The sites of the layout in which no node answers.
fn sites_away<'a>(layout: &'a Layout, silent: &BTreeSet<NodeId>) -> BTreeSet<&'a Site> {
    let present: BTreeSet<_> = layout.nodes.iter().filter(|it| !silent.contains(&it.id)).map(|it| &it.site).collect();
    layout.nodes.iter().map(|node| &node.site).filter(|site| !present.contains(site)).collect()
}

/// Those in which no node works. One whose disk hangs answers, but has stand-ins.
pub(super) fn sites_out_of_order<'a>(layout: &'a Layout, silent: &BTreeSet<NodeId>) -> BTreeSet<&'a Site> {
    let absent = layout.absent_nodes().into_keys().filter(|_| rule("hung_site_is_a_fault"));
    sites_away(layout, &absent.chain(silent.iter().copied()).collect())
}

/// Whether others stand in for each node of the site that has a place.
fn has_stand_ins(layout: &Layout, site: &Site) -> bool {
    let nodes = layout.nodes.iter().filter(|node| node.site == *site).map(|node| node.id);
    let others = BTreeSet::from_iter(nodes.filter(|&node| !layout.has_given_up(node)));
    layout.placements.iter().flat_map(|it| it.destination()).all(|node| !others.contains(&node))
}

/// Whether that is at most one site, or sites that were said to fail together.
pub(super) fn are_one_fault(layout: &Layout, away: &BTreeSet<&Site>) -> bool {
    let are_named = |a, b| layout.fail_together.contains(&site_pair(a, b)) && rule("named_sites_are_one_fault");
    away.iter().all(|a| away.iter().all(|b| a == b || are_named(a, b))) || !rule("replace_with_one_site_away")
}
