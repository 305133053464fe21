//! Operators who keep changing the layout through any node, whatever faults there are, and at times both at once.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    sync::Arc,
    time::Duration,
};

use cobble_cluster::Staged;
use cobble_model::{Epoch, Layout};
use futures::join;
use tokio::time::{sleep, timeout};
use tracing::info;

use super::faults::Weather;
use crate::World;

/// How long an operator waits for a command before turning to the next.
const PATIENCE: Duration = Duration::from_secs(10);
/// How often the layouts that the nodes hold are compared.
const GLANCE: Duration = Duration::from_millis(100);

pub struct Changes<'a> {
    world: &'a World,
    weather: &'a Weather<'a>,
    seen: RefCell<BTreeMap<Epoch, Arc<Layout>>>,
    commands: Cell<usize>,
}

impl<'a> Changes<'a> {
    /// Starts spare nodes, in old sites or a new one, and keeps them out of the layout for now.
    pub async fn new(world: &'a World, weather: &'a Weather<'a>, spares: usize) -> Self {
        for _ in 0..spares {
            let spare = world.add_node(world.dice().within(0..=world.setup().sites)).await;
            world.until("the spare is ready", async || world.is_ready(spare)).await;
            world.stage(spare, spare, Staged::Remove).await.expect("nothing has failed yet");
        }
        Self { world, weather, seen: RefCell::default(), commands: Cell::new(spares * weather.mix.commands_per_spare) }
    }

    pub async fn run(&self) {
        join!(self.operator(), self.operator(), self.watch(), self.move_buckets());
    }

    async fn move_buckets(&self) {
        let (world, dice) = (self.world, self.world.dice().of("moves of buckets"));
        while self.weather.mix.moves_buckets && !self.weather.is_over() {
            sleep(dice.millis(1..=3_000)).await;
            let through = dice.pick(&world.nodes());
            let known = if world.is_running(through) { world.objects(through).buckets() } else { Vec::new() };
            if !known.is_empty() {
                let bucket = dice.pick(&known);
                let outcome = timeout(PATIENCE, world.move_bucket(through, &bucket, dice.within(1..=4))).await;
                info!("`bucket move {}` through {through:?}: {:?}", bucket.name, outcome.map(|it| it.map(drop)));
            }
        }
    }

    /// How many versions followed the first.
    pub fn made(&self) -> u64 {
        u64::from(self.world.layout().version - 1)
    }

    async fn operator(&self) {
        let (world, dice) = (self.world, self.world.dice().of("operators"));
        let longest_pause = dice.pick(self.weather.mix.longest_pause_of_operators);
        while !self.weather.is_over() && self.commands.get() > 0 {
            self.commands.set(self.commands.get() - 1);
            sleep(dice.millis(1..=longest_pause)).await;
            let through = dice.pick(&world.nodes());
            let command = async {
                for _ in 0..dice.within(1..=3) {
                    let staged = if dice.chance(0.35) { Staged::Remove } else { Staged::Restore };
                    // It may still spread later.
                    let _ = world.stage(through, dice.pick(&world.nodes()), staged).await;
                }
                self.weather.start_a_rush();
                world.apply_layout(through).await
            };
            let outcome = timeout(PATIENCE, command).await;
            info!("`layout apply` through {through:?}: {outcome:?}");
        }
    }

    async fn watch(&self) {
        while !self.weather.is_over() {
            let running = self.world.nodes().into_iter().filter(|&node| self.world.is_running(node));
            for layout in running.filter_map(|node| self.world.cluster(node).layout()) {
                let first = self.seen.borrow_mut().entry(layout.epoch).or_insert(layout.clone()).clone();
                assert_eq!(first, layout, "two layouts have one epoch");
            }
            sleep(GLANCE).await;
        }
    }
}
