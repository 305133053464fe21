//! The blocks of one disk: appended to packs, and found through an index.
//!
//! Invariant: the index names only records that are synced, and a record is punched out only once the index has durably
//! forgotten it.
//!
//! Concurrent writers share one append and one sync, which on a spinning disk is one seek for all of them. The index is
//! not synced with them: it remembers how far it has got, and opening the shelf reads the packs on from there.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc,
    },
};

use bytes::Bytes;
use cobble_model::probe::rule;
use cobble_model::{BlockHash, PartitionId};
use parking_lot::Mutex;

use super::{
    index::{Changes, Index},
    pack::{self, Name, Place},
};

/// A disk of 4 TB then has 60,000 files, and a lost one costs seconds to fetch again.
const PACK_SIZE: u32 = 64 << 20;
pub const INDEX: &str = "index";

struct Waiting {
    name: Name,
    /// `None` removes the block.
    bytes: Option<Bytes>,
    done: mpsc::Sender<Result<(), Arc<io::Error>>>,
}

pub struct Shelf {
    root: PathBuf,
    index: Index,
    waiting: Mutex<Vec<Waiting>>,
    /// Where the next record goes. Whoever holds this writes for all who wait.
    end: Mutex<Place>,
    /// The packs that exist, with the bytes that their indexed records take. A row that names another is stale.
    live: Mutex<BTreeMap<u32, u32>>,
    /// Their sum, for those who must not wait for a lock.
    used: Arc<AtomicU64>,
}

impl Shelf {
    pub fn open(root: &Path, used: Arc<AtomicU64>) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let index = Index::open(&root.join(INDEX))?;
        let mut packs = Vec::new();
        for file in fs::read_dir(root)? {
            packs.extend(pack::number(&file?.path()));
        }
        packs.sort_unstable();
        let (covered, mut live) = (index.end()?, index.live()?);
        live.retain(|pack, _| packs.binary_search(pack).is_ok());
        used.store(live.values().copied().map(u64::from).sum(), Relaxed);
        // A pack is never appended to after a restart, since it may end in a torn record.
        let end = Place::start_of(packs.last().copied().unwrap_or(0).max(covered.pack) + 1);
        let shelf =
            Self { root: root.into(), index, waiting: Mutex::default(), end: end.into(), live: live.into(), used };
        for pack in packs {
            if pack >= covered.pack {
                shelf.recover(if pack == covered.pack { covered } else { Place::start_of(pack) })?;
            }
            shelf.delete_if_empty(pack)?;
        }
        Ok(shelf)
    }

    /// Whether it has to be opened again, with a new index.
    pub fn is_ruined(&self) -> bool {
        self.index.is_ruined()
    }

    pub fn put(&self, partition: PartitionId, hash: BlockHash, bytes: Bytes) -> io::Result<()> {
        if bytes.len() > pack::MAX_LEN as usize {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        if self.get(partition, hash).is_ok_and(|held| held.as_ref() == Some(&bytes)) {
            return Ok(());
        }
        self.change(pack::name(partition, hash), Some(bytes))
    }

    /// Stores the blocks with one sync.
    pub fn put_all(&self, blocks: impl Iterator<Item = (PartitionId, BlockHash, Bytes)>) -> io::Result<()> {
        let done = mpsc::channel().0;
        let wait = |(partition, hash, bytes)| Waiting {
            name: pack::name(partition, hash),
            bytes: Some(bytes),
            done: done.clone(),
        };
        self.apply(&mut self.end.lock(), &blocks.map(wait).collect::<Vec<_>>())
    }

    pub fn remove(&self, partition: PartitionId, hash: BlockHash) -> io::Result<()> {
        let name = pack::name(partition, hash);
        if self.index.place(&name)?.is_some() { self.change(name, None) } else { Ok(()) }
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

    pub fn has(&self, partition: PartitionId, hash: BlockHash) -> io::Result<bool> {
        let Some(place) = self.index.place(&pack::name(partition, hash))? else { return Ok(false) };
        self.open_pack(place.pack)?.map_or(Ok(false), |file| pack::reaches(&file, place))
    }

    pub fn list(&self, partition: PartitionId) -> io::Result<Vec<BlockHash>> {
        if self.is_ruined() {
            return Err(io::Error::other("the index is ruined"));
        }
        let (blocks, live) = (self.index.partition(partition)?, self.live.lock());
        Ok(blocks.into_iter().filter(|(_, place)| live.contains_key(&place.pack)).map(|(hash, _)| hash).collect())
    }

    /// A pack that has vanished takes its blocks with it.
    fn open_pack(&self, pack: u32) -> io::Result<Option<File>> {
        match File::open(pack::path(&self.root, pack)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                self.set_live(pack, 0);
                Ok(None)
            }
            opened => opened.map(Some),
        }
    }

    fn change(&self, name: Name, bytes: Option<Bytes>) -> io::Result<()> {
        let (done, outcome) = mpsc::channel();
        self.waiting.lock().push(Waiting { name, bytes, done });
        let mut end = self.end.lock();
        let outcome = outcome.try_recv().unwrap_or_else(|_| {
            let group = std::mem::take(&mut *self.waiting.lock());
            let outcome = self.apply(&mut end, &group).map_err(Arc::new);
            group.iter().for_each(|waiting| waiting.done.send(outcome.clone()).unwrap_or(()));
            outcome
        });
        outcome.map_err(|error| io::Error::new(error.kind(), error))
    }

    fn apply(&self, end: &mut Place, group: &[Waiting]) -> io::Result<()> {
        if end.offset >= PACK_SIZE || (end.offset > 0 && !pack::path(&self.root, end.pack).exists()) {
            *end = Place::start_of(end.pack + 1);
        }
        let pack = end.pack;
        let applied = self.append(end, group).and_then(|places| self.record(places, *end));
        if applied.is_err() {
            // After a failed sync nothing is known of the pack's tail.
            *end = Place::start_of(pack + 1);
        }
        applied.and(self.delete_if_empty(pack))
    }

    /// Returns what the group makes of each name.
    fn append(&self, end: &mut Place, group: &[Waiting]) -> io::Result<BTreeMap<Name, Option<Place>>> {
        let last_words: BTreeMap<_, _> = group.iter().map(|waiting| (waiting.name, waiting.bytes.as_ref())).collect();
        let mut places: BTreeMap<_, _> = last_words.keys().map(|&name| (name, None)).collect();
        if last_words.values().all(Option::is_none) {
            return Ok(places);
        }
        let is_new = end.offset == 0;
        let file = File::options().write(true).create_new(is_new).open(pack::path(&self.root, end.pack))?;
        for (name, bytes) in last_words.into_iter().filter_map(|(name, bytes)| Some((name, bytes?))) {
            let place = Place { len: bytes.len() as u32, ..*end };
            pack::write(&file, place, &name, bytes)?;
            places.insert(name, Some(place));
            *end = place.next();
        }
        if rule("disk_syncs") {
            file.sync_data()?;
        }
        if is_new {
            File::open(&self.root)?.sync_all()?;
        }
        Ok(places)
    }

    /// Enters synced records and removals in the index, and gives back the space of the records that they replace.
    fn record(&self, places: BTreeMap<Name, Option<Place>>, end: Place) -> io::Result<()> {
        let mut replaced = Vec::new();
        for name in places.keys() {
            replaced.extend(self.index.place(name)?.filter(|old| self.live.lock().contains_key(&old.pack)));
        }
        let mut live = BTreeMap::new();
        let added = places.values().flatten().map(|place| (place, 1));
        for (place, sign) in added.chain(replaced.iter().map(|place| (place, -1))) {
            let bytes =
                live.entry(place.pack).or_insert_with(|| self.live.lock().get(&place.pack).copied().unwrap_or(0));
            *bytes = bytes.saturating_add_signed(sign * place.span() as i32);
        }
        let changes = Changes { places, live };
        self.index.commit(&changes, end, !replaced.is_empty())?;
        changes.live.iter().for_each(|(&pack, &bytes)| self.set_live(pack, bytes));
        for place in replaced {
            if let Ok(file) = File::options().write(true).open(pack::path(&self.root, place.pack)) {
                pack::punch(&file, place);
            }
            if place.pack != end.pack {
                self.delete_if_empty(place.pack)?;
            }
        }
        Ok(())
    }

    fn set_live(&self, pack: u32, bytes: u32) {
        let mut live = self.live.lock();
        let before = if bytes == 0 { live.remove(&pack) } else { live.insert(pack, bytes) };
        self.used.store(self.used.load(Relaxed) + u64::from(bytes) - u64::from(before.unwrap_or(0)), Relaxed);
    }

    fn delete_if_empty(&self, pack: u32) -> io::Result<()> {
        let is_empty = !self.live.lock().contains_key(&pack);
        match is_empty.then(|| fs::remove_file(pack::path(&self.root, pack))) {
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Ok(()),
        }
    }

    /// Indexes the records from `from` to the end of its pack. The process that wrote them may have died before the
    /// sync.
    fn recover(&self, from: Place) -> io::Result<()> {
        let file = File::open(pack::path(&self.root, from.pack))?;
        file.sync_data()?;
        for (name, place) in pack::records(&file, from) {
            self.record([(name, Some(place))].into(), place.next())?;
        }
        Ok(())
    }
}
