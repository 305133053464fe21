//! The serving side of a pull.
//!
//! Invariant: all that a puller learns of a partition comes from one snapshot, taken after the watermarks that go with
//! it were synced. Otherwise an overwrite could move a key from a span not yet read into one already read.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use cobble_host::DiskError;
use cobble_model::{
    NodeId, PartitionId,
    mutation::{Limit, reached, rule},
    tree::{self, Fingerprint, Item, ItemId, Span, Split, Stretch},
};
use cobble_peers::rpc::{Refusal, Router};
use futures::{StreamExt, future::join, stream};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    PAGE_BYTES,
    calls::{
        AskStatus, Compressed, Descend, EntryPage, Fetch, FetchedPage, Open, Opened, Outline, Parts, ReplicaStatus,
        SnapshotRequest, SnapshotSpan, SourceDamage, SourceView,
    },
    round::MAX_PARTITIONS,
};
use crate::{
    Table,
    replica::{
        State, Txn, View,
        calls::PartitionEpoch,
        index::{self, Entries},
    },
};

const SCANS_AT_ONCE: Limit = Limit::new(16, 2);
/// A snapshot that nobody has used for this long is let go. It outlasts the time limit of a call.
const SNAPSHOT_IDLE: Duration = Duration::from_secs(120);
/// Snapshots kept for one puller: one for its repair, and the rest for its joins.
const SNAPSHOTS_PER_PULLER: Limit = Limit::new(64, 4);
/// A span of at most this many leaves is split between items, and a longer one between leaves.
const FEW_LEAVES: usize = 2;

/// What one reply spends on naming damage. Further damaged partitions are left for the next time.
const MAX_DAMAGE_BYTES: Limit = Limit::new(1 << 20, 200);

/// Bounds the time that one page takes a slow disk.
const MAX_READS_PER_PAGE: Limit = Limit::new(8, 3);

struct Snapshot {
    used: Instant,
    is_for_join: bool,
    /// With the time up to which tombstones are left out.
    views: BTreeMap<PartitionId, (View, u64)>,
}

/// The open snapshots, by puller and number.
#[derive(Default)]
pub(crate) struct Snapshots(Mutex<BTreeMap<(NodeId, u64), Snapshot>>);

impl Snapshots {
    fn keep(&self, puller: NodeId, number: u64, snapshot: Snapshot) {
        let mut open = self.0.lock();
        let theirs = open.range((puller, 0)..=(puller, u64::MAX));
        let mut theirs: Vec<_> = theirs.map(|(&id, kept)| (kept.used, kept.is_for_join, id)).collect();
        theirs.sort_unstable_by(|a, b| b.cmp(a));
        for (rank, (_, is_for_join, id)) in theirs.into_iter().enumerate() {
            if rank + 1 >= SNAPSHOTS_PER_PULLER.get() || !(is_for_join || snapshot.is_for_join) {
                open.remove(&id);
            }
        }
        if !snapshot.views.is_empty() {
            open.insert((puller, number), snapshot);
        }
    }

    fn is_for_join(&self, puller: NodeId, place: SnapshotSpan) -> bool {
        self.0.lock().get(&(puller, place.snapshot)).is_some_and(|it| it.is_for_join)
    }

    pub(crate) fn expire(&self) {
        self.0.lock().retain(|_, snapshot| snapshot.used.elapsed() < SNAPSHOT_IDLE);
    }
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(enquire);
    router.on(open);
    router.on(descend);
    router.on(fetch);
}

/// This replica's status, if it may serve that puller: it votes, and has all that it should have.
pub(crate) fn status(state: &State, partition_epoch: PartitionEpoch, puller: NodeId) -> Option<ReplicaStatus> {
    let incarnations = state.admit(partition_epoch).ok()?;
    let placement = state.placement(partition_epoch.partition)?;
    let may_pull =
        placement.voters().chain(placement.newcomers()).any(|node| node == puller) || placement.is_absent(puller);
    let watermarks = state.partition(partition_epoch.partition).watermarks;
    let is_damaged = !state.partition(partition_epoch.partition).damage.names().is_empty();
    (may_pull && state.has_joined(partition_epoch.partition)).then_some(ReplicaStatus {
        watermarks,
        incarnations,
        is_damaged,
        is_held: false,
        has_left_shards: false,
    })
}

async fn reach_partition_epochs(
    table: &Arc<Table>,
    puller: NodeId,
    partition_epochs: impl Iterator<Item = PartitionEpoch>,
) {
    if let Some(since) = partition_epochs.map(|partition_epoch| partition_epoch.since).max() {
        table.reach_epoch(puller, since).await;
    }
}

async fn enquire(table: Arc<Table>, puller: NodeId, call: AskStatus) -> Result<Vec<Option<ReplicaStatus>>, Refusal> {
    reach_partition_epochs(&table, puller, call.0.iter().copied()).await;
    let (replica, state) = (&table.replica, &table.replica.state());
    let describe = |partition_epoch: PartitionEpoch| async move {
        let status = status(state, partition_epoch, puller)?;
        let (is_held, has_left_shards) =
            join(replica.is_held(partition_epoch.partition), replica.has_left_shards(partition_epoch.partition)).await;
        Some(ReplicaStatus { is_held, has_left_shards, ..status })
    };
    Ok(stream::iter(call.0).map(describe).buffered(SCANS_AT_ONCE.get()).collect().await)
}

async fn open(table: Arc<Table>, puller: NodeId, Open { mut requests, is_for_join }: Open) -> Result<Opened, Refusal> {
    requests.truncate(MAX_PARTITIONS.get());
    reach_partition_epochs(&table, puller, requests.iter().map(|wanted| wanted.partition_epoch)).await;
    let joins: Vec<(PartitionEpoch, u32)> =
        requests.iter().filter_map(|wanted| Some((wanted.partition_epoch, wanted.incarnation?))).collect();
    let listens = rule("source_notes_incarnation");
    if !joins.is_empty() && listens {
        note_incarnations(&table, puller, joins).await?;
    }
    let partitions: Vec<PartitionId> = requests.iter().map(|wanted| wanted.partition_epoch.partition).collect();
    let (state, views) = table.replica.freeze(&partitions).await;

    let mut snapshot = Snapshot { used: Instant::now(), is_for_join, views: BTreeMap::new() };
    let (mut source_views, mut damage_bytes) = (Vec::with_capacity(requests.len()), 0);
    for (wanted, view) in requests.iter().zip(views) {
        let knows_incarnation =
            wanted.incarnation <= Some(state.partition(wanted.partition_epoch.partition).incarnation(puller));
        let served = status(&state, wanted.partition_epoch, puller).filter(|_| knows_incarnation || !listens).zip(view);
        source_views.push(match served {
            Some((status, view)) => {
                let partition = view.partition;
                let damage = SourceDamage::new(&state.partition(partition).damage, is_for_join);
                damage_bytes += damage.damaged_ranges.bytes() + damage.names.bytes();
                let outline = table.doubt_if_damaged(partition, outline(wanted, &status, view, &mut snapshot).await);
                let fits = damage.names.is_empty() || damage_bytes <= MAX_DAMAGE_BYTES.get();
                outline.ok().filter(|_| fits).map(|outline| SourceView { status, damage, outline })
            }
            None => None,
        });
    }
    let number = table.peers.random();
    table.repair.snapshots.keep(puller, number, snapshot);
    Ok(Opened { snapshot: number, source_views: Compressed::new(&source_views)? })
}

/// Records the puller's new incarnations. From here on, this replica's votes void those that the puller cast before it
/// forgot.
pub(crate) async fn note_incarnations(
    table: &Table,
    puller: NodeId,
    joins: Vec<(PartitionEpoch, u32)>,
) -> Result<(), Refusal> {
    let note = move |txn: &mut Txn| {
        for (partition_epoch, incarnation) in joins {
            if status(txn.state(), partition_epoch, puller).is_some() {
                txn.change_partition(partition_epoch.partition, |state| state.hear_incarnation(puller, incarnation));
            }
        }
    };
    table.replica.update(Vec::new(), note).await
}

async fn outline(
    wanted: &SnapshotRequest,
    status: &ReplicaStatus,
    view: View,
    snapshot: &mut Snapshot,
) -> Result<Option<Outline>, DiskError> {
    if view.tree.root() == wanted.root {
        return Ok(None);
    }
    let cleared = if rule("compare_without_cleared") { wanted.cleared.max(status.watermarks.cleared.time) } else { 0 };
    let parts = split(&view, Span::ALL, cleared, Split::FinestNewest).await?;
    let outline = Outline { cleared, weight: view.tree.weight(), parts };
    snapshot.views.insert(view.partition, (view, cleared));
    Ok(Some(outline))
}

async fn split(view: &View, span: Span, cleared: u64, how: Split) -> Result<Parts, DiskError> {
    let stretches: Vec<Stretch> = view.tree.stretches(span, cleared).collect();
    let itemised = match how {
        _ if stretches.len() <= FEW_LEAVES => stretches.len(),
        Split::FinestNewest => 1,
        Split::Even => 0,
    };
    let mut pieces: Vec<(Span, Fingerprint)> = Vec::with_capacity(stretches.len());
    for (index, &stretch) in stretches.iter().enumerate() {
        match stretch {
            Stretch::Summed(part, fingerprint) if index + itemised < stretches.len() => {
                pieces.push((part, fingerprint))
            }
            Stretch::Summed(part, _) | Stretch::Unread(part) => {
                view.visit(part, cleared, |item| pieces.push((Span::at(item.time), item.fingerprint()))).await?;
            }
        }
    }
    pieces.retain(|(_, fingerprint)| fingerprint.count > 0);
    Ok(Parts::new(tree::split(span, &pieces, how)))
}

fn view_at(table: &Table, puller: NodeId, place: SnapshotSpan) -> Result<(View, u64), Refusal> {
    let mut open = table.repair.snapshots.0.lock();
    let snapshot = open.get_mut(&(puller, place.snapshot)).filter(|_| place.span.first <= place.span.last);
    let found = snapshot.and_then(|snapshot| {
        snapshot.used = Instant::now();
        let (view, cleared) = snapshot.views.get(&place.partition)?;
        let view =
            if rule("pull_reads_one_snapshot") { view.clone() } else { table.replica.live_view(place.partition)? };
        Some((view, *cleared))
    });
    found.ok_or_else(|| {
        reached("snapshot_is_gone");
        Refusal::Denied("the snapshot is gone".into())
    })
}

async fn descend(table: Arc<Table>, puller: NodeId, Descend(place): Descend) -> Result<Parts, Refusal> {
    let (view, cleared) = view_at(&table, puller, place)?;
    Ok(table.doubt_if_damaged(place.partition, split(&view, place.span, cleared, Split::Even).await)?)
}

/// The part of a span from the first entry that a puller lacks to the last, and the positions of its items on either side.
#[derive(Default)]
struct Trimmed {
    missing: Option<Span>,
    before: Vec<u32>,
    after: Vec<u32>,
}

/// Reads only the index, so that no disk seeks the bodies that the puller has already.
async fn trim(view: &View, span: Span, cleared: u64, have: &BTreeMap<ItemId, u32>) -> Result<Trimmed, DiskError> {
    let (mut missing, mut shared) = (None::<Span>, Vec::new());
    let sort = |item: Item| match have.get(&item.id) {
        Some(&position) => shared.push((item.time, position)),
        None => missing = Some(Span { last: item.time, ..missing.unwrap_or(Span::at(item.time)) }),
    };
    view.visit(span, cleared, sort).await?;
    shared.retain(|&(time, _)| missing.is_none_or(|it| !it.contains(time)));
    let (before, after) =
        shared.split_at(shared.partition_point(|&(time, _)| missing.is_none_or(|it| time < it.first)));
    let [before, after] = [before, after].map(|some| some.iter().map(|&(_, position)| position).collect());
    Ok(Trimmed { missing, before, after })
}

async fn fetch(table: Arc<Table>, puller: NodeId, call: Fetch) -> Result<FetchedPage, Refusal> {
    let (view, cleared) = view_at(&table, puller, call.place)?;
    let have: BTreeMap<_, u32> = call.have.into_iter().zip(0..).collect();
    let trims = call.bookmark.is_none() && !have.is_empty();
    let Trimmed { missing, before: mut shared, after } = match trims {
        true => table.doubt_if_damaged(view.partition, trim(&view, call.place.span, cleared, &have).await)?,
        false => Trimmed { missing: Some(call.place.span), ..Trimmed::default() },
    };
    let Some(missing) = missing else {
        return Ok(FetchedPage { page: Compressed::new(&EntryPage::new())?, shared, bookmark: None });
    };
    let (mut entries, mut page) = (Entries::new(view.partition, missing), EntryPage::new());
    if let Some(bookmark) = &call.bookmark {
        entries.resume(bookmark);
    }
    let mut room = (call.max_bytes as usize).clamp(1, PAGE_BYTES.get());
    // What the puller has takes no room on the line, so as much again is read in its place.
    for _ in 0..MAX_READS_PER_PAGE.get() {
        let found = table.doubt_if_damaged(view.partition, entries.page(&*view.rows, room).await)?;
        room = 0;
        for (key, entry) in found {
            let item = index::item(&key, entry.stamp, entry.head());
            match have.get(&item.id) {
                _ if !item.is_compared(cleared) => {}
                Some(&position) => {
                    shared.push(position);
                    room += key.name.len() + entry.content.map_or(0, |it| it.head.len() + it.body.len());
                }
                None => page.push((key.name, entry)),
            }
        }
        if room == 0 || entries.bookmark().is_none() {
            break;
        }
    }
    // A further page goes to the end of the whole span, and meets them itself.
    shared.extend(after.into_iter().filter(|_| entries.bookmark().is_none()));
    let page = table.work_on_page(move || Compressed::new(&page)).await.ok_or(Refusal::Busy)??;
    if table.repair.snapshots.is_for_join(puller, call.place) {
        table.peers.lines.admit_move_to(puller, page.len()).await;
    }
    Ok(FetchedPage { page, shared, bookmark: entries.bookmark() })
}
