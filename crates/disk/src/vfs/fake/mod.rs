//! A file system in memory that keeps what is synced apart from what is not, and fails by seed.
//!
//! It does the worst that `docs/internals/protocols/disk.md` allows. Before each change it calls a hook, in which a
//! simulation can take an [`Image`] to crash, or run the work of another thread.

mod image;
mod inode;

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::io::Errno;

pub use self::image::Image;
use self::inode::PAGE;
use super::{Advice, ERRORS_PASS_WITHIN, File, FileSystem, Mode, OpenFile, Stat};

pub type Dice = StdRng;

/// What a crash leaves of the changes that were not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survival {
    Nothing,
    All,
    ByPage,
    BySector,
}

impl Survival {
    pub fn draw(dice: &mut Dice) -> Self {
        *[Self::Nothing, Self::All, Self::ByPage, Self::BySector].choose(dice).unwrap()
    }

    /// One of the states that something has had, of which the first is the saved one.
    pub fn pick<'a, T>(self, states: &'a [T], dice: &mut Dice) -> &'a T {
        match self {
            Self::Nothing => &states[0],
            Self::ByPage | Self::BySector if dice.random() => states.choose(dice).unwrap(),
            _ => &states[states.len() - 1],
        }
    }
}

/// How the disk treats calls.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The chance that a change or a sync fails.
    pub failing_writes: f64,
    /// The chance that any other call does.
    pub failing_reads: f64,
    /// How many more pages fit, if the disk is filling up.
    pub room: Option<u64>,
    /// The nanoseconds that each sync takes.
    pub sync_time: i64,
}

pub struct State {
    pub image: Image,
    pub weather: Weather,
    pub has_failed: bool,
    /// Since somebody last took them.
    pub new_failures: u32,
    dice: Dice,
}

type Hook = Box<dyn Fn() + Send + Sync>;

#[derive(Clone)]
pub struct FakeFs(Arc<(Mutex<State>, OnceLock<Hook>)>);

impl FakeFs {
    pub fn new(image: Image, weather: Weather, seed: u64) -> Self {
        let state = State { image, weather, has_failed: false, new_failures: 0, dice: Dice::seed_from_u64(seed) };
        Self(Arc::new((state.into(), OnceLock::new())))
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.0.lock()
    }

    pub fn before_each_change(&self, hook: impl Fn() + Send + Sync + 'static) {
        assert!(self.0.1.set(Box::new(hook)).is_ok());
    }

    /// Calls the hook, and returns the state as that has left it.
    pub fn step(&self) -> MutexGuard<'_, State> {
        self.0.1.get().inspect(|hook| hook());
        self.state()
    }
}

impl State {
    fn refuse(&mut self, call: &str, path: &Path, errno: Errno) -> io::Result<()> {
        (self.has_failed, self.new_failures) = (true, self.new_failures + 1);
        self.image.tell(format!("  {call} {} fails: {errno}", path.display()));
        Err(errno.into())
    }

    /// Decides whether a change fails, which takes this many pages.
    pub fn try_change(&mut self, call: &str, path: &Path, pages: u64) -> io::Result<()> {
        if self.weather.room.is_some_and(|room| room < pages) {
            return self.refuse(call, path, Errno::NOSPC);
        }
        if self.dice.random_bool(self.weather.failing_writes) {
            return self.refuse(call, path, Errno::IO);
        }
        self.weather.room.iter_mut().for_each(|room| *room -= pages);
        Ok(())
    }

    pub fn try_reading(&mut self, call: &str, path: &Path) -> io::Result<()> {
        if self.dice.random_bool(self.weather.failing_reads) {
            return self.refuse(call, path, Errno::IO);
        }
        Ok(())
    }

    fn find(&self, path: &Path) -> io::Result<u64> {
        self.image.names.get(path).copied().ok_or(Errno::NOENT.into())
    }

    fn stat(&self, number: u64) -> Stat {
        let inode = &self.image.inodes[&number];
        Stat { len: inode.len(), id: (0, number), ctime: inode.ctime() }
    }

    fn create(&mut self, path: &Path) -> io::Result<u64> {
        self.find(path.parent().unwrap())?;
        self.try_change("creating", path, 1).map(|()| self.image.create(path))
    }
}

impl FileSystem for FakeFs {
    fn open(&self, path: &Path, mode: Mode) -> io::Result<File> {
        let creates = !matches!(mode, Mode::Read | Mode::Update);
        let is_change = mode == Mode::Truncate || creates && self.state().find(path).is_err();
        let mut state = if is_change { self.step() } else { self.state() };
        state.try_reading("opening", path)?;
        if mode == Mode::CreateNew && state.find(path).is_ok() {
            return Err(Errno::EXIST.into());
        }
        let number = state.find(path).or_else(|error| if creates { state.create(path) } else { Err(error) })?;
        if mode == Mode::Truncate {
            let now = state.image.tick();
            state.image.inode(number).set_len(0, now);
        }
        let reported = state.image.inodes[&number].failed_syncs.into();
        Ok(Box::new(FakeFile { fs: self.clone(), number, path: path.into(), reported }))
    }

    fn stat(&self, path: &Path) -> io::Result<Stat> {
        let mut state = self.state();
        state.try_reading("a stat of", path)?;
        Ok(state.stat(state.find(path)?))
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<PathBuf>> {
        let mut state = self.state();
        state.try_reading("listing", folder).and(state.find(folder))?;
        Ok(state.image.paths().filter(|path| path.parent() == Some(folder)).collect())
    }

    fn is_empty_file(&self, path: &Path) -> io::Result<bool> {
        self.stat(path).map(|found| found.len == 0)
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        let mut state = self.step();
        if state.find(path).is_ok() { Err(Errno::EXIST.into()) } else { state.create(path).map(drop) }
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.step();
        let number = state.find(from)?;
        state.try_change("renaming", from, 0).map(|()| state.image.rename(&[(from, None), (to, Some(number))]))
    }

    fn link(&self, from: &Path, to: &Path) -> io::Result<()> {
        let mut state = self.step();
        let number = state.find(from)?;
        if state.find(to).is_ok() {
            return Err(Errno::EXIST.into());
        }
        state.try_change("linking", to, 0).map(|()| state.image.rename(&[(to, Some(number))]))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.state().find(path)?;
        let mut state = self.step();
        let number = state.find(path)?;
        state.try_change("removing", path, 0)?;
        state.image.rename(&[(path, None)]);
        if !state.image.names.values().any(|&named| named == number) {
            let pages = state.stat(number).len / PAGE as u64;
            state.weather.room.iter_mut().for_each(|room| *room += pages);
        }
        Ok(())
    }

    fn is_zfs(&self, folder: &Path) -> io::Result<bool> {
        self.state().try_reading("a statfs of", folder).map(|()| false)
    }

    fn pause(&self, time: Duration) {
        if time >= ERRORS_PASS_WITHIN {
            self.state().weather.failing_reads = 0.0;
        }
    }
}

struct FakeFile {
    fs: FakeFs,
    number: u64,
    /// By which it was opened.
    path: PathBuf,
    /// How many of the file's failed syncs it knows of.
    reported: Mutex<u32>,
}

impl FakeFile {
    fn change(&self, call: &str, change: impl FnOnce(&mut inode::Inode, i64)) -> io::Result<()> {
        let mut state = self.fs.step();
        state.try_change(call, &self.path, 0)?;
        let now = state.image.tick();
        change(state.image.inode(self.number), now);
        Ok(())
    }

    fn sync(&self, with_time: bool) -> io::Result<()> {
        let state = &mut *self.fs.step();
        state.image.wait(state.weather.sync_time);
        let (mut outcome, mut reported) = (state.try_change("syncing", &self.path, 0), self.reported.lock());
        if outcome.is_ok() {
            state.image.inode(self.number).sync(with_time);
            state.image.sync_folder(&self.path);
        } else {
            state.image.inode(self.number).fail_to_sync(&mut state.dice);
        }
        let failed_syncs = state.image.inodes[&self.number].failed_syncs;
        if std::mem::replace(&mut *reported, failed_syncs) < failed_syncs && outcome.is_ok() {
            outcome = state.refuse("reporting an earlier sync of", &self.path, Errno::IO);
        }
        outcome
    }
}

impl OpenFile for FakeFile {
    fn read(&self, into: &mut [u8], offset: u64) -> io::Result<usize> {
        let mut state = self.fs.state();
        state.try_reading("reading", &self.path)?;
        state.image.inodes[&self.number].read(into, offset as usize).ok_or(Errno::IO.into())
    }

    fn read_bytes(&self, offset: u64, len: usize) -> io::Result<Bytes> {
        let mut bytes = vec![0; len];
        <dyn OpenFile>::read_exact(self, &mut bytes, offset).map(|()| bytes.into())
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.stat().map(|found| (offset < found.len).then_some(offset))
    }

    fn punch(&self, offset: u64, len: u64) -> io::Result<()> {
        self.change("punching", |inode, now| {
            inode.write(&vec![0; len.min(inode.len().saturating_sub(offset)) as usize], offset as usize, now);
        })
    }

    fn is_on_btrfs(&self) -> bool {
        false
    }

    fn write(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let (state, offset) = (&mut *self.fs.step(), offset as usize);
        let pages = offset / PAGE..(offset + bytes.len()).div_ceil(PAGE);
        let new = pages.clone().filter(|&page| !state.image.inodes[&self.number].has_page(page)).count();
        let outcome = state.try_change("writing", &self.path, new as u64);
        // Linux stops at the first page that it cannot write.
        let stops_at = PAGE * state.dice.random_range(pages.start..pages.end.max(pages.start + 1));
        let len = if outcome.is_ok() { bytes.len() } else { stops_at.saturating_sub(offset) };
        let now = state.image.tick();
        state.image.inode(self.number).write(&bytes[..len], offset, now);
        outcome
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.change("resizing", |inode, now| inode.set_len(len, now))
    }

    fn stat(&self) -> io::Result<Stat> {
        let mut state = self.fs.state();
        state.try_reading("an fstat of", &self.path).map(|()| state.stat(self.number))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.sync(false)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.sync(true)
    }

    fn touch(&self) -> io::Result<()> {
        self.change("touching", inode::Inode::touch)
    }

    fn advise(&self, offset: u64, len: u64, advice: Advice) {
        let bytes = offset..if len == 0 { u64::MAX } else { offset + len };
        if advice == Advice::DontNeed {
            self.fs.state().image.inode(self.number).evict(|page| bytes.contains(&((page * PAGE) as u64)));
        }
    }
}
