//! A node that holds a few of a full node's partitions, each at its full size.
//!
//! When one of 120 nodes dies, each of the others stands in for about one of its partitions. A small cluster meets the
//! same work for each node if the one that dies has only a partition for each survivor.

use std::collections::BTreeMap;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use bytes::Bytes;
use cobble_model::{Entry, Stamp};
use serde::{Deserialize, Serialize};

use crate::bench::import::Stopped;
use crate::cluster::Cluster;
use crate::load::body::{Body, scramble};
use crate::load::{Family, Key, Plan};

/// A larger object lies in blocks, of which a stand-in fetches none.
const INLINE_BYTES: u64 = 16 << 10;
/// What such an object's entry and reference weigh.
const WITHOUT_BLOCKS: u64 = 400;
/// In microseconds: a partition's objects were stored over some days.
const STORED_EVERY: u64 = 100_000;
/// A partition into which none of so many keys falls holds no shard.
const KEYS_TRIED: u32 = 200_000;

/// A scenario's `[sample]`: one more node, the last of the first site.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SampleNode {
    /// Its capacity, over that of the site's other nodes.
    pub size: f64,
    /// In each of its partitions, on all three replicas. No request touches them.
    pub objects: usize,
}

impl SampleNode {
    /// Writes the objects straight into the stores.
    pub fn fill(&self, cluster: &Cluster, plan: &Plan) -> Result<()> {
        let (load, stopped) = (&plan.scenario.load, Stopped::new(cluster)?);
        let buckets = stopped.buckets((0..load.buckets).map(|number| plan.bucket(number)))?;
        let make_up = |number: u32, body| {
            buckets[(number % load.buckets) as usize].make_up_small(&format!("sample/{number:09}.dat"), body)
        };
        let mut keys = BTreeMap::from_iter(stopped.last_partitions()?.into_iter().map(|it| (it, Vec::new())));
        for number in 0.. {
            let found = keys.get_mut(&make_up(number, Bytes::new()).0.partition);
            found.filter(|found| found.len() < self.objects).into_iter().for_each(|found| found.push(number));
            if number >= KEYS_TRIED && keys.values().all(|found| found.is_empty() || found.len() == self.objects) {
                break;
            }
        }
        ensure!(keys.values().all(|it| !it.is_empty()), "a partition of the sample has no shard: raise load.buckets");
        let size = |number| {
            let size = load.size_of(Key { family: Family::Idle, number });
            if size > INLINE_BYTES { WITHOUT_BLOCKS } else { size }
        };
        let (all, now) = (|| keys.values().flatten().copied(), SystemTime::UNIX_EPOCH.elapsed()?.as_secs() * 1_000_000);
        let megabytes = all().map(size).sum::<u64>() / 1_000_000;
        eprintln!("{}: storing {megabytes} MB in the sample's {} partitions", plan.scenario.name, keys.len());
        let entry = |number: u32| {
            let version = scramble(number.into());
            let (key, content) = make_up(number, Body { version, size: size(number) }.whole());
            let stamp = Stamp { time: now - (u64::from(number) + 1) * STORED_EVERY, writer: Stamp::writer(version) };
            (key, Entry { stamp, content: Some(content) })
        };
        stopped.import(|| all().map(entry))?;
        cluster.mend()
    }
}
