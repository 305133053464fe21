//! What a full desktop stores, what members ask of it, and what it misses in an outage. All are fixed sequences.
//!
//! The index has its real size. To fit a small machine, only the objects that the load reads have their real bodies, and
//! the other large objects share their blocks.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, anyhow};
use cobble_cluster::import;
use cobble_disk::{BlockDisks, RocksStore};
use cobble_model::{Entry, Key, Stamp};
use cobble_objects::{Bucket, Uploaded};
use rayon::prelude::*;

use crate::cluster::Node;
use crate::load::body::{Body, HEADER, scramble};

/// As many as a node of 120 has.
pub const PARTITIONS: u16 = 102;
const PARTITIONS_IN_A_FILE: u16 = 3;
/// A third of them have each site as their home.
pub const BUCKETS: u64 = 96;
/// The most that lies in an entry.
const INLINE: u64 = 16 << 10;
/// The blocks of a bucket that its unread objects share.
const SHARED_BLOCKS: u64 = 256;
/// Zipf's law holds over the objects of a whole site.
const SKEW: f64 = 0.9;
const NODES_IN_A_SITE: u64 = 10;
/// A prime, by which ranks are scattered over the objects.
const STRIDE: u64 = 2_654_435_761;
/// So many of the most popular bodies fill the cache that 2 GB leave.
const POPULAR: u64 = 100_000;
/// The reads of bodies that the load has: 25 minutes' worth.
pub const DRAWS: u64 = 300_000;
/// With this body, the mean change takes 150 bytes of a line.
const CHANGED_BYTES: u64 = 128;
/// In microseconds.
const OUTAGE: u64 = 6 * 3_600_000_000;
const OUTAGES: u64 = 40;
const STORED_EVERY: u64 = 500_000;

fn fraction(kind: u64, number: u64) -> f64 {
    (scramble(scramble(number) ^ kind) >> 11) as f64 / (1u64 << 53) as f64
}

/// Log-normal, with a mean of 5 kB.
pub fn size_of(object: u64) -> u64 {
    let normal = (-2.0 * (1.0 - fraction(3, object)).ln()).sqrt() * (std::f64::consts::TAU * fraction(4, object)).cos();
    ((5000f64.ln() - 0.72 + 1.2 * normal).exp() as u64).clamp(HEADER as u64, 1 << 20)
}

/// The desktop's site is the home of every third object, so it sends their bodies and only votes on the others.
pub fn place(object: u64) -> (u32, String) {
    let bucket = object / 3 % (BUCKETS / 3) * 3 + (object % 3).min(1);
    (bucket as u32, format!("photos/{:06}/{:016x}.jpg", object / BUCKETS / 1000 % 1_000_000, scramble(object)))
}

pub struct Objects {
    pub count: u64,
    earlier_reads: u64,
    has_real_body: Vec<bool>,
    /// When the last of them was stored.
    stored_until: u64,
}

/// Some changes in a row, within one outage.
#[derive(Clone, Copy)]
pub struct Changes {
    pub outage: u64,
    pub first: u64,
    pub count: u64,
}

impl Objects {
    pub fn new(count: u64, earlier_reads: u64) -> Result<Self> {
        let stored_until = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64 - OUTAGES * OUTAGE;
        let mut objects = Self { count, earlier_reads, has_real_body: vec![false; count as usize], stored_until };
        let read = objects.read_earlier().into_iter().chain((0..DRAWS).map(|it| objects.drawn(0, it)));
        Vec::from_iter(read).into_iter().for_each(|object| objects.has_real_body[object as usize] = true);
        Ok(objects)
    }

    /// The objects whose bodies are read before the load, in that order.
    pub fn read_earlier(&self) -> Vec<u64> {
        match self.earlier_reads {
            0 => (0..POPULAR.min(self.count / 30)).rev().map(|rank| self.ranked(0, rank)).collect(),
            reads => (DRAWS..DRAWS + reads).map(|draw| self.drawn(0, draw)).collect(),
        }
    }

    fn ranked(&self, third: u64, rank: u64) -> u64 {
        rank * STRIDE % (self.count / 3) * 3 + third
    }

    pub fn drawn(&self, third: u64, draw: u64) -> u64 {
        let [low, high] = [0, self.count / 3 * NODES_IN_A_SITE].map(|rank| (rank as f64 + 0.5).powf(1.0 - SKEW));
        let rank = (low + fraction(third, draw) * (high - low)).powf(1.0 / (1.0 - SKEW)) - 0.5;
        self.ranked(third, rank as u64 / NODES_IN_A_SITE)
    }

    /// What the object is stored with. Members overwrite it with the same version.
    pub fn body(&self, object: u64) -> Body {
        let is_real = self.has_real_body[object as usize];
        let is_shared = !is_real && size_of(object) > INLINE;
        let version = if is_shared { scramble(object) % SHARED_BLOCKS } else { object };
        Body { version, size: if is_real { size_of(object) } else { HEADER as u64 } }
    }

    /// Members overwrite only these, and outages change only the others.
    pub fn is_rewritten(&self, object: u64) -> bool {
        object % 8 == 7
    }

    fn stamp(&self, object: u64) -> Stamp {
        let time = self.stored_until - (self.count - object) * STORED_EVERY + scramble(object) % STORED_EVERY;
        Stamp { time, writer: Stamp::writer(scramble(!object)) }
    }

    /// Writes all of them into the stores of these nodes, which are stopped.
    pub fn store(&self, buckets: &[Bucket], nodes: &[Arc<Node>]) -> Result<()> {
        let (large, small): (Vec<u64>, Vec<u64>) =
            (0..self.count).into_par_iter().partition(|&it| size_of(it) > INLINE);
        let upload = |object: u64| {
            let (bucket, key) = place(object);
            buckets[bucket as usize].make_up(&key, self.body(object).whole(), self.stamp(object), PARTITIONS)
        };
        let uploads: Vec<Uploaded> = large.into_par_iter().map(upload).collect();
        let group_of = |(key, _): &(Key, Entry)| key.partition.0 / PARTITIONS_IN_A_FILE;
        let small: Vec<(u64, u16)> =
            small.into_par_iter().map(|it| (it, group_of(&entry(buckets, it, Stamp::default(), None)))).collect();
        let rows_in = |group: u16| {
            let inline = |&(it, _): &(u64, u16)| entry(buckets, it, self.stamp(it), Some(self.body(it)));
            let large = uploads.par_iter().flat_map_iter(|it| &it.entries).filter(|it| group_of(it) == group).cloned();
            let entries = small.par_iter().filter(|it| it.1 == group).map(inline).chain(large);
            let mut rows: Vec<_> = entries.flat_map_iter(|(key, entry)| import::rows_of(&key, &entry)).collect();
            rows.par_sort_unstable_by(|a, b| a.0.cmp(&b.0));
            rows
        };
        let fill = |node: &Node| {
            let mut seen = BTreeSet::new();
            let distinct = uploads.iter().filter(|it| seen.insert(it.block.hash));
            let blocks = distinct.map(|it| (it.block.partition, it.block.hash, it.stored.clone()));
            BlockDisks::import(&node.dir().join("blocks"), blocks)?;
            let groups = (0..PARTITIONS.div_ceil(PARTITIONS_IN_A_FILE)).map(rows_in);
            anyhow::Ok(RocksStore::import(&node.dir().join("meta/rows"), groups)?)
        };
        std::thread::scope(|scope| {
            let fills: Vec<_> = nodes.iter().map(|node| scope.spawn(|| fill(node))).collect();
            fills.into_iter().try_for_each(|fill| fill.join().map_err(|_| anyhow!("an import panicked"))?)
        })
    }

    /// The object of a change, and its new body. Nearly a quarter delete an object anywhere in the store, and as many
    /// overwrite one. The rest make new keys.
    pub fn change(&self, number: u64) -> (u64, Option<Body>) {
        let old = number / 2 * STRIDE % self.count;
        let is_free = number / 2 < self.count && !self.has_real_body[old as usize] && !self.is_rewritten(old);
        let body = Body { version: self.count + number, size: CHANGED_BYTES };
        match number.is_multiple_of(2) && is_free {
            true => (old, scramble(number).is_multiple_of(2).then_some(body)),
            false => (body.version, Some(body)),
        }
    }

    pub fn changed(&self, buckets: &[Bucket], changes: Changes) -> impl Iterator<Item = (Key, Entry)> {
        let began = self.stored_until + changes.outage * OUTAGE;
        (0..changes.count).map(move |index| {
            let (object, body) = self.change(changes.first + index);
            let time = began + index * (OUTAGE / changes.count) + scramble(index) % (OUTAGE / changes.count);
            entry(buckets, object, Stamp { time, writer: Stamp::writer(scramble(time)) }, body)
        })
    }
}

fn entry(buckets: &[Bucket], object: u64, stamp: Stamp, body: Option<Body>) -> (Key, Entry) {
    let (bucket, key) = place(object);
    let (key, content) = buckets[bucket as usize].make_up_small(&key, body.map(Body::whole).unwrap_or_default());
    (key, Entry { stamp, content: body.map(|_| content) })
}
