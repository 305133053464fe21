//! A **shelf** is the blocks of one disk: appended to packs, and found through an index.
//!
//! Invariant: the index names only records that are synced, and a record is punched out only once the index has durably
//! forgotten it. A pack is deleted only after all of it has been read without an error, and held no record.
//!
//! Concurrent writers share one append and one sync, which on a spinning disk is one seek for all of them. The index is
//! not synced with them: it remembers how far it has got, and opening the shelf reads the packs on from there. A pack
//! that may hold more than the index knows is **[unread]**, and is read again and again until that succeeds.

#[cfg(test)]
mod crashes;
mod unread;

use std::{
    cmp::Ordering,
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use bytes::Bytes;
use cobble_model::mutation::{Limit, rule};
use cobble_model::{BlockHash, PartitionId};
use parking_lot::{Mutex, MutexGuard};

use self::unread::Round;
use super::{
    anchor,
    faults::Faults,
    index::{Changes, Index},
    pack::{self, Name, Place, Records},
};
use crate::{
    quota::is_full,
    vfs::{File, FileSystem, Mode},
    watchdog::{next_step, untimed},
};

/// A disk of 4 TB then has 60,000 files, and a lost one costs seconds to fetch again.
const PACK_SIZE: Limit = Limit::new(64 << 20, 32 << 10);

struct Waiting {
    name: Name,
    /// `None` removes the block.
    bytes: Option<Bytes>,
    done: mpsc::Sender<Result<(), Arc<io::Error>>>,
}

/// What a shelf gets from outside. The crash simulation brings its own.
pub struct Parts {
    pub fs: Arc<dyn FileSystem>,
    pub index: Index,
    /// Any number, after which the anchors of this opening are named.
    pub first_anchor: u32,
    pub used: Arc<AtomicU64>,
    pub faults: Arc<Faults>,
}

pub struct Shelf {
    fs: Arc<dyn FileSystem>,
    root: PathBuf,
    index: Index,
    waiting: Mutex<Vec<Waiting>>,
    /// Where the next record goes. Whoever holds this writes for all who wait.
    end: Mutex<Place>,
    /// The packs that exist, with the bytes that their indexed records take. A row that names another is stale.
    live: Mutex<BTreeMap<u32, u32>>,
    /// Their sum, for those who must not wait for a lock.
    used: Arc<AtomicU64>,
    /// By number, with the place from which each has yet to be read.
    unread: Mutex<BTreeMap<u32, Place>>,
    round: Mutex<Round>,
    /// Whether some pack that was unread at the opening has not had its first turn.
    is_in_first_round: AtomicBool,
    /// The first pack of this opening. Those before it no longer grow.
    first_own: u32,
    /// Their lengths, as far as they have been looked at.
    lengths: Mutex<BTreeMap<u32, u64>>,
    /// The partitions in which a pack has lacked a record that the index names. Their next listing checks all.
    suspect: Mutex<BTreeSet<PartitionId>>,
    faults: Arc<Faults>,
    /// Whether the anchor is missing, or older than a hole.
    needs_new_anchor: AtomicBool,
    next_anchor: AtomicU32,
}

impl Shelf {
    /// It reads unread packs for as long as `goes_on` says so, and leaves the others to [`Self::read_unread_packs`].
    pub fn open(root: &Path, parts: Parts, goes_on: impl Fn() -> bool) -> io::Result<Self> {
        let Parts { fs, index, first_anchor, used, faults } = parts;
        let packs = BTreeSet::from_iter(fs.list(root)?.iter().filter_map(|file| pack::number(file)));
        let (covered, mut live, marked) = (index.end()?, index.live()?, index.unread()?);
        live.retain(|pack, _| packs.contains(pack));
        used.store(live.values().copied().map(u64::from).sum(), Relaxed);
        let unread_part = |&pack: &u32| match pack.cmp(&covered.pack) {
            _ if marked.contains(&pack) || !live.contains_key(&pack) => Some((pack, Place::start_of(pack))),
            Ordering::Less => None,
            Ordering::Equal => rule("last_pack_is_read_on").then_some((pack, covered)),
            Ordering::Greater => Some((pack, Place::start_of(pack))),
        };
        let unread: BTreeMap<_, _> = packs.iter().filter_map(unread_part).collect();
        // A pack is never appended to after a restart, since it may end in a torn record.
        let end = Place::start_of(packs.last().copied().unwrap_or(0).max(covered.pack) + 1);
        let marks = Changes { unread: unread.keys().map(|&pack| (pack, true)).collect(), ..Changes::default() };
        let (waiting, live, unread) = (Mutex::default(), live.into(), unread.into());
        let (root, first_own, lengths) = (root.into(), end.pack, Mutex::default());
        let shelf = Self {
            fs,
            root,
            is_in_first_round: (!index.is_read_only()).into(),
            round: Mutex::default(),
            index,
            waiting,
            end: end.into(),
            live,
            used,
            unread,
            first_own,
            lengths,
            suspect: Mutex::default(),
            faults,
            needs_new_anchor: true.into(),
            next_anchor: first_anchor.into(),
        };
        if !shelf.index.is_read_only() {
            shelf.index.commit(&marks, end, false)?;
            if !anchor::holds(&*shelf.fs, &shelf.root, &shelf.index)? {
                tracing::warn!("{} was copied or restored, so each block is looked for", shelf.root.display());
                shelf.doubt()?;
            }
            // A crash may have come between a hole and its anchor. A failure is tried again later.
            let _ = shelf.renew_anchor();
            // If the index fails here, the shelf's first use finds that too.
            let _ = shelf.read_unread_packs(goes_on).inspect_err(|error| shelf.faults.note(error));
        }
        Ok(shelf)
    }

    pub fn index(&self) -> &Index {
        &self.index
    }

    fn lock_end(&self) -> MutexGuard<'_, Place> {
        untimed(|| self.end.lock())
    }

    pub fn needs_new_anchor(&self) -> bool {
        self.needs_new_anchor.load(Relaxed) && !self.index.is_read_only()
    }

    pub fn renew_anchor(&self) -> io::Result<()> {
        let _alone = self.lock_end();
        self.replace_anchor()
    }

    /// The caller holds `end`.
    fn replace_anchor(&self) -> io::Result<()> {
        self.index.check_in_place()?;
        self.needs_new_anchor.store(false, Relaxed);
        anchor::renew(&*self.fs, &self.root, &self.index, self.next_anchor.fetch_add(1, Relaxed))
            .inspect_err(|_| self.needs_new_anchor.store(true, Relaxed))
    }

    pub fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> io::Result<()> {
        if bytes.len() > pack::MAX_LEN as usize {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        if self.holds_as_it_is(&(partition, hash, bytes.clone())) {
            return Ok(());
        }
        self.change(pack::name(partition, hash), Some(bytes))
    }

    pub fn holds_as_it_is(&self, (partition, hash, bytes): &(PartitionId, BlockHash, Bytes)) -> bool {
        // The block's removal may have failed, and show after a restart. And a hole reads as a block of zeros.
        (!rule("halted_index_confirms_no_block") || self.index.resume().is_ok())
            && self.get(*partition, *hash).is_ok_and(|held| held.as_ref() == Some(bytes))
            && self.has(*partition, *hash).is_ok_and(|has| has == Some(true))
    }

    /// Stores the blocks with one sync.
    pub fn put_all(&self, blocks: impl Iterator<Item = (PartitionId, BlockHash, Bytes)>) -> io::Result<()> {
        let done = mpsc::channel().0;
        let wait = |(partition, hash, bytes)| Waiting {
            name: pack::name(partition, hash),
            bytes: Some(bytes),
            done: done.clone(),
        };
        let group = Vec::from_iter(blocks.map(wait));
        self.apply(&mut self.lock_end(), &group)
    }

    pub fn remove(&self, partition: PartitionId, hash: BlockHash) -> io::Result<()> {
        if self.is_indexed(partition, hash)? { self.change(pack::name(partition, hash), None) } else { Ok(()) }
    }

    pub fn is_indexed(&self, partition: PartitionId, hash: BlockHash) -> io::Result<bool> {
        Ok(self.index.place(&pack::name(partition, hash))?.is_some())
    }

    pub fn get(&self, partition: PartitionId, hash: BlockHash) -> io::Result<Option<Bytes>> {
        let name = pack::name(partition, hash);
        loop {
            let Some(place) = self.index.place(&name)? else { return Ok(None) };
            let bytes = self.open_pack(place.pack)?.map(|file| pack::read(&file, place)).transpose();
            // Otherwise it was replaced or removed meanwhile, and what was read may be a hole.
            if self.index.place(&name)? == Some(place) {
                return bytes;
            }
        }
    }

    /// `None` if the block may lie in an unread pack.
    pub fn has(&self, partition: PartitionId, hash: BlockHash) -> io::Result<Option<bool>> {
        let name = pack::name(partition, hash);
        let has = loop {
            let Some(place) = self.index.place(&name)? else { break false };
            let found = self.open_pack(place.pack)?.map(|file| pack::holds(&file, place, &name)).transpose()?;
            let holds = found == Some(true);
            // Otherwise it was replaced or removed meanwhile.
            if holds || self.index.place(&name)? == Some(place) {
                if found == Some(false) && self.reaches(place) && self.suspect.lock().insert(partition) {
                    self.faults.note_surprise();
                }
                break holds;
            }
        };
        Ok((has || !self.has_unread_packs()).then_some(has))
    }

    pub fn list(&self, partition: PartitionId) -> io::Result<Vec<BlockHash>> {
        self.index.check_in_place()?;
        let is_suspect = self.suspect.lock().contains(&partition);
        if !self.index.is_read_only() && (is_suspect || self.index.is_doubted(partition)?) {
            match self.forget_what_is_not_there(partition) {
                // An error would hide all the blocks of a disk that is only full. The next listing looks again.
                Err(error) if is_full(&error) => {}
                outcome => outcome.map(|()| _ = self.suspect.lock().remove(&partition))?,
            }
        }
        let (mut blocks, live) = (self.index.partition(partition)?, self.live.lock());
        blocks.retain(|(_, place)| live.contains_key(&place.pack));
        drop(live);
        Ok(blocks.into_iter().filter(|(_, place)| self.reaches(*place)).map(|(hash, _)| hash).collect())
    }

    /// Has each partition's next listing look at every record. A backup may have taken the index earlier than a pack,
    /// which then has holes where blocks were freed.
    pub fn doubt(&self) -> io::Result<()> {
        let doubted = self.index.partitions()?.into_iter().map(|partition| (partition, true)).collect();
        self.index.commit(&Changes { doubted, ..Changes::default() }, *self.lock_end(), true)
    }

    /// A record that cannot be read is left to the scrub.
    fn forget_what_is_not_there(&self, partition: PartitionId) -> io::Result<()> {
        let mut blocks = self.index.partition(partition)?;
        blocks.sort_unstable_by_key(|(_, place)| (place.pack, place.offset));
        for (name, place) in blocks.into_iter().map(|(hash, place)| (pack::name(partition, hash), place)) {
            let Ok(Some(file)) = self.open_pack(place.pack) else { continue };
            if pack::holds(&file, place, &name).is_ok_and(|holds| !holds) {
                let end = self.lock_end();
                // Otherwise it was stored again meanwhile.
                if self.index.place(&name)? == Some(place) {
                    self.record([(name, None)].into(), *end)?;
                }
            }
        }
        let checked = Changes { doubted: [(partition, false)].into(), ..Changes::default() };
        self.index.commit(&checked, *self.lock_end(), false)
    }

    /// Whether the pack is long enough for the record. A backup may have taken the index later than the pack.
    fn reaches(&self, place: Place) -> bool {
        let look = || {
            next_step();
            let found = self.fs.stat(&pack::path(&self.root, place.pack));
            if found.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::NotFound) {
                // Its blocks are not listed, and must not pass for absent.
                self.unread.lock().entry(place.pack).or_insert(Place::start_of(place.pack));
            }
            let length = found.ok()?.len;
            self.lengths.lock().insert(place.pack, length);
            Some(length)
        };
        let known = self.lengths.lock().get(&place.pack).copied();
        place.pack >= self.first_own || known.or_else(look).is_some_and(|length| length >= place.end())
    }

    /// A pack that has vanished takes its blocks with it.
    fn open_pack(&self, pack: u32) -> io::Result<Option<File>> {
        next_step();
        match self.fs.open(&pack::path(&self.root, pack), Mode::Read) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                if self.live.lock().contains_key(&pack) {
                    self.set_live(pack, 0);
                    self.faults.note(format_args!("pack {pack} has vanished"));
                    self.faults.note_surprise();
                }
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }

    fn change(&self, name: Name, bytes: Option<Bytes>) -> io::Result<()> {
        let (done, outcome) = mpsc::channel();
        self.waiting.lock().push(Waiting { name, bytes, done });
        let mut end = self.lock_end();
        let outcome = outcome.try_recv().unwrap_or_else(|_| {
            let group = std::mem::take(&mut *self.waiting.lock());
            let outcome = self.apply(&mut end, &group).map_err(Arc::new);
            group.iter().for_each(|waiting| waiting.done.send(outcome.clone()).unwrap_or(()));
            outcome
        });
        outcome.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn apply(&self, end: &mut Place, group: &[Waiting]) -> io::Result<()> {
        self.index.check_in_place()?;
        // Records that it cannot take would only fill the disk.
        if rule("halted_index_stops_appends") {
            self.index.resume()?;
        }
        if end.offset as usize >= PACK_SIZE.get()
            || (end.offset > 0 && self.fs.stat(&pack::path(&self.root, end.pack)).is_err())
        {
            *end = Place::start_of(end.pack + 1);
        }
        let pack = end.pack;
        let applied = self.append(end, group).and_then(|places| self.record(places, *end));
        if applied.is_err() {
            // After a failed sync nothing is known of the pack's tail.
            *end = Place::start_of(pack + 1);
        }
        self.delete_if_empty(pack, *end);
        applied
    }

    /// Returns what the group makes of each name.
    fn append(&self, end: &mut Place, group: &[Waiting]) -> io::Result<BTreeMap<Name, Option<Place>>> {
        let last_words: BTreeMap<_, _> = group.iter().map(|waiting| (waiting.name, waiting.bytes.as_ref())).collect();
        let mut places: BTreeMap<_, _> = last_words.keys().map(|&name| (name, None)).collect();
        if last_words.values().all(Option::is_none) {
            return Ok(places);
        }
        let is_new = end.offset == 0;
        let file =
            self.fs.open(&pack::path(&self.root, end.pack), if is_new { Mode::CreateNew } else { Mode::Update })?;
        let (start, keeps_apart) = (end.offset, pack::frees_only_whole_extents(&file));
        let write = || {
            for (name, bytes) in last_words.into_iter().filter_map(|(name, bytes)| Some((name, bytes?))) {
                let place = Place { len: bytes.len() as u32, ..*end };
                pack::write(&file, place, &name, bytes)?;
                if keeps_apart {
                    pack::end_extent(&file, place);
                }
                places.insert(name, Some(place));
                *end = place.next();
            }
            if rule("pack_is_synced") {
                file.sync_data()?;
            }
            next_step();
            if is_new && rule("name_of_a_pack_is_synced") { self.fs.sync_folder(&self.root) } else { Ok(()) }
        };
        // Nobody was told of these records, and on a full disk their room is needed.
        write().inspect_err(|_| drop(file.set_len(start.into())))?;
        Ok(places)
    }

    /// Enters synced records and removals in the index, and gives back the space of the records that they replace.
    fn record(&self, places: BTreeMap<Name, Option<Place>>, end: Place) -> io::Result<()> {
        let mut replaced = Vec::new();
        for (name, &new) in &places {
            let old = self.index.place(name)?.filter(|&old| Some(old) != new);
            replaced.extend(old.filter(|old| self.live.lock().contains_key(&old.pack)));
        }
        let mut live = BTreeMap::new();
        let added = places.values().flatten().map(|place| (place, 1));
        for (place, sign) in added.chain(replaced.iter().map(|place| (place, -1))) {
            let bytes =
                live.entry(place.pack).or_insert_with(|| self.live.lock().get(&place.pack).copied().unwrap_or(0));
            *bytes = bytes.saturating_add_signed(sign * place.span() as i32);
        }
        let changes = Changes { places, live, ..Changes::default() };
        self.index.commit(&changes, end, !replaced.is_empty() && rule("index_forgets_before_a_hole"))?;
        changes.live.iter().for_each(|(&pack, &bytes)| self.set_live(pack, bytes));
        if !replaced.is_empty() && rule("index_forgets_before_a_hole") {
            // No earlier index may pass for this one once there is a hole. A full disk needs the hole first.
            let _ = self.replace_anchor();
        }
        replaced.into_iter().for_each(|place| self.punch(place));
        changes.live.keys().filter(|&&pack| pack != end.pack).for_each(|&pack| self.delete_if_empty(pack, end));
        Ok(())
    }

    /// The index must not name the record. The caller holds `end`.
    fn punch(&self, place: Place) {
        next_step();
        let file = self.fs.open(&pack::path(&self.root, place.pack), Mode::Update);
        // A record that a full disk does not let go is found again when its pack has no other.
        if let Some(error) = file.and_then(|file| pack::punch(&file, place)).err().filter(|error| !is_full(error)) {
            self.faults.note(format_args!("cannot free a block in pack {}: {error}", place.pack));
        }
    }

    fn set_live(&self, pack: u32, bytes: u32) {
        let mut live = self.live.lock();
        let before = if bytes == 0 { live.remove(&pack) } else { live.insert(pack, bytes) };
        self.used.store(self.used.load(Relaxed) + u64::from(bytes) - u64::from(before.unwrap_or(0)), Relaxed);
    }

    /// If the pack holds a record after all, or cannot be read or deleted, it becomes unread. The caller holds `end`.
    fn delete_if_empty(&self, pack: u32, end: Place) {
        if self.live.lock().contains_key(&pack) || self.unread.lock().contains_key(&pack) {
            return;
        }
        let delete = |file: File| {
            let mut records = Records::new(&file, Place::start_of(pack));
            match (records.next(), records.error) {
                (Some(_), _) => Ok(false),
                (None, Some(error)) => Err(error),
                (None, None) => self.fs.remove(&pack::path(&self.root, pack)).map(|()| true),
            }
        };
        let deleted = self.open_pack(pack).and_then(|file| file.map_or(Ok(true), delete));
        if !deleted.inspect_err(|error| self.faults.note(format_args!("pack {pack}: {error}"))).unwrap_or(false) {
            self.unread.lock().insert(pack, Place::start_of(pack));
            // Without the mark, the next start reads it all the same, since it is not live.
            let _ = self.mark(pack, true, end);
        }
    }

    fn mark(&self, pack: u32, is_unread: bool, end: Place) -> io::Result<()> {
        self.index.commit(&Changes { unread: [(pack, is_unread)].into(), ..Changes::default() }, end, false)
    }
}
