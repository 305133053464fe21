//! Skipping a run of deleted names without sending them.
//!
//! A replica reads the very pages that it would send, up to the first row that is live or unconfirmed, and answers with
//! digests of their beginnings. Invariant: names are skipped only where every replica of a quorum has the same rows, so
//! their pages would have settled each name as deleted, with no further read and nothing to write back.

use std::sync::Arc;

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::{
    Key, NodeId, Watermark,
    mutation::{Limit, rule},
    versions::is_delete_marker,
};
use cobble_peers::{DiskWork, rpc::Refusal};
use serde::{Deserialize, Serialize};

use super::page;
use crate::{
    Table,
    replica::{
        PartitionState, Replica,
        calls::{At, QuorumRequest, Range, Voted},
    },
};

/// A few megabytes of short names, which a spinning disk reads well within a call's time.
const LONGEST_RUN: Limit = Limit::new(1 << 15, 8);
/// A run has a milestone here, each time that it has doubled since, and at its end. So replicas that differ somewhere
/// still skip half of the way there.
const FIRST_MILESTONE: Limit = Limit::new(64, 1);
/// A replica reads a run in this many pages, and so holds only that part of it in memory.
const PAGES: u32 = 16;
/// A run of long names ends sooner: at this many bytes for each row that was asked for.
const BYTES_PER_ROW: usize = 256;

/// Since `Format::RELEASE_0_4`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct DeadRun {
    pub prefix: Bytes,
    pub from: Bytes,
    pub most: u32,
    /// Whether delete markers count as deleted.
    pub hides_markers: bool,
}

impl DeadRun {
    pub(crate) fn limit(&self) -> u32 {
        self.most.min(LONGEST_RUN.get() as u32)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Run {
    /// In order.
    milestones: Vec<Milestone>,
    pub resolved: Watermark,
    pub seal: u64,
}

/// The first so many rows of a run.
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    pub count: u32,
    pub last: Bytes,
    /// Of their names and stamps.
    digest: [u8; 32],
}

impl QuorumRequest for DeadRun {
    const ID: u8 = 131;
    const DISK: Option<DiskWork> = None;
    type Answer = Run;
}

/// The furthest milestone that all of these have.
pub(crate) fn agreed<'a>(mut runs: impl Iterator<Item = &'a Run>) -> Option<&'a Milestone> {
    let (first, others): (_, Vec<_>) = (runs.next()?, runs.collect());
    let is_shared = |it: &&Milestone| others.iter().all(|run| run.milestones.contains(it));
    first.milestones.iter().rfind(|it| is_shared(it) || !rule("dead_run_is_agreed"))
}

pub(super) async fn answer(
    table: Arc<Table>,
    gateway: NodeId,
    At(partition_epoch, asked): At<DeadRun>,
) -> Result<Voted<Run>, Refusal> {
    let prefix = partition_epoch.key(asked.prefix.clone());
    let look =
        |state: &_| walk(&table.replica, &prefix, &asked, PartitionState::resolved_watermark_for(state, &prefix));
    table.vote_reading(gateway, partition_epoch, look).await
}

async fn walk(replica: &Replica, prefix: &Key, asked: &DeadRun, resolved: Watermark) -> Result<Run, DiskError> {
    let DeadRun { prefix: start, from, hides_markers, .. } = asked.clone();
    let mut range = Range { prefix: start, from, delimiter: None, limit: 0, seal: None };
    let (mut run, mut hasher) = (Run { milestones: Vec::new(), resolved, seal: 0 }, blake3::Hasher::new());
    let (mut count, mut last, mut room) = (0u32, Vec::new(), asked.limit() as usize * BYTES_PER_ROW);
    let milestone = |count, last: &[u8], hasher: &blake3::Hasher| Milestone {
        count,
        last: Bytes::copy_from_slice(last),
        digest: hasher.finalize().into(),
    };
    'walking: while count < asked.limit() {
        range.limit = asked.limit().div_ceil(PAGES).max(PAGES).min(asked.limit() - count);
        let page = page(replica, prefix, &range, resolved).await?;
        run.seal = page.seal;
        for row in &page.rows {
            let name = [&range.prefix[..], &row.suffix].concat();
            let is_dead = row.head.as_ref().is_none_or(|head| hides_markers && is_delete_marker(&name, head));
            if !is_dead || !row.reports_confirmed || room == 0 {
                break 'walking;
            }
            room = room.saturating_sub(name.len());
            hasher.update(&(name.len() as u64).to_be_bytes()).update(&name);
            hasher.update(&row.stamp.time.to_be_bytes()).update(&row.stamp.writer.to_be_bytes());
            (count, last) = (count + 1, name);
            if count.is_power_of_two() && count as usize >= FIRST_MILESTONE.get() {
                run.milestones.push(milestone(count, &last, &hasher));
            }
        }
        // Reading on into a damaged range would cost this replica its vote on the names before it.
        let is_sound = |cut: &Bytes| {
            !replica.state().hides(&Key { name: cut.clone(), ..*prefix }) || !rule("dead_run_ends_at_damage")
        };
        match page.cut.filter(|cut| !page.rows.is_empty() && is_sound(cut)) {
            Some(cut) => range.from = cut,
            None => break,
        }
    }
    if count > run.milestones.last().map_or(0, |last| last.count) {
        run.milestones.push(milestone(count, &last, &hasher));
    }
    Ok(run)
}
