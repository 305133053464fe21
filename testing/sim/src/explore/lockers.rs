//! Members who lock and unlock versions while others delete them, and a thief who erases all that he can.

use std::{cell::RefCell, sync::Arc};

use cobble_model::lock::{DefaultRetention, Mode, Period};
use cobble_objects::{Bucket, Removal, VersionId, Versioning};
use futures::future::{join, join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

const KEY: &str = "backup";
const ROLLING: DefaultRetention =
    DefaultRetention { mode: Mode::Compliance, period: Period::Days(30), is_rolling: true };

/// One key, with a null version.
struct Target {
    /// As it was while its versioning was suspended.
    bucket: Arc<Bucket>,
    /// The ids that clients have learned, the newest last.
    known: RefCell<Vec<VersionId>>,
}

pub struct Lockers {
    /// It gets object lock in the middle of the run.
    by_hand: Target,
    /// It has a rolling default from the start, so no version may ever go.
    rolling: Target,
}

impl Target {
    async fn new(world: &World, name: &str) -> Self {
        let node = world.nodes()[0];
        let bucket = world.create_bucket(node, name).await.expect("nothing has failed yet");
        world.put_version(node, &bucket, KEY).await.expect("nothing has failed yet");
        let suspend =
            async || world.set_versioning(node, &bucket, Versioning::Suspended).await.map_err(|it| it.to_string());
        Self { bucket: world.until_ok(suspend).await, known: vec![VersionId::Null].into() }
    }

    async fn enable_lock(&self, world: &World, default: Option<DefaultRetention>) -> bool {
        let node = || world.dice().pick(&world.nodes());
        // One that has failed may have changed the record, and sealed no shard.
        drop(world.set_versioning(node(), &self.bucket, Versioning::Enabled).await);
        world.set_bucket_lock(node(), &self.bucket, default).await.is_ok()
    }

    /// Returns whether it has removed a version that was no delete marker.
    async fn request(&self, world: &World) -> bool {
        let (dice, node) = (world.dice(), world.dice().pick(&world.nodes()));
        let latest = world.known_record(node, &self.bucket);
        let bucket = if dice.chance(0.7) { &latest } else { &self.bucket };
        let id =
            self.known.borrow().iter().rev().nth(dice.pick(&[0, 0, 1, 1, 2, 1000])).copied().unwrap_or(VersionId::Null);
        match dice.within(0..=11) {
            0 => world.put_marker(node, bucket, KEY).await.into_iter().for_each(|id| self.known.borrow_mut().push(id)),
            1..=2 => {
                world.put_version(node, bucket, KEY).await.into_iter().for_each(|id| self.known.borrow_mut().push(id))
            }
            choice @ 3..=6 => drop(world.lock_version(node, &latest, (KEY, id), choice > 3).await),
            7..=9 => {
                let removals = world.delete_versions(node, bucket, KEY, &[id]).await;
                return removals.is_ok_and(|it| it == [Removal::Removed { was_marker: false }]);
            }
            _ => drop(world.get_version(node, bucket, KEY, Some(id)).await),
        }
        false
    }
}

impl Lockers {
    pub async fn new(world: &World) -> Self {
        let (by_hand, rolling) = (Target::new(world, "locked").await, Target::new(world, "rolling").await);
        world.until("the bucket has object lock", async || rolling.enable_lock(world, Some(ROLLING)).await).await;
        Self { by_hand, rolling }
    }

    pub async fn run(&self, world: &World, weather: &Weather<'_>) {
        join(join_all((0..3).map(|_| self.client(world, weather))), self.change_settings(world, weather)).await;
    }

    async fn client(&self, world: &World, weather: &Weather<'_>) {
        let longest_pause = world.dice().pick(&[300, 2_000]);
        while !weather.is_over() {
            sleep(world.dice().millis(1..=longest_pause)).await;
            if world.dice().chance(0.7) {
                drop(timeout(PROMPT, self.by_hand.request(world)).await);
            } else {
                assert_ne!(
                    timeout(PROMPT, self.rolling.request(world)).await,
                    Ok(true),
                    "a thief has erased a version"
                );
            }
        }
    }

    async fn change_settings(&self, world: &World, weather: &Weather<'_>) {
        let dice = world.dice();
        while !weather.is_over() {
            sleep(dice.millis(100..=8_000)).await;
            let (node, bucket) = (dice.pick(&world.nodes()), dice.pick(&[&self.by_hand.bucket, &self.rolling.bucket]));
            let change = async {
                match dice.within(0..=3) {
                    0 => drop(world.set_versioning(node, bucket, Versioning::Suspended).await),
                    1 => {
                        drop(world.set_bucket_lock(node, &self.rolling.bucket, dice.pick(&[None, Some(ROLLING)])).await)
                    }
                    _ => drop(self.by_hand.enable_lock(world, None).await),
                }
            };
            drop(timeout(PROMPT, change).await);
        }
    }

    /// Also the versions that are gone, which tells the judge that they have no lock.
    pub async fn read_everything(&self, world: &World) {
        for Target { bucket, known } in [&self.by_hand, &self.rolling] {
            let node = world.dice().pick(&world.nodes());
            let reads = known.take().into_iter().map(|id| world.get_version(node, bucket, KEY, Some(id)));
            try_join_all(reads).await.expect("a GET of a version after healing");
        }
    }
}
