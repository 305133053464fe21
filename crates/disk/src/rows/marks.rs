//! The **marks**: two empty files whose times of change show that the rows have been put back to an earlier state.
//!
//! No program can set a time of change. Each commit holds a **claim** about one mark's time, and once the commit is
//! synced the other mark is touched. The next commit claims that one, and so on in turn. So every commit breaks the
//! claim of the one before it, whether a tool that restores the older rows then rewrites the marks or skips them.
//!
//! Invariant: the claim of the last synced commit holds after any crash. Its mark is not touched until a later commit
//! has been synced, and it names every time to which a power cut could take that mark back.
//!
//! A touch is synced in the background. If a power cut undoes it, a backup from that last moment passes for current.

use std::{
    fs::{self, File, Metadata},
    io,
    os::unix::fs::MetadataExt,
    path::Path,
    sync::{
        Arc,
        mpsc::{self, Receiver, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rustix::fs::{FsWord, Timespec, Timestamps, UTIME_NOW, futimens, statfs};
use serde::{Deserialize, Serialize};

use super::files::sync_folder;

/// At both ends of the index, as the checkpoint is.
pub const CLAIM_ROWS: [&[u8]; 2] = [b"\0marks", b"\xffmarks"];
const NAMES: [&str; 2] = ["mark-even", "mark-odd"];

/// After a sync of the marks their thread rests this many times as long as it took, within these bounds.
const REST: u32 = 20;
const SHORTEST_REST: Duration = Duration::from_millis(100);
const LONGEST_REST: Duration = Duration::from_secs(1);
/// An error must last a minute to count as a change.
const TRIES: usize = 600;
const PAUSE: Duration = Duration::from_millis(100);
/// After a power cut ZFS makes each synced touch again, at a new time. It saves the others as they were, within seconds.
const ZFS: FsWord = 0x2fc1_2fc1;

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

struct Mark {
    /// The store also works without one, as it must on a full disk. It then claims nothing.
    file: Option<File>,
    times: Mutex<MarkTimes>,
}

struct MarkTimes {
    /// What a power cut could leave.
    possible: Times,
    /// The same, once the sync that is under way has succeeded.
    after_sync: Times,
}

impl Mark {
    fn open(folder: &Path, name: &str) -> Self {
        let file = File::options().append(true).create(true).open(folder.join(name)).ok();
        let times = MarkTimes { possible: Times::ANY, after_sync: Times::ANY };
        Self { file: file.filter(|_| sync_folder(folder).is_ok()), times: times.into() }
    }

    fn touch(&self) {
        let Some(file) = &self.file else { return };
        let (now, mut times) = (Timespec { tv_sec: 0, tv_nsec: UTIME_NOW }, self.times.lock());
        let _ = futimens(file, &Timestamps { last_access: now, last_modification: now });
        let found = file.metadata().map_or(Times::ANY, Times::of);
        *times = MarkTimes { possible: times.possible.and(found), after_sync: times.after_sync.and(found) };
    }

    fn sync(&self) {
        let Some(file) = &self.file else { return };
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
        let marks = Arc::new(NAMES.map(|name| Mark::open(folder, name)));
        marks.iter().for_each(Mark::sync);
        let ((ask_for_sync, asked), shared) = (mpsc::sync_channel(1), marks.clone());
        if !statfs(folder).is_ok_and(|found| found.f_type == ZFS) {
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

    /// Call this once a commit with the claim has succeeded, and before anybody is told of it.
    pub fn break_earlier_claim(&self) {
        let mut next = self.next.lock();
        *next += 1;
        self.marks[*next as usize % 2].touch();
        let _ = self.ask_for_sync.try_send(());
    }
}

fn keep_synced(marks: &[Mark; 2], asked: &Receiver<()>) {
    while asked.recv().is_ok() {
        let began = Instant::now();
        marks.iter().for_each(Mark::sync);
        thread::sleep((began.elapsed() * REST).clamp(SHORTEST_REST, LONGEST_REST));
    }
}

#[test]
fn a_claim_names_every_time_since_the_last_sync_and_no_other() {
    let folder = tempfile::tempdir().unwrap();
    let mark = Mark::open(folder.path(), NAMES[0]);
    let claim = || Claim { number: 0, times: mark.times.lock().possible };
    let time = || Times::of(fs::metadata(folder.path().join(NAMES[0])).unwrap());
    mark.sync();
    let (synced, earlier_claim) = (time(), claim());
    while time() == synced {
        mark.touch();
    }
    assert!(claim().times == synced.and(time()) && claim().holds_in(folder.path()));
    assert!(!earlier_claim.holds_in(folder.path()));
    mark.sync();
    assert!(claim().times == time());
}

#[test]
fn errors_that_pass_after_some_seconds_break_no_claim() {
    let (folder, above) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mark = Mark::open(folder.path(), NAMES[0]);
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
