//! A shortcut after an outage: asking a peer for whatever it holds in the **gaps**, the spans of time in which this
//! replica has no stamp.
//!
//! Walking a partition's tree costs hundreds of bytes, however few entries it lacks. But an outage leaves the same gap
//! in every partition, and the replica can find that by itself. So one call names the gaps, and one page brings the
//! entries of many partitions.
//!
//! Invariant: this only merges entries. It proves nothing about what is left, so it counts toward no resolved watermark
//! and no join. The comparison that follows finds the rest, and usually nothing.

use std::{sync::Arc, time::Duration};

use cobble_host::DiskError;
use cobble_model::{
    NodeId, PartitionId,
    id::short_hash,
    mutation::{Limit, reached, rule},
    tree::{Span, likeliest_gaps},
};
use cobble_peers::rpc::{Refusal, Router};
use futures::{
    StreamExt, TryFutureExt, TryStreamExt,
    future::try_join_all,
    stream::{self, FuturesUnordered},
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    PAGE_BYTES,
    calls::{Compressed, Digest, EntryPage, Fill, PartitionList},
    claims::Claim,
    pull::{Mode, PullError, Terms},
    source::status,
};
use crate::{
    Table,
    replica::{
        View,
        calls::PartitionEpoch,
        index::{self, Entries},
    },
};

/// Partitions whose gaps are found and named together, and how many such bundles are filled at once.
const BUNDLE: Limit = Limit::new(256, 3);
const MAX_BUNDLES: Limit = Limit::new(4, 2);
const MAX_GAPS: Limit = Limit::new(4, 2);
/// Gaps are looked for in this many of each partition's newest leaves. A partition in which the source has more leaves
/// than this to send is left to a pull, which is faster, and at that size as cheap.
const FEW_LEAVES: usize = 2;
/// The most that one partition adds to a page.
const PARTITION_BYTES: Limit = Limit::new(64 << 10, 500);
/// Partitions that a source reads at once.
const READ_AHEAD: usize = 6;
/// How long a comparison waits for the fills from other peers, which would make most of it needless.
const OTHERS_LIMIT: Duration = Duration::from_secs(5);

/// Each fill under way holds a receiver.
#[derive(Default)]
pub(super) struct Fills(watch::Sender<()>);

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(serve);
}

/// Fills the gaps of those partitions that no other peer is repairing, and gives the others a moment to finish.
pub(super) async fn fill(table: &Arc<Table>, source: NodeId, partitions: &[PartitionId]) -> Result<(), PullError> {
    let state = table.replica.state();
    let claim = |&partition: &PartitionId| {
        let (partition_epoch, own) = (state.whole_partition_epoch(partition)?, state.partition(partition));
        let (own_incarnation, source_incarnation) = (own.incarnation(state.id), own.incarnation(source));
        let claim = table.repair.try_claim(partition, source)?;
        Some((Terms { partition_epoch, own_incarnation, source, source_incarnation }, claim))
    };
    let (terms, claims): (Vec<Terms>, Vec<_>) = partitions.iter().filter_map(claim).unzip();
    let under_way = table.repair.fills.0.subscribe();
    let bundles: Vec<_> =
        terms.chunks(BUNDLE.get()).map(|bundle| fill_bundle(table, source, bundle, &claims)).collect();
    stream::iter(bundles).buffer_unordered(MAX_BUNDLES.get()).try_collect::<()>().await?;
    drop((claims, under_way));
    let _ = timeout(OTHERS_LIMIT, table.repair.fills.0.closed()).await;
    Ok(())
}

async fn fill_bundle(table: &Arc<Table>, source: NodeId, bundle: &[Terms], claims: &[Claim]) -> Result<(), PullError> {
    let gaps = &find_gaps(table, bundle).await?;
    let fetch = |some| fetch_page(table, source, some, gaps, claims).map_ok(move |covered| some.split_at(covered));
    let mut pages = FuturesUnordered::from_iter([fetch(bundle)]);
    while let Some((covered, rest)) = pages.try_next().await? {
        // What will take several more pages is halved, so that they travel side by side.
        pages.extend(rest.chunks(rest.len().div_ceil(2).max(covered.len())).map(fetch));
    }
    Ok(())
}

async fn find_gaps(table: &Table, bundle: &[Terms]) -> Result<Vec<Span>, PullError> {
    let view = |terms: &Terms| table.replica.live_view(terms.partition_epoch.partition).ok_or(PullError::Overtaken);
    let views = bundle.iter().map(view).collect::<Result<Vec<View>, _>>()?;
    let first = views.iter().map(|view| view.tree.start_of_newest(FEW_LEAVES)).max().unwrap_or(0);
    let recent_times = async |view: &View| {
        let (recent, mut times) = (Span { first, ..Span::ALL }, Vec::new());
        if view.tree.stretches(recent, 0).next().is_some() {
            view.visit(recent, 0, |item| times.push(item.time)).await?;
        }
        Ok::<_, DiskError>(times)
    };
    let times = try_join_all(views.iter().map(recent_times)).await?.concat();
    Ok(likeliest_gaps(Span { first, last: table.peers.now().micros() }, times, MAX_GAPS.get()))
}

/// Returns how many of the partitions the page covered: at least one.
async fn fetch_page(
    table: &Arc<Table>,
    source: NodeId,
    bundle: &[Terms],
    gaps: &[Span],
    claims: &[Claim],
) -> Result<usize, PullError> {
    let since =
        bundle.iter().map(|terms| table.repair.late.since(terms.partition_epoch.partition, Duration::MAX)).min();
    let need = since.unwrap_or_else(Instant::now).into();
    let mut turn = table.peers.lines.admit_page(source, PAGE_BYTES.get(), PAGE_BYTES.get(), need).await;
    if claims.iter().any(Claim::is_lost) {
        return Err(PullError::Outpaced);
    }
    let call = Fill {
        partitions: PartitionList::new(bundle.iter().map(|terms| terms.partition_epoch.partition)),
        terms: digest(bundle.iter().map(|terms| (terms.partition_epoch, terms.source_incarnation))),
        gaps: gaps.to_vec(),
        max_bytes: turn.bytes as u32,
    };
    let packed = table.peers.call(source, &call).await?;
    turn.arrived(packed.len());
    table.repair.paces.arrived(source, packed.len());

    let _unpacked = table.repair.unpacked_bytes.acquire_many(table.permits_for(turn.bytes)).await;
    let pages = table.work_on_page(move || packed.unpack()).await.flatten();
    let pages = pages.filter(|pages| (1..=bundle.len()).contains(&pages.len())).ok_or(PullError::Inconsistent)?;
    let take = |(&terms, page): (&Terms, EntryPage)| {
        let entries = page.into_iter().map(|(name, entry)| (terms.partition_epoch.key(name), entry));
        let taken = table.take_pulled(terms, Mode::Merge, entries.collect());
        taken.and_then(|taken| std::future::ready(taken.unless_full()))
    };
    Ok(try_join_all(bundle.iter().zip(pages).map(take)).await?.len())
}

/// A hash of the placements, and the source's incarnations, under which the puller will take the entries.
fn digest(terms: impl Iterator<Item = (PartitionEpoch, u32)>) -> Digest {
    let words = terms.flat_map(|(partition_epoch, incarnation)| {
        [partition_epoch.partition.0.into(), partition_epoch.since.0, incarnation]
    });
    Digest(short_hash(&[&words.flat_map(u32::to_le_bytes).collect::<Vec<u8>>()]))
}

async fn serve(table: Arc<Table>, puller: NodeId, call: Fill) -> Result<Compressed<Vec<EntryPage>>, Refusal> {
    let partitions: Vec<PartitionId> = call.partitions.iter().take(BUNDLE.get()).collect();
    let (state, views) = table.replica.freeze(&partitions).await;
    let own_terms = |&partition: &PartitionId| {
        let partition_epoch = state
            .whole_partition_epoch(partition)
            .filter(|&partition_epoch| status(&state, partition_epoch, puller).is_some())?;
        Some((partition_epoch, state.partition(partition).incarnation(state.id)))
    };
    let terms: Option<Vec<_>> = partitions.iter().map(own_terms).collect();
    if terms.is_none_or(|terms| digest(terms.into_iter()) != call.terms) {
        reached("fill_under_other_terms");
        return Err(Refusal::NotCounting);
    }
    let gaps = call.gaps.into_iter().filter(|gap| gap.first <= gap.last).take(MAX_GAPS.get()).collect::<Vec<_>>();
    let read = async |view: Option<View>| {
        let view = view.ok_or(Refusal::NotCounting)?;
        if !state.partition(view.partition).damage.damaged_ranges.is_empty() && rule("untrusted_entries_are_not_pulled")
        {
            return Ok(Default::default());
        }
        let cleared = state.partition(view.partition).watermarks.cleared.time;
        Ok::<_, Refusal>(table.doubt_if_damaged(view.partition, read_gaps(&view, &gaps, cleared).await)?)
    };
    let mut reads = stream::iter(views.into_iter().map(read).collect::<Vec<_>>()).buffered(READ_AHEAD);
    let (mut pages, mut room) = (Vec::new(), (call.max_bytes as usize).clamp(1, PAGE_BYTES.get()));
    while room > 0
        && let Some((page, bytes)) = reads.try_next().await?
    {
        pages.push(page);
        room = room.saturating_sub(bytes);
    }
    drop(reads);
    table.work_on_page(move || Compressed::new(&pages)).await.ok_or(Refusal::Busy)?
}

/// The entries, and about how many bytes they take.
async fn read_gaps(view: &View, gaps: &[Span], cleared: u64) -> Result<(EntryPage, usize), DiskError> {
    let (mut page, mut bytes) = (EntryPage::new(), 0);
    let leaves = |gap: Span| view.tree.stretches(gap, cleared).take(FEW_LEAVES + 1).count();
    for &gap in gaps.iter().filter(|&&gap| (1..=FEW_LEAVES).contains(&leaves(gap))) {
        let Some(room) = PARTITION_BYTES.get().checked_sub(bytes).filter(|&room| room > 0) else { break };
        for (key, entry) in Entries::new(view.partition, gap).page(&*view.rows, room).await? {
            if index::item(&key, entry.stamp, entry.head()).is_compared(cleared) {
                bytes += key.name.len() + entry.content.as_ref().map_or(0, |it| it.head.len() + it.body.len());
                page.push((key.name, entry));
            }
        }
    }
    Ok((page, bytes))
}
