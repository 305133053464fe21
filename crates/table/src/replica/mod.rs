//! A node as a replica: the entries of its partitions, and its votes on them.
//!
//! Invariant: a vote shows only what is synced, and is cast only under the placement that the gateway named. Reads go
//! straight to the store. Every change goes through the one [`writer`], which lets concurrent changes share a sync.

mod accepted;
pub(crate) mod calendar;
pub mod calls;
pub(crate) mod damage;
pub(crate) mod displaced;
mod fast_write;
mod guard;
pub(crate) mod index;
mod invariants;
mod jobs;
pub(crate) mod layout;
mod losses;
mod merkle;
pub(crate) mod positions;
mod promise_filter;
pub(crate) mod range;
mod rebuild;
pub(crate) mod registers;
mod relay;
pub(crate) mod rivals;
pub(crate) mod room;
pub mod rows;
mod schema;
pub(crate) mod serve;
mod shard_move;
pub(crate) mod stamp_clock;
mod state;
pub mod swap;
mod tallies;
mod writer;

use std::sync::Arc;

use bytes::Bytes;
use cobble_host::{DiskError, Runtime, Store};
use cobble_model::{
    Entry, Key, Kind, NodeId, PartitionId, Site,
    format::{FormatState, leading_fields},
    mutation::{Limit, rule},
    position::LogPosition,
};
use cobble_peers::{Calendar, Formats, Result, rpc::Router};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, watch};

use self::{guard::Guarded, merkle::MerkleTrees, rows::Keyspace, tallies::Tallies, writer::Writer};
use crate::Table;

pub(crate) use self::merkle::View;
pub use self::{
    accepted::Acceptance,
    layout::FetchLayout,
    losses::{add_copies, take_in_losses},
    room::{AskIfFull, Rank, reclaim_while_full},
    schema::Schema,
    state::{PartitionState, Standing, State},
    tallies::Tally,
    writer::{Observer, SyncPriority, Txn},
};

const ROWS_PER_SCAN: Limit = Limit::new(256, 2);

pub struct Replica {
    /// The store, behind the [`guard`] of the damaged ranges. Only the Merkle trees and resync look past that.
    pub store: Arc<dyn Store>,
    unguarded: Arc<dyn Store>,
    merkle_trees: Arc<MerkleTrees>,
    tallies: Arc<Tallies>,
    pub schema: Schema,
    position: Arc<Mutex<LogPosition>>,
    state: watch::Receiver<Arc<State>>,
    jobs: jobs::Sender<writer::Job>,
    fast_write_states: fast_write::FastWriteStates,
    relayed: relay::Bodies,
    contests: rivals::Contests,
    folders: range::folders::Told,
    runs: Arc<range::remembered::RememberedRuns>,
    /// Turns of listings among deleted names, and among common prefixes.
    long_walks: Semaphore,
    long_leaps: Semaphore,
}

impl Replica {
    pub async fn open(
        runtime: &Arc<dyn Runtime>,
        store: Arc<dyn Store>,
        node: (NodeId, Site),
        has_served: bool,
        (observer, schema): (Arc<dyn Observer>, Schema),
        formats: Arc<Formats>,
        calendar: Arc<Calendar>,
    ) -> Result<Self, DiskError> {
        let store: Arc<dyn Store> = Arc::new(promise_filter::PromiseFilter::new(store));
        let state = State::load(&*store, node, has_served).await?;
        let batches = load_batches(&*store, &formats).await?;
        calendar::load(&*store, &calendar).await?;
        let position = Arc::new(Mutex::new(state.disk.history.position(batches)));
        let (publish, state) = watch::channel(Arc::new(state));
        let (jobs, queue) = jobs::channel();
        let (merkle_trees, start) = (Arc::<MerkleTrees>::default(), Some(runtime.random() as u32));
        let (tallies, runs) = (Arc::<Tallies>::default(), Arc::default());
        let writer = Writer {
            store: store.clone(),
            merkle_trees: merkle_trees.clone(),
            tallies: tallies.clone(),
            runs: Arc::clone(&runs),
            state: publish,
            position: position.clone(),
            start,
            observer,
            schema,
            formats,
            calendar,
            runtime: runtime.clone(),
        };
        runtime.spawn(Box::pin(writer.run(queue)));
        let (unguarded, store) = (store.clone(), Arc::new(Guarded { state: state.clone(), rows: store }));
        Ok(Self {
            store,
            unguarded,
            merkle_trees,
            tallies,
            schema,
            position,
            state,
            jobs,
            fast_write_states: fast_write::FastWriteStates::default(),
            relayed: Default::default(),
            contests: Default::default(),
            folders: Default::default(),
            runs,
            long_walks: Semaphore::new(range::LONG_WALKS),
            long_leaps: Semaphore::new(range::LONG_WALKS),
        })
    }

    /// How far this disk has come. It covers every change that has resolved.
    pub fn position(&self) -> LogPosition {
        *self.position.lock()
    }

    pub fn changes(&self) -> watch::Receiver<Arc<State>> {
        self.state.clone()
    }

    /// The layout and the partitions' states as last synced.
    pub fn state(&self) -> Arc<State> {
        self.state.borrow().clone()
    }
}

pub(crate) fn routes(router: &mut Router<Table>) {
    layout::routes(router);
    fast_write::routes(router);
    range::routes(router);
    registers::routes(router);
    relay::routes(router);
    serve::routes(router);
    stamp_clock::routes(router);
    swap::routes(router);
    room::routes(router);
    rivals::routes(router);
}

impl Table {
    /// Up to `limit` of this node's own entries, from the name `from` on. It asks nobody and repairs nothing.
    pub async fn local_entries(&self, partition: PartitionId, from: Bytes, limit: usize) -> Result<Vec<(Key, Entry)>> {
        let snapshot = self.replica.store.snapshot().background();
        let heads = rows::scan_heads(&*snapshot, partition, &from, &[], limit).await?;
        let entry = async |(name, head): (Bytes, rows::Head)| {
            let key = Key { partition, name };
            let content = rows::content(&*snapshot, &key, &head).await?;
            Ok((key, Entry { stamp: head.stamp, content }))
        };
        futures::future::try_join_all(heads.into_iter().map(entry)).await
    }

    /// The first partition from `from` on in which this node's disk holds any entry, whatever the layout says.
    pub async fn next_local_partition(&self, from: PartitionId) -> Result<Option<PartitionId>> {
        Ok(rows::next_partition(&*self.replica.store, rows::Keyspace::Heads, from).await?)
    }

    /// The different beginnings, `len` bytes long, of the names of the live entries of one kind that this node holds in a
    /// partition. It asks no other replica, so it may be out of date.
    pub async fn local_prefixes(&self, partition: PartitionId, kind: Kind, len: usize) -> Result<Vec<Bytes>> {
        let (store, mut from, mut prefixes) = (self.replica.store.background(), Bytes::new(), Vec::new());
        loop {
            let heads = rows::scan_heads(&*store, partition, &from, &[kind.0], ROWS_PER_SCAN.get()).await?;
            from = match (heads.iter().find(|(_, head)| head.head.is_some()), heads.last()) {
                (Some((live, _)), _) => {
                    let prefix = live.slice(..len.min(live.len()));
                    prefixes.push(prefix.clone());
                    rows::prefix_end(&prefix)
                }
                (None, Some((last, _))) => rows::successor(last),
                (None, None) => return Ok(prefixes),
            };
        }
    }

    /// The names of this node's own entries of one kind whose heads are `wanted`. A tombstone has none. They may be out of date.
    pub async fn local_names(
        &self,
        partition: PartitionId,
        kind: Kind,
        wanted: fn(Option<&[u8]>) -> bool,
    ) -> Result<Vec<Bytes>> {
        let (store, mut from, mut names) = (self.replica.store.background(), Bytes::new(), Vec::new());
        loop {
            let heads = rows::scan_heads(&*store, partition, &from, &[kind.0], ROWS_PER_SCAN.get()).await?;
            let Some((last, _)) = heads.last() else { return Ok(names) };
            from = rows::successor(last);
            names.extend(heads.into_iter().filter(|(_, row)| wanted(row.head.as_deref())).map(|it| it.0));
        }
    }
}

/// Also takes up the store's format, or refuses it.
async fn load_batches(store: &dyn Store, formats: &Formats) -> Result<u64, DiskError> {
    let Some(row) = store.get(vec![Keyspace::Disk.key(&[state::BATCHES_ROW])]).await?.pop().flatten() else {
        return Ok(0);
    };
    let newer = leading_fields(&row).filter(|saved: &FormatState| saved.format > formats.newest);
    if let Some(saved) = newer.filter(|_| rule("newer_disk_is_refused")) {
        return Err(DiskError::NewerFormat(saved.format));
    }
    let (note, batches) = state::BATCHES.decode(&row)?;
    formats.resume(note).map_err(DiskError::OlderFormat)?;
    Ok(batches)
}
