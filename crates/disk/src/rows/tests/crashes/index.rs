//! An index that promises no more than [`Index`] says. Its failures and its steps are those of the fake disk.

use std::{path::Path, sync::Arc};

use bytes::Bytes;
use cobble_host::DiskError;
use parking_lot::Mutex;

use super::model::Map;
use crate::{
    rows::{
        file_error,
        index::{Changes, Index, Visit},
    },
    vfs::fake::{Dice, FakeFs, Survival},
};

const NAME: &str = "the index";
const PAGE: u64 = 4096;

#[derive(Clone)]
pub struct FakeIndex {
    fs: FakeFs,
    state: Arc<Mutex<State>>,
}

struct State {
    /// The rows at the last flush, and after each write since.
    history: Vec<Arc<Map>>,
    is_halted: bool,
}

impl FakeIndex {
    pub fn new(fs: FakeFs, rows: Arc<Map>) -> Self {
        Self { fs, state: Arc::new(State { history: vec![rows], is_halted: false }.into()) }
    }

    pub fn rows(&self) -> Arc<Map> {
        self.state.lock().history.last().unwrap().clone()
    }

    /// RocksDB flushes by itself whenever its buffer is full.
    pub fn after_a_crash(&self, dice: &mut Dice) -> Arc<Map> {
        let survival = if rand::Rng::random(dice) { Survival::Nothing } else { Survival::ByPage };
        survival.pick(&self.state.lock().history, dice).clone()
    }

    fn change(&self, call: &str, pages: u64, change: impl FnOnce(&mut Vec<Arc<Map>>)) -> Result<(), DiskError> {
        let outcome = self.fs.step().try_change(call, Path::new(NAME), pages).map_err(file_error);
        let mut state = self.state.lock();
        state.is_halted |= outcome.is_err();
        outcome?;
        if state.is_halted {
            return Err(DiskError::Io("the index has halted".into()));
        }
        change(&mut state.history);
        Ok(())
    }
}

pub enum Change {
    Put(Bytes, Bytes),
    Delete(Bytes),
    Erase(Bytes, Bytes),
}

impl Changes for Vec<Change> {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.push(Change::Put(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value)));
    }

    fn delete(&mut self, key: &[u8]) {
        self.push(Change::Delete(Bytes::copy_from_slice(key)));
    }

    fn erase(&mut self, from: &[u8], until: &[u8]) {
        self.push(Change::Erase(Bytes::copy_from_slice(from), Bytes::copy_from_slice(until)));
    }
}

impl Index for FakeIndex {
    type Changes = Vec<Change>;

    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>, DiskError> {
        // A list of losses takes 254 lookups, of which one would nearly always fail.
        if key[0] != cobble_host::disk::LOST_TABLE {
            self.fs.state().try_reading("a lookup in", Path::new(NAME)).map_err(file_error)?;
        }
        Ok(self.rows().get(key).map(|value| value.to_vec()))
    }

    fn visit(&self, tables: &[u8], visit: Visit) -> Result<(), DiskError> {
        self.fs.step().try_reading("a scan of", Path::new(NAME)).map_err(file_error)?;
        self.rows().iter().filter(|(key, _)| tables.contains(&key[0])).try_for_each(|(key, value)| visit(key, value))
    }

    fn write(&self, changes: Vec<Change>) -> Result<(), DiskError> {
        self.change("writing", 0, |history| {
            let mut rows = Map::clone(history.last().unwrap());
            for change in changes {
                match change {
                    Change::Put(key, value) => drop(rows.insert(key, value)),
                    Change::Delete(key) => drop(rows.remove(&key)),
                    Change::Erase(from, until) => rows.retain(|key, _| !(&from..&until).contains(&key)),
                }
            }
            history.push(rows.into());
        })
    }

    fn resume(&self) -> Result<(), DiskError> {
        let was_halted = std::mem::take(&mut self.state.lock().is_halted);
        if was_halted { self.change("resuming", 1, |_| ()) } else { Ok(()) }
    }

    fn flush(&self) -> Result<(), DiskError> {
        self.resume()?;
        // Rows that another thread writes meanwhile are not part of it.
        let flushed = self.rows();
        self.change("flushing", 1, |history| {
            let earlier = history.iter().position(|rows| Arc::ptr_eq(rows, &flushed));
            history.drain(..earlier.unwrap_or(0));
        })
    }

    fn check_files(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn update_parity(&self) -> Result<(), DiskError> {
        Ok(())
    }

    fn ask_for_reopening(&self) {}

    fn size(&self) -> u64 {
        0
    }

    fn free_room(&self) -> u64 {
        self.fs.state().weather.room.map_or(u64::MAX, |pages| pages * PAGE)
    }

    fn is_tight(&self) -> bool {
        self.fs.state().weather.room.is_some()
    }
}
