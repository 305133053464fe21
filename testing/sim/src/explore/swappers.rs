//! Members who commit by conditional writes, as table formats and embedded databases do, among others who do not.

use std::{cell::Cell, sync::Arc};

use cobble_objects::Bucket;
use futures::future::{join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::{
    faults::Weather,
    known::Exposed::{ChangeWithoutARival, PlainWriteAmongSwaps},
    load::{Load, PROMPT},
};
use crate::World;

/// The first is only ever swapped. The second is also put, deleted, tagged and expired.
const BUSY_KEYS: [&str; 2] = ["swapped", "mixed"];

pub struct Swappers {
    bucket: Arc<Bucket>,
    /// How many keys have been raced for, or created without a rival.
    fresh_keys: Cell<usize>,
}

impl Swappers {
    pub async fn new(world: &World) -> Self {
        let bucket = world.create_bucket(world.nodes()[0], "swapped").await.expect("nothing has failed yet");
        Self { bucket, fresh_keys: Cell::new(0) }
    }

    pub async fn run(&self, load: &Load<'_>, weather: &Weather<'_>) {
        join_all((0..load.world.dice().within(2..=6)).map(|_| self.client(load, weather))).await;
    }

    fn fresh_key(&self) -> String {
        self.fresh_keys.replace(self.fresh_keys.get() + 1).to_string()
    }

    async fn client(&self, load: &Load<'_>, weather: &Weather<'_>) {
        let (world, dice) = (load.world, &load.world.dice().of("swappers").fork());
        let longest_pause = dice.pick(&[20, 300, 2_000]);
        while !weather.is_over() {
            sleep(dice.millis(1..=longest_pause)).await;
            let (node, key, mixed) = (dice.pick(&world.nodes()), dice.pick(&BUSY_KEYS), BUSY_KEYS[1]);
            let bucket = &if dice.chance(0.8) { world.known_record(node, &self.bucket) } else { self.bucket.clone() };
            // Conditional writers that have rivals are owed no prompt answer.
            match dice.within(0..=19) {
                0..=6 => {
                    let Ok(Ok(seen)) = timeout(PROMPT, world.get_object(node, bucket, key)).await else { continue };
                    match seen.filter(|_| dice.chance(0.25)) {
                        Some(seen) => drop(timeout(PROMPT, world.delete_if(node, bucket, key, seen)).await),
                        None => drop(timeout(PROMPT, world.swap(node, bucket, key, seen)).await),
                    }
                }
                7 => drop(timeout(PROMPT, world.swap(node, bucket, key, None)).await),
                8..=9 => {
                    let put = || world.put_object(node, bucket, mixed);
                    load.exposed_request((node, "PUT among swaps"), PlainWriteAmongSwaps, put).await;
                }
                10 => {
                    let delete = || world.delete_object(node, bucket, mixed);
                    load.exposed_request((node, "DELETE among swaps"), PlainWriteAmongSwaps, delete).await;
                }
                11 => drop(timeout(PROMPT, world.tag_object(node, bucket, mixed)).await),
                12 => drop(timeout(PROMPT, world.expire_object(node, bucket, mixed)).await),
                13 => {
                    let key = self.fresh_key();
                    let racers =
                        (0..dice.within(2..=4)).map(|_| world.swap(dice.pick(&world.nodes()), bucket, &key, None));
                    drop(timeout(PROMPT, join_all(racers)).await);
                }
                14 => {
                    let create = || world.swap(node, bucket, &self.fresh_key(), None);
                    load.exposed_request((node, "creation without a rival"), ChangeWithoutARival, create).await;
                }
                15 => {
                    load.read_among_swaps((node, "LIST of swapped objects"), || world.list_objects(node, bucket)).await
                }
                _ => {
                    load.read_among_swaps((node, "GET of a swapped object"), || world.get_object(node, bucket, key))
                        .await
                }
            }
        }
    }

    pub async fn read_everything(&self, world: &World) {
        let node = world.dice().pick(&world.nodes());
        let keys = (0..self.fresh_keys.get()).map(|number| number.to_string()).chain(BUSY_KEYS.map(String::from));
        let reads = keys.map(|key| world.get_object(node, &self.bucket, &key));
        let last = try_join_all(reads).await.expect("a GET of a swapped object after healing").pop().flatten();
        world.swap(node, &self.bucket, BUSY_KEYS[1], last).await.expect("a swap after healing");
    }
}
