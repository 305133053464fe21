//! A spinning disk: a real block device, whose every operation waits its turn in one queue.
//!
//! A control group would cap reads and writes apart, and flushes not at all. So the device is a loop device over a file
//! that this process serves through FUSE. It sees what a drive would see, the file system's journal included.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::{AddAssign, Range};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{FileHandle, INodeNo, LockOwner, OpenFlags, Request};
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::fs::{FallocateFlags, fallocate};
use serde::{Deserialize, Serialize};

use super::arm::{Action, Arm, Drive, Operation, Pace};
use super::files::FileMap;
use crate::sandbox::{Sandbox, Urgency, output_of};

/// A thread wakes a little late. A busy disk's next operation is timed from when the last one should have ended.
const WAKES_LATE: Duration = Duration::from_micros(500);
/// An answer that is later than this has made the disk slower than it should be.
const LATE: Duration = Duration::from_millis(5);
/// What Linux gives a spinning disk, but no request is larger than FUSE can pass on in one piece. Recent kernels answer the
/// last setting by raising the read-ahead to two such requests, as they do for a real drive.
const QUEUE_SETTINGS: [(&str, &str); 3] = [("rotational", "1"), ("read_ahead_kb", "128"), ("max_sectors_kb", "1024")];
const BLOCK_BYTES: u64 = 4096;

/// What a disk has done.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counts {
    pub reads: u64,
    pub writes: u64,
    pub flushes: u64,
    /// Reads and writes that did not begin where the one before them ended.
    pub seeks: u64,
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// The time that its operations took while it was held to a pace.
    pub busy_us: u64,
    /// Operations that the lab answered late, for want of a core.
    pub late: u64,
}

impl Counts {
    pub fn operations(&self) -> u64 {
        self.reads + self.writes + self.flushes
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Self) {
        self.reads += more.reads;
        self.writes += more.writes;
        self.flushes += more.flushes;
        self.seeks += more.seeks;
        self.read_bytes += more.read_bytes;
        self.written_bytes += more.written_bytes;
        self.busy_us += more.busy_us;
        self.late += more.late;
    }
}

/// An operation whose bytes have been copied, and whose answer is held back.
struct Waiting {
    operation: Operation,
    since: Instant,
    answer: Box<dyn FnOnce() + Send>,
}

#[derive(Default)]
struct State {
    pace: Option<Pace>,
    arm: Arm,
    waiting: Vec<Waiting>,
    last_written: u64,
    counts: Counts,
    /// The operations since somebody last took them, if somebody ever has.
    done: Option<Vec<(Operation, Counts)>>,
    is_dropped: bool,
}

impl State {
    fn work(&mut self, clock: Duration, operation: Operation) -> Duration {
        let seeks = self.arm.is_seek(operation).into();
        let takes = self.arm.work(self.pace, clock, operation);
        let any = Counts { seeks, busy_us: takes.as_micros() as u64, ..Counts::default() };
        let counts = match operation.action {
            Action::Read => Counts { reads: 1, read_bytes: operation.bytes, ..any },
            Action::Write => Counts { writes: 1, written_bytes: operation.bytes, ..any },
            Action::Flush => Counts { flushes: 1, ..any },
        };
        self.counts += counts;
        self.done.iter_mut().for_each(|done| done.push((operation, counts)));
        takes
    }
}

#[derive(Default)]
struct Spindle {
    state: Mutex<State>,
    changed: Condvar,
}

impl Spindle {
    fn submit(&self, action: Action, offset: u64, bytes: u64, answer: impl FnOnce() + Send + 'static) {
        let mut state = self.state.lock();
        if action == Action::Write {
            state.arm.note_write(offset);
            state.last_written = offset;
        }
        let offset = if action == Action::Flush { state.last_written } else { offset };
        let operation = Operation { action, offset, bytes };
        if state.pace.is_some() {
            state.waiting.push(Waiting { operation, since: Instant::now(), answer: Box::new(answer) });
            self.changed.notify_one();
        } else {
            state.work(Duration::ZERO, operation);
            drop(state);
            answer();
        }
    }

    /// Does one thing at a time, until the disk is dropped.
    fn turn(&self) {
        let (started, mut state) = (Instant::now(), self.state.lock());
        let mut free_at = started;
        loop {
            let drive = state.pace.map_or(Drive::Even, |pace| pace.drive);
            let Some(next) = state.arm.choose(drive, state.waiting.iter().map(|waiting| waiting.operation)) else {
                if state.is_dropped {
                    return;
                }
                self.changed.wait(&mut state);
                continue;
            };
            let Waiting { operation, since, answer } = state.waiting.remove(next);
            let begins = free_at.max(since - WAKES_LATE);
            free_at = begins + state.work(begins - started, operation);
            let is_late = MutexGuard::unlocked(&mut state, || {
                std::thread::sleep(free_at.saturating_duration_since(Instant::now()));
                answer();
                free_at.elapsed() > LATE
            });
            state.counts.late += u64::from(is_late);
        }
    }
}

/// It goes as fast as the machine does until it is held to a pace.
pub struct Platter {
    spindle: Arc<Spindle>,
    files: Mutex<FileMap>,
}

impl Platter {
    /// Mounts an empty ext4 file system on `folder`, until the sandbox ends. Its image is sparse, and lies beside it.
    pub fn mount(sandbox: &Sandbox, folder: &Path, size: u64, read_ahead_kb: Option<u32>) -> Result<Self> {
        let (image, served) = (folder.with_extension("platter"), folder.with_extension("served"));
        [&image, &served, folder].into_iter().try_for_each(|path| sandbox.remove_afterwards(path))?;
        let file = File::options().read(true).write(true).create_new(true).open(&image)?;
        file.set_len(size)?;
        let options = format!("-q -m 0 -b {BLOCK_BYTES} -E assume_storage_prezeroed=1");
        output_of(Command::new("mkfs.ext4").args(options.split(' ')).arg(&image))?;
        let files = FileMap::new(folder, journal_of(&image)?).into();
        File::create(&served)?;
        let platter = Self { spindle: Arc::default(), files };
        let image = Image { file, size, spindle: platter.spindle.clone() };
        let session = fuser::Session::new(image, &served, &fuser::Config::default())
            .context("a spinning disk needs root and FUSE")?;
        std::thread::spawn(move || {
            let _ = thread_priority::set_current_thread_priority(thread_priority::ThreadPriority::Max);
            session.run()
        });
        let spindle = platter.spindle.clone();
        std::thread::spawn(move || {
            Urgency::Load.claim();
            spindle.turn()
        });
        let device = output_of(Command::new("losetup").args(["--find", "--show", "--direct-io=on"]).arg(&served))?;
        let device = device.trim();
        let queue = Path::new(&device.replace("/dev/", "/sys/block/")).join("queue");
        let mounted = output_of(Command::new("mount").args(["-o", "discard"]).arg(device).arg(folder));
        // Both stay for as long as the file system is mounted, and then go by themselves.
        output_of(Command::new("losetup").args(["--detach", device]))?;
        output_of(Command::new("umount").arg("--lazy").arg(&served))?;
        mounted?;
        QUEUE_SETTINGS.iter().try_for_each(|(setting, value)| fs::write(queue.join(setting), value))?;
        read_ahead_kb.iter().try_for_each(|kb| fs::write(queue.join("read_ahead_kb"), kb.to_string()))?;
        Ok(platter)
    }

    pub fn hold_to(&self, pace: Option<Pace>) {
        self.spindle.state.lock().pace = pace;
    }

    /// Since it was made.
    pub fn counts(&self) -> Counts {
        self.spindle.state.lock().counts
    }

    /// What it has done since the last call, by kind of file. Call it every second, or never.
    pub fn take_counts_by_file(&self) -> BTreeMap<String, Counts> {
        let done = self.spindle.state.lock().done.replace(Vec::new());
        self.files.lock().sort(done.unwrap_or_default())
    }
}

impl Drop for Platter {
    fn drop(&mut self) {
        let mut state = self.spindle.state.lock();
        (state.pace, state.is_dropped) = (None, true);
        self.spindle.changed.notify_one();
    }
}

/// The bytes of a new image that its journal takes.
fn journal_of(image: &Path) -> Result<Range<u64>> {
    let blocks = output_of(Command::new("debugfs").args(["-R", "blocks <8>"]).arg(image))?;
    let offsets = || blocks.split_whitespace().flat_map(str::parse::<u64>).map(|block| block * BLOCK_BYTES);
    Ok(offsets().min().unwrap_or(0)..offsets().max().map_or(0, |last| last + BLOCK_BYTES))
}

/// A file system that is one file. It copies bytes at once, and leaves the answer to the spindle.
struct Image {
    file: File,
    size: u64,
    spindle: Arc<Spindle>,
}

impl fuser::Filesystem for Image {
    fn init(&mut self, _: &Request, config: &mut fuser::KernelConfig) -> io::Result<()> {
        let _ = config.set_max_background(u16::MAX);
        Ok(())
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: fuser::ReplyAttr) {
        let attributes = fuser::FileAttr {
            ino,
            size: self.size,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: fuser::FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: 4096,
            flags: 0,
        };
        reply.attr(&Duration::from_secs(u32::MAX.into()), &attributes);
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: fuser::ReplyOpen) {
        reply.opened(FileHandle(0), fuser::FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: fuser::ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        match self.file.read_exact_at(&mut bytes, offset) {
            Ok(()) => self.spindle.submit(Action::Read, offset, size.into(), move || reply.data(&bytes)),
            Err(_) => reply.error(fuser::Errno::EIO),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: fuser::WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: fuser::ReplyWrite,
    ) {
        let size = bytes.len() as u32;
        match self.file.write_all_at(bytes, offset) {
            Ok(()) => self.spindle.submit(Action::Write, offset, size.into(), move || reply.written(size)),
            Err(_) => reply.error(fuser::Errno::EIO),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: fuser::ReplyEmpty) {
        self.spindle.submit(Action::Flush, 0, 0, move || reply.ok());
    }

    /// What the file system discards gives the image's room back, and takes none of the drive's time.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: fuser::FallocateFlags,
        reply: fuser::ReplyEmpty,
    ) {
        let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        if mode.bits() as u32 == punch.bits() && fallocate(&self.file, punch, offset, length).is_ok() {
            reply.ok();
        } else {
            reply.error(fuser::Errno::EOPNOTSUPP);
        }
    }
}
