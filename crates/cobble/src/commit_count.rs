//! Keeping the number of the rows' commits outside `meta/`, so that a folder from earlier in the same run is noticed.
//!
//! A commit waits only for a write to a file in memory, which outlasts the process and cannot stall. A thread copies the count to a
//! file on disk, which also outlasts a reboot and a container, but lags. The store says when a commit must wait for that too.
//!
//! Invariant: no count is ahead of the synced commits, and no power cut leaves the file on disk without a sound one. It has two
//! pages, and the one that was synced last is not written.

use std::{
    env,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use cobble_disk::{Outlasts, Progress, Witness};
use cobble_model::{NodeId, id::short_hash};
use parking_lot::Mutex;

use crate::files::{is_damage, read_if_present, write_private};

const PAGE: usize = 4096;
const WRITE_EVERY: Duration = Duration::from_millis(50);
/// After a sync the thread rests this many times as long, since the disk may be that of the rows.
const REST: u32 = 100;
const SHORTEST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Count {
    pub lineage: u64,
    pub progress: Progress,
}

impl Count {
    /// A line with a checksum, padded so that writing it needs no read.
    fn page(self) -> String {
        let numbers = format!("{} {} {}", self.lineage, self.progress.store, self.progress.commits);
        let line = format!("{numbers} {}\n", short_hash(&[numbers.as_bytes()]));
        format!("{line:PAGE$}")
    }

    fn parse(page: &[u8]) -> Option<Self> {
        let line = page.split(|&byte| byte == b'\n').next()?;
        let mut numbers = str::from_utf8(line).ok()?.split(' ').map(str::parse);
        let mut next = || numbers.next()?.ok();
        let count = Self { lineage: next()?, progress: Progress { store: next()?, commits: next()? } };
        (count.page().lines().next()?.as_bytes() == line).then_some(count)
    }
}

/// The sound counts in a file. It is empty only if there is no such file.
pub fn read(file: &Path) -> io::Result<Vec<Count>> {
    let Some(bytes) = read_if_present(file)? else { return Ok(Vec::new()) };
    let counts = Vec::from_iter(bytes.chunks(PAGE).filter_map(Count::parse));
    if counts.is_empty() {
        return Err(io::Error::new(ErrorKind::InvalidData, format!("{} is damaged", file.display())));
    }
    Ok(counts)
}

/// The node's file in memory: in the folder that systemd gives a service, or else in `/dev/shm`.
pub fn file_in_memory(node: NodeId) -> Option<PathBuf> {
    let user = fs::metadata("/proc/self").ok()?.uid();
    let given = env::var_os("RUNTIME_DIRECTORY").and_then(|list| env::split_paths(&list).find(|it| it.is_absolute()));
    // Anybody can make a folder in `/dev/shm`, and must not get to write a count.
    let is_own = |folder: &PathBuf| {
        let _ = DirBuilder::new().mode(0o700).create(folder);
        fs::symlink_metadata(folder).is_ok_and(|it| it.is_dir() && it.uid() == user && it.mode() & 0o022 == 0)
    };
    let folder = given.into_iter().chain([format!("/dev/shm/cobble-{user}").into()]).find(is_own);
    if folder.is_none() {
        tracing::warn!("cannot use /dev/shm/cobble-{user}, so a disk that loses its last commits may go unnoticed");
    }
    Some(folder?.join(node.to_string()))
}

/// Anybody may clear a cache folder while the node runs.
pub fn make_folder_of(file: &Path) -> io::Result<()> {
    file.parent().map_or(Ok(()), |folder| DirBuilder::new().recursive(true).mode(0o700).create(folder))
}

struct CountFile {
    path: PathBuf,
    pages: usize,
    file: Option<File>,
    /// The page that takes the writes until the next sync.
    next: usize,
    has_warned: bool,
}

impl CountFile {
    fn new(path: PathBuf, pages: usize) -> Mutex<Self> {
        Mutex::new(Self { path, pages, file: None, next: 0, has_warned: false })
    }

    /// Gives every page the count. A sound file is written in place, which a full disk still allows.
    fn open(&self, count: Count) -> anyhow::Result<File> {
        let (page, open) = (count.page(), || File::options().write(true).open(&self.path));
        let found = read(&self.path);
        if let Some(file) = found.as_ref().ok().and_then(|_| open().ok()) {
            // A sound page is written last.
            let is_first_sound = fs::read(&self.path)?.chunks(PAGE).next().and_then(Count::parse).is_some();
            for at in (0..self.pages).map(|at| (at + usize::from(is_first_sound)) % self.pages) {
                file.write_all_at(page.as_bytes(), (at * PAGE) as u64).and_then(|()| file.sync_data())?;
            }
            return Ok(file);
        }
        // It must not make the folder a copy at each start.
        if found.is_err_and(|error| is_damage(&error)) {
            fs::remove_file(&self.path)?;
        }
        make_folder_of(&self.path)?;
        write_private(&self.path, &page.repeat(self.pages))?;
        Ok(open()?)
    }

    fn try_write(&mut self, count: Count, outlasts: Outlasts) -> anyhow::Result<()> {
        let syncs = outlasts == Outlasts::PowerCut;
        if syncs && self.is_missing() {
            self.file = Some(self.open(count)?);
        } else if let Some(file) = &self.file {
            file.write_all_at(count.page().as_bytes(), (self.next * PAGE) as u64)?;
            if syncs {
                file.sync_data()?;
                self.next = (self.next + 1) % self.pages;
            }
        }
        Ok(())
    }

    /// A failure stops no commit, since the count only ever exposes a folder.
    fn write(&mut self, count: Count, outlasts: Outlasts) -> bool {
        let Err(error) = self.try_write(count, outlasts) else { return true };
        if !std::mem::replace(&mut self.has_warned, true) {
            tracing::warn!("cannot count commits in {}: {error:#}", self.path.display());
        }
        false
    }

    /// Whether it could not be made, or somebody has deleted it. The next synced write then makes it.
    fn is_missing(&mut self) -> bool {
        self.file.take_if(|file| file.metadata().is_ok_and(|found| found.nlink() == 0));
        self.file.is_none()
    }
}

struct Files {
    latest: Mutex<Option<Count>>,
    in_memory: Option<Mutex<CountFile>>,
    on_disk: Mutex<CountFile>,
}

impl Files {
    /// Writes the latest count, and returns whether that has succeeded.
    fn write(&self, file: &Mutex<CountFile>, outlasts: Outlasts) -> bool {
        let mut file = file.lock();
        let latest = *self.latest.lock();
        latest.is_some_and(|count| file.write(count, outlasts))
    }

    fn keep_copying(&self, commits: &Receiver<()>) {
        let (mut next_sync, mut is_synced) = (Instant::now(), true);
        loop {
            let wait = if is_synced { Duration::MAX } else { next_sync.saturating_duration_since(Instant::now()) };
            if commits.recv_timeout(wait) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
            let (began, is_due) = (Instant::now(), Instant::now() >= next_sync);
            is_synced = self.write(&self.on_disk, if is_due { Outlasts::PowerCut } else { Outlasts::Kill }) && is_due;
            if is_due {
                next_sync = Instant::now() + (began.elapsed() * REST).clamp(SHORTEST_REST, LONGEST_REST);
                if let Some(file) = self.in_memory.as_ref().filter(|file| file.lock().is_missing()) {
                    self.write(file, Outlasts::PowerCut);
                }
            }
            thread::sleep(WRITE_EVERY);
        }
    }
}

/// The witness of one run's commits.
pub struct Counter {
    lineage: u64,
    files: Arc<Files>,
    wake: SyncSender<()>,
}

impl Counter {
    pub fn start(lineage: u64, in_memory: Option<PathBuf>, on_disk: PathBuf) -> io::Result<Arc<Self>> {
        let (in_memory, on_disk) = (in_memory.map(|path| CountFile::new(path, 1)), CountFile::new(on_disk, 2));
        let (files, (wake, commits)) =
            (Arc::new(Files { latest: None.into(), in_memory, on_disk }), mpsc::sync_channel(1));
        let copied = files.clone();
        thread::Builder::new().name("commit-count".into()).spawn(move || copied.keep_copying(&commits))?;
        Ok(Arc::new(Self { lineage, files, wake }))
    }

    /// Syncs the count, and returns whether that has succeeded.
    pub fn save(&self) -> bool {
        self.files.write(&self.files.on_disk, Outlasts::PowerCut)
    }
}

impl Drop for Counter {
    /// The thread may outlive it by a moment, and must not write over the next run's count.
    fn drop(&mut self) {
        *self.files.latest.lock() = None;
    }
}

impl Witness for Counter {
    fn note(&self, progress: Progress, outlasts: Outlasts) {
        *self.files.latest.lock() = Some(Count { lineage: self.lineage, progress });
        self.files.in_memory.iter().for_each(|file| _ = self.files.write(file, outlasts));
        if outlasts == Outlasts::Kill || !self.save() {
            let _ = self.wake.try_send(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(commits: u64) -> Progress {
        Progress { store: 2, commits }
    }

    fn newest(file: &Path) -> Option<u64> {
        read(file).unwrap().iter().map(|count| count.progress.commits).max()
    }

    #[test]
    fn a_power_cut_that_spoils_the_page_under_way_leaves_the_last_synced_count() {
        let folder = tempfile::tempdir().unwrap();
        let (path, cut) = (folder.path().join("count"), folder.path().join("after-the-cut"));
        let mut file = CountFile::new(path.clone(), 2).into_inner();
        for synced in [10, 20, 30] {
            assert!(file.write(Count { lineage: 1, progress: after(synced) }, Outlasts::PowerCut));
            let before = fs::read(&path).unwrap();
            (1..4)
                .for_each(|more| _ = file.write(Count { lineage: 1, progress: after(synced + more) }, Outlasts::Kill));
            assert_eq!(newest(&path), Some(synced + 3));
            let now = fs::read(&path).unwrap();
            let pages = before.chunks(PAGE).zip(now.chunks(PAGE));
            let left = Vec::from_iter(pages.map(|(old, new)| if old == new { old } else { &[b'7'; PAGE] }));
            fs::write(&cut, left.concat()).unwrap();
            assert_eq!(newest(&cut), Some(synced));
        }
    }

    #[test]
    fn a_flipped_bit_gives_no_other_count() {
        let count = Count { lineage: 1, progress: after(3) };
        for bit in 0..8 * 40 {
            let mut page = count.page().into_bytes();
            page[bit / 8] ^= 1 << (bit % 8);
            assert!(Count::parse(&page).is_none_or(|found| found == count));
        }
    }

    #[test]
    fn a_count_is_in_memory_at_once_and_reaches_the_disk_although_both_files_are_deleted() {
        let folder = tempfile::tempdir().unwrap();
        let [in_memory, on_disk] = ["memory", "disk"].map(|name| folder.path().join(name));
        let counter = Counter::start(1, Some(in_memory.clone()), on_disk.clone()).unwrap();
        counter.note(after(5), Outlasts::PowerCut);
        assert_eq!((newest(&in_memory), newest(&on_disk)), (Some(5), Some(5)));
        counter.note(after(6), Outlasts::Kill);
        assert_eq!(newest(&in_memory), Some(6));

        fs::remove_file(&in_memory).and(fs::remove_file(&on_disk)).unwrap();
        counter.note(after(7), Outlasts::Kill);
        let deadline = Instant::now() + Duration::from_secs(60);
        while (newest(&in_memory), newest(&on_disk)) != (Some(7), Some(7)) {
            assert!(Instant::now() < deadline);
            thread::sleep(WRITE_EVERY);
        }
    }
}
