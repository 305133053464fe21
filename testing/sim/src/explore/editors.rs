//! Members who change the tags of a few objects all the time, while those expire and are overwritten.

use std::cell::Cell;

use futures::future::{join, join_all, try_join_all};
use tokio::time::{sleep, timeout};

use super::{
    faults::Weather,
    known::Exposed::{ChangeWithoutARival, PlainWriteAmongSwaps},
    load::{Load, PROMPT},
};
use crate::{Edits, World};

/// With how seldom each is replaced or expired. The last grows old, so that closed watermarks and resolved watermarks
/// pass it.
const BUSY_KEYS: [(&str, u32); 2] = [("young", 1), ("old", 12)];
/// Each of these is edited once. With no rival, that is owed a prompt answer.
const QUIET_KEYS: usize = 16;

pub struct Editors {
    edits: Edits,
    quiet_edits: Cell<usize>,
    doomed: usize,
}

/// Each of these is edited once too, behind a half-made expiry. That is no rival either.
fn doomed_keys(count: usize) -> impl Iterator<Item = String> {
    (0..count).map(|number| format!("doomed {number}"))
}

fn keys(doomed: usize) -> impl Iterator<Item = String> {
    let quiet = (0..QUIET_KEYS).map(|number| number.to_string());
    quiet.chain(BUSY_KEYS.map(|(key, _)| key.into())).chain(doomed_keys(doomed))
}

impl Editors {
    pub async fn new(world: &World, doomed: usize) -> Self {
        let edits = Edits::new(world).await;
        try_join_all(keys(doomed).map(|key| edits.put(world.nodes()[0], &key))).await.expect("nothing has failed yet");
        Self { edits, quiet_edits: Cell::new(0), doomed }
    }

    pub async fn run(&self, load: &Load<'_>, weather: &Weather<'_>) {
        let clients = join_all((0..load.world.dice().within(2..=6)).map(|_| self.client(load, weather)));
        join(clients, join_all(doomed_keys(self.doomed).map(|key| self.edit_behind_an_expiry(load, key)))).await;
    }

    async fn edit_behind_an_expiry(&self, load: &Load<'_>, key: String) {
        let (world, dice) = (load.world, &load.world.dice().of("editors").fork());
        sleep(dice.millis(0..=60_000)).await;
        let _ = timeout(PROMPT, self.edits.half_expire(dice.pick(&world.nodes()), &key, dice.millis(50..=800))).await;
        sleep(dice.millis(0..=20_000)).await;
        let node = dice.pick(&world.nodes());
        load.request(node, "change of tags behind an expiry", self.edits.edit(node, &key)).await;
    }

    async fn client(&self, load: &Load<'_>, weather: &Weather<'_>) {
        let (world, dice, edits) = (load.world, &load.world.dice().of("editors").fork(), &self.edits);
        let longest_pause = dice.pick(&[20, 300, 2_000]);
        while !weather.is_over() {
            sleep(dice.millis(1..=longest_pause)).await;
            let (node, (key, rarity)) = (dice.pick(&world.nodes()), dice.pick(&BUSY_KEYS));
            match dice.within(0..=19) {
                0..=5 if dice.within(1..=rarity) > 1 => {}
                0..=1 => {
                    load.exposed_request((node, "PUT of an edited object"), PlainWriteAmongSwaps, || {
                        edits.put(node, key)
                    })
                    .await
                }
                2 => {
                    load.exposed_request((node, "DELETE of an edited object"), PlainWriteAmongSwaps, || {
                        edits.delete(node, key)
                    })
                    .await
                }
                3..=5 => drop(timeout(PROMPT, edits.expire(node, key)).await),
                6..=11 => {
                    if let Ok(Ok(None)) = timeout(PROMPT, edits.edit(node, key)).await {
                        load.exposed_request((node, "PUT of an expired object"), PlainWriteAmongSwaps, || {
                            edits.put(node, key)
                        })
                        .await;
                    }
                }
                12 if self.quiet_edits.get() < QUIET_KEYS => {
                    let key = self.quiet_edits.replace(self.quiet_edits.get() + 1).to_string();
                    load.exposed_request((node, "change of tags"), ChangeWithoutARival, || edits.edit(node, &key))
                        .await;
                }
                13 => {
                    load.read_among_swaps((node, "LIST of edited objects"), || world.list_objects(node, &edits.bucket))
                        .await
                }
                _ => load.read_among_swaps((node, "GET of an edited object"), || edits.get(node, key)).await,
            }
        }
    }

    pub async fn read_everything(&self, world: &World) {
        let node = world.dice().pick(&world.nodes());
        try_join_all(keys(self.doomed).map(|key| self.edits.get(node, &key)))
            .await
            .expect("a GET of an edited object after healing");
        for (key, _) in BUSY_KEYS {
            self.edits.edit(node, key).await.expect("a change of tags after healing");
        }
    }
}
