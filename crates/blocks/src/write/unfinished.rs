//! **Unfinished jobs**: how far requests have come with the references of a long body, so that a retry goes on from there.
//!
//! Invariant: one request at a time has a job, and nothing is done for one that no request has. A job holds only
//! references, never an entry, so it commits nothing that a client has given up. Forgetting one only costs time.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use cobble_model::{
    BlockRef, Key, Stamp,
    mutation::{Limit, rule},
};
use parking_lot::Mutex;
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep, timeout},
};

use super::claims::UploadClaims;
use crate::Blocks;

/// A body of no more blocks is not worth remembering.
pub(super) const FEW_BLOCKS: Limit = Limit::new(64, 8);
/// Far more than tools pause between their attempts.
const KEPT_FOR: Duration = Duration::from_secs(600);
const TRIM_EVERY: Duration = Duration::from_secs(10);
/// Bounds on the jobs that no request has. The largest object fits, and takes about 130 MB.
const MAX_IDLE_JOBS: usize = 256;
const MAX_IDLE_BLOCKS: usize = 1_100_000;
/// A retry can come before the earlier request has noticed that its client has left.
const HANDOVER_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Done {
    /// Of an upload, whose stamp is yet to be fixed.
    pub claims: Option<Arc<UploadClaims>>,
    /// Of an entry with a fixed stamp: how many of its blocks, from the first on.
    pub inherited: usize,
}

pub(super) type Job = OwnedMutexGuard<Done>;

struct Slot {
    done: Arc<tokio::sync::Mutex<Done>>,
    blocks: usize,
    last_used: Instant,
}

#[derive(Default)]
pub(crate) struct Unfinished(Mutex<BTreeMap<[u8; 32], Slot>>);

pub(crate) async fn run(blocks: Arc<Blocks>) {
    loop {
        sleep(TRIM_EVERY).await;
        blocks.unfinished.trim();
    }
}

fn name_of(key: &Key, stamp: Stamp, blocks: &[BlockRef]) -> [u8; 32] {
    let mut name = blake3::Hasher::new();
    for number in [key.partition.0.into(), stamp.time, stamp.writer, blocks.len() as u64] {
        name.update(&number.to_be_bytes());
    }
    for block in blocks {
        name.update(&block.hash.0).update(&block.partition.0.to_be_bytes());
    }
    name.update(&key.name).finalize().into()
}

impl Unfinished {
    /// The job of claiming these blocks for this version. `None` if they are few, or a rival request has it.
    pub(super) async fn take(&self, key: &Key, stamp: Stamp, blocks: &[BlockRef]) -> Option<Job> {
        if blocks.len() <= FEW_BLOCKS.get() || !rule("retry_resumes_its_claims") {
            return None;
        }
        let name = name_of(key, stamp, blocks);
        let new = || Slot { done: Arc::default(), blocks: blocks.len(), last_used: Instant::now() };
        let done = self.0.lock().entry(name).or_insert_with(new).done.clone();
        self.trim();
        timeout(HANDOVER_TIME, done.lock_owned()).await.ok()
    }

    /// Forgets the idle jobs that are spent or old. If too many are left, the largest stay, since those need it most.
    fn trim(&self) {
        let (mut slots, mut idle) = (self.0.lock(), Vec::new());
        slots.retain(|name, slot| {
            if Arc::strong_count(&slot.done) > 1 {
                slot.last_used = Instant::now();
                return true;
            }
            let claims = slot.done.try_lock().ok().and_then(|done| done.claims.clone());
            let stays = slot.last_used.elapsed() < KEPT_FOR && !claims.as_ref().is_some_and(|it| it.is_spent());
            idle.extend(stays.then_some((Reverse((slot.blocks, slot.last_used)), claims.is_some(), *name)));
            stays
        });
        idle.sort_unstable();
        let (mut jobs, mut room) = (0, MAX_IDLE_BLOCKS);
        for (Reverse((blocks, _)), lists_them, name) in idle {
            match room.checked_sub(if lists_them { blocks } else { 0 }).filter(|_| jobs < MAX_IDLE_JOBS) {
                Some(left) => (jobs, room) = (jobs + 1, left),
                None => drop(slots.remove(&name)),
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_has_one_request_at_a_time_and_idle_ones_are_bounded() {
    use cobble_model::{BlockHash, Kind, PartitionId};
    let (jobs, key) = (Unfinished::default(), Key::new(PartitionId(0), Kind::OBJECT, &[b"film"]));
    let blocks = [BlockRef { hash: BlockHash([0; 32]), partition: PartitionId(0), len: 1 }; 100];
    let take = |time, count| jobs.take(&key, Stamp { time, writer: 0 }, &blocks[..count]);

    let mut first = take(0, 100).await.unwrap();
    first.inherited = 7;
    assert!(take(0, 100).await.is_none());
    drop(first);
    for time in 0..1000 {
        assert_eq!(take(time, 99).await.unwrap().inherited, 0);
    }
    assert!(jobs.0.lock().len() <= MAX_IDLE_JOBS + 1);
    assert_eq!(take(0, 100).await.unwrap().inherited, 7);
    sleep(KEPT_FOR).await;
    jobs.trim();
    assert!(jobs.0.lock().is_empty());
}
