//! The file system, as far as the row log and the packs use it. The product has [`Real`], and the crash simulations have a fake.
//!
//! Each method is one call of the standard library or the kernel, and promises no more than POSIX does.
//! `docs/internals/protocols/disk.md` says what a crash may leave of each.

#[cfg(test)]
pub mod fake;

use std::{
    fs::{self, Metadata},
    io,
    num::NonZeroU64,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::Buffer;
use cobble_model::mutation::rule;
pub use rustix::fs::Advice;
use rustix::{
    fs::{
        FallocateFlags, FsWord, SeekFrom, Timespec, Timestamps, UTIME_NOW, fadvise, fallocate, fstatfs, futimens, seek,
        statfs,
    },
    io::Errno,
};

use crate::watchdog::next_step;

const ZFS: FsWord = 0x2fc1_2fc1;
const BTRFS: u32 = 0x9123_683E;
/// A read error must last this long to count as damage.
pub const ERRORS_PASS_WITHIN: Duration = Duration::from_secs(2);
/// It bounds the memory for a file that lies in many pieces.
const MOST_EXTENTS: usize = 256;
const TRIES: usize = 20;
const PAUSE: Duration = Duration::from_millis(100);

pub type Fs<'a> = &'a (dyn FileSystem + 'static);
pub type File = Box<dyn OpenFile>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    /// For a file or a folder that exists.
    Read,
    /// For reading and writing. A missing file is created.
    Write,
    /// As `Write`, and the file is emptied.
    Truncate,
    /// For reading and writing a file that exists.
    Update,
    /// The same for a file that does not exist yet.
    CreateNew,
}

#[derive(Clone, Copy)]
pub struct Stat {
    pub len: u64,
    /// The device and the inode.
    pub id: (u64, u64),
    /// The inode's time of change, in nanoseconds.
    pub ctime: i64,
}

pub trait FileSystem: Send + Sync {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<File>;
    fn stat(&self, path: &Path) -> io::Result<Stat>;
    fn list(&self, folder: &Path) -> io::Result<Vec<PathBuf>>;
    /// A link or a folder is none.
    fn is_empty_file(&self, path: &Path) -> io::Result<bool>;
    fn create_folder(&self, path: &Path) -> io::Result<()>;
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn link(&self, from: &Path, to: &Path) -> io::Result<()>;
    fn remove(&self, path: &Path) -> io::Result<()>;
    fn is_zfs(&self, folder: &Path) -> io::Result<bool>;
    /// Waits for an error to pass.
    fn pause(&self, time: Duration);
}

pub trait OpenFile: Send + Sync {
    /// It may read less, as at the file's end.
    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<usize>;
    /// Reads exactly so many bytes.
    fn read_bytes(&self, offset: u64, len: usize) -> io::Result<Bytes>;
    /// Where the first bytes from this offset on lie that may be no hole.
    fn next_data(&self, offset: u64) -> io::Result<Option<u64>>;
    /// Gives these bytes' room back, after which they read as zeros. The length stays.
    fn punch(&self, offset: u64, len: u64) -> io::Result<()>;
    fn is_on_btrfs(&self) -> bool;
    /// After an error, any part may have been written.
    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn set_len(&self, len: u64) -> io::Result<()>;
    fn stat(&self) -> io::Result<Stat>;
    /// Saves the bytes and the length, but neither the times nor the name.
    fn sync_data(&self) -> io::Result<()>;
    /// Saves the times too. For a folder, it saves the names in it.
    fn sync_all(&self) -> io::Result<()>;
    fn touch(&self) -> io::Result<()>;
    /// A length of zero reaches to the end.
    fn advise(&self, offset: u64, len: u64, advice: Advice);
    /// Where each of its extents begins, in the file and on the disk. It is empty if the file system does not tell.
    fn extents(&self) -> Vec<(u64, u64)> {
        Vec::new()
    }
}

impl dyn FileSystem {
    pub fn exists(&self, path: &Path) -> io::Result<bool> {
        unless_missing(self.stat(path)).map(|found| found.is_some())
    }

    pub fn sync_folder(&self, folder: &Path) -> io::Result<()> {
        self.open(folder, Mode::Read)?.sync_all()
    }

    /// Whether an open file or folder is still the one at its path. One that was deleted, renamed or hidden by a mount
    /// goes on taking writes and syncs, and the next start finds none of them.
    pub fn is_in_place(&self, opened: &dyn OpenFile, path: &Path) -> io::Result<bool> {
        let Some(there) = unless_missing(self.stat(path))? else { return Ok(false) };
        Ok(opened.stat()?.id == there.id)
    }

    /// Tries a read again for two seconds, unless the file is missing or short.
    pub fn patiently<T>(&self, read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        self.with_tries(TRIES, read)
    }

    /// As `patiently`, with ten tries a second.
    pub fn with_tries<T>(&self, tries: usize, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        use io::ErrorKind::{NotFound, UnexpectedEof};
        for _ in 1..tries {
            match read() {
                Err(error) if ![NotFound, UnexpectedEof].contains(&error.kind()) => self.pause(PAUSE),
                outcome => return outcome,
            }
        }
        read()
    }
}

impl dyn OpenFile + '_ {
    pub fn read_exact(&self, mut into: &mut [u8], mut offset: u64) -> io::Result<()> {
        while !into.is_empty() {
            match self.read(into, offset) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(len) => (into, offset) = (&mut into[len..], offset + len as u64),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

pub fn unless_missing<T>(found: io::Result<T>) -> io::Result<Option<T>> {
    match found {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        found => found.map(Some),
    }
}

pub struct Real;

/// For the files that no simulation has, such as RocksDB's.
pub const REAL: Fs = &Real;

impl From<Metadata> for Stat {
    fn from(found: Metadata) -> Self {
        let ctime = found.ctime().saturating_mul(1_000_000_000).saturating_add(found.ctime_nsec());
        Self { len: found.len(), id: (found.dev(), found.ino()), ctime }
    }
}

impl FileSystem for Real {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<File> {
        let mut options = fs::File::options();
        options.read(true).write(mode != Mode::Read).create(matches!(mode, Mode::Write | Mode::Truncate));
        Ok(Box::new(options.truncate(mode == Mode::Truncate).create_new(mode == Mode::CreateNew).open(path)?))
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        fs::metadata(path).map(Stat::from)
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(folder)?.inspect(|_| next_step()).map(|file| Ok(file?.path())).collect()
    }

    fn is_empty_file(&self, path: &Path) -> io::Result<bool> {
        fs::symlink_metadata(path).map(|found| found.is_file() && found.len() == 0)
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        fs::create_dir(path)
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::hard_link(from, to)
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }

    fn is_zfs(&self, folder: &Path) -> io::Result<bool> {
        Ok(statfs(folder)?.f_type == ZFS || cfg!(test) && folder.join("as-on-zfs").exists())
    }

    fn pause(&self, time: Duration) {
        thread::sleep(time);
    }
}

impl OpenFile for fs::File {
    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        self.read_at(into, offset)
    }

    fn read_bytes(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        Buffer::read(self, offset, len).map(Bytes::from)
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        match seek(self, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => Ok(None),
            found => Ok(Some(found?)),
        }
    }

    fn punch(&self, offset: u64, len: u64) -> io::Result<()> {
        Ok(fallocate(self, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, offset, len)?)
    }

    fn is_on_btrfs(&self) -> bool {
        fstatfs(self).is_ok_and(|found| found.f_type as u32 == BTRFS)
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        Self::set_len(self, len)
    }

    fn stat(&self) -> io::Result<Stat> {
        self.metadata().map(Stat::from)
    }

    fn sync_data(&self) -> io::Result<()> {
        if rule("disk_syncs") { Self::sync_data(self) } else { Ok(()) }
    }

    fn sync_all(&self) -> io::Result<()> {
        if rule("disk_syncs") { Self::sync_all(self) } else { Ok(()) }
    }

    fn touch(&self) -> io::Result<()> {
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        Ok(futimens(self, &Timestamps { last_access: now, last_modification: now })?)
    }

    fn advise(&self, offset: u64, len: u64, advice: Advice) {
        let _ = fadvise(self, offset, NonZeroU64::new(len), advice);
    }

    fn extents(&self) -> Vec<(u64, u64)> {
        let extents = fiemap::Fiemap::new(self).map_while(Result::ok).take(MOST_EXTENTS);
        extents.map(|extent| (extent.fe_logical, extent.fe_physical)).collect()
    }
}
