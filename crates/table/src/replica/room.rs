//! A replica whose node is full. It refuses only what adds to members' data.
//!
//! Invariant: members' entries never use up the reserve. Each [`Rank`] leaves a floor to those above it, and the last is
//! kept for tombstones. The floors go by one count, of all that those entries have taken. It outlasts a restart, and falls
//! only by room that the store has really given back.

use std::{sync::Arc, time::Duration};

use cobble_host::{Room, Rows};
use cobble_model::{Content, Entry, Format, Key, mutation::rule, record, shard_move::Access};
use cobble_peers::rpc::Refusal;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::{
    Txn,
    rows::{self, Head, Keyspace},
    serve::attempt,
};
use crate::Table;

const RECLAIM_PAUSE: Duration = Duration::from_secs(2);
/// Reclaiming rests this many times as long as it took.
const REST_FACTOR: u32 = 9;
/// About what an entry's three rows take, besides its names and its content.
const ROW_BYTES: u64 = 200;

record!(const TAKEN: u64 = "taken from the reserve");
/// In [`Keyspace::Disk`].
const TAKEN_ROW: &[u8] = b"taken";
/// The count is saved ahead of itself, by one part in this many of what is left, so that few entries wait for that.
const SAVED_AHEAD: u64 = 64;

/// What members' entries have taken since the disk last had room for new ones.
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

/// Why a live entry is stored, which says how far it may go on a node that is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Rank {
    /// It adds to members' data, and a full node refuses it.
    New,
    /// It frees room later: it takes the place of another entry, here or in the shard that its bucket is leaving.
    Successor,
    /// A read has no quorum without it.
    Read,
    /// A deletion cannot be made without it.
    Deletion,
}

impl Rank {
    /// Whether the reserve has room, if `taken` bytes have gone to members' entries and `available` are left. The shares
    /// are of what there was, and not of the whole reserve, since another program may have had most of that.
    fn leaves_enough(self, taken: u64, available: u64) -> bool {
        let eighths = match self {
            Self::New => 0,
            Self::Successor => 2,
            Self::Read => 4,
            Self::Deletion => 7,
        };
        taken <= taken.saturating_add(available) / 8 * eighths || !rule("reserve_has_a_floor")
    }
}

fn adds_data(key: &Key, entry: &Entry) -> bool {
    entry.content.is_some() && key.kind().is_in_a_bucket()
}

fn size(key: &Key, content: Option<&Content>) -> u64 {
    content.map_or(0, |it| ROW_BYTES + (2 * (key.name.len() + it.head.len()) + it.body.len()) as u64)
}

pub(crate) fn admit(room: Room, key: &Key, entry: &Entry) -> Result<(), Refusal> {
    let is_refused = adds_data(key, entry) && !room.takes_objects() && rule("entries_heed_room");
    if is_refused { Err(Refusal::DiskFull) } else { Ok(()) }
}

impl Table {
    pub fn room(&self) -> Room {
        (self.room)()
    }

    /// A full node takes an entry of any rank if it holds that version or a later one, since that stores nothing.
    pub(crate) async fn admit_ranked(&self, key: &Key, entry: &Entry, rank: Rank) -> Result<(), Refusal> {
        if admit(self.room(), key, entry).is_ok() {
            return Ok(());
        }
        let store = &*self.replica.store;
        let held = rows::heads(store, [key]).await?.pop().flatten();
        self.admit_over(store, held, (key, entry), rank).await
    }

    /// The same for a swap. One that `needs_room`, but keeps the object and does not lengthen it, is a successor.
    pub(crate) async fn admit_swap(&self, key: &Key, entry: &Entry, needs_room: bool) -> Result<(), Refusal> {
        if !needs_room || admit(self.room(), key, entry).is_ok() {
            return self.admit_ranked(key, entry, Rank::Deletion).await;
        }
        let store = &*self.replica.store;
        let held = rows::heads(store, [key]).await?.pop().flatten();
        let kept = match held.as_ref().filter(|held| held.stamp.upload() == entry.stamp.upload()) {
            Some(held) => rows::content(store, key, held).await.ok().flatten(),
            None => None,
        };
        let rank = match kept.zip(entry.content.as_ref()).is_some_and(|(old, new)| new.body.len() <= old.body.len()) {
            true if rule("tags_leave_room_for_deletions") => Rank::Successor,
            true => Rank::Deletion,
            false => Rank::New,
        };
        self.admit_over(store, held, (key, entry), rank).await
    }

    /// Leaves out the pulled entries that there is no room for, and says whether there were any. What a full node must
    /// take all the same is what others wait for: the successor of a version that it holds, before they free that one's
    /// blocks, and the entries of a shard that a bucket is leaving, before the move goes on.
    pub(crate) async fn drop_what_does_not_fit(&self, entries: &mut Vec<(Key, Entry)>) -> Result<bool, Refusal> {
        let (room, store) = (self.room(), &*self.replica.store.background());
        let doubtful: Vec<_> = entries.extract_if(.., |(key, entry)| admit(room, key, entry).is_err()).collect();
        let mut has_dropped = false;
        for (key, entry) in doubtful {
            let mut heads = rows::heads(store, [&key].into_iter().chain(&key.seal())).await?.into_iter();
            let (held, seal) = (heads.next().flatten(), heads.next().flatten());
            let replaces = held.as_ref().is_some_and(|it| it.head.is_some()) && rule("full_replica_takes_a_successor");
            let is_leaving = Access::of(attempt(seal.as_ref())) != Access::Open && rule("full_replica_lets_a_shard_go");
            let rank = if replaces || is_leaving { Rank::Successor } else { Rank::New };
            match self.admit_over(store, held, (&key, &entry), rank).await {
                Ok(()) => entries.push((key, entry)),
                Err(_) => has_dropped = true,
            }
        }
        Ok(has_dropped)
    }

    async fn admit_over(
        &self,
        store: &dyn Rows,
        held: Option<Head>,
        (key, entry): (&Key, &Entry),
        rank: Rank,
    ) -> Result<(), Refusal> {
        let replaced = match held {
            Some(held) if held.stamp >= entry.stamp => return Ok(()),
            _ if rank == Rank::New => return Err(Refusal::DiskFull),
            Some(held) if rank == Rank::Deletion && held.head.is_some() => return Ok(()),
            Some(held) => rows::content(store, key, &held).await.ok().flatten(),
            None => None,
        };
        // What an entry replaces keeps its room until the store rewrites that file, for which it needs room too.
        let dead = replaced.as_ref().map_or(0, |it| (it.head.len() + it.body.len()) as u64);
        let growth = (size(key, entry.content.as_ref()) + dead).saturating_sub(size(key, replaced.as_ref()));
        self.draw_on_reserve(growth, rank)?;
        Box::pin(self.save_taken(self.room())).await
    }

    /// The capacity does not stop these bytes. Only the disk does.
    fn draw_on_reserve(&self, bytes: u64, rank: Rank) -> Result<(), Refusal> {
        let (room, mut taken) = (self.room(), self.taken_from_reserve.lock());
        taken.follow(room);
        if room.rows.free == 0 && bytes > 0 {
            taken.bytes = Some(taken.bytes + bytes)
                .filter(|&sum| rank.leaves_enough(sum, room.available))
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
        let is_kept = self.peers.formats.state().format >= Format::RELEASE_0_4;
        if let Some(bytes) = due.filter(|_| is_kept && rule("floor_outlasts_a_restart")) {
            let save = move |txn: &mut Txn| txn.note(Keyspace::Disk.key(&[TAKEN_ROW]), TAKEN.encode(&bytes));
            self.replica.update(Vec::new(), save).await?;
            self.taken_from_reserve.lock().saved = bytes;
        }
        Ok(())
    }

    /// For an edit's proposal, which holds the whole entry once more until the watermarks collect it.
    pub(crate) fn admit_proposal(&self, key: &Key, content: Option<&Content>) -> Result<(), Refusal> {
        self.draw_on_reserve(size(key, content), Rank::Successor)
    }
}

/// Has the store give back the space of deleted rows. It usually does that as it takes new ones, which a full node does
/// not.
pub async fn reclaim_while_full(table: Arc<Table>) {
    // The position before the last attempt, if that left nothing more to gain.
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
        sleep(began.elapsed() * REST_FACTOR).await;
    }
}
