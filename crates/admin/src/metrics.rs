//! The node's own gauges for Prometheus. Those about safety rest on a brief survey, as `status` does.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use cobble_cluster::{Cluster, Direction};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, text},
    metrics::{MetricType, gauge::ConstGauge},
    registry::Registry,
};

use crate::{
    Admin, Front,
    api::{Disk, Safety},
    health::{Verdict, front::of_delegation},
};

impl Admin {
    pub(crate) async fn all_metrics(self: Arc<Self>) -> String {
        let verdict = self.recent_verdict().await;
        let collectors = [LineMetrics::of(&self), Box::new(verdict), Box::new(NodeMetrics(self.clone()))];
        encoded(self.registered_metrics(), collectors)
    }

    /// All that need no survey.
    pub(crate) fn node_metrics(self: &Arc<Self>) -> String {
        encoded(self.registered_metrics(), [LineMetrics::of(self), Box::new(NodeMetrics(self.clone()))])
    }

    /// The rest.
    pub(crate) async fn verdict_metrics(&self) -> String {
        encoded(String::new(), [Box::new(self.recent_verdict().await) as _])
    }

    /// These need no survey, so looking puts nothing on the line.
    pub(crate) fn line_metrics(&self) -> String {
        encoded(self.registered_metrics(), [LineMetrics::of(self)])
    }
}

fn encoded(mut metrics: String, collectors: impl IntoIterator<Item = Box<dyn Collector>>) -> String {
    let mut own = Registry::with_prefix("cobble");
    collectors.into_iter().for_each(|collector| own.register_collector(collector));
    text::encode(&mut metrics, &own).expect("a string takes any text");
    metrics
}

/// With the misses of the cache, and moves.
struct LineMetrics(Arc<Cluster>, u64);

impl LineMetrics {
    fn of(admin: &Admin) -> Box<dyn Collector> {
        Box::new(Self(admin.cluster.clone(), admin.machine.cache_misses()))
    }
}

impl fmt::Debug for LineMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("LineMetrics")
    }
}

impl Collector for LineMetrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let ((entries, blocks, age), mut gauges) = (self.0.late_copies(), Gauges(encoder));
        gauges.one(
            "cache_misses",
            "Reads of small objects that have missed the cache since the start",
            self.1 as f64,
        )?;
        let late = [("entries", entries as f64), ("blocks", blocks as f64)];
        gauges.by("kind", "late_copies", "What has only two copies until this node has fetched it", late)?;
        gauges.one("late_copy_seconds", "How long the oldest of those has waited, at most", age.as_secs_f64())?;
        let layout = self.0.layout().unwrap_or_default();
        gauges.one(
            "moving_partitions",
            "Partitions of the cluster that are moving",
            layout.moving_partitions() as f64,
        )?;
        gauges.one("planned_moves", "Those of them that wait for their turn", layout.planned_moves() as f64)?;
        gauges.one(
            "partitions_changing_hands",
            "Those of them that need a quorum of both their old and their new replicas",
            layout.partitions_changing_hands() as f64,
        )?;
        let own =
            layout.partitions().filter(|(_, it)| it.is_moving() && it.destination().contains(&self.0.id())).count();
        gauges.one("moving_partitions_here", "Moving partitions that this node is to hold", own as f64)?;

        // Two versions of a call may have one name.
        let mut sums = BTreeMap::<_, u64>::new();
        for (direction, name) in [(Direction::Out, "up"), (Direction::In, "down")] {
            for (call, bytes) in self.0.line_bytes(direction) {
                *sums.entry([("call", call), ("direction", name)]).or_default() += bytes;
            }
        }
        let help = "What each kind of call has taken over the site's line since the start";
        let mut family = gauges.0.encode_descriptor("line_bytes", help, None, MetricType::Gauge)?;
        sums.iter().try_for_each(|(labels, &sum)| ConstGauge::new(sum as f64).encode(family.encode_family(labels)?))
    }
}

impl Collector for Verdict {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (Self { safety, partitions, sites, .. }, mut gauges) = (self, Gauges(encoder));
        let is_safe = u8::from(*safety == Safety::Safe);
        gauges.one("safe", "Whether the data is safe, and any one site can be lost", is_safe.into())?;
        let sites = sites.iter().map(|(site, &can_be_lost)| (site, u8::from(can_be_lost).into()));
        gauges.by("site", "site_can_be_lost", "Whether losing a site would lose nothing and fail nothing", sites)?;
        let states =
            [("whole", partitions.whole), ("exposed", partitions.exposed), ("unavailable", partitions.unavailable)];
        gauges.by(
            "state",
            "partitions",
            "Partitions that can lose any site, that cannot, and that have no quorum",
            states.map(|(state, number)| (state, number as f64)),
        )
    }
}

struct NodeMetrics(Arc<Admin>);

impl fmt::Debug for NodeMetrics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("NodeMetrics")
    }
}

impl Collector for NodeMetrics {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (admin, cluster, mut gauges) = (&self.0, &self.0.cluster, Gauges(encoder));
        let (vitals, layout) = (admin.vitals(), cluster.layout().unwrap_or_default());
        gauges.by("release", "release_info", "The release that this node runs", [(&vitals.release, 1.0)])?;
        gauges.one("format", "The format in force here", cluster.format().0.into())?;
        gauges.one("format_newest", "The newest format that this node reads", cluster.newest_format().0.into())?;
        gauges.by("site", "site_info", "The site that this node is in", [(cluster.site(), 1.0)])?;
        gauges.one("layout_version", "The layout in force here, or 0", layout.version.into())?;
        let unrecorded = admin.activity.changes.unrecorded() as f64;
        gauges.one("changes_unrecorded", "Changes that the log of changes has left out since the start", unrecorded)?;
        gauges.one(
            "recovering_partitions",
            "Partitions that this node is recovering",
            vitals.recovering_partitions as f64,
        )?;

        let mut nodes = cluster.nodes();
        nodes.retain(|record| layout.node(record.id).is_some());
        let away = nodes.iter().filter(|record| !cluster.is_up(record.id)).count();
        gauges.one("nodes_away", "Nodes of the layout that do not answer", away as f64)?;
        let relayed = nodes.iter().filter(|record| admin.machine.is_relayed_to(record.id)).count();
        gauges.one("nodes_relayed", "Nodes of the layout that are reached only through another", relayed as f64)?;
        let mut links = admin.own_links();
        links.retain(|link| nodes.iter().any(|record| *record.site.0 == link.to));
        gauges.by(
            "to",
            "link_up",
            "Whether another site answers",
            links.iter().map(|link| (&link.to, u8::from(link.round_trip_ms.is_some()).into())),
        )?;
        let trips = links.iter().filter_map(|link| Some((&link.to, link.round_trip_ms? / 1000.0)));
        gauges.by("to", "link_round_trip_seconds", "The round trip to another site", trips)?;
        let sent = links.iter().map(|link| (&link.to, link.bytes_per_second as f64));
        gauges.by("to", "link_sent_bytes_per_second", "What this node has lately sent to another site", sent)?;

        gauges.one("entries", "Entries that this node holds, tombstones included", vitals.entries as f64)?;
        gauges.one(
            "entries_missing",
            "About how many entries this node has yet to pull",
            vitals.entries_missing as f64,
        )?;
        let places = admin.machine.places_in_memory() as f64;
        gauges.one(
            "places_in_memory",
            "Entries in the place table, or 0 while the whole index fits in memory",
            places,
        )?;
        let repair = cluster.entry_backlog();
        gauges.one("entries_pulled", "Entries that repair has fetched since the start", repair.pulled as f64)?;
        gauges.one("tombstones_purged", "Tombstones purged since the start", repair.purged as f64)?;
        gauges.one("entries_scrubbed", "Entries read and checked since the start", repair.scrubbed as f64)?;
        let left = admin.behind().and_then(|behind| behind.seconds_left).unwrap_or(0) as f64;
        gauges.one("catch_up_seconds_left", "How long the missing entries and blocks will take", left)?;
        gauges.one("blocks_missing", "Blocks that this node should hold and does not", vitals.blocks_missing as f64)?;
        gauges.one(
            "blocks_endangered",
            "Missing blocks with at most one copy in reach",
            vitals.blocks_endangered as f64,
        )?;
        let blocks = cluster.block_backlog();
        gauges.one("blocks_scrubbed", "Blocks read and checked since the start", blocks.scrubbed as f64)?;
        gauges.one("blocks_damaged", "Blocks found damaged or unreadable since the start", blocks.damaged as f64)?;
        gauges.one("blocks_freed", "Blocks freed since the start", blocks.freed as f64)?;
        let checked = blocks.references_checked as f64;
        gauges.one("references_checked", "References checked against their objects since the start", checked)?;
        gauges.one("stored_bytes", "What this node's blocks and entries take", vitals.used as f64)?;
        gauges.one(
            "capacity_bytes",
            "What the layout lets this node store",
            layout.node(cluster.id()).map_or(0.0, |node| node.capacity as f64),
        )?;
        let disks = |value: fn(&Disk) -> u64| vitals.disks.iter().map(move |disk| (&disk.path, value(disk) as f64));
        gauges.by("path", "disk_used_bytes", "What this node stores on a disk", disks(|disk| disk.used))?;
        gauges.by("path", "disk_errors", "Errors of the block store since the start", disks(|disk| disk.errors))?;
        gauges.by("path", "disk_free_bytes", "What a disk still has", disks(|disk| disk.free))?;
        gauges.by(
            "path",
            "disk_set_aside",
            "Whether a disk has failed or filled",
            disks(|disk| disk.problem.is_some().into()),
        )?;
        gauges.of_front(&admin.front)?;
        gauges.one("sync_seconds", "How long a synced write of entries has lately taken", vitals.sync_ms / 1000.0)?;
        gauges.one(
            "read_seconds",
            "How long a read from the disk of entries has lately taken",
            vitals.read_ms / 1000.0,
        )?;
        gauges.one(
            "clock_offset_seconds",
            "How far this machine's clock is ahead of the cluster's",
            vitals.clock_offset_ms as f64 / 1000.0,
        )
    }
}

struct Gauges<'a>(DescriptorEncoder<'a>);

impl Gauges<'_> {
    fn of_front(&mut self, front: &Front) -> fmt::Result {
        let (name, summary) = (front.name(), front.certificates.summary());
        let (files, digest) = (front.files(), front.settings_digest());
        self.one("s3_settings_digest", "Equal on nodes that have the same S3 settings", digest.into())?;
        let offered = name.offered();
        let sites: BTreeSet<_> = name.addresses.iter().map(|address| &*address.site).collect();
        let sites = sites.into_iter().map(|site| (site, u8::from(offered.contains(site)).into()));
        self.by("site", "site_offered", "Whether the cluster's name may lead to a site", sites)?;
        let problems = of_delegation(&name).len() as f64;
        self.one("delegation_problems", "Name servers that are missing, wrong or silent in the parent zone", problems)?;
        self.one("dns_queries", "DNS queries answered since the start", front.names.queries() as f64)?;
        self.one("certificates_issued", "Certificates that the cluster has from its authority", summary.issued as f64)?;
        let missing = summary.missing + files.iter().filter(|file| file.seconds_left.is_none()).count();
        self.one("certificates_missing", "Names and files that should have a certificate and do not", missing as f64)?;
        let watched = [files, front.notable()].concat();
        let is_late = u8::from(watched.iter().any(|certificate| certificate.running_out));
        self.one("certificate_running_out", "Whether a certificate should have been renewed by now", is_late.into())?;
        let left = watched.iter().filter_map(|it| Some((&it.name, it.seconds_left? as f64)));
        self.by("name", "certificate_seconds_left", "Of this node's files, and of the first to expire", left)
    }

    fn one(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        ConstGauge::new(value).encode(self.0.encode_descriptor(name, help, None, MetricType::Gauge)?)
    }

    /// One gauge for each value of `label`.
    fn by(
        &mut self,
        label: &str,
        name: &str,
        help: &str,
        values: impl IntoIterator<Item = (impl ToString, f64)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.into_iter().try_for_each(|(which, value)| {
            ConstGauge::new(value).encode(family.encode_family(&[(label, which.to_string())])?)
        })
    }
}
