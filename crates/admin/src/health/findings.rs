//! What is wrong and what to do about it. `doctor`, the dashboard and the webhook all say these same things.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    api::{Finding, Link, NodeStatus, Safety, Severity, Status, Vitals},
    words::{about, counted, listed, short, size},
};

/// Far more than a round trip can explain, and far less than the 15 minutes at which S3 clients would fail.
const WRONG_CLOCK_MS: u64 = 10_000;
/// Of the calendar. Within these, URLs and rules are about as exact as S3's own.
const LEAST_SETBACK: u64 = 15 * 60;
const LEAST_UNPROVEN: u64 = 24 * 3600;
/// A spinning disk syncs in 10 to 30 ms. At this, the disk costs a write more than the longest link does.
const SLOW_SYNC_MS: f64 = 300.0;
/// A node compares its gossip with each of 12 sites five times in this, and one pull takes seconds.
const STUCK_GOSSIP_SECONDS: u64 = 60;
/// A peak of ten minutes, and the quarter of an hour in which its third copies are made.
const LATEST_COPY_SECONDS: u64 = 25 * 60;
/// Of a disk or of a capacity. The last tenth of a 4 TB disk leaves weeks to find another.
const NEARLY_FULL: f64 = 0.9;
/// Compactions need room, however little a disk holds.
const MIN_FREE: u64 = 1_000_000_000;
/// Between two homes, a round trip takes at least twice this.
const LAN_ROUND_TRIP_MS: f64 = 5.0;

/// The gravest come first. The `refusing` nodes take no blocks.
pub fn diagnose(
    status: &Status,
    vitals: &BTreeMap<String, Vitals>,
    links: &[Link],
    refusing: &[String],
) -> Vec<Finding> {
    let mut found = Findings::default();
    found.of_formats(status);
    found.of_safety(status);
    if status.safety != Safety::CutOff {
        found.of_sites(status, vitals, links);
    }
    for node in &status.nodes {
        if let Some(vitals) = vitals.get(&node.id) {
            found.of_node(node, vitals);
        }
    }
    found.of_cluster(status, vitals);
    found.0.extend(of_missing_blocks(status, vitals, refusing));
    found.0.sort_by_key(|finding| finding.severity);
    found.0
}

/// Those that name no node or site, and rest on the nodes' vitals.
pub(super) fn of_all_nodes(status: &Status, vitals: &BTreeMap<String, Vitals>) -> Vec<Finding> {
    let mut found = Findings::default();
    found.of_cluster(status, vitals);
    found.0.extend(of_missing_blocks(status, vitals, &[]));
    found.0
}

fn of_missing_blocks(status: &Status, vitals: &BTreeMap<String, Vitals>, refusing: &[String]) -> Option<Finding> {
    let answered = status.nodes.iter().filter_map(|node| Some((node, vitals.get(&node.id)?)));
    let lacking: Vec<_> = answered.filter(|(_, vitals)| vitals.blocks_missing > 0).collect();
    let stuck: Vec<_> = lacking.iter().copied().filter(|(node, _)| refusing.contains(&node.id)).collect();
    let advice = if stuck.is_empty() {
        "Repair is fetching them: follow it with `cobble wait`. If the number does not fall, look for a cut link."
            .into()
    } else {
        format!(
            "No sound disk has room for them on {}. Look at `cobble disk list` there, and free some space, raise \
             `capacity`, or run `cobble disk add`.",
            names(&stuck)
        )
    };
    let blocks = counted(lacking.iter().map(|(_, vitals)| vitals.blocks_missing).sum::<u64>(), "block");
    (!lacking.is_empty()).then(|| Finding {
        name: "blocks_short".into(),
        severity: Severity::Warning,
        problem: format!("A copy of {blocks} is missing on {}.", names(&lacking)),
        advice,
    })
}

/// For a node whose disk is its limit. `docs/operators/lines-and-machines.md` has the same figures.
fn what_it_needs(vitals: &Vitals) -> String {
    const GB: u64 = 1_000_000_000;
    let memory = (GB / 3 + vitals.entries.saturating_mul(150)).div_ceil(GB);
    // Up to a third of the files may be dead, and they need room to be written again.
    let ssd = (2 * vitals.disks.first().map_or(0, |meta| meta.used)).div_ceil(GB).max(4);
    format!(
        "Other replicas take what reads they can, and the rest are refused with SlowDown. After a start this passes as \
         the caches fill. On a spinning disk its entries need {memory} GB of memory, or more if keys are long, and \
         its systemd unit gives it only 85% of the machine's. If it has that and this lasts, move `meta/` to an SSD \
         of at least {ssd} GB, or add nodes."
    )
}

fn names(nodes: &[(&NodeStatus, &Vitals)]) -> String {
    listed(nodes.iter().map(|(node, _)| format!("{} in {}", short(&node.id), node.site)))
}

#[derive(Default)]
struct Findings(Vec<Finding>);

impl Findings {
    fn add(
        &mut self,
        severity: Severity,
        name: impl Into<String>,
        problem: impl Into<String>,
        advice: impl Into<String>,
    ) {
        self.0.push(Finding { name: name.into(), severity, problem: problem.into(), advice: advice.into() });
    }

    fn of_formats(&mut self, status: &Status) {
        if let Some(advice) = &status.format_mismatch {
            self.add(Severity::Critical, "wrong_release", "This node's release cannot work with the cluster.", advice);
        }
        let left_behind = status.nodes.iter().filter(|node| node.in_layout && status.must_be_upgraded(node));
        let sites: BTreeSet<_> = left_behind.map(|node| &node.site).collect();
        if !sites.is_empty() {
            let problem = format!("Nodes in {} cannot read format {}, and are shut out.", listed(sites), status.format);
            self.add(Severity::Warning, "left_behind", problem, "Install the newer release there. They lose nothing.");
        }
    }

    fn of_safety(&mut self, status: &Status) {
        if let Some(why) = &status.join_problem {
            return self.add(Severity::Critical, "not_joined", &status.summary, format!("The reason: {why}."));
        }
        match status.safety {
            Safety::NoLayout => self.add(
                Severity::Warning,
                "no_layout",
                "This node has no layout, so it serves nothing.",
                "Once nodes of three sites have joined, run `cobble layout apply`. If this one was meant to join \
                 another cluster, run `cobble join TOKEN`.",
            ),
            Safety::CutOff => self.add(
                Severity::Critical,
                format!("cut_off:{}", status.site),
                format!(
                    "This node in {} hears no other site, so it cannot see their nodes, disks or links.",
                    status.site
                ),
                "Check this site's router and line. The other sites may be serving as usual, \
                 and this one catches up by itself. After a theft, accept their trust list here too.",
            ),
            Safety::Unavailable => self.add(
                Severity::Critical,
                "no_quorum",
                format!("Requests fail in {} without a quorum.", counted(status.partitions.unavailable, "partition")),
                "Bring back one of the missing nodes. If a node's folder was only moved, and is no backup, run \
                 `cobble layout confirm-folder` on it. Only if two replicas are gone for good, \
                 run `cobble layout accept-loss`.",
            ),
            Safety::Endangered => self.add(
                Severity::Critical,
                "blocks_endangered",
                "Some blocks have at most one copy in reach.",
                "They are being copied first. Stop no node until this clears, and bring back any that is away.",
            ),
            Safety::Degraded => self.add(
                Severity::Critical,
                "requests_refused",
                "Too few replicas have room and sound disks, so some requests may be refused.",
                "Bring back any node that is away. On full ones, free some space or raise `capacity`. \
                 Full nodes still take deletions.",
            ),
            Safety::Safe | Safety::Exposed => {}
        }
    }

    fn of_sites(&mut self, status: &Status, vitals: &BTreeMap<String, Vitals>, links: &[Link]) {
        let answers = |node: &NodeStatus| vitals.contains_key(&node.id);
        let is_up = |site_name: &str| status.nodes.iter().any(|node| node.site == site_name && answers(node));
        for site in &status.sites {
            let site_name = &site.site;
            let mut down: Vec<_> =
                status.nodes.iter().filter(|node| node.site == *site_name && !answers(node)).collect();
            down.retain(|node| !node.is_absent_leaver());
            if !is_up(site_name) && !down.is_empty() {
                self.add(
                    Severity::Warning,
                    format!("site_away:{site_name}"),
                    format!("No node in {site_name} answers."),
                    "Ask someone there to check the power and the router. It catches up by itself when it is back.",
                );
                continue;
            }
            for node in down {
                let id = short(&node.id);
                let relief = if node.partitions_with_stand_ins > 0 { " Other nodes stand in for it." } else { "" };
                self.add(
                    Severity::Warning,
                    format!("node_away:{id}"),
                    format!("Node {id} in {site_name} does not answer, although others there do.{relief}"),
                    format!(
                        "Check that it runs: `systemctl status cobble`. \
                         If it is gone for good, run `cobble layout remove {id}` and apply."
                    ),
                );
            }
        }
        let is_local = |link: &&Link| link.is_on_link && link.round_trip_ms.is_some_and(|ms| ms < LAN_ROUND_TRIP_MS);
        let local: BTreeSet<_> = links.iter().filter(is_local).map(|link| (&link.from, &link.to)).collect();
        for (a, b) in local.iter().filter(|&&(a, b)| a < b && local.contains(&(b, a))) {
            self.add(
                Severity::Warning,
                format!("sites_share_a_lan:{a}:{b}"),
                format!("{a} and {b} are on one LAN, so one power cut may take two replicas."),
                "Give all the nodes there the same `zone` in cobble.toml, restart them and apply the layout.",
            );
        }
        let cut = links.iter().filter(|link| link.round_trip_ms.is_none() && is_up(&link.to));
        for (a, b) in cut.map(|link| ((&link.from).min(&link.to), (&link.from).max(&link.to))).collect::<BTreeSet<_>>()
        {
            self.add(
                Severity::Warning,
                format!("link_cut:{a}:{b}"),
                format!("{a} and {b} cannot reach each other, although both answer here."),
                "Forward the node port on the router of either site, and name it in `advertise` in cobble.toml.",
            );
        }
    }

    fn of_node(&mut self, node: &NodeStatus, vitals: &Vitals) {
        let id = short(&node.id);
        let who = format!("node {id} in {}", node.site);
        if vitals.clock_offset_ms.unsigned_abs() >= WRONG_CLOCK_MS {
            let way = if vitals.clock_offset_ms > 0 { "ahead of" } else { "behind" };
            self.add(
                Severity::Warning,
                format!("wrong_clock:{id}"),
                format!(
                    "The clock of {who} is {} {way} the cluster's.",
                    about(vitals.clock_offset_ms.unsigned_abs() / 1000)
                ),
                "Cobble copes. Run `timedatectl set-ntp true` there, \
                 and replace the clock's battery if it happens at every boot.",
            );
        }
        if vitals.sync_ms >= SLOW_SYNC_MS {
            self.add(
                Severity::Warning,
                format!("slow_disk:{id}"),
                format!("A synced write takes {:.0} ms on {who}.", vitals.sync_ms),
                "Check its disks with `smartctl -a`, and move `meta/` to an SSD if there is one.",
            );
        }
        if vitals.disk_is_the_limit {
            self.add(
                Severity::Warning,
                format!("disk_overloaded:{id}"),
                format!("The disk of {who} is the limit: a read waits {:.0} ms for it.", vitals.read_ms),
                what_it_needs(vitals),
            );
        }
        let errors = vitals.disks.iter().filter_map(|disk| {
            let last = disk.recent_error.as_ref()?;
            Some(format!("{} on {} (the last: {last})", counted(disk.errors, "error"), disk.path))
        });
        let damaged = (vitals.blocks_damaged > 0).then(|| counted(vitals.blocks_damaged, "damaged block"));
        let damage: Vec<_> = damaged.into_iter().chain(errors).collect();
        if !damage.is_empty() {
            self.add(
                Severity::Warning,
                format!("block_damage:{id}"),
                format!("Since it started, {who} has met {}.", listed(damage)),
                "Cobble fetches what was damaged from other sites. Check the disk with `smartctl -a`, and its cable. \
                 This clears after a day without an error, or at a restart.",
            );
        }
        if vitals.awaits_trust_list {
            self.add(
                Severity::Critical,
                format!("charter_awaited:{id}"),
                format!("The trust list that {who} has accepted is not in force yet."),
                "Run `cobble reclaim accept` with the same file on the node that drafted it, \
                 and on the nodes of a majority of its sites.",
            );
        }
        if vitals.gossip_stuck_seconds >= STUCK_GOSSIP_SECONDS {
            self.add(
                Severity::Critical,
                format!("gossip_stuck:{id}"),
                format!(
                    "Gossip has not got through to {who} for {}, so it may accept revoked keys and miss new nodes.",
                    about(vitals.gossip_stuck_seconds)
                ),
                "Look for a choked line there, and for nodes that run another release. \
                 If it lasts, stop that node until the cause is found.",
            );
        }
        if let Some(partitions) = vitals.partitions_damaged {
            let left = if partitions > 0 { counted(partitions, "partition") } else { "no partition".into() };
            self.add(
                Severity::Warning,
                format!("row_damage:{id}"),
                format!("Rows were damaged on {who}, with {left} left to mend."),
                "Cobble mends them, which may need both other sites. Check the disk with `smartctl -a`, and its \
                 cable. Once all is mended, this clears after a day or at a restart.",
            );
        }
        for disk in &vitals.disks {
            let path = &disk.path;
            if let Some(problem) = &disk.problem {
                self.add(
                    Severity::Critical,
                    format!("disk_set_aside:{id}:{path}"),
                    format!("The disk {path} of {who} is set aside: {problem}."),
                    advice_on_disk(problem),
                );
            } else if disk.free < MIN_FREE || is_nearly_full(disk.used, disk.used + disk.free) {
                self.add(
                    Severity::Warning,
                    format!("disk_nearly_full:{id}:{path}"),
                    format!("The disk {path} of {who} has only {} free.", size(disk.free)),
                    "Free some space, add a disk, or lower `capacity` in its cobble.toml, \
                     restart it and apply the layout.",
                );
            }
        }
    }

    fn of_cluster(&mut self, status: &Status, vitals: &BTreeMap<String, Vitals>) {
        let answered = || status.nodes.iter().filter_map(|node| Some((node, vitals.get(&node.id)?)));

        let unproven: BTreeSet<_> = vitals.values().flat_map(|vitals| &vitals.unproven).collect();
        if !unproven.is_empty() {
            self.add(
                Severity::Critical,
                "unproven_keys",
                format!("These get 503, since two replicas have lost their newest version: {}.", listed(unproven)),
                "If a disk only has a loose cable, mend that and restart its node. Otherwise run \
                 `cobble layout accept-loss`, which keeps the newest version that can still be read.",
            );
        }
        let lost: BTreeSet<_> = vitals.values().flat_map(|vitals| &vitals.lost_objects).collect();
        if !lost.is_empty() {
            self.add(
                Severity::Critical,
                "objects_lost",
                format!("No node can read a block that was uploaded for these: {}.", listed(lost)),
                "If a disk only has a loose cable, mend that and restart its node. Otherwise have their owners upload \
                 or delete those that cannot be downloaded. This clears some minutes later, and may then name others.",
            );
        }
        let full: Vec<_> =
            answered().filter(|(node, vitals)| node.in_layout && is_nearly_full(vitals.used, node.capacity)).collect();
        if !full.is_empty() {
            self.add(
                Severity::Critical,
                "capacity_nearly_used",
                format!("Over nine tenths of the capacity is used on {}.", names(&full)),
                "Add nodes or disks. Uploads go to others while they have room, and are refused after that.",
            );
        }
        if let Some(late) = status.late_copies.filter(|late| late.entries > 0 && late.seconds > LATEST_COPY_SECONDS) {
            self.add(
                Severity::Warning,
                "copies_late",
                late.sentence(),
                "`cobble status` shows which nodes are behind. If this lasts, their line is too thin for what they \
                 hold: lower their `capacity`, or give busy buckets another home.",
            );
        }
        if let Some(jump) = status.clock_jump() {
            self.add(
                Severity::Critical,
                "clocks_jumped",
                jump,
                "If they are wrong, set them: a day after the jump they are believed by signatures. If they were set \
                 right, this clears by itself.",
            );
        }
        let confirm =
            "Check `date` on a node. If it is wrong, set the clocks. If it is right, run `cobble confirm-time` there.";
        if status.setback_seconds >= LEAST_SETBACK {
            let back = about(status.setback_seconds);
            let problem = format!("Most clocks have gone back by {back}, so presigned URLs and keys run out early.");
            self.add(Severity::Warning, "clocks_went_back", problem, confirm);
        }
        if status.unproven_seconds >= LEAST_UNPROVEN {
            let late = about(status.unproven_seconds);
            let problem =
                format!("Lifecycle rules are late by {late}: most sites were off, or their clocks moved ahead.");
            self.add(Severity::Warning, "time_unproven", problem, confirm);
        }
        let releases: BTreeSet<_> = vitals.values().map(|vitals| &vitals.release).collect();
        if releases.len() > 1 {
            self.add(
                Severity::Warning,
                "mixed_releases",
                format!("Nodes run the releases {}.", listed(releases)),
                "Install the newest on the other nodes. `cobble status` lists each node's release.",
            );
        }
    }
}

fn is_nearly_full(used: u64, room: u64) -> bool {
    used as f64 > room as f64 * NEARLY_FULL
}

fn advice_on_disk(problem: &str) -> &'static str {
    if problem == cobble_host::DiskError::Full.to_string() {
        "Free some space on it. The node takes it back by itself."
    } else if problem.starts_with(cobble_host::disk::NOT_ITS_OWN) {
        "Correct `data_disks` in cobble.toml, or what is mounted there. If nobody needs those blocks, empty the folder."
    } else {
        "Check that it is mounted, its cable, and `smartctl -a`. If it has died, replace it and restart the node. \
         What it held is refilled from other copies."
    }
}

#[cfg(test)]
mod tests;
