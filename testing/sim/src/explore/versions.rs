//! Members who make, read, tag, list and delete the versions of a few keys, while versioning is enabled and suspended.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
};

use cobble_model::NodeId;
use cobble_objects::{Bucket, VersionId, Versioning};
use futures::future::{join, join_all, join3, try_join_all};
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::World;

/// The last is seldom used, so that watermarks pass its token.
const KEYS: [&str; 3] = ["busy", "calm", "old"];
const CHOICES: [usize; 12] = [0, 0, 0, 0, 0, 0, 0, 1, 1, 1, 1, 2];

pub struct Versions {
    /// As it was before it had versioning.
    bucket: Arc<Bucket>,
    /// For each key, the ids that clients have learned, the newest last.
    known: [RefCell<Vec<VersionId>>; 3],
    /// The setting that has been acknowledged, unless a change has begun since, and a count of those.
    setting: Cell<(Option<Versioning>, u32)>,
}

impl Versions {
    pub async fn new(world: &World) -> Self {
        let node = world.nodes()[0];
        let bucket = world.create_bucket(node, "versioned").await.expect("nothing has failed yet");
        world.put_version(node, &bucket, KEYS[2]).await.expect("nothing has failed yet");
        let versions = Self { bucket, known: Default::default(), setting: Cell::default() };
        if world.dice().chance(0.7) {
            world.until("versioning is enabled", async || versions.set(world, node, Versioning::Enabled).await).await;
        }
        versions
    }

    async fn set(&self, world: &World, node: NodeId, to: Versioning) -> bool {
        let changes = self.setting.get().1 + 1;
        self.setting.set((None, changes));
        let is_set = world.set_versioning(node, &self.bucket, to).await.is_ok();
        // One that failed may still take effect, but not after a later one that changed the record.
        self.setting.set((Some(to).filter(|_| is_set), changes));
        is_set
    }

    pub async fn run(&self, world: &World, weather: &Weather<'_>) {
        let clients = join_all((0..world.dice().within(2..=6)).map(|_| self.client(world, weather)));
        join3(clients, self.switch(world, weather), Self::begin_new_buckets(world, weather)).await;
    }

    /// Each gets its versioning and its first writes at about the same time, whoever is away.
    async fn begin_new_buckets(world: &World, weather: &Weather<'_>) {
        let (dice, node) = (world.dice(), || world.dice().pick(&world.nodes()));
        for number in (0..).take_while(|_| !weather.is_over()) {
            let begin = async {
                let bucket = world.create_bucket(node(), &format!("new-{number}")).await.ok()?;
                let write = async {
                    for _ in 0..2 {
                        sleep(dice.millis(0..=3_000)).await;
                        drop(world.put_version(node(), &bucket, KEYS[0]).await);
                    }
                };
                drop(join(world.set_versioning(node(), &bucket, Versioning::Enabled), write).await);
                world.list_versions(node(), &bucket, (&KEYS, 1000)).await.ok()
            };
            drop(join(timeout(PROMPT * 4, begin), sleep(dice.millis(1_000..=10_000))).await);
        }
    }

    /// Each setting is asked for until it is acknowledged, so that no earlier one is still under way.
    async fn switch(&self, world: &World, weather: &Weather<'_>) {
        let (dice, mut wanted) = (world.dice(), Versioning::Enabled);
        let suspends = dice.chance(0.5);
        while !weather.is_over() {
            sleep(dice.millis(100..=8_000)).await;
            let is_set = timeout(PROMPT, self.set(world, dice.pick(&world.nodes()), wanted)).await == Ok(true);
            if !is_set {
                // It may have been left running on a node that is paused.
                self.setting.set((None, u32::MAX / 2));
            } else if suspends {
                wanted = dice.pick(&[Versioning::Enabled, Versioning::Enabled, Versioning::Suspended]);
            } else {
                return self.setting.set((Some(wanted), 0));
            }
        }
    }

    async fn client(&self, world: &World, weather: &Weather<'_>) {
        let longest_pause = world.dice().pick(&[50, 500, 3_000]);
        while !weather.is_over() {
            sleep(world.dice().millis(1..=longest_pause)).await;
            // Requests for one key wait for each other, so none is owed a prompt answer.
            drop(timeout(PROMPT, self.request(world)).await);
        }
    }

    async fn request(&self, world: &World) {
        let dice = world.dice();
        let (node, index) = (dice.pick(&world.nodes()), dice.pick(&CHOICES));
        let (key, known) = (KEYS[index], &self.known[index]);
        let bucket = &if dice.chance(0.8) { world.known_record(node, &self.bucket) } else { self.bucket.clone() };
        let recent = || {
            let known = known.borrow();
            let back = if dice.chance(0.5) { 0 } else { dice.within(0..=5) };
            known.iter().rev().nth(back).copied().filter(|_| dice.chance(0.9)).unwrap_or(VersionId::Null)
        };
        let before = self.setting.get();
        match dice.within(0..=19) {
            choice @ 0..=5 => {
                let made = match choice {
                    0 => world.put_marker(node, bucket, key).await,
                    _ => world.put_version(node, bucket, key).await,
                };
                let Ok(id) = made else { return };
                if let Some(setting) = before.0.filter(|_| before == self.setting.get() && before.1 < u32::MAX / 2) {
                    assert_eq!(id == VersionId::Null, setting == Versioning::Suspended, "a write ignored {setting:?}");
                }
                known.borrow_mut().push(id);
            }
            6..=10 => {
                let mut ids: Vec<_> = (0..dice.pick(&[1, 1, 1, 4])).map(|_| recent()).collect();
                ids.sort();
                ids.dedup();
                // Some that are deleted stay known, so that they are read again.
                if world.delete_versions(node, bucket, key, &ids).await.is_ok() && dice.chance(0.8) {
                    known.borrow_mut().retain(|id| !ids.contains(id));
                }
            }
            11..=12 => match recent() {
                VersionId::Null => {}
                id => drop(world.tag_version(node, bucket, key, id).await),
            },
            13..=15 => drop(world.get_version(node, bucket, key, Some(recent())).await),
            16..=17 => drop(world.get_version(node, bucket, key, None).await),
            _ => drop(world.list_versions(node, bucket, (&KEYS, dice.pick(&[3, 1000]))).await),
        }
    }

    /// Reads every byte of every version, and then deletes them all, which must leave nothing.
    pub async fn read_everything(&self, world: &World) {
        let (node, bucket) = (world.dice().pick(&world.nodes()), &self.bucket);
        let listed =
            world.list_versions(node, bucket, (&KEYS, 1000)).await.expect("a listing of versions after healing");
        for (key, ids) in &listed {
            let reads = ids.iter().map(|&id| world.get_version(node, bucket, key, Some(id)));
            try_join_all(reads).await.expect("a GET of a version after healing");
        }
        // A request that failed may take effect only now.
        world
            .until_ok(async || {
                let listed = world.list_versions(node, bucket, (&KEYS, 1000)).await.expect("a listing after healing");
                for (key, ids) in listed {
                    world.delete_versions(node, bucket, &key, &ids).await.expect("deleting versions after healing");
                }
                let remains = world.remains_of(&world.known_record(node, bucket)).await;
                remains.first().map_or(Ok(()), |key| Err(format!("deleted versions left {key:?}")))
            })
            .await;
    }
}
