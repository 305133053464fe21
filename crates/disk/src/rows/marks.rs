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
    io,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::DiskError;
use cobble_model::mutation::rule;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{
    files::Address,
    home::Home,
    index::decode,
    page_cache::{PAGE, drop_from_page_cache},
    receipt::{self, Receipts},
    record::{Checkpoint, Commit},
};
use crate::{
    scheduler::Scheduler,
    vfs::{File, Fs, Mode, OpenFile, Stat},
};

/// At both ends of the index, as the checkpoint is.
pub const CLAIM_ROWS: [&[u8]; 2] = [b"\0marks", b"\xffmarks"];
pub const NAMES: [&str; 2] = ["mark-even", "mark-odd"];
/// The file that names the last [`Waiver`] that was revoked.
pub const REVOKED: &str = "revoked";

/// The marks' times are synced this often, so that a claim names only a short range of them.
const REST: Duration = Duration::from_secs(1);
/// That commits the file system's journal, at four operations or more. So a strained disk rests this many times as long.
const RESTS_UNDER_STRAIN: usize = 30;
/// An error must last a minute to count as a change.
const TRIES: usize = 600;
/// After a power cut ZFS makes each synced change again, at a new time. It saves the others as they were, within
/// seconds. So there the marks are only touched and never synced, and the receipts have files of their own.
/// A receipt that was made again cannot be told from one that a tool has put back, and both [count](Marks::follow_their_receipts) so.
const RECEIPTS_ON_ZFS: [&str; 2] = ["receipt-even", "receipt-odd"];

/// In nanoseconds. A mark is touched right after its receipt is written.
const TOUCH_FOLLOWS_WITHIN: i64 = 1_000_000_000;

/// The earliest and the latest of some times of change, in nanoseconds. A clock may go back, so they have no order.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Times(i64, i64);

impl Times {
    const ANY: Self = Self(i64::MIN, i64::MAX);

    fn of(found: io::Result<Stat>) -> Self {
        found.map_or(Self::ANY, |found| Self(found.ctime, found.ctime))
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
    /// In its row it follows the rest, if there is one.
    #[serde(skip)]
    pub waiver: Option<Waiver>,
}

/// See [`super::waiver`].
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiver {
    /// Where the next commit's frame begins.
    pub next: Address,
    /// The times of change that its log may have, in nanoseconds.
    pub since: i64,
    pub until: i64,
}

cobble_model::fixture!("claim about a mark", type Claim);
cobble_model::fixture!("waiver after a claim", type Waiver);

impl Waiver {
    pub fn covers(self, time: i64) -> bool {
        (self.since..=self.until).contains(&time)
    }
}

impl Claim {
    /// A commit that only repeats another has none.
    pub fn of(commit: &Commit) -> Option<Self> {
        commit
            .rows
            .iter()
            .rfind(|(key, _)| key == CLAIM_ROWS[0])
            .and_then(|(_, claim)| Self::decode(claim.as_ref()?).ok())
    }

    pub fn decode(row: &[u8]) -> Result<Self, DiskError> {
        let rest = postcard::take_from_bytes::<Self>(row).map_or(&[][..], |(_, rest)| rest);
        Ok(Self { waiver: (!rest.is_empty()).then(|| decode(rest)).transpose()?, ..decode(row)? })
    }

    fn encode(self) -> Bytes {
        let waiver = self.waiver.iter().map(postcard::to_stdvec);
        let parts: Result<Vec<_>, _> = [postcard::to_stdvec(&self)].into_iter().chain(waiver).collect();
        parts.expect("numbers can be encoded").concat().into()
    }
}

/// A file that is opened when it is first needed. A full disk may not let a start make it.
struct LateFile(PathBuf, OnceLock<File>);

impl LateFile {
    fn get(&self, fs: Fs) -> io::Result<&dyn OpenFile> {
        if let Some(file) = self.1.get() {
            return Ok(&**file);
        }
        let file = fs.open(&self.0, Mode::Write)?;
        if rule("name_of_a_mark_is_synced") {
            fs.sync_folder(self.0.parent().unwrap_or(&self.0))?;
        }
        Ok(&**self.1.get_or_init(|| file))
    }
}

struct Mark {
    home: Arc<Home>,
    file: LateFile,
    /// Except on ZFS it is the same file. But Linux reports a failed write only once through each descriptor, so a sync
    /// of the mark's time must not use this one.
    receipt: LateFile,
    times: Mutex<MarkTimes>,
}

struct MarkTimes {
    /// What a power cut could leave.
    possible: Times,
    /// The same, once the sync that is under way has succeeded.
    after_sync: Times,
}

impl Mark {
    fn new(home: &Arc<Home>, index: usize, is_on_zfs: bool) -> Self {
        let late = |name| LateFile(home.path.join(name), OnceLock::new());
        let (file, receipt) = (late(NAMES[index]), late(if is_on_zfs { RECEIPTS_ON_ZFS } else { NAMES }[index]));
        Self {
            home: home.clone(),
            file,
            receipt,
            times: MarkTimes { possible: Times::ANY, after_sync: Times::ANY }.into(),
        }
    }

    fn fs(&self) -> Fs<'_> {
        &*self.home.fs
    }

    fn is_on_zfs(&self) -> bool {
        self.receipt.0 != self.file.0
    }

    fn has_time_within(&self, times: Times) -> bool {
        times == Times::ANY
            || times.and(Times::of(self.fs().with_tries(TRIES, || self.fs().stat(&self.file.0)))) == times
    }

    /// Saves a receipt, which changes the mark's time. A write that fails may change it too.
    fn write(&self, receipt: &[u8], saves_time: bool) -> io::Result<()> {
        let mark = self.file.get(self.fs())?;
        let file = if rule("receipt_has_its_own_descriptor") { self.receipt.get(self.fs())? } else { mark };
        let written = file.write(receipt, 0);
        if self.is_on_zfs() {
            let _ = mark.touch();
        }
        self.note_time(mark);
        written.and_then(|()| match saves_time {
            true => file.sync_all(),
            false if rule("receipt_is_synced") => file.sync_data(),
            false => Ok(()),
        })
    }

    /// Call it after whatever may have changed the time.
    fn note_time(&self, mark: &dyn OpenFile) -> Times {
        let mut times = self.times.lock();
        let found = Times::of(mark.stat());
        let possible = if rule("claim_names_every_unsynced_time") { times.possible.and(found) } else { found };
        *times = MarkTimes { possible, after_sync: times.after_sync.and(found) };
        found
    }

    fn sync(&self) {
        let Ok(file) = self.file.get(self.fs()) else { return };
        let mut times = self.times.lock();
        times.after_sync = Times::of(file.stat());
        drop(times);
        if !rule("time_of_a_mark_is_synced") || file.sync_all().is_ok() {
            let mut times = self.times.lock();
            times.possible = times.after_sync;
        }
    }
}

pub struct Marks {
    home: Arc<Home>,
    marks: Arc<[Mark; 2]>,
    /// The number of the next claim.
    next: Mutex<u64>,
    /// The commit whose receipt the start has failed to write.
    owed: Mutex<Option<Checkpoint>>,
    ask_for_sync: OnceLock<SyncSender<()>>,
    revoked: LateFile,
}

impl Marks {
    /// It changes nothing, so that a start can judge the marks first. [`Self::begin_at`] must follow.
    pub fn find(home: &Arc<Home>) -> io::Result<Self> {
        let is_on_zfs = home.fs.patiently(|| home.fs.is_zfs(&home.path))?;
        let marks = Arc::new([0, 1].map(|index| Mark::new(home, index, is_on_zfs)));
        let (ask_for_sync, revoked) = (OnceLock::new(), LateFile(home.path.join(REVOKED), OnceLock::new()));
        Ok(Self { home: home.clone(), marks, next: 0.into(), owed: None.into(), ask_for_sync, revoked })
    }

    pub fn are_on_zfs(&self) -> bool {
        self.marks[0].is_on_zfs()
    }

    /// The file system's time. It touches the mark that the next commit will claim, so no commit may be in doubt.
    pub fn now(&self) -> Option<i64> {
        let mark = &self.marks[*self.next.lock() as usize % 2];
        let file = mark.file.get(mark.fs()).ok()?;
        let (touched, time) = (file.touch(), mark.note_time(file));
        self.ask_for_sync.get().inspect(|ask| _ = ask.try_send(()));
        (touched.is_ok() && time != Times::ANY).then_some(time.0)
    }

    /// Call it before a waiver is given, so that revoking it needs no room.
    pub fn make_room_to_revoke(&self) -> io::Result<()> {
        let file = self.revoked.get(&*self.home.fs)?;
        if file.stat()?.len == 0 { file.write(&[0; PAGE], 0).and_then(|()| file.sync_data()) } else { Ok(()) }
    }

    pub fn revoke(&self, waiver: Waiver, salt: u64, disk: &Scheduler) -> io::Result<()> {
        let (file, page) = (self.revoked.get(&*self.home.fs)?, receipt::page(Checkpoint { salt, last: waiver.next }));
        disk.sync(page.len(), || {
            file.write(&page, 0)?;
            if rule("revocation_is_synced") { file.sync_data() } else { Ok(()) }
        })
    }

    /// Only what the disk holds counts. A start must not write the note again, since a power cut could then spoil it.
    pub fn has_revoked(&self, waiver: Waiver, salt: u64) -> bool {
        let (fs, path) = (&*self.home.fs, &self.revoked.0);
        if let Ok(file) = fs.patiently(|| fs.open(path, Mode::Read))
            && rule("revocation_is_read_past_the_cache")
        {
            let _ = fs.patiently(|| file.sync_data());
            drop_from_page_cache(&*file);
        }
        receipt::read(fs, path, salt) == Some(waiver.next)
    }

    fn unsynced_receipt(&self) -> PathBuf {
        self.home.path.join(receipt::UNSYNCED)
    }

    pub fn receipts(&self, salt: u64) -> Receipts {
        let (fs, unsynced) = (&*self.home.fs, self.unsynced_receipt());
        let ours = self.marks.each_ref().map(|mark| receipt::read(fs, &mark.receipt.0, salt));
        Receipts {
            synced: ours.into_iter().chain([receipt::read(fs, &unsynced, salt)]).flatten().max().unwrap_or_default(),
            are_sound: ours.map(|found| found.is_some()),
            may_be_outdated: fs.patiently(|| fs.exists(&unsynced)).unwrap_or(true),
        }
    }

    pub fn bear_out(&self, claim: Claim) -> bool {
        self.marks[claim.number as usize % 2].has_time_within(claim.times) || !rule("claim_is_checked")
    }

    /// Where receipts have files of their own: whether each was last changed just before its mark. A power cut can take
    /// the marks back to the moment of a backup, and a tool that skips equal files then rewrites only the receipts.
    pub fn follow_their_receipts(&self) -> bool {
        let fs = &*self.home.fs;
        let time = |file: &LateFile| fs.patiently(|| fs.stat(&file.0)).map(|found| found.ctime);
        self.marks.iter().filter(|mark| mark.is_on_zfs()).all(|Mark { file, receipt, .. }| {
            match time(receipt).and_then(|written| Ok(time(file)?.saturating_sub(written))) {
                Ok(gap) => (0..TOUCH_FOLLOWS_WITHIN).contains(&gap),
                Err(error) => error.kind() == io::ErrorKind::NotFound,
            }
        })
    }

    /// `next` is how many commits the rows hold.
    pub fn begin_at(&self, next: u64) {
        *self.next.lock() = next;
        self.sync();
    }

    /// Saves the marks' times, so that later claims name only a short range of them. Only one thread may call this.
    pub fn sync(&self) {
        self.marks.iter().for_each(Mark::sync);
    }

    /// Starts the thread that does so after commits. It ends with the marks.
    pub fn keep_synced(&self, disk: Arc<Scheduler>) -> io::Result<()> {
        if !self.are_on_zfs() {
            let ((ask, asked), marks) = (mpsc::sync_channel(1), self.marks.clone());
            let keep_synced = move || {
                for () in asked {
                    marks.iter().for_each(Mark::sync);
                    thread::sleep(REST);
                    (1..RESTS_UNDER_STRAIN).take_while(|_| disk.is_strained()).for_each(|_| thread::sleep(REST));
                }
            };
            thread::Builder::new().name("rows-marks".into()).spawn(keep_synced)?;
            let _ = self.ask_for_sync.set(ask);
        }
        Ok(())
    }

    /// The rows for the next commit. Commits must come one at a time.
    pub fn claim(&self, waiver: Option<Waiver>) -> io::Result<[(Bytes, Option<Bytes>); 2]> {
        if rule("owed_receipt_precedes_a_commit") {
            self.write_owed_receipt()?;
        }
        let number = *self.next.lock();
        let mark = &self.marks[number as usize % 2];
        let mut times = mark.times.lock().possible;
        // After an error any earlier time is possible, but a later one must still break the claim.
        if times == Times::ANY && rule("claim_excludes_later_times") {
            times.1 = mark.file.get(mark.fs())?.stat()?.ctime;
        }
        let encoded = Claim { number, times, waiver }.encode();
        Ok(CLAIM_ROWS.map(|key| (key.into(), Some(encoded.clone()))))
    }

    /// Saves the receipt of a synced commit that holds the claim. Call it before anybody sees that commit.
    pub fn write_receipt(&self, synced: Checkpoint, disk: &Scheduler) -> io::Result<()> {
        let (mark, page) = (&self.marks[receipt::mark_of(*self.next.lock())], receipt::page(synced));
        self.ask_for_sync.get().inspect(|ask| _ = ask.try_send(()));
        disk.sync(page.len(), || mark.write(&page, false))
    }

    /// How many commits have succeeded since the store was made.
    pub fn commits(&self) -> u64 {
        *self.next.lock()
    }

    /// The commit with the claim has succeeded. After a failure the next one claims the same mark.
    pub fn advance(&self) {
        *self.next.lock() += 1;
    }

    /// Gives both marks of a store without a commit a receipt, so that a missing one means damage from then on.
    pub fn begin_store(&self, empty: Checkpoint) -> io::Result<()> {
        self.marks.iter().try_for_each(|mark| mark.write(&receipt::page(empty), false))
    }

    /// At a start, saves the receipt of the last commit. A crash may have left that without one, or with one that only
    /// the page cache has. If this fails, the next commit tries again.
    pub fn catch_up(&self, last: Checkpoint) -> io::Result<()> {
        *self.owed.lock() = Some(last).filter(|_| rule("replayed_commit_gets_a_receipt"));
        self.write_owed_receipt()
    }

    /// Call it before [`Self::catch_up`] overwrites the receipt of a lost commit. Only the mark's time then shows that a
    /// backup is old.
    pub fn save_a_new_time(&self) -> io::Result<()> {
        let mark = &self.marks[*self.next.lock() as usize % 2];
        let file = mark.receipt.get(mark.fs())?;
        file.touch().and_then(|()| file.sync_all())
    }

    fn write_owed_receipt(&self) -> io::Result<()> {
        let Some(last) = *self.owed.lock() else { return Ok(()) };
        let mark = &self.marks[*self.next.lock() as usize % 2];
        // A commit that the crash has lost claimed this mark, and a backup may hold that commit.
        mark.write(&receipt::page(last), rule("start_breaks_the_claim_of_a_lost_commit"))?;
        *self.owed.lock() = None;
        let _ = self.home.fs.remove(&self.unsynced_receipt());
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink, path::Path};

    use super::*;
    use crate::vfs::{REAL, Real};

    fn synced_mark(folder: &Path) -> Mark {
        let mark = Mark::new(&Home::open(Arc::new(Real), folder).unwrap().into(), 0, false);
        mark.sync();
        mark
    }

    #[test]
    fn a_claim_names_every_time_since_the_last_sync_and_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let mark = synced_mark(folder.path());
        let claimed = || mark.times.lock().possible;
        let time = || Times::of(REAL.stat(&folder.path().join(NAMES[0])));
        let (synced, claimed_earlier) = (time(), claimed());
        while time() == synced {
            mark.write(b"receipt", false).unwrap();
        }
        assert!(claimed() == synced.and(time()) && mark.has_time_within(claimed()));
        assert!(!mark.has_time_within(claimed_earlier));
        mark.sync();
        assert!(claimed() == time());
    }

    #[test]
    fn errors_that_pass_after_some_seconds_break_no_claim() {
        let (folder, above) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let [link, sound] = ["rows", "sound"].map(|name| above.path().join(name));
        symlink(folder.path(), &link).unwrap();
        let mark = synced_mark(&link);
        // Nothing can be found through a link to itself.
        fs::rename(&link, &sound).and(symlink(&link, &link)).unwrap();
        thread::scope(|scope| {
            scope.spawn(|| {
                thread::sleep(Duration::from_secs(3));
                fs::rename(&sound, &link).unwrap();
            });
            assert!(mark.has_time_within(mark.times.lock().possible));
        });
    }
}
