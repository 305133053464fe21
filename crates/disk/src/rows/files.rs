//! The files that hold the values of large rows, and the [`Place`] by which the index names a value.
//!
//! Invariant: a value is returned only if it matches the checksum in its place, which covers its key too. So a bad
//! sector, a lost write or a missing file costs the rows that it touched, and is never taken for a value.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use cobble_host::{Buffer, DiskError};
use cobble_model::mutation::rule;
use crc_fast::{CrcAlgorithm, Digest};
use parking_lot::Mutex;
use rustix::io::Errno;

use super::{home::Home, page_cache::drop_pages, second_names};
use crate::{
    scheduler::{CHUNK, Scheduler},
    vfs::{Advice, ERRORS_PASS_WITHIN, File, Fs, Mode},
};

/// A new file is a sixteenth of the store, within these bounds. A small store then takes little room, and in a large
/// one each of a node's hundred partitions has a stretch of some 400 kB in every file.
const SMALLEST_FILE: u64 = 1 << 20;
/// But up to this size it is as large as the whole store. Each log costs a flush of the index, which a young store
/// would otherwise have every second.
const USUAL_FILE: u64 = 8 << 20;
pub const LARGEST_FILE: u64 = 64 << 20;
const FILE_SHARE: u64 = 16;
/// A disk passes over this much in an eighth of the time of a seek.
const LONGEST_GAP: u64 = CHUNK as u64 / 8;

/// A file's number and an offset in it. Later writes get greater addresses.
pub type Address = (u32, u32);

/// Where a value lies. Its bytes are the value of the row in the index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Place {
    pub file: u32,
    pub offset: u32,
    pub len: u32,
    pub checksum: u32,
}

impl Place {
    pub fn of(key: &[u8], value: &[u8], (file, offset): Address) -> Self {
        Self { file, offset, len: value.len() as u32, checksum: checksum(&[key, value]) }
    }

    pub fn holds(self, key: &[u8], value: &[u8]) -> bool {
        self == Self::of(key, value, self.address())
    }

    pub fn address(self) -> Address {
        (self.file, self.offset)
    }

    pub fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.len)
    }

    pub fn encode(self) -> Bytes {
        [self.file, self.offset, self.len, self.checksum].map(u32::to_be_bytes).concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DiskError> {
        let ([file, offset, len, checksum], []) = bytes.as_chunks() else {
            return Err(DiskError::Corrupt("a large row names no place".into()));
        };
        let [file, offset, len, checksum] = [*file, *offset, *len, *checksum].map(u32::from_be_bytes);
        Ok(Self { file, offset, len, checksum })
    }
}

pub fn checksum(pieces: &[&[u8]]) -> u32 {
    let mut digest = Digest::new(CrcAlgorithm::Crc32Iscsi);
    pieces.iter().for_each(|piece| digest.update(piece));
    digest.finalize() as u32
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    /// Commits in the order in which they came.
    Log,
    /// Values alone, in the order of their keys.
    Sorted,
}

impl Kind {
    fn extension(self) -> &'static str {
        match self {
            Self::Log => "log",
            Self::Sorted => "values",
        }
    }
}

pub struct ValueFile {
    pub number: u32,
    pub kind: Kind,
    pub file: File,
    /// Of a log that was begun since the store was opened: the bytes of its values.
    pub logged: Option<AtomicU64>,
    /// It has been this long, and the store never shortens a file.
    least_size: AtomicU64,
    /// Known from the first [`Self::locate`] on.
    extents: OnceLock<Vec<(u64, u64)>>,
}

impl ValueFile {
    pub fn new(number: u32, kind: Kind, file: File, logged: Option<AtomicU64>) -> Self {
        let least_size = file.stat().map_or(0, |found| found.len).into();
        Self { least_size, number, kind, file, logged, extents: OnceLock::new() }
    }

    /// Asks the file system once where the file lies. It may block.
    pub fn locate(&self) {
        self.extents.get_or_init(|| self.file.extents());
    }

    /// About where this offset lies on the disk. Until that is known, files count as lying in the order of their numbers.
    pub fn position_of(&self, offset: u64) -> u64 {
        let extents = self.extents.get().map_or(&[][..], Vec::as_slice);
        let (start, position) = match extents[..extents.partition_point(|&(start, _)| start <= offset)].last() {
            Some(&extent) => extent,
            None => (0, u64::from(self.number) * LARGEST_FILE),
        };
        position.saturating_add(offset - start)
    }

    pub fn note_length(&self, written: u64) {
        self.least_size.fetch_max(written, Relaxed);
    }

    /// Whether something else has cut it short.
    pub fn was_emptied(&self) -> bool {
        let least = self.least_size.load(Relaxed);
        self.file.stat().is_ok_and(|found| found.len < least)
    }

    pub fn note_emptied(&self) {
        self.note_length(u64::MAX);
    }

    pub fn note_mended(&self) {
        self.least_size.store(self.size(), Relaxed);
    }

    /// No log does that has a record.
    pub fn begins_blank(&self) -> bool {
        let mut start = [0; 16];
        self.file.read(&mut start, 0).is_ok_and(|len| len == 0 || len == start.len() && start == [0; 16])
    }

    pub fn size(&self) -> u64 {
        self.file.stat().map_or(0, |found| found.len)
    }

    pub fn read(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = Buffer::zeroed(len);
        self.file.read_exact(&mut bytes, offset)?;
        Ok(bytes.into())
    }

    fn name(&self) -> String {
        name(self.number, self.kind)
    }
}

fn name(number: u32, kind: Kind) -> String {
    format!("{number:08}.{}", kind.extension())
}

/// The files at one moment. Whoever holds this can read them even after they are deleted.
pub type FileSet = Arc<BTreeMap<u32, Arc<ValueFile>>>;

pub struct Files {
    pub home: Arc<Home>,
    pub folder: PathBuf,
    /// With the highest number that a file has had. No number is used twice, so no address ever names two values.
    set: Mutex<(FileSet, u32)>,
    /// Those that were deleted, for as long as a snapshot keeps them open.
    deleted: Mutex<Vec<std::sync::Weak<ValueFile>>>,
    /// Those in which a read has failed. They are emptied and deleted.
    suspects: Mutex<BTreeSet<u32>>,
    /// Whether there is a log that compaction was not told of.
    overlooked: AtomicBool,
    /// The last log that was too damaged to be opened.
    pub lost_log: Option<u32>,
    /// The logs that the start has put back, until a survey has shown whether any value lay in them.
    pub restored: Mutex<BTreeMap<u32, PathBuf>>,
    /// The log of a commit that may have a receipt and has not succeeded, or zero. Without that commit a start would
    /// take the store for an old one, so the log stays until another has succeeded. So does a log whose
    /// [waiver](super::waiver) stands.
    pub unsettled_log: AtomicU32,
    /// Files up to this one may hold values whose rows were lost. They stay until that damage is closed.
    pub kept_up_to: AtomicU32,
    /// New files are at least this large, even in a small store.
    pub least_target: AtomicU64,
}

impl Files {
    pub fn open(home: Arc<Home>, folder: &Path, highest_used: u32) -> io::Result<Self> {
        home.check()?;
        let fs = &*home.fs;
        make_folder(fs, folder)?;
        let restored =
            second_names::restore_all(fs, folder, [Kind::Log, Kind::Sorted].map(Kind::extension), highest_used)?;
        // A power cut must not bring back a failed commit that this start has not seen.
        if rule("start_syncs_the_names") {
            fs.sync_folder(folder)?;
        }
        let (mut found, mut highest, mut lost_log) = (Vec::new(), highest_used, None);
        let mut has_waited = false;
        let mut open_again = |path: &Path| {
            if !std::mem::replace(&mut has_waited, true) && rule("start_waits_for_an_error_to_pass") {
                fs.pause(ERRORS_PASS_WITHIN);
            }
            open(fs, path)
        };
        for path in fs.list(folder)? {
            let number = path.file_stem().and_then(|stem| stem.to_str()?.parse().ok());
            let is_its = |kind: &Kind| path.extension().is_some_and(|extension| extension == kind.extension());
            if let Some((number, kind)) = number.zip([Kind::Log, Kind::Sorted].into_iter().find(is_its)) {
                highest = highest.max(number);
                match open(fs, &path).or_else(|_| open_again(&path)) {
                    Ok(file) => found.push(ValueFile::new(number, kind, file, None)),
                    Err(error) if is_about_the_process(&error) => return Err(error),
                    Err(error) => {
                        tracing::error!(
                            "cannot open {}, whose rows are lost: {error}; check this disk",
                            path.display()
                        );
                        lost_log = lost_log.max((kind == Kind::Log).then_some(number));
                    }
                }
            }
        }
        let files = Self {
            home,
            folder: folder.into(),
            set: (FileSet::default(), highest).into(),
            deleted: Mutex::default(),
            suspects: Mutex::default(),
            overlooked: false.into(),
            lost_log,
            restored: restored.into(),
            unsettled_log: 0.into(),
            kept_up_to: 0.into(),
            least_target: 0.into(),
        };
        found.into_iter().for_each(|file| drop(files.insert(file)));
        Ok(files)
    }

    pub fn fs(&self) -> Fs<'_> {
        &*self.home.fs
    }

    pub fn current(&self) -> FileSet {
        self.set.lock().0.clone()
    }

    /// Adds a file that survives a power cut: an empty one, or the one that is now at `from`.
    pub fn add(&self, kind: Kind, from: Option<&Path>) -> io::Result<Arc<ValueFile>> {
        self.home.check()?;
        let number = {
            let highest = &mut self.set.lock().1;
            *highest += 1;
            *highest
        };
        let (fs, path) = (self.fs(), self.folder.join(name(number, kind)));
        from.map_or(Ok(()), |from| fs.rename(from, &path))?;
        let save_name = || if rule("name_of_a_new_file_is_synced") { fs.sync_folder(&self.folder) } else { Ok(()) };
        let file = open(fs, &path).and_then(|file| save_name().map(|()| file));
        let logged = (kind == Kind::Log).then(AtomicU64::default);
        Ok(self.insert(ValueFile::new(number, kind, file.inspect_err(|_| _ = fs.remove(&path))?, logged)))
    }

    /// It replaces any file of the same number.
    pub fn insert(&self, file: ValueFile) -> Arc<ValueFile> {
        if file.kind == Kind::Log {
            second_names::give(self.fs(), &*file.file, &self.path_of(&file));
        }
        let file = Arc::new(file);
        Arc::make_mut(&mut self.set.lock().0).insert(file.number, file.clone());
        file
    }

    pub fn path_of(&self, file: &ValueFile) -> PathBuf {
        self.folder.join(file.name())
    }

    /// A file that a power cut brings back holds no live value, and is deleted again.
    pub fn delete(&self, file: &ValueFile) {
        let removed = Arc::make_mut(&mut self.set.lock().0).remove(&file.number);
        self.deleted.lock().retain(|file| file.strong_count() > 0);
        self.deleted.lock().extend(removed.as_ref().map(Arc::downgrade));
        self.suspects.lock().remove(&file.number);
        let path = self.path_of(file);
        if let Err(error) = self
            .home
            .check()
            .inspect(|()| second_names::remove(self.fs(), &path))
            .and_then(|()| self.fs().remove(&path))
        {
            tracing::warn!("cannot delete {} in {}: {error}", file.name(), self.folder.display());
        }
    }

    /// The bytes of deleted files that the disk does not have back yet.
    pub fn lingering_size(&self) -> u64 {
        self.deleted.lock().iter().filter_map(|file| Some(file.upgrade()?.size())).sum()
    }

    /// The bytes that the folder holds.
    pub fn size(&self) -> u64 {
        self.current().values().map(|file| file.size()).sum()
    }

    /// The same without what compaction is about to give back anyway: a log's zeros, padding and small rows.
    pub fn lasting_size(&self) -> u64 {
        let lasting = |file: &Arc<ValueFile>| file.logged.as_ref().map_or_else(|| file.size(), |it| it.load(Relaxed));
        self.current().values().map(lasting).sum()
    }

    /// How large a new file should be.
    pub fn target_size(&self) -> u64 {
        let size = self.size();
        let wanted = (size / FILE_SHARE).max(size.min(USUAL_FILE)).max(self.least_target.load(Relaxed));
        wanted.clamp(SMALLEST_FILE, LARGEST_FILE).next_multiple_of(CHUNK as u64)
    }

    /// Whether compaction must leave the file alone.
    pub fn is_kept(&self, number: u32) -> bool {
        number == self.unsettled_log.load(Relaxed) && rule("log_of_a_failed_commit_is_kept")
            || number <= self.kept_up_to.load(Relaxed)
    }

    /// Compaction may have passed over the log that was unsettled until now, unless that is the active one.
    pub fn set_unsettled_log(&self, number: u32, active: Option<u32>) {
        if ![0, number, active.unwrap_or(0)].contains(&self.unsettled_log.swap(number, Relaxed)) {
            self.ask_for_survey();
        }
    }

    pub fn is_suspect(&self, number: u32) -> bool {
        self.suspects.lock().contains(&number)
    }

    pub fn ask_for_survey(&self) {
        self.overlooked.store(true, Relaxed);
    }

    /// Whether compaction should survey the files. It says so only once, so the caller must then do it.
    pub fn need_survey(&self) -> bool {
        self.overlooked.swap(false, Relaxed) || !self.suspects.lock().is_empty()
    }

    /// Reads one value, with one seek.
    pub fn read(&self, files: &FileSet, key: &Bytes, place: Place) -> Result<Bytes, DiskError> {
        let problem = match files.get(&place.file).map(|file| file.read(place.offset.into(), place.len as usize)) {
            Some(Ok(value)) if place.holds(key, &value) || !rule("value_is_checked") => return Ok(value),
            Some(Ok(_)) => "a value fails its checksum".into(),
            Some(Err(error)) => error.to_string(),
            None => "the file is gone".into(),
        };
        let set = self.set.lock();
        if set.0.contains_key(&place.file) && self.suspects.lock().insert(place.file) {
            let (file, folder) = (place.file, self.folder.display());
            tracing::error!("file {file} in {folder} is damaged at byte {}: {problem}; check this disk", place.offset);
        }
        Err(DiskError::BadValue(key.clone()))
    }

    /// Reads one of the [`stretches`] with one seek, or value by value if part of it is damaged.
    pub fn read_stretch(
        &self,
        files: &FileSet,
        rows: Stretch,
        disk: &Scheduler,
    ) -> Vec<(Bytes, Place, Result<Bytes, DiskError>)> {
        let (first, end) = (rows[0].1, rows.iter().map(|(_, place)| place.end()).max().unwrap_or(0));
        let len = (end - u64::from(first.offset)) as usize;
        let whole = files.get(&first.file).and_then(|file| {
            // Pages that members have read lie scattered in the page cache, and each gap between them would be a
            // request.
            if len as u64 > LONGEST_GAP && disk.is_contended() {
                drop_pages(&*file.file, first.offset.into(), len);
            }
            file.read(first.offset.into(), len).ok()
        });
        let read = |(key, place): (Bytes, Place)| {
            let part =
                whole.as_ref().map(|whole| &whole[(place.offset - first.offset) as usize..][..place.len as usize]);
            let value = match part.filter(|value| place.holds(&key, value)) {
                Some(value) => Ok(Bytes::copy_from_slice(value)),
                None => self.read(files, &key, place),
            };
            (key, place, value)
        };
        rows.into_iter().map(read).collect()
    }
}

/// Large rows that lie close together in one file, in the order of their places. It is never empty.
pub type Stretch = Vec<(Bytes, Place)>;

pub fn stretches(mut rows: Vec<(Bytes, Place)>) -> Vec<Stretch> {
    rows.sort_unstable_by_key(|(_, place)| *place);
    let mut stretches = Vec::<Stretch>::new();
    for (key, place) in rows {
        let takes = |stretch: &&mut Stretch| {
            let (first, last) = (stretch[0].1, stretch[stretch.len() - 1].1);
            let is_near = u64::from(place.offset) <= last.end() + LONGEST_GAP;
            place.file == first.file && is_near && place.end() - u64::from(first.offset) <= CHUNK as u64
        };
        match stretches.last_mut().filter(takes) {
            Some(stretch) => stretch.push((key, place)),
            None => stretches.push(vec![(key, place)]),
        }
    }
    stretches
}

/// Such an error says nothing about the file.
pub fn is_about_the_process(error: &io::Error) -> bool {
    use Errno as E;
    let errno = Errno::from_io_error(error);
    matches!(errno, Some(E::ACCESS | E::PERM | E::MFILE | E::NFILE | E::NOMEM | E::ROFS | E::NOSPC | E::DQUOT))
}

pub fn make_folder(fs: Fs, folder: &Path) -> io::Result<()> {
    if !fs.exists(folder)? {
        fs.create_folder(folder)?;
        fs.sync_folder(folder.parent().unwrap_or(folder))?;
    }
    Ok(())
}

pub fn open(fs: Fs, path: &Path) -> io::Result<File> {
    let file = fs.open(path, Mode::Write)?;
    // Whoever wants more than one value asks for it, so reading ahead would only fill the page cache.
    file.advise(0, 0, Advice::Random);
    Ok(file)
}
