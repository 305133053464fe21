//! A spinning disk: a real block device, whose every operation waits its turn in one queue.
//!
//! A control group would cap reads and writes apart, and flushes not at all. So the device is a loop device over a file
//! that this process serves through FUSE. It sees what a drive would see, the file system's journal included.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{FileHandle, INodeNo, LockOwner, OpenFlags, Request};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::sandbox::{Sandbox, output_of};

/// A thread wakes a little late. A busy disk's next operation is timed from when the last one should have ended.
const WAKES_LATE: Duration = Duration::from_micros(500);
/// What Linux gives a spinning disk, but no request is larger than FUSE can pass on in one piece.
const QUEUE_SETTINGS: [(&str, &str); 3] = [("rotational", "1"), ("read_ahead_kb", "128"), ("max_sectors_kb", "1024")];

/// What a disk can do in a second. An operation takes the longer of its two shares of that second.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    pub operations: f64,
    pub bytes: f64,
}

/// What a disk has done since it was made.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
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
}

struct Arm {
    pace: Option<Pace>,
    counts: Counts,
    position: u64,
    free_at: Instant,
}

impl Arm {
    /// Returns when the operation ends.
    fn work(&mut self, bytes: u64) -> Instant {
        let Some(pace) = self.pace else { return Instant::now() };
        let takes = Duration::from_secs_f64((1.0 / pace.operations).max(bytes as f64 / pace.bytes));
        self.counts.busy_us += takes.as_micros() as u64;
        self.free_at = self.free_at.max(Instant::now() - WAKES_LATE) + takes;
        self.free_at
    }

    fn transfer(&mut self, offset: u64, bytes: u64) -> Instant {
        self.counts.seeks += u64::from(offset != self.position);
        self.position = offset + bytes;
        self.work(bytes)
    }
}

/// It goes as fast as the machine does until it is held to a pace.
pub struct Platter(Arc<Mutex<Arm>>);

impl Platter {
    /// Mounts an empty ext4 file system on `folder`, until the sandbox ends. Its image is sparse, and lies beside it.
    pub fn mount(sandbox: &Sandbox, folder: &Path, size: u64) -> Result<Self> {
        let (image, served) = (folder.with_extension("platter"), folder.with_extension("served"));
        [&image, &served, folder].into_iter().try_for_each(|path| sandbox.remove_afterwards(path))?;
        let file = File::options().read(true).write(true).create_new(true).open(&image)?;
        file.set_len(size)?;
        output_of(Command::new("mkfs.ext4").args(["-q", "-m", "0", "-E", "assume_storage_prezeroed=1"]).arg(&image))?;
        File::create(&served)?;
        let arm =
            Arc::new(Mutex::new(Arm { pace: None, counts: Counts::default(), position: 0, free_at: Instant::now() }));
        let session = fuser::Session::new(Drive { file, size, arm: arm.clone() }, &served, &fuser::Config::default())
            .context("a spinning disk needs root and FUSE")?;
        std::thread::spawn(move || {
            let _ = thread_priority::set_current_thread_priority(thread_priority::ThreadPriority::Max);
            session.run()
        });
        let device = output_of(Command::new("losetup").args(["--find", "--show", "--direct-io=on"]).arg(&served))?;
        let device = device.trim();
        let queue = Path::new(&device.replace("/dev/", "/sys/block/")).join("queue");
        let mounted = output_of(Command::new("mount").arg(device).arg(folder));
        // Both stay for as long as the file system is mounted, and then go by themselves.
        output_of(Command::new("losetup").args(["--detach", device]))?;
        output_of(Command::new("umount").arg("--lazy").arg(&served))?;
        mounted?;
        QUEUE_SETTINGS.iter().try_for_each(|(setting, value)| fs::write(queue.join(setting), value))?;
        Ok(Self(arm))
    }

    pub fn hold_to(&self, pace: Option<Pace>) {
        self.0.lock().pace = pace;
    }

    pub fn counts(&self) -> Counts {
        self.0.lock().counts
    }
}

impl Drop for Platter {
    fn drop(&mut self) {
        self.hold_to(None);
    }
}

/// A file system that is one file. One thread serves it, so it does one thing at a time, in order of arrival.
struct Drive {
    file: File,
    size: u64,
    arm: Arc<Mutex<Arm>>,
}

impl Drive {
    fn take_time(
        &self,
        operation: impl FnOnce(&mut Arm) -> Instant,
        work: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let ends = operation(&mut self.arm.lock());
        work().map(|()| std::thread::sleep(ends.saturating_duration_since(Instant::now())))
    }
}

impl fuser::Filesystem for Drive {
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
        let read = |arm: &mut Arm| {
            arm.counts.reads += 1;
            arm.counts.read_bytes += u64::from(size);
            arm.transfer(offset, size.into())
        };
        match self.take_time(read, || self.file.read_exact_at(&mut bytes, offset)) {
            Ok(()) => reply.data(&bytes),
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
        let write = |arm: &mut Arm| {
            arm.counts.writes += 1;
            arm.counts.written_bytes += bytes.len() as u64;
            arm.transfer(offset, bytes.len() as u64)
        };
        match self.take_time(write, || self.file.write_all_at(bytes, offset)) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(_) => reply.error(fuser::Errno::EIO),
        }
    }

    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: fuser::ReplyEmpty) {
        let flush = |arm: &mut Arm| {
            arm.counts.flushes += 1;
            arm.work(0)
        };
        let _ = self.take_time(flush, || Ok(()));
        reply.ok();
    }
}
