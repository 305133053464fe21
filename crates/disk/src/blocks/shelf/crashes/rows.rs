//! Rows that promise no more than [`Rows`] says. Their failures and their steps are those of the fake disk.

use std::{collections::BTreeMap, io, path::Path, sync::Arc};

use parking_lot::Mutex;
use rand::{Rng, seq::IndexedRandom};
use rustix::io::Errno;

use crate::{
    blocks::index::{Batch, Rows},
    vfs::fake::{Dice, FakeFs},
};

pub type Map = Arc<BTreeMap<Vec<u8>, Vec<u8>>>;

#[derive(Clone)]
pub struct FakeRows {
    fs: FakeFs,
    state: Arc<Mutex<State>>,
}

struct State {
    /// The rows at the opening, and after each write.
    history: Vec<Map>,
    /// The last of those that is synced.
    synced: usize,
    /// What the write that has halted them would have made. The log may hold it.
    failed: Option<Map>,
    /// Whether only a new opening ends a halt.
    halts_for_good: bool,
}

impl FakeRows {
    pub fn new(fs: FakeFs, rows: Map, halts_for_good: bool) -> Self {
        Self { fs, state: Arc::new(State { history: vec![rows], synced: 0, failed: None, halts_for_good }.into()) }
    }

    pub fn is_halted_for_good(&self) -> bool {
        let state = self.state.lock();
        state.failed.is_some() && state.halts_for_good
    }

    /// What the next opening finds. A sector that a power cut `spoils` may hold synced writes too, which share its page.
    pub fn after_a_crash(&self, loses_power: bool, spoils: bool, dice: &mut Dice) -> Map {
        let State { history, synced, failed, .. } = &*self.state.lock();
        let first = if loses_power { synced.saturating_sub(if spoils { 4 } else { 0 }) } else { history.len() - 1 };
        failed.as_ref().filter(|_| dice.random()).or(history[first..].choose(dice)).unwrap().clone()
    }

    fn rows(&self) -> Map {
        self.state.lock().history.last().unwrap().clone()
    }
}

impl Rows for FakeRows {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        Ok(self.rows().get(key).cloned())
    }

    fn visit(&self, from: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> io::Result<()> {
        self.rows().range(from.to_vec()..).all(|(key, value)| visit(key, value));
        Ok(())
    }

    fn write(&self, batch: Batch, sync: bool) -> io::Result<()> {
        if self.state.lock().failed.is_some() {
            return Err(Errno::NOSPC.into());
        }
        let (outcome, mut rows) = (self.fs.step().try_change("writing", Path::new("the index"), 0), self.rows());
        for (key, value) in batch {
            match value {
                Some(value) => Arc::make_mut(&mut rows).insert(key, value),
                None => Arc::make_mut(&mut rows).remove(&key),
            };
        }
        let mut state = self.state.lock();
        if outcome.is_err() {
            state.failed = Some(rows);
            return outcome;
        }
        state.history.push(rows);
        if sync {
            state.synced = state.history.len() - 1;
        }
        Ok(())
    }

    /// RocksDB flushes to do so, and begins a new log.
    fn resume(&self) {
        let (rows, mut state) = (self.rows(), self.state.lock());
        if !state.halts_for_good {
            (state.history, state.synced, state.failed) = (vec![rows], 0, None);
        }
    }

    fn are_in_place(&self) -> io::Result<bool> {
        Ok(true)
    }
}
