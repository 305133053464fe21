//! How the cluster is, as one node sees it: its own knowledge of who answers, and a survey of those who do.

mod findings;
pub(crate) mod front;
mod history;
mod hosts;
mod layout;
mod moves;
mod progress;
mod report;
mod requests;
mod safety;
mod sampling;
mod smart;
mod trends;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use cobble_cluster::{Depth, WeakPaths};
use cobble_model::{Layout, NodeId, safety::Seen};
use tokio::time::Instant;

pub use self::{history::History, smart::AilingDisk};
use self::{progress::Backlog, report::Report};
pub(crate) use self::{
    progress::Progress,
    safety::Verdict,
    sampling::{Sampled, keep_sampling},
};
use crate::{
    Admin,
    api::{Finding, LateCopies, Link, NodeStatus, Overview, Partitions, Safety, SiteStatus, Status, Vitals},
    words::{counted, date, listed, short, size},
};

const RELEASE: &str = env!("CARGO_PKG_VERSION");
/// Anybody may scrape the metrics, so scrapes share a survey for this long.
const VERDICT_SHARED_FOR: Duration = Duration::from_secs(5);

/// `None` for a node that did not answer. One that is absent had nothing to report.
type Reports = BTreeMap<NodeId, Option<Report>>;

/// Tells a finding that has ended from one whose node has only fallen silent.
#[derive(Default)]
pub(crate) struct LastReports(BTreeMap<String, Vitals>);

impl LastReports {
    /// Takes in an overview, and returns a test of findings' names: whether that one could be in force unseen.
    pub(crate) fn unseen(
        &mut self,
        status: &Status,
        vitals: &BTreeMap<String, Vitals>,
    ) -> impl Fn(&str) -> bool + use<> {
        self.0.extend(vitals.clone());
        self.0.retain(|id, _| status.nodes.iter().any(|node| node.id == *id));
        let (heard, silent): (Vec<_>, Vec<_>) = status.nodes.iter().partition(|node| vitals.contains_key(&node.id));
        let away = silent.iter().map(|node| &*node.site).filter(|&site| heard.iter().all(|node| node.site != site));
        let subjects = silent.iter().map(|node| short(&node.id)).chain(away);
        let subjects: Vec<String> = subjects.map(|subject| format!(":{subject}:")).collect();
        // These findings are of several nodes at once.
        let shared = [findings::of_all_nodes(status, &self.0), front::of_nodes(&status.nodes, &self.0)].concat();
        let mut shared: BTreeSet<String> = shared.into_iter().map(|finding| finding.name).collect();
        shared.extend(self.0.values().any(|it| it.blocks_endangered > 0).then(|| "blocks_endangered".into()));
        move |name| shared.contains(name) || subjects.iter().any(|subject| format!("{name}:").contains(subject))
    }
}

impl Admin {
    pub(crate) async fn status(&self) -> Status {
        self.status_given(&self.survey(Depth::Brief).await).await
    }

    pub(crate) async fn overview(&self) -> Overview {
        let reports = self.survey(Depth::Full).await;
        let status = self.status_given(&reports).await;
        let links = self.links(&reports, &status);
        let of_disks = |node: &NodeStatus| {
            let report = reports.get(&node.id.parse().ok()?)?.as_ref()?;
            Some(report.tail.ailing_disks.iter().map(|disk| disk.finding(node)).collect::<Vec<_>>())
        };
        let ailing: Vec<Finding> = status.nodes.iter().filter_map(of_disks).flatten().collect();
        let refusing =
            reports.iter().filter(|(_, report)| report.as_ref().is_some_and(|it| it.problems.refuses_blocks));
        let refusing: Vec<String> = refusing.map(|(node, _)| node.to_string()).collect();
        let vitals = reports
            .into_iter()
            .filter_map(|(node, report)| Some((node.to_string(), report?.details?.vitals)))
            .collect();
        let mut findings =
            [findings::diagnose(&status, &vitals, &links, &refusing), self.front_findings(&status, &vitals), ailing]
                .concat();
        let layout = self.cluster.layout().unwrap_or_default();
        findings.extend(layout::findings(&layout, &self.cluster.nodes(), &self.cluster.weak_paths(), &links));
        findings.extend(layout::absent_leavers(&status));
        findings.extend(layout::lost_votes(&self.cluster.lost_votes()));
        findings.sort_by_key(|finding| finding.severity);
        findings.iter_mut().for_each(|finding| self.name_contact(finding, &status));
        Overview {
            findings,
            work: self.progress.lock().observe(backlogs(&layout, &status, &vitals), Instant::now()),
            history: self.sampled.lock().history(),
            status,
            vitals,
            links,
        }
    }

    fn name_contact(&self, finding: &mut Finding, status: &Status) {
        let names = &self.front.names;
        if let Some(site) = finding.site(status)
            && let Some(settings) = names.settings().sites.get(&names.label(site))
            && let Some(contact) = settings.contact.as_ref().or(settings.email.as_ref())
        {
            finding.advice += &format!(" The contact for {site} is {contact}.");
        }
    }

    fn front_findings(&self, status: &Status, vitals: &BTreeMap<String, Vitals>) -> Vec<Finding> {
        let is_up =
            |site: &str| status.sites.iter().any(|it| self.front.names.label(&it.site) == site && it.nodes_up > 0);
        // A node that is cut off would blame every other site.
        let name = if self.can_serve() { self.front.name() } else { Default::default() };
        let problem = self.front.certificates.summary().problem;
        let ordered = front::of_ordered(&self.front.notable(), problem.as_deref());
        [
            front::of_addresses(&name, is_up),
            front::of_delegation(&name),
            ordered,
            front::of_nodes(&status.nodes, vitals),
        ]
        .concat()
    }

    /// A node that lacks a quorum for most partitions should be sent no members. Where all lack a few, all still serve.
    pub(crate) fn can_serve(&self) -> bool {
        let Partitions { whole, exposed, unavailable } = self.verdict_alone().partitions;
        self.cluster.is_ready() && whole + exposed > unavailable
    }

    /// Asks nobody, and so takes every other node that is up to be well. It is no ground for saying that data is safe.
    pub(crate) fn verdict_alone(&self) -> Verdict {
        self.verdict(
            self.cluster.layout().as_deref(),
            &[(self.cluster.id(), Some(self.own_report(Depth::Brief)))].into(),
            &WeakPaths::default(),
        )
    }

    pub(crate) async fn recent_verdict(&self) -> Verdict {
        let mut shared = self.shared_verdict.lock().await;
        if let Some((_, verdict)) = shared.as_ref().filter(|(at, _)| at.elapsed() < VERDICT_SHARED_FOR) {
            return verdict.clone();
        }
        let reports = self.survey(Depth::Brief).await;
        shared
            .insert((
                Instant::now(),
                self.verdict(self.cluster.layout().as_deref(), &reports, &self.cluster.weak_paths()),
            ))
            .1
            .clone()
    }

    /// A node that has just died still seems up for a few seconds, and must not be counted on meanwhile.
    fn has_answered(&self, reports: &Reports, node: NodeId) -> bool {
        self.cluster.is_up(node) && reports.get(&node).is_none_or(Option::is_some)
    }

    /// The nodes from which blocks can be copied now.
    pub(crate) async fn sound_nodes(&self) -> BTreeSet<NodeId> {
        let reports = self.survey(Depth::Brief).await;
        let is_ailing = |it: &Report| !it.failed_disks().is_empty() || !it.problems.not_counting.is_empty();
        let is_sound = |node: &NodeId| {
            self.has_answered(&reports, *node) && !reports.get(node).and_then(Option::as_ref).is_some_and(is_ailing)
        };
        self.cluster.nodes().into_iter().map(|node| node.id).filter(is_sound).collect()
    }

    fn verdict(&self, layout: Option<&Layout>, reports: &Reports, paths: &WeakPaths) -> Verdict {
        let (nodes, here) = (self.cluster.nodes(), self.cluster.site());
        let is_cut_off = !nodes.iter().any(|node| node.site != *here && self.cluster.is_up(node.id));
        let seen = nodes.into_iter().map(|node| {
            let up = self.has_answered(reports, node.id) && !paths.twins.contains(&node.id);
            let report = reports.get(&node.id).and_then(Option::as_ref);
            let problems = report.map(|it| it.problems.clone()).unwrap_or_default();
            let is_only_relay = paths.only_relays.contains_key(&node.site);
            let unreached = paths.unreached.get(&node.site).cloned().unwrap_or_default();
            (node.id, Seen { site: node.site, up, is_only_relay, unreached, problems })
        });
        let counted_sites = layout.map(|layout| self.cluster.counted_sites(layout)).unwrap_or_default();
        let proposed = layout.map(|layout| self.cluster.proposed_grantors(layout)).unwrap_or_default();
        safety::verdict(layout, &counted_sites, &proposed, &seen.collect(), is_cut_off.then_some(here))
    }

    async fn status_given(&self, reports: &Reports) -> Status {
        let layout = self.cluster.layout();
        let Verdict { safety, mut summary, partitions, sites, quorums_needing, .. } =
            self.verdict(layout.as_deref(), reports, &self.cluster.weak_paths());
        let WeakPaths { narrow, twins, .. } = self.cluster.weak_paths();
        for id in twins {
            summary += &format!(" Node {} counts as away, since two machines run it.", short(&id.to_string()));
        }
        if !narrow.is_empty() && safety != Safety::Safe {
            summary +=
                &format!(" Only small packets get through to {}: look for a tunnel or a lossy line.", listed(narrow));
        }
        let mut nodes = self.nodes(layout.as_deref().unwrap_or(&Layout::default()), reports, &quorums_needing).await;
        nodes.retain(|node| !node.is_absent_leaver() || safety != Safety::Safe);
        let site = |link: cobble_cluster::Link| {
            let here: Vec<_> = nodes.iter().filter(|node| node.site == *link.site.0).collect();
            (!here.is_empty()).then(|| SiteStatus {
                site: link.site.to_string(),
                nodes: here.len(),
                nodes_up: here.iter().filter(|node| node.up).count(),
                can_be_lost: sites.get(&link.site) == Some(&true),
                round_trip_ms: report::round_trip_ms(&link),
            })
        };
        let (times, join_problem) = (self.cluster.times(), self.cluster.join_problem());
        Status {
            clock_jump_seconds: (times.median.micros() as i64).saturating_sub(times.steady.micros() as i64) / 1_000_000,
            unproven_seconds: times.proven.map_or(0, |proven| times.earlier().since(proven).as_secs()),
            setback_seconds: times.remembered.map_or(0, |time| time.since(times.median.max(times.steady)).as_secs()),
            summary: if join_problem.is_some() { "This node has not joined its cluster.".into() } else { summary },
            late_copies: reports
                .values()
                .flatten()
                .filter_map(|report| report.tail.late_copies)
                .reduce(LateCopies::and),
            uncollected_bytes: reports
                .values()
                .flatten()
                .map(|it| it.tail.uncollected_bytes)
                .fold(0, u64::saturating_add),
            join_problem,
            safety,
            node_id: self.cluster.id().to_string(),
            site: self.cluster.site().to_string(),
            release: RELEASE.into(),
            format: self.cluster.format().0,
            format_mismatch: self.cluster.format_mismatch().map(|mismatch| mismatch.to_string()),
            layout_version: layout.as_ref().map_or(0, |layout| layout.version),
            partitions,
            moving_partitions: layout.as_ref().map_or(0, |layout| layout.moving_partitions()),
            moving_buckets: self.moving_buckets().await,
            recovering_partitions: self.cluster.recovering_partitions(),
            sites: self.cluster.links().into_iter().filter_map(site).collect(),
            nodes,
        }
    }

    async fn nodes(&self, layout: &Layout, reports: &Reports, needed: &BTreeMap<NodeId, usize>) -> Vec<NodeStatus> {
        let (held, retired) =
            (layout.replicas_held(), BTreeSet::from_iter(layout.retired.iter().map(|retired| retired.node.id)));
        let (mut nodes, absent) = (self.cluster.nodes(), layout.absent_nodes());
        let was_never_needed = |id| layout.node(id).is_none() && !self.cluster.is_wanted(layout, id);
        let is_gone = |id| retired.contains(&id) || !held.contains_key(&id) && was_never_needed(id);
        let holders = BTreeSet::from_iter(layout.placements.iter().flat_map(|placement| placement.holders()));
        // A node that is merely too busy to answer a survey stays up.
        let is_up = |id| self.has_answered(reports, id) || self.cluster.shows_life(id);
        nodes.retain(|node| !is_gone(node.id) || is_up(node.id) || holders.contains(&node.id));
        let WeakPaths { outside_relays, with_unknown_relays, .. } = self.cluster.weak_paths();
        let may_relay =
            |id| outside_relays.contains_key(&id) || self.cluster.is_up(id) && !with_unknown_relays.is_empty();
        nodes.sort_by(|a, b| a.site.cmp(&b.site));
        let failed_disks =
            |node| reports.get(&node).and_then(|it| Some(it.as_ref()?.failed_disks())).unwrap_or_default();
        let lacks_copies = reports.values().flatten().any(|report| report.problems.blocks_endangered > 0);
        // Nobody has read a failed disk, which may come back with the very blocks that are missing.
        let may_leave = |node| retired.contains(&node) && (!lacks_copies || failed_disks(node).is_empty());
        let describe = async |node: cobble_cluster::NodeRecord| NodeStatus {
            id: node.id.to_string(),
            site: node.site.to_string(),
            host_name: self.host_name_of(node.id),
            up: is_up(node.id),
            last_seen: self.last_seen(node.id, is_up(node.id)).map(date),
            in_layout: held.contains_key(&node.id),
            removed: retired.contains(&node.id),
            safe_to_stop: may_leave(node.id) && !may_relay(node.id) && self.cluster.safe_to_stop(node.id).await,
            newest_format: node.release.as_ref().map(|release| release.newest_format.0),
            release: node.release.map(|release| release.version),
            capacity: node.capacity,
            partitions: held.get(&node.id).copied().unwrap_or(0),
            partitions_with_stand_ins: absent.get(&node.id).copied().unwrap_or(0),
            quorums_needing_it: needed.get(&node.id).copied().unwrap_or(0),
            behind: reports.get(&node.id).and_then(|report| report.as_ref()?.behind),
            addresses: node.addresses,
            failed_disks: failed_disks(node.id),
        };
        futures::future::join_all(nodes.into_iter().map(describe)).await
    }

    /// A site's link is the best round trip of any of its nodes, and the traffic of all of them.
    fn links(&self, reports: &Reports, status: &Status) -> Vec<Link> {
        let mut links = BTreeMap::new();
        for link in
            reports.values().flatten().filter_map(|report| report.details.as_ref()).flat_map(|details| &details.links)
        {
            if status.sites.iter().any(|site| site.site == link.to) {
                let total = links.entry((&link.from, &link.to)).or_insert(Link { bytes_per_second: 0, ..link.clone() });
                total.round_trip_ms = total.round_trip_ms.into_iter().chain(link.round_trip_ms).reduce(f64::min);
                total.bytes_per_second += link.bytes_per_second;
                total.is_on_link |= link.is_on_link;
            }
        }
        links.into_values().collect()
    }
}

fn backlogs(layout: &Layout, status: &Status, vitals: &BTreeMap<String, Vitals>) -> Vec<Backlog> {
    let seconds_left = |node: &NodeStatus| node.behind?.seconds_left;
    let partitions = |title, number: usize, slowest_node| Backlog {
        title,
        amount: number as u64,
        in_words: counted(number, "partition"),
        slowest_node,
        ..Backlog::default()
    };
    let mut parts = BTreeMap::<String, u64>::new();
    let awaiting = layout.placements.iter().flat_map(|it| layout.awaiting_sites(it));
    awaiting.for_each(|site| *parts.entry(site.to_string()).or_default() += 1);
    let moving = format!("Moving to layout version {}", status.layout_version);
    let mut backlogs = [
        partitions(moving, status.moving_partitions, status.nodes.iter().filter_map(seconds_left).max()),
        partitions("Copying entries to their new nodes".into(), layout.planned_moves(), None),
    ]
    .map(|it| Backlog { parts: parts.clone(), ..it })
    .to_vec();
    for SiteStatus { site, .. } in &status.sites {
        let nodes = || status.nodes.iter().filter(|node| node.site == *site).filter_map(|node| vitals.get(&node.id));
        let slowest_node = status.nodes.iter().filter(|node| node.site == *site).filter_map(seconds_left).max();
        backlogs.push(partitions(
            format!("Recovering in {site}"),
            nodes().map(|node| node.recovering_partitions).sum(),
            slowest_node,
        ));
        let entries = nodes().map(|node| node.entries_missing).sum();
        backlogs.push(Backlog {
            title: format!("Catching up in {site}"),
            amount: entries,
            in_words: counted(entries, "change"),
            ..Backlog::default()
        });
        let (blocks, bytes) =
            nodes().fold((0, 0), |(blocks, bytes), node| (blocks + node.blocks_missing, bytes + node.bytes_missing));
        let in_words = format!("{} ({})", size(bytes), counted(blocks, "block"));
        backlogs.push(Backlog {
            title: format!("Fetching blocks in {site}"),
            amount: bytes,
            in_words,
            slowest_node,
            ..Backlog::default()
        });
    }
    backlogs
}
