//! What the store must show: a plain map, and the few other states that a crash may leave.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use cobble_host::{Batch, disk::LOST_TABLE};
use rand::Rng;

use super::Faults;
use crate::{
    rows::{
        files::{Place, checksum},
        frame::FILLER,
        is_large,
    },
    vfs::fake::Dice,
};

pub type Map = BTreeMap<Bytes, Bytes>;

/// One of small rows, and one of large.
pub const TABLES: [u8; 2] = *b"av";
const KEYS_PER_TABLE: u32 = 6;
/// Every commit writes it, so that no two states are equal.
const LAST_COMMIT: &[u8] = b"a-last";

/// A row as the store shows it.
pub enum Shown {
    Value(Bytes),
    /// Reading it fails.
    Damaged(Place),
}

pub struct Sight {
    pub rows: BTreeMap<Bytes, Shown>,
    pub lists_losses: bool,
}

#[derive(Clone, Default)]
pub struct Model {
    /// What the acknowledged commits have made, or a start has shown.
    rows: Arc<Map>,
    /// What each commit would make of that which has failed since, or is under way.
    in_doubt: Vec<Arc<Map>>,
    /// The states that a start has passed over when it showed a commit in doubt, after a call had failed. It may not
    /// have been able to save its choice, which damage or a backup can then undo. Only a witness notices that.
    passed_over: Vec<Arc<Map>>,
    /// Whether a call has failed since the last acknowledgement.
    pub has_met_failure: bool,
    pub commits: u32,
    pub has_acknowledged: bool,
    /// Whether anything has happened that may cost data, as long as the store says so.
    pub is_harmed: bool,
    /// A start has said that the rows were put back. The node then trusts none until they have been mended.
    pub is_disowned: bool,
    /// The process was paused since the last acknowledgement, maybe just before a write. That excuses a false alarm.
    pub may_have_broken_waiver: bool,
}

/// Each value tells its commit, so that any can be checked by itself. One in four is mostly zeros, as a torn one is.
/// One of an odd length is filler, as a backup of a log is.
fn value(key: &[u8], commit: u32, len: usize) -> Bytes {
    let word = checksum(&[key, &commit.to_be_bytes(), &len.to_be_bytes()]);
    let mut value = if word.is_multiple_of(4) { 0 } else { word }.to_be_bytes().repeat(len / 4);
    if len % 2 == 1 {
        value = FILLER.into_iter().cycle().take(len).collect();
    }
    value[..4].copy_from_slice(&commit.to_be_bytes());
    value.into()
}

fn was_written(key: &[u8], found: &Bytes) -> bool {
    found.first_chunk().is_some_and(|&commit| *found == value(key, u32::from_be_bytes(commit), found.len()))
}

impl Model {
    pub fn random_batch(&mut self, faults: Faults, dice: &mut Dice) -> Batch {
        let key =
            |table: u8, dice: &mut Dice| Bytes::from(vec![table, b'0' + dice.random_range(0..KEYS_PER_TABLE) as u8]);
        let mut batch = Batch::default();
        if dice.random_bool(0.1) {
            let table = TABLES[dice.random_range(0..2)];
            batch.erase.push((key(table, dice), key(table, dice)));
        }
        for _ in 0..dice.random_range(0..4) {
            let key = key(TABLES[usize::from(dice.random_bool(0.7))], dice);
            let len = 4 * dice.random_range(1..if is_large(&key) { 1500 } else { 300 });
            let len = len + usize::from(faults.filler_in_bodies && dice.random());
            batch.rows.push((key.clone(), dice.random_bool(0.8).then(|| value(&key, self.commits, len))));
        }
        batch
    }

    /// What repair does about a loss: it writes all rows again, and erases the list of losses.
    pub fn mending_batch(&self) -> Batch {
        let erase = [LOST_TABLE].into_iter().chain(TABLES).map(|table| (vec![table].into(), vec![table + 1].into()));
        Batch {
            erase: erase.collect(),
            rows: self.rows.iter().map(|(key, value)| (key.clone(), Some(value.clone()))).collect(),
        }
    }

    /// Notes that the batch is about to be committed.
    pub fn begin(&mut self, batch: &mut Batch) {
        batch.rows.push((LAST_COMMIT.into(), Some(value(LAST_COMMIT, self.commits, 4))));
        let mut rows = Map::clone(&self.rows);
        batch.erase.iter().for_each(|(from, until)| rows.retain(|key, _| !(from..until).contains(&key)));
        for (key, value) in batch.rows.iter().cloned() {
            match value {
                Some(value) => rows.insert(key, value),
                None => rows.remove(&key),
            };
        }
        self.in_doubt.push(rows.into());
        self.commits += 1;
    }

    /// The commit has succeeded, so none that failed before it may ever show.
    pub fn acknowledge(&mut self) {
        self.rows = std::mem::take(&mut self.in_doubt).pop().unwrap();
        self.has_acknowledged = true;
        (self.passed_over, self.has_met_failure) = (Vec::new(), false);
    }

    /// Judges what the store shows. After a start that may be a commit in doubt, which then has to stay.
    pub fn judge(&mut self, faults: Faults, sight: &Sight, has_started: bool) -> Result<(), String> {
        for (key, shown) in &sight.rows {
            match shown {
                Shown::Value(found) if !was_written(key, found) => return Err(format!("{key:?} has wrong bytes")),
                Shown::Damaged(_) if !self.is_harmed => return Err(format!("{key:?} is lost on a sound disk")),
                _ => {}
            }
        }
        if sight.lists_losses || self.is_disowned {
            let alarm = if sight.lists_losses { "lists losses" } else { "counts as put back" };
            return if self.is_harmed { Ok(()) } else { Err(format!("a sound store {alarm}")) };
        }
        let is_shown = |rows: &Map| {
            let agrees = |((key, value), shown): ((&Bytes, &Bytes), &Shown)| match shown {
                Shown::Value(found) => found == value,
                Shown::Damaged(place) => place.holds(key, value),
            };
            rows.keys().eq(sight.rows.keys()) && rows.iter().zip(sight.rows.values()).all(agrees)
        };
        if is_shown(&self.rows) {
            return Ok(());
        }
        let may_go_back = self.is_harmed && !faults.witness;
        let mut others = self.in_doubt.iter().chain(self.passed_over.iter().filter(|_| may_go_back));
        let Some(rows) = others.find(|rows| has_started && is_shown(rows)).cloned() else {
            let number = |value: &Bytes| value.first_chunk().copied().map(u32::from_be_bytes);
            let shown =
                sight.rows.get(LAST_COMMIT).and_then(|it| if let Shown::Value(it) = it { number(it) } else { None });
            let due = self.rows.get(LAST_COMMIT).and_then(number);
            return Err(format!("the rows differ in silence from those of commit {due:?}, and end with {shown:?}"));
        };
        let passed_over = self.in_doubt.drain(..).chain([std::mem::replace(&mut self.rows, rows)]);
        self.passed_over.extend(passed_over.filter(|_| self.has_met_failure));
        Ok(())
    }
}
