//! Drawing damage to rows.
//!
//! Where one site suffers, it may be anything. Where all do, each loses only names of its own, so that every entry can
//! still be read on all its other replicas. The cluster must then repair itself.

use std::ops::Range;

use bytes::Bytes;
use cobble_host::disk::{LARGE_TABLE, LOST_TABLE};
use cobble_model::{id::short_hash, ranges::only};

use crate::fake::{Dice, Image};

const HEADS: u8 = b'e';
const ITEMS: u8 = b'x';

#[derive(Clone, Copy)]
pub enum Reach {
    Anything,
    OwnNames { site: usize, sites: usize },
}

impl Reach {
    fn includes(self, row: &[u8]) -> bool {
        let Self::OwnNames { site, sites } = self else { return row[0] != LOST_TABLE };
        let name = match row[0] {
            HEADS => &row[3..],
            LARGE_TABLE => &row[19..],
            table => return table == ITEMS,
        };
        short_hash(&[name]) % sites as u64 == site as u64
    }

    pub fn spoil_values(self, dice: &Dice, image: &mut Image) {
        let share = dice.pick(&[0.05, 0.3, 1.0]);
        let large = image.rows.keys().filter(|key| key[0] == LARGE_TABLE && self.includes(key));
        image.damage.bad_values.extend(large.filter(|_| dice.chance(share)).cloned());
    }

    pub fn spoil_ranges(self, dice: &Dice, image: &mut Image, earlier: &Image) {
        let mut keys: Vec<&Bytes> =
            image.rows.keys().chain(earlier.rows.keys()).filter(|key| self.includes(key)).collect();
        keys.sort();
        let mut lost: Vec<Range<Bytes>> = Vec::new();
        for _ in 0..dice.within(1..=6).min(keys.len()) {
            let first = dice.within(0..=keys.len() - 1);
            let run = &keys[first..keys.len().min(first + 1 + dice.within(0..=keys.len() / dice.pick(&[2, 20])))];
            match self {
                Self::Anything => lost.push(run[0].clone()..only(run[run.len() - 1]).end),
                Self::OwnNames { .. } => lost.extend(run.iter().map(|key| only(key))),
            }
        }
        image.damage.unreadable.extend(lost);
    }
}
