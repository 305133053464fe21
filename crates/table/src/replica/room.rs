//! A replica whose node is full. It refuses what adds to members' data, and rations every other row that frees nothing.
//!
//! Invariant: members' requests never use up the reserve. Each [`Share`] leaves a floor to those above it, and the last is
//! kept for deletions that free room. The floors go by one count, of all that those rows have taken. It outlasts a restart,
//! and falls only by room that the store has really given back.
//!
//! A gateway first **offers** a row, at the lowest [`Rank`]. It **insists** only if there is no quorum without the full replica.

use std::{sync::Arc, time::Duration};

use cobble_host::{Room, Rows};
use cobble_model::{Content, Entry, Key, Kind, format::leading_fields, mutation::rule, record, shard_move::Access};
use cobble_peers::rpc::{Call, Refusal, Router};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Txn,
    rows::{self, Head, Keyspace},
    serve::seal_in,
};
use crate::Table;

const RECLAIM_PAUSE: Duration = Duration::from_secs(2);
/// Reclaiming rests this many times as long as it took.
const REST_FACTOR: u32 = 9;
/// About what an entry's three rows take, besides its names and its content.
const ROW_BYTES: u64 = 200;
/// A deletion logs the old rows and the new, and each record of the log repeats the one before it.
const TIMES_IN_THE_LOG: u64 = 4;

record!(const TAKEN: u64 = "taken from the reserve");
/// In [`Keyspace::Disk`].
const TAKEN_ROW: &[u8] = b"taken";
/// The count is saved ahead of itself, by one part in this many of what is left, so that few entries wait for that.
const SAVED_AHEAD: u64 = 64;

/// What members' requests have taken since the disk last had room for new ones.
pub(crate) struct Taken {
    bytes: u64,
    /// What a restart would begin with.
    saved: u64,
    /// By how much the store has shrunk, without the disk having that back yet.
    freed: u64,
    last_seen: Option<Room>,
}

impl Taken {
    pub(crate) async fn load(store: &dyn Rows) -> Self {
        let saved = rows::get(store, Keyspace::Disk.key(&[TAKEN_ROW]), TAKEN).await.ok().flatten().unwrap_or(0);
        Self { bytes: saved, saved, freed: 0, last_seen: None }
    }

    fn follow(&mut self, room: Room) {
        let before = self.last_seen.replace(room).unwrap_or(room);
        self.freed = self.bytes.min(self.freed + before.rows.used.saturating_sub(room.rows.used));
        let given_back = self.freed.min(room.available.saturating_sub(before.available));
        self.freed -= given_back;
        self.bytes = if room.rows.free > 0 { 0 } else { self.bytes - given_back };
    }
}

/// Whether the node refuses new objects.
#[derive(Serialize, Deserialize)]
pub struct AskIfFull;

impl Call for AskIfFull {
    const ID: u8 = 139;
    type Reply = bool;
}

pub(super) fn routes(router: &mut Router<Table>) {
    router.on(|table, _, AskIfFull| async move { Ok(!table.room().takes_objects()) });
}

/// Why an entry is stored, which says how far it may go on a node that is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rank {
    /// It is only offered. A full node refuses it if it adds to members' data.
    New,
    /// It frees room later: it takes the place of another entry, here or in the shard that its bucket is leaving.
    Successor,
    /// A read has no quorum without it.
    Read,
    /// A deletion cannot be made without it.
    Deletion,
}

/// How far into the reserve a row may go, in eighths.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Share {
    Offer = 1,
    Successor = 2,
    Read = 4,
    /// A deletion that no member waits for: one of a whole bucket's, or one that repair brings.
    Erasure = 5,
    Deletion = 7,
}

impl From<Rank> for Share {
    fn from(rank: Rank) -> Self {
        match rank {
            Rank::New => Self::Offer,
            Rank::Successor => Self::Successor,
            Rank::Read => Self::Read,
            Rank::Deletion => Self::Deletion,
        }
    }
}

impl Share {
    /// Whether the reserve has room, if `taken` bytes have gone to members' requests and `available` are left. The shares
    /// are of what there was, and not of the whole reserve, since another program may have had most of that.
    fn leaves_enough(self, taken: u64, available: u64) -> bool {
        taken <= taken.saturating_add(available) / 8 * self as u64 || !rule("reserve_has_a_floor")
    }
}

/// Whether a full node refuses this entry whenever it is only offered.
pub(crate) fn adds_data(key: &Key, entry: &Entry) -> bool {
    entry.content.is_some() && key.kind().is_in_a_bucket()
}

/// Whether rows that are not members' data are rationed. The capacity does not stop those. Only the disk does.
fn is_in_reserve(room: Room) -> bool {
    room.rows.free == 0 && rule("rows_that_free_nothing_are_rationed")
}

/// Whether the entry needs a share of the reserve. The cluster's own records never do.
fn is_rationed(room: Room, key: &Key, entry: &Entry) -> bool {
    let beside_objects = [Kind::REFERENCE, Kind::SWAP_PROMISE, Kind::LINEAGE, Kind::RECEIPT, Kind::NOTE];
    match adds_data(key, entry) {
        true => !room.takes_objects() && rule("entries_heed_room"),
        false => is_in_reserve(room) && (key.kind().is_in_a_bucket() || beside_objects.contains(&key.kind())),
    }
}

fn size_of_name(key: &Key) -> u64 {
    ROW_BYTES + 2 * key.name.len() as u64
}

fn size(key: &Key, content: Option<&Content>) -> u64 {
    content.map_or(0, |it| size_of_name(key) + (2 * it.head.len() + it.body.len()) as u64)
}

fn is_live(held: Option<&Head>) -> bool {
    held.is_some_and(|held| held.head.is_some())
}

/// Whether deleting what is `held` gives back more than its tombstone takes. An object's head begins with its size.
fn is_worth_a_tombstone(key: &Key, held: Option<&Head>) -> bool {
    let Some(head) = held.and_then(|held| held.head.as_ref()) else { return false };
    !key.kind().is_in_a_bucket() || leading_fields(head).is_some_and(|size: u64| size >= size_of_name(key))
}

impl Table {
    pub fn room(&self) -> Room {
        (self.room)()
    }

    /// A full node takes an entry of any rank if it holds that version or a later one, since that stores nothing.
    pub async fn admit_ranked(&self, key: &Key, entry: &Entry, rank: Rank) -> Result<(), Refusal> {
        let is_deletion = |held: Option<&Head>| entry.content.is_none() && is_live(held);
        self.admit(key, entry, |held| if is_deletion(held) { Share::Deletion } else { rank.into() }).await
    }

    /// The same for the tombstone of an entry that no request can use any more.
    pub(crate) async fn admit_erasure(&self, key: &Key, entry: &Entry) -> Result<(), Refusal> {
        self.admit(key, entry, |_| Share::Erasure).await
    }

    async fn admit(&self, key: &Key, entry: &Entry, share: impl Fn(Option<&Head>) -> Share) -> Result<(), Refusal> {
        if !is_rationed(self.room(), key, entry) {
            return Ok(());
        }
        let store = &*self.replica.store;
        let held = rows::heads(store, [key]).await?.pop().flatten();
        Box::pin(self.admit_over(store, held.as_ref(), (key, entry), share(held.as_ref()))).await
    }

    /// The same for a swap's promise, and the lineage that will follow it.
    pub(crate) async fn admit_promise(&self, key: &Key, promise: &Key, rank: Rank) -> Result<(), Refusal> {
        if !is_in_reserve(self.room()) {
            return Ok(());
        }
        let mut heads = rows::heads(&*self.replica.store, [key, promise]).await?.into_iter();
        let (held, earlier) = (heads.next().flatten(), heads.next().flatten());
        if rank == Rank::Deletion && is_worth_a_tombstone(key, held.as_ref()) {
            return Ok(());
        }
        // Even one that adds no row must be within its share, since it lets the swap's entry in.
        self.draw_on_reserve(if earlier.is_some() { 1 } else { 2 * size_of_name(key) }, rank.into())?;
        Box::pin(self.save_taken(self.room())).await
    }

    /// The same for a swap. One that `needs_room`, but keeps the object and does not lengthen it, is a successor.
    pub(crate) async fn admit_swap(&self, key: &Key, entry: &Entry, needs_room: bool) -> Result<(), Refusal> {
        let (room, store) = (self.room(), &*self.replica.store);
        if !is_rationed(room, key, entry) {
            return Ok(());
        }
        let mut heads = rows::heads(store, [key].into_iter().chain(&key.swap_promise())).await?.into_iter();
        let (held, promise) = (heads.next().flatten(), heads.next().flatten());
        if !needs_room || entry.content.is_none() {
            // Without this replica's promise, the ballot has had a quorum of the others.
            let is_needed = promise.is_some_and(|it| it.stamp.time >= entry.stamp.time) || !is_in_reserve(room);
            let share = if is_needed || is_live(held.as_ref()) { Share::Deletion } else { Share::Offer };
            return self.admit_over(store, held.as_ref(), (key, entry), share).await;
        }
        let kept = match held.as_ref().filter(|held| held.stamp.upload() == entry.stamp.upload()) {
            Some(held) => rows::content(store, key, held).await.ok().flatten(),
            None => None,
        };
        let share = match kept.zip(entry.content.as_ref()).is_some_and(|(old, new)| new.body.len() <= old.body.len()) {
            true if rule("tags_leave_room_for_deletions") => Share::Successor,
            true => Share::Deletion,
            false => Share::Offer,
        };
        self.admit_over(store, held.as_ref(), (key, entry), share).await
    }

    /// Leaves out the pulled entries that there is no `room` for, and returns them. What a full node must
    /// take all the same is what others wait for: the successor of a version that it holds, before they free that one's
    /// blocks, and the entries of a shard that a bucket is leaving, before the move goes on. In the shard that it goes to
    /// the watermarks are held, so only a tombstone lets the blocks of a missed copy go.
    pub(crate) async fn drop_what_does_not_fit(
        &self,
        room: Room,
        entries: &mut Vec<(Key, Entry)>,
    ) -> Result<Vec<(Key, Entry)>, Refusal> {
        let store = &*self.replica.store.background();
        let doubtful: Vec<_> = entries.extract_if(.., |(key, entry)| is_rationed(room, key, entry)).collect();
        let mut unfit = Vec::new();
        for (key, entry) in doubtful {
            let of_set = [key.seal(), key.bucket().map(|set| Key::new(key.partition, Kind::HOLD, &[&set.0]))];
            let mut heads = rows::heads(store, [&key].into_iter().chain(of_set.iter().flatten())).await?.into_iter();
            let [held, seal, hold] = std::array::from_fn(|_| heads.next().flatten());
            let replaces = is_live(held.as_ref()) && rule("full_replica_takes_a_successor");
            let is_leaving = seal_in(seal.as_ref()).access() != Access::Open && rule("full_replica_lets_a_shard_go");
            let is_arriving = is_live(hold.as_ref()) && rule("full_replica_takes_the_tombstone_of_a_copy");
            let share = match entry.content {
                None if is_live(held.as_ref()) || is_leaving || is_arriving => Share::Erasure,
                _ if replaces || is_leaving => Share::Successor,
                _ => Share::Offer,
            };
            match self.admit_over(store, held.as_ref(), (&key, &entry), share).await {
                Ok(()) => entries.push((key, entry)),
                Err(_) => unfit.push((key, entry)),
            }
        }
        Ok(unfit)
    }

    async fn admit_over(
        &self,
        store: &dyn Rows,
        held: Option<&Head>,
        (key, entry): (&Key, &Entry),
        share: Share,
    ) -> Result<(), Refusal> {
        let growth = match held {
            Some(held) if held.stamp >= entry.stamp => return Ok(()),
            _ if !adds_data(key, entry) => match held {
                Some(_) if !is_live(held) || is_worth_a_tombstone(key, held) => return Ok(()),
                Some(_) => TIMES_IN_THE_LOG * size_of_name(key),
                None => size_of_name(key).max(size(key, entry.content.as_ref())),
            },
            _ if share == Share::Offer => return Err(Refusal::DiskFull),
            _ if share == Share::Deletion && is_live(held) => return Ok(()),
            Some(held) => {
                let replaced = rows::content(store, key, held).await.ok().flatten();
                // What an entry replaces keeps its room until the store rewrites that file, for which it needs room too.
                let dead = replaced.as_ref().map_or(0, |it| (it.head.len() + it.body.len()) as u64);
                (size(key, entry.content.as_ref()) + dead).saturating_sub(size(key, replaced.as_ref()))
            }
            None => size(key, entry.content.as_ref()),
        };
        self.draw_on_reserve(growth, share)?;
        Box::pin(self.save_taken(self.room())).await
    }

    /// The capacity does not stop these bytes. Only the disk does.
    fn draw_on_reserve(&self, bytes: u64, share: Share) -> Result<(), Refusal> {
        let (room, mut taken) = (self.room(), self.taken_from_reserve.lock());
        taken.follow(room);
        if room.rows.free == 0 && bytes > 0 {
            taken.bytes = Some(taken.bytes + bytes)
                .filter(|&sum| share.leaves_enough(sum, room.available))
                .ok_or(Refusal::DiskFull)?;
        }
        Ok(())
    }

    /// Saves the count if it has passed what is saved, or has fallen well below that.
    async fn save_taken(&self, room: Room) -> Result<(), Refusal> {
        let due = {
            let (mut taken, ahead) = (self.taken_from_reserve.lock(), room.available / SAVED_AHEAD);
            taken.follow(room);
            let ahead = if taken.bytes > 0 { ahead } else { 0 };
            (!(taken.bytes..=taken.bytes + 2 * ahead).contains(&taken.saved)).then_some(taken.bytes + ahead)
        };
        if let Some(bytes) = due.filter(|_| rule("floor_outlasts_a_restart")) {
            let save = move |txn: &mut Txn| txn.note(Keyspace::Disk.key(&[TAKEN_ROW]), TAKEN.encode(&bytes));
            self.replica.update(Vec::new(), save).await?;
            self.taken_from_reserve.lock().saved = bytes;
        }
        Ok(())
    }
}

/// Has the store give back the space of deleted rows. It usually does that as it takes new ones, which a full node does
/// not.
pub async fn reclaim_while_full(table: Arc<Table>) {
    // The position before the last seal_in, if that left nothing more to gain.
    let mut exhausted_at = None;
    loop {
        sleep(RECLAIM_PAUSE).await;
        let (position, before) = (table.replica.position(), table.room());
        let _ = table.save_taken(before).await;
        if before.takes_objects() || exhausted_at == Some(position) {
            continue;
        }
        let began = Instant::now();
        let is_exhausted =
            table.replica.store.reclaim().await.is_ok() && table.replica.store.size() >= before.rows.used;
        exhausted_at = is_exhausted.then_some(position);
        // Deletions fill the log meanwhile, and only reclaiming frees that.
        let (until, floor) = (Instant::now() + began.elapsed() * REST_FACTOR, table.room().available / 4 * 3);
        while Instant::now() < until && table.room().available >= floor {
            sleep_until(until.min(Instant::now() + RECLAIM_PAUSE)).await;
        }
    }
}
