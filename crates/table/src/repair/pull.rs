//! Pulling one partition: walking a source's Merkle tree, and fetching what this replica lacks.
//!
//! Nothing is queued: what a pull has applied simply no longer differs, so the next one resumes where it broke off.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_host::{Class, DiskError};
use cobble_model::{
    Key, NodeId, Stamp, Watermark,
    mutation::{Limit, rule},
    tree::{Fingerprint, Item, Span},
};
use cobble_peers::rpc::{Failure, Refusal};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    calls::{Descend, Outline, ReplicaStatus, ReportBadTree, SnapshotSpan, SourceDamage, SourceView},
    claims::Claim,
    leftovers::{Extras, Leftovers},
    span_queue::{ComparedSpan, SpanQueue},
    stream::{MAX_NAMED, Stream},
};
use crate::{
    Table,
    replica::{State, View, calls::PartitionEpoch},
};

/// If this replica holds at most this many items of a span, it lists them to the source. Descending once more would
/// cost as many bytes.
const FEW_ITEMS: Limit = Limit::new(24, 12);
/// The same in a join. Its partition needs both quorums meanwhile, so trips count for more than bytes.
const FEW_ITEMS_OF_A_JOIN: Limit = Limit::new(128, 12);
/// It lists up to this many if at least twice as many are missing.
const MANY_ITEMS: Limit = Limit::new(512, 32);
/// A span with more entries than this is split even if all are missing, so that several pages can travel at once.
const MAX_STREAM: Limit = Limit::new(4096, 48);
/// A source that lacks this many of the newest entries is behind, and not merely waiting for writes in flight.
const FAR_BEHIND: i128 = 64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum PullError {
    #[error("the source: {0}")]
    Source(#[from] Failure),
    #[error("this replica: {0}")]
    Local(#[from] Refusal),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("the source's reply does not add up")]
    Inconsistent,
    #[error("the placement or an incarnation has changed")]
    Overtaken,
    #[error("a faster source has taken over")]
    Outpaced,
}

/// What a pull does with what it finds.
#[derive(Clone, Copy)]
pub(crate) enum Mode {
    /// Takes the newer version of each key.
    Merge,
    /// Also drops what the source's resolved watermark proves dead, and takes nothing that the resolved watermark of an
    /// earlier source does.
    Join { earlier_resolved_watermark: Watermark },
    /// Takes whatever differs, and drops whatever the source lacks. It is for a node that does not vote.
    Mirror,
    /// Drops whatever the source lacks, and seldom a neighbour. It takes nothing, and is for such a node too.
    Prune,
}

impl Mode {
    /// In which its calls go to `source`.
    pub(super) fn class(self, table: &Table, source: NodeId) -> Class {
        if matches!(self, Self::Merge) { Class::Repair } else { table.peers.lines.class_of_moves(source) }
    }

    fn few_items(self) -> u64 {
        if matches!(self, Self::Join { .. }) { FEW_ITEMS_OF_A_JOIN.count() } else { FEW_ITEMS.count() }
    }

    /// Whether it undoes whatever is newer than the source's snapshot.
    pub(super) fn is_undoing(self) -> bool {
        matches!(self, Self::Mirror | Self::Prune)
    }
}

/// The placement and the source's incarnation, which must still hold whenever a pull changes something.
#[derive(Clone, Copy)]
pub(crate) struct Terms {
    pub partition_epoch: PartitionEpoch,
    pub own_incarnation: u32,
    pub source: NodeId,
    pub source_incarnation: u32,
}

impl Terms {
    /// Checks that the terms still hold. Pulled entries pass the closed watermark, so they may come only from a current
    /// replica in its current incarnation.
    pub(crate) fn check(&self, state: &State) -> Result<(), PullError> {
        let partition = state.partition(self.partition_epoch.partition);
        let hold = state
            .placement(self.partition_epoch.partition)
            .is_some_and(|placement| placement.since == self.partition_epoch.since)
            && partition.incarnation(state.id) == self.own_incarnation
            && (partition.incarnation(self.source) <= self.source_incarnation
                || !rule("pull_from_current_incarnation"));
        if hold { Ok(()) } else { Err(PullError::Overtaken) }
    }

    /// The same for a pull in this mode. One that undoes must change nothing once the node may have voted.
    pub(super) fn check_for(&self, mode: Mode, state: &State) -> Result<(), PullError> {
        let is_late = mode.is_undoing() && !state.may_mirror(self.partition_epoch);
        if is_late && rule("mirror_ends_when_the_node_votes") { Err(PullError::Overtaken) } else { self.check(state) }
    }
}

pub(crate) struct Pull {
    pub(super) table: Arc<Table>,
    pub terms: Terms,
    pub status: ReplicaStatus,
    pub damage: SourceDamage,
    pub surplus: Mutex<Surplus>,
    /// Whether an entry was left out for lack of room. The pull then goes on, and fails at its end.
    pub(super) is_incomplete: AtomicBool,
    pub(super) leftovers: Mutex<Leftovers>,
    pub(super) mode: Mode,
    snapshot: u64,
    pub(super) cleared: u64,
    /// The source's weight, and the first level of its tree. Empty if nothing differs.
    weight: u128,
    pub(super) outline: Vec<(Span, Fingerprint)>,
    /// How many more entries the source had when the pull began.
    pub(super) lacking: u64,
    pub(super) began: Instant,
}

/// What a joiner turned out to have beyond its source.
#[derive(Default)]
pub(crate) struct Surplus {
    /// What it held, and the source did not.
    pub extras: BTreeSet<Item>,
    /// The source's versions that it did not take, since it held a later one, or another edit under the same stamp.
    pub outranked: Vec<(Key, Stamp)>,
}

/// What the first level of the source's tree shows.
pub(super) struct FirstLevel {
    /// At least this many entries are missing here.
    pub missing: u64,
    /// None of them has an older stamp.
    pub age: Duration,
    /// The source has far more to pull from this replica. Until it has, most of what it could send is out of date.
    pub source_is_behind: bool,
}

impl Pull {
    pub(super) fn new(
        table: Arc<Table>,
        terms: Terms,
        mode: Mode,
        snapshot: u64,
        SourceView { status, damage, outline }: SourceView,
    ) -> Option<Self> {
        let (surplus, is_incomplete, leftovers) = Default::default();
        let mut pull = Self {
            table,
            terms,
            status,
            damage,
            surplus,
            is_incomplete,
            leftovers,
            mode,
            snapshot,
            cleared: 0,
            weight: 0,
            outline: Vec::new(),
            lacking: 0,
            began: Instant::now(),
        };
        if let Some(Outline { cleared, weight, parts }) = outline {
            (pull.cleared, pull.weight, pull.outline) = (cleared, weight, parts.within(Span::ALL)?);
            let own = pull.table.replica.tree(terms.partition_epoch.partition).map_or(0, |tree| tree.root().count);
            pull.lacking = pull.outline.iter().map(|(_, it)| it.count).fold(0, u64::saturating_add).saturating_sub(own);
        }
        Some(pull)
    }

    pub(super) fn differs(&self) -> bool {
        !self.outline.is_empty()
    }

    pub(super) fn view(&self) -> Result<View, PullError> {
        self.table.replica.live_view(self.terms.partition_epoch.partition).ok_or(PullError::Overtaken)
    }

    pub(super) fn place(&self, span: Span) -> SnapshotSpan {
        SnapshotSpan { snapshot: self.snapshot, partition: self.terms.partition_epoch.partition, span }
    }

    pub(super) async fn compare(&self, parts: &[(Span, Fingerprint)]) -> Result<Vec<ComparedSpan>, PullError> {
        self.compare_with(&self.view()?, parts).await
    }

    pub(super) async fn compare_with(
        &self,
        own: &View,
        parts: &[(Span, Fingerprint)],
    ) -> Result<Vec<ComparedSpan>, PullError> {
        let mut differing: Vec<ComparedSpan> = Vec::new();
        let spans: Vec<Span> = parts.iter().map(|&(span, _)| span).collect();
        for (&(span, theirs), mine) in parts.iter().zip(own.fingerprints(&spans, self.cleared).await?) {
            let part = ComparedSpan { span, theirs, mine };
            let is_one_fetch = |both: &ComparedSpan| {
                !matches!(self.mode, Mode::Prune)
                    && both.mine.count <= self.mode.few_items()
                    && both.theirs.count <= MAX_STREAM.count()
            };
            match differing.last_mut().and_then(|older| Some((older.joined_to(part).filter(is_one_fetch)?, older))) {
                Some((both, older)) => *older = both,
                None => differing.extend((mine != theirs).then_some(part)),
            }
        }
        Ok(differing)
    }

    /// `earlier` is this replica before the source took its snapshot. With the writes that have come since, every
    /// source of a busy partition would seem behind, and each overwrite would send the walk down to an old leaf. So a repair
    /// leaves out the spans that matched then: their entries are here, or newer ones.
    pub(super) async fn survey(&mut self, earlier: Option<View>) -> Result<FirstLevel, PullError> {
        let own = earlier.filter(|_| rule("later_writes_are_no_lead")).map_or_else(|| self.view(), Ok)?;
        let differing = self.compare_with(&own, &self.outline).await?;
        if matches!(self.mode, Mode::Merge) {
            self.outline.retain(|(span, _)| differing.iter().any(|part| part.span.contains(span.first)));
        }
        let missing = differing.iter().map(ComparedSpan::missing);
        let mut surpluses = differing.iter().rev().scan(0, |surplus, part| {
            *surplus += i128::from(part.mine.count) - i128::from(part.theirs.count);
            Some(*surplus)
        });
        let lacks_the_newest = surpluses.find(|surplus| surplus.abs() > FAR_BEHIND).is_some_and(i128::is_positive);
        // Of two replicas only one is the heavier, so they never wait for each other.
        let source_is_behind = lacks_the_newest && own.tree.weight() > self.weight && rule("behind_pulls_first");
        let oldest = differing.iter().find(|part| part.missing() > 0);
        let age = oldest.map_or(Duration::ZERO, |part| self.table.age_of_time(part.span.first));
        Ok(FirstLevel { missing: missing.fold(0, u64::saturating_add), age, source_is_behind })
    }

    /// Once this succeeds, the replica has every entry of the source's snapshot, or something newer.
    pub(super) async fn run(&self, claim: Option<&Claim>) -> Result<(), PullError> {
        if self.mode.is_undoing() && !self.damage.names.is_empty() {
            return Err(PullError::Overtaken);
        }
        self.walk(claim).await?;
        self.drop_leftovers().await?;
        if self.is_incomplete.load(Relaxed) {
            return Err(Refusal::DiskFull.into());
        }
        self.terms.check_for(self.mode, &self.table.replica.state())
    }

    async fn walk(&self, claim: Option<&Claim>) -> Result<(), PullError> {
        let (mut span_queue, mut steps) = (SpanQueue::new(self.mode), FuturesUnordered::new());
        let mut found = self.compare(&self.outline).await?;
        loop {
            found.retain(|part| part.mine.count > 0 || !matches!(self.mode, Mode::Prune));
            found.into_iter().for_each(|part| span_queue.add(part));
            self.table.repair.backlog.lacks(self.terms.partition_epoch.partition, span_queue.missing);
            while let Some(part) = span_queue.begin_next() {
                steps.push(async move { (part, self.step(part.span, part.theirs, claim).await) });
            }
            let Some((part, outcome)) = steps.next().await else { return Ok(()) };
            span_queue.end(part);
            found = outcome?;
        }
    }

    /// Settles a span, or returns those of its parts that differ.
    async fn step(
        &self,
        span: Span,
        theirs: Fingerprint,
        claim: Option<&Claim>,
    ) -> Result<Vec<ComparedSpan>, PullError> {
        let Some(ComparedSpan { mine, .. }) = self.compare(&[(span, theirs)]).await?.pop() else {
            return Ok(Vec::new());
        };
        if theirs.count == 0 {
            if matches!(self.mode, Mode::Join { .. }) {
                self.view()?.visit(span, self.cleared, |item| _ = self.surplus.lock().extras.insert(item)).await?;
            }
            self.drop_extras(Extras { span, items: None }).await?;
            return Ok(Vec::new());
        }
        if matches!(self.mode, Mode::Prune) {
            return self.prune(ComparedSpan { span, theirs, mine }).await;
        }
        let worth_naming =
            (theirs.count.saturating_sub(mine.count) / 2).clamp(self.mode.few_items(), MANY_ITEMS.count());
        if mine.count > worth_naming || theirs.count > MAX_STREAM.count() {
            let parts = self.descend(span).await?;
            if parts.len() > 1 {
                let differing = self.compare(&parts).await?;
                if !(are_gaps_everywhere(&differing, theirs, mine) && rule("scattered_gaps_are_one_fetch")) {
                    return Ok(differing);
                }
            }
        }
        self.fetch(ComparedSpan { span, theirs, mine }, claim).await?;
        Ok(Vec::new())
    }

    pub(super) async fn descend(&self, span: Span) -> Result<Vec<(Span, Fingerprint)>, PullError> {
        let (table, source) = (&self.table, self.terms.source);
        let parts = table.peers.call_as(self.mode.class(table, source), source, &Descend(self.place(span))).await?;
        parts.within(span).ok_or(PullError::Inconsistent)
    }

    async fn fetch(&self, part: ComparedSpan, claim: Option<&Claim>) -> Result<(), PullError> {
        let (table, Terms { source, partition_epoch, .. }) = (&self.table, self.terms);
        let (ComparedSpan { span, theirs, .. }, need) = (part, self.need(part.span));
        let mut stream = Stream::new(part);
        stream.name_own_items(self).await?;
        while !stream.has_ended() {
            let turn = self.admit_page(&stream, need).await;
            if claim.is_some_and(Claim::is_lost) {
                return Err(PullError::Outpaced);
            }
            let page = self.ask_for_page(&stream, turn).await?;
            self.take_page(&mut stream, page).await?;
        }
        let Stream { seen, mut unmatched, .. } = stream;
        if seen != theirs && rule("pull_reads_one_snapshot") {
            // The source has lost a row. Whether or not it hears of it, this pull must not count.
            let _ = table.peers.call(source, &ReportBadTree(partition_epoch.partition)).await;
            return Err(PullError::Inconsistent);
        }
        if !rule("unnamed_extras_count") {
            unmatched.truncate(MAX_NAMED.get());
        }
        let extras = BTreeSet::from_iter(unmatched);
        if matches!(self.mode, Mode::Join { .. }) {
            self.surplus.lock().extras.extend(&extras);
        }
        if extras.is_empty() { Ok(()) } else { self.drop_extras(Extras { span, items: Some(extras) }).await }
    }
}

/// Dropped third copies leave such gaps. Descending would end in naming nearly every item anyway, with dozens of trips.
fn are_gaps_everywhere(differing: &[ComparedSpan], theirs: Fingerprint, mine: Fingerprint) -> bool {
    let lacking = || differing.iter().filter(|part| part.missing() > 0);
    lacking().map(|part| part.theirs.count).sum::<u64>() == theirs.count
        && lacking().map(ComparedSpan::missing).sum::<u64>() * FEW_ITEMS.count() >= mine.count
        && mine.count <= MANY_ITEMS.count()
        && theirs.count <= MAX_STREAM.count()
}
