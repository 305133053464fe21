//! What a node says about itself when it is surveyed.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use cobble_cluster::{Depth, Survey};
use cobble_host::DiskError;
use cobble_model::{Date, record, safety::Problems};
use serde::{Deserialize, Serialize};

use super::{AilingDisk, RELEASE, Reports};
use crate::{
    Admin,
    api::{Behind, Disk, LateCopies, Link, Vitals},
};

const DAMAGE_SHOWN_FOR: Duration = Duration::from_secs(24 * 3600);
/// With keys of 1 KiB, the answers of a site's ten nodes fit in a message.
const UNPROVEN_SHOWN: usize = 100;
/// Over twenty seeks of a spinning disk. At its share of the peak a read takes a quarter of this.
const QUEUED_READ: Duration = Duration::from_millis(150);

record!(const REPORT: Report = "survey report");
record!(const TAIL: Tail = "tail of a survey report");

/// The API types in it are part of the format too.
#[derive(Serialize, Deserialize)]
pub(super) struct Report {
    pub problems: Problems,
    pub behind: Option<Behind>,
    /// At [`Depth::Full`]. Otherwise they hold only the disks, and come only if one has failed.
    pub details: Option<Details>,
    /// It follows as a record of its own.
    #[serde(skip)]
    pub tail: Tail,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Tail {
    pub late_copies: Option<LateCopies>,
    pub ailing_disks: Vec<AilingDisk>,
    pub uncollected_bytes: u64,
}

/// A disk that is only full has not.
fn has_failed(disk: &Disk) -> bool {
    disk.problem.as_ref().is_some_and(|problem| *problem != DiskError::Full.to_string())
}

impl Report {
    /// Those that are dead, hung, read-only, not mounted or not the node's, the disk of `meta/` included.
    pub fn failed_disks(&self) -> Vec<Disk> {
        self.details.iter().flat_map(|details| &details.vitals.disks).filter(|disk| has_failed(disk)).cloned().collect()
    }

    fn encode(&self) -> Bytes {
        REPORT
            .encode_with_tail(self, &if self.tail == Tail::default() { Bytes::new() } else { TAIL.encode(&self.tail) })
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (report, tail) = REPORT.decode_with_tail(bytes).ok()?;
        let tail = if tail.is_empty() { Tail::default() } else { TAIL.decode(tail).ok()? };
        Some(Self { tail, ..report })
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct Details {
    pub vitals: Vitals,
    /// From this node alone.
    pub links: Vec<Link>,
}

impl Admin {
    pub(crate) fn report(&self, depth: Depth) -> Option<Bytes> {
        let report = self.own_report(depth);
        let has_news = report.problems != Problems::default() || report.behind.is_some() || report.details.is_some();
        (has_news || report.tail != Tail::default()).then(|| report.encode())
    }

    /// A report that this release cannot read counts as no answer.
    pub(super) async fn survey(&self, depth: Depth) -> Reports {
        let Survey { reports, silent } = self.cluster.survey(depth).await;
        let read = reports.into_iter().map(|(node, report)| (node, Report::decode(&report)));
        read.chain(silent.into_iter().map(|node| (node, None))).collect()
    }

    pub(super) fn own_report(&self, depth: Depth) -> Report {
        Report {
            problems: self.cluster.problems(),
            behind: self.behind(),
            tail: Tail {
                late_copies: self.late_copies(),
                ailing_disks: self.machine.ailing_disks(),
                uncollected_bytes: self.cluster.uncollected_bytes(),
            },
            details: self.details(depth),
        }
    }

    fn details(&self, depth: Depth) -> Option<Details> {
        if depth == Depth::Full {
            return Some(Details { vitals: self.vitals(), links: self.own_links() });
        }
        let vitals = Vitals { disks: self.machine.disks(), ..Vitals::default() };
        vitals.disks.iter().any(has_failed).then_some(Details { vitals, links: Vec::new() })
    }

    fn late_copies(&self) -> Option<LateCopies> {
        let (entries, blocks, age) = self.cluster.late_copies();
        (entries > 0 || blocks > 0).then_some(LateCopies { entries, blocks, seconds: age.as_secs() })
    }

    pub(crate) fn behind(&self) -> Option<Behind> {
        let (entries, blocks) = (self.cluster.entry_backlog(), self.cluster.block_backlog());
        // A node that is still joining does not know yet how many blocks its entries will call for.
        let time_left = entries.time_left.max(blocks.time_left).filter(|_| self.cluster.not_counting().is_empty());
        let seconds_left = time_left.map(|left| left.as_secs());
        let behind = Behind { entries: entries.missing, blocks: blocks.overdue(), seconds_left };
        (behind.entries > 0 || behind.blocks > 0).then_some(behind)
    }

    pub(crate) fn vitals(&self) -> Vitals {
        let wall_clock = Date::UNIX_EPOCH + SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let other_clocks = self.cluster.times().of_other_clocks(wall_clock);
        let (entries, blocks) = (self.cluster.entry_backlog(), self.cluster.block_backlog());
        let damaged = self.cluster.damaged_partitions().len();
        let has_met_damage = self.cluster.since_damaged_rows().is_some_and(|since| since < DAMAGE_SHOWN_FOR);
        let (blocks_missing, read_time) = (blocks.overdue(), self.machine.read_time());
        Vitals {
            partitions_damaged: (damaged > 0 || has_met_damage).then_some(damaged),
            unproven: self.objects.unproven(UNPROVEN_SHOWN),
            lost_objects: self.objects.lost(UNPROVEN_SHOWN),
            release: RELEASE.into(),
            clock_offset_ms: (wall_clock.micros() / 1000) as i64 - (other_clocks.micros() / 1000) as i64,
            sync_ms: self.machine.sync_time().as_secs_f64() * 1000.0,
            gossip_stuck_seconds: self.cluster.gossip_stuck_for().as_secs(),
            awaits_trust_list: self.cluster.awaited_generation().is_some(),
            gossip_bytes: self.cluster.gossip().size(),
            read_ms: read_time.as_secs_f64() * 1000.0,
            disk_is_the_limit: read_time >= QUEUED_READ,
            recovering_partitions: self.cluster.recovering_partitions(),
            entries: entries.held,
            entries_missing: entries.missing,
            blocks_missing,
            bytes_missing: if blocks_missing > 0 { blocks.missing_bytes } else { 0 },
            blocks_endangered: blocks.endangered,
            blocks_damaged: if blocks.is_damage_recent { blocks.damaged } else { 0 },
            used: self.cluster.room().used(),
            disks: self.machine.disks(),
            s3_settings: self.front.settings_digest(),
            certificate_files: self.front.files(),
        }
    }

    pub(crate) fn own_links(&self) -> Vec<Link> {
        let nodes = self.cluster.nodes();
        let on_link = self.machine.on_link(nodes.iter().map(|node| node.id).collect());
        let (here, sampled) = (self.cluster.site(), self.sampled.lock());
        let link = |link: cobble_cluster::Link| Link {
            from: here.to_string(),
            to: link.site.to_string(),
            round_trip_ms: round_trip_ms(&link),
            bytes_per_second: sampled.sending_to(&link.site),
            is_on_link: nodes.iter().any(|node| node.site == link.site && on_link.contains(&node.id)),
        };
        self.cluster.links().into_iter().filter(|link| link.site != *here).map(link).collect()
    }
}

pub(super) fn round_trip_ms(link: &cobble_cluster::Link) -> Option<f64> {
    link.round_trip.filter(|_| link.up).map(|trip| trip.as_micros() as f64 / 1000.0)
}

#[test]
fn late_copies_travel_behind_the_report_and_are_summed_into_a_sentence() {
    let sent = |late_copies| {
        let report = Report {
            problems: Problems::default(),
            behind: None,
            details: None,
            tail: Tail { late_copies, ..Tail::default() },
        };
        Report::decode(&report.encode()).unwrap().tail.late_copies
    };
    let late = [(700, 0, 30), (50, 1, 250)].map(|(entries, blocks, seconds)| LateCopies { entries, blocks, seconds });
    assert_eq!(
        late.map(Some).into_iter().chain([None]).filter_map(sent).reduce(LateCopies::and).unwrap().sentence(),
        "There are at most two copies of 750 changes and 1 block. The oldest has waited about 4 minutes for its third."
    );
}
