//! The **marks**: two small files that show that the rows have been put back to an earlier state.
//!
//! No program can set a time of change. Each commit holds a **claim** about one mark's time, and once the commit is
//! synced its [receipt] is written into the other mark. The next commit claims that one, and so on in turn. So every
//! commit breaks the claim of the one before it. A power cut may undo the change of the time, but not the receipt. A
//! tool that restores older rows then either rewrites the mark, at a new time, or leaves a receipt that they lack.
//!
//! Invariant: the claim of the last synced commit holds after any crash. Its mark is not written until a later commit
//! has been synced, and it names every time to which a power cut could take that mark back.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FsWord, Timespec, Timestamps, UTIME_NOW, futimens, statfs};
use serde::{Deserialize, Serialize};

use super::{
    files::{sync_data, sync_folder},
    receipt::{self, Receipts},
    record::Checkpoint,
};
use crate::scheduler::Scheduler;

/// At both ends of the index, as the checkpoint is.
pub const CLAIM_ROWS: [&[u8]; 2] = [b"\0marks", b"\xffmarks"];
pub const NAMES: [&str; 2] = ["mark-even", "mark-odd"];

/// The marks' times are synced this often, so that a claim names only a short range of them.
const REST: Duration = Duration::from_secs(1);
/// An error must last a minute to count as a change.
const TRIES: usize = 600;
const PAUSE: Duration = Duration::from_millis(100);
/// After a power cut ZFS makes each synced change again, at a new time. It saves the others as they were, within
/// seconds. So there the marks are only touched and never synced, and the receipts have files of their own.
/// A receipt that was made again cannot be told from one that a tool has put back, and both [count](receipts_follow) so.
const ZFS: FsWord = 0x2fc1_2fc1;
const RECEIPTS_ON_ZFS: [&str; 2] = ["receipt-even", "receipt-odd"];

/// In nanoseconds. A mark is touched right after its receipt is written.
const TOUCH_FOLLOWS_WITHIN: i64 = 1_000_000_000;

fn is_on_zfs(folder: &Path) -> bool {
    receipt::patiently(|| Ok(statfs(folder)?)).is_ok_and(|found| found.f_type == ZFS)
        || cfg!(test) && folder.join("as-on-zfs").exists()
}

fn receipt_files(folder: &Path) -> [PathBuf; 2] {
    if is_on_zfs(folder) { RECEIPTS_ON_ZFS } else { NAMES }.map(|name| folder.join(name))
}

pub fn read_receipts(folder: &Path, salt: u64) -> Receipts {
    let (ours, unsynced) =
        (receipt_files(folder).map(|file| receipt::read(&file, salt)), folder.join(receipt::UNSYNCED));
    Receipts {
        synced: ours.into_iter().chain([receipt::read(&unsynced, salt)]).flatten().max().unwrap_or_default(),
        is_exact: ours.iter().all(Option::is_some) && unsynced.try_exists().is_ok_and(|exists| !exists),
    }
}

/// Where receipts have files of their own: whether each was last changed just before its mark. A power cut can take the
/// marks back to the moment of a backup, and a tool that skips equal files then rewrites only the receipts.
pub fn receipts_follow(folder: &Path) -> bool {
    let time = |file: &Path| receipt::patiently(|| fs::metadata(file)).map(|found| Times::of(found).0);
    receipt_files(folder).iter().zip(NAMES).all(|(receipt, mark)| {
        receipt.ends_with(mark)
            || match time(receipt).and_then(|written| Ok(time(&folder.join(mark))?.saturating_sub(written))) {
                Ok(gap) => (0..TOUCH_FOLLOWS_WITHIN).contains(&gap),
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            }
    })
}

/// The earliest and the latest of some times of change, in nanoseconds. A clock may go back, so they have no order.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Times(i64, i64);

impl Times {
    const ANY: Self = Self(i64::MIN, i64::MAX);

    fn of(file: Metadata) -> Self {
        let time = file.ctime().saturating_mul(1_000_000_000).saturating_add(file.ctime_nsec());
        Self(time, time)
    }

    fn and(self, other: Self) -> Self {
        Self(self.0.min(other.0), self.1.max(other.1))
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Claim {
    /// Counts the commits, and so also says which mark is meant.
    pub number: u64,
    times: Times,
}

cobble_model::fixture!("claim about a mark", type Claim);

impl Claim {
    /// Whether it is certain that no commit was acknowledged after this one. Its receipt would be in the claimed mark,
    /// and the commit itself may have been wiped out without a trace.
    pub fn is_known_to_be_last(self, folder: &Path, salt: u64) -> bool {
        let file = &receipt_files(folder)[self.number as usize % 2];
        folder.join(receipt::UNSYNCED).exists() || receipt::read(file, salt).is_some()
    }

    pub fn holds_in(self, folder: &Path) -> bool {
        let look = |_| match fs::metadata(folder.join(NAMES[self.number as usize % 2])) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                thread::sleep(PAUSE);
                None
            }
            found => Some(found.ok()),
        };
        let found = || (0..TRIES).find_map(look).flatten().map_or(Times::ANY, Times::of);
        self.times == Times::ANY || self.times.and(found()) == self.times
    }
}

/// A file that is opened when it is first needed. A full disk may not let a start make it.
struct LateFile(PathBuf, OnceLock<File>);

impl LateFile {
    fn get(&self) -> io::Result<&File> {
        if let Some(file) = self.1.get() {
            return Ok(file);
        }
        let file = File::options().write(true).create(true).truncate(false).open(&self.0)?;
        sync_folder(self.0.parent().unwrap_or(&self.0))?;
        Ok(self.1.get_or_init(|| file))
    }
}

struct Mark {
    file: LateFile,
    /// The receipt's file, where that is not the mark itself.
    apart: Option<LateFile>,
    times: Mutex<MarkTimes>,
}

struct MarkTimes {
    /// What a power cut could leave.
    possible: Times,
    /// The same, once the sync that is under way has succeeded.
    after_sync: Times,
}

impl Mark {
    fn open(folder: &Path, index: usize) -> Self {
        let (file, receipt) = (folder.join(NAMES[index]), receipt_files(folder)[index].clone());
        let apart = (receipt != file).then(|| LateFile(receipt, OnceLock::new()));
        let times = MarkTimes { possible: Times::ANY, after_sync: Times::ANY };
        Self { file: LateFile(file, OnceLock::new()), apart, times: times.into() }
    }

    fn receipt(&self) -> &LateFile {
        self.apart.as_ref().unwrap_or(&self.file)
    }

    /// Saves a receipt, which changes the mark's time. A write that fails may change it too.
    fn write(&self, receipt: &[u8]) -> io::Result<()> {
        let (mark, file) = (self.file.get()?, self.receipt().get()?);
        let written = file.write_all_at(receipt, 0);
        if self.apart.is_some() {
            let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
            let _ = futimens(mark, &Timestamps { last_access: now, last_modification: now });
        }
        let mut times = self.times.lock();
        let found = mark.metadata().map_or(Times::ANY, Times::of);
        *times = MarkTimes { possible: times.possible.and(found), after_sync: times.after_sync.and(found) };
        drop(times);
        written.and_then(|()| sync_data(file))
    }

    fn sync(&self) {
        let Ok(file) = self.file.get() else { return };
        let mut times = self.times.lock();
        times.after_sync = file.metadata().map_or(Times::ANY, Times::of);
        drop(times);
        if file.sync_all().is_ok() {
            let mut times = self.times.lock();
            times.possible = times.after_sync;
        }
    }
}

pub struct Marks {
    marks: Arc<[Mark; 2]>,
    /// The number of the next claim.
    next: Mutex<u64>,
    ask_for_sync: SyncSender<()>,
}

impl Marks {
    /// `last` is the claim that the rows hold.
    pub fn open(folder: &Path, last: Option<Claim>) -> io::Result<Self> {
        let marks = Arc::new([0, 1].map(|index| Mark::open(folder, index)));
        marks.iter().for_each(Mark::sync);
        let ((ask_for_sync, asked), shared) = (mpsc::sync_channel(1), marks.clone());
        if !is_on_zfs(folder) {
            thread::Builder::new().name("rows-marks".into()).spawn(move || keep_synced(&shared, &asked))?;
        }
        Ok(Self { marks, next: last.map_or(0, |last| last.number + 1).into(), ask_for_sync })
    }

    /// The rows for the next commit. Commits must come one at a time.
    pub fn claim(&self) -> [(Bytes, Option<Bytes>); 2] {
        let number = *self.next.lock();
        let claim = Claim { number, times: self.marks[number as usize % 2].times.lock().possible };
        let encoded = Bytes::from(postcard::to_stdvec(&claim).expect("numbers can be encoded"));
        CLAIM_ROWS.map(|key| (key.into(), Some(encoded.clone())))
    }

    /// Saves the receipt of a synced commit that holds the claim. Call it before anybody sees that commit.
    pub fn write_receipt(&self, synced: Checkpoint, disk: &Scheduler) -> io::Result<()> {
        let (mark, page) = (&self.marks[(*self.next.lock() + 1) as usize % 2], receipt::page(synced));
        let _ = self.ask_for_sync.try_send(());
        disk.sync(page.len(), || mark.write(&page))
    }

    /// How many commits have succeeded since the store was made.
    pub fn commits(&self) -> u64 {
        *self.next.lock()
    }

    /// The commit with the claim has succeeded. After a failure the next one claims the same mark.
    pub fn advance(&self) {
        *self.next.lock() += 1;
    }

    /// At a start, saves the receipt of the last commit, which a crash may have left without one.
    pub fn catch_up(&self, folder: &Path, last: Checkpoint) -> io::Result<()> {
        let mark = &self.marks[*self.next.lock() as usize % 2];
        // The process may have died between the receipt's write and its sync.
        if receipt::read(&mark.receipt().0, last.salt) == Some(last.last) {
            sync_data(mark.receipt().get()?)?;
        } else {
            mark.write(&receipt::page(last))?;
        }
        let _ = fs::remove_file(folder.join(receipt::UNSYNCED));
        Ok(())
    }
}

fn keep_synced(marks: &[Mark; 2], asked: &Receiver<()>) {
    while asked.recv().is_ok() {
        marks.iter().for_each(Mark::sync);
        thread::sleep(REST);
    }
}

#[test]
fn a_claim_names_every_time_since_the_last_sync_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let mark = Mark::open(folder.path(), 0);
    let claim = || Claim { number: 0, times: mark.times.lock().possible };
    let time = || Times::of(fs::metadata(folder.path().join(NAMES[0])).unwrap());
    mark.sync();
    let (synced, earlier_claim) = (time(), claim());
    while time() == synced {
        mark.write(b"receipt").unwrap();
    }
    assert!(claim().times == synced.and(time()) && claim().holds_in(folder.path()));
    assert!(!earlier_claim.holds_in(folder.path()));
    mark.sync();
    assert!(claim().times == time());
}

#[test]
fn errors_that_pass_after_some_seconds_break_no_claim() {
    let (folder, above) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mark = Mark::open(folder.path(), 0);
    mark.sync();
    let claim = Claim { number: 0, times: mark.times.lock().possible };
    // Nothing can be found through a link to itself.
    let [link, sound] = ["rows", "sound"].map(|name| above.path().join(name));
    std::os::unix::fs::symlink(&link, &link).and(std::os::unix::fs::symlink(folder.path(), &sound)).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(3));
            fs::rename(&sound, &link).unwrap();
        });
        assert!(claim.holds_in(&link));
    });
}
