//! The scrub, which reads every block now and then, to find damage before a second copy has it too.
//!
//! Each partition that the node holds gets an equal share of the scrub interval. The cluster's time says whose turn it
//! is, so a node that restarts often still gets round to all of them.

use std::{sync::Arc, time::Duration};

use cobble_model::PartitionId;
use futures::future::join;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Blocks;

/// Every partition is audited at least this often, which finds blocks that have vanished without reading any.
const AUDIT_INTERVAL: Duration = Duration::from_secs(3600);
/// The scrub rests this many times as long as each read took, so it never takes more than a fifth of a disk.
const REST_FACTOR: u32 = 4;
const MIN_TURN: Duration = Duration::from_millis(10);

pub(crate) async fn run(blocks: Arc<Blocks>) {
    join(audit_all(&blocks), read_all(&blocks)).await;
}

async fn audit_all(blocks: &Blocks) {
    let turn = MIN_TURN.max(AUDIT_INTERVAL / blocks.table.partitions().into());
    for partition in (0..blocks.table.partitions()).map(PartitionId).cycle() {
        sleep(turn).await;
        blocks.backlog.audit_soon(partition);
    }
}

async fn read_all(blocks: &Blocks) {
    let interval = blocks.settings.block_scrub_interval;
    let mut last = None;
    loop {
        let held: Vec<_> =
            (0..blocks.table.partitions()).map(PartitionId).filter(|&it| blocks.duty(it).resyncs).collect();
        if held.is_empty() {
            sleep(interval.min(AUDIT_INTERVAL) / 16).await;
            continue;
        }
        let turn = MIN_TURN.max(interval / held.len() as u32);
        let by_clock = (u128::from(blocks.peers.now().micros()) / turn.as_micros() % held.len() as u128) as usize;
        let first = last.map_or(by_clock, |last| held.partition_point(|&it| it <= last));
        for &partition in held.iter().cycle().skip(first).take(held.len()) {
            scrub(blocks, partition, turn).await;
            last = Some(partition);
        }
    }
}

async fn scrub(blocks: &Blocks, partition: PartitionId, turn: Duration) {
    let began = Instant::now();
    let mut hashes = blocks.disk.list(partition).await.unwrap_or_default();
    let (count, first) = (hashes.len(), blocks.peers.random() as usize % hashes.len().max(1));
    hashes.rotate_left(first);
    for (index, hash) in hashes.into_iter().enumerate() {
        sleep_until(began + turn.mul_f64((index as f64 + 0.5) / count as f64)).await;
        let reading = Instant::now();
        blocks.read_own(partition, hash).await;
        blocks.backlog.count(|totals| totals.scrubbed += 1);
        sleep(reading.elapsed() * REST_FACTOR).await;
    }
    blocks.backlog.audit_soon(partition);
    sleep_until(began + turn).await;
}
