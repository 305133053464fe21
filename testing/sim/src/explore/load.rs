//! Clients that keep a few keys busy through every node, for as long as the faults last.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use cobble_model::NodeId;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{Report, faults::Weather, members::Members, register::Ledger};
use crate::{Failure, World};

/// A dozen of the slowest round trips, and less than any silent connection takes to fail.
pub const PROMPT: Duration = Duration::from_secs(4);

pub struct Load<'a> {
    pub world: &'a World,
    pub weather: &'a Weather<'a>,
    /// The earlier, the busier.
    keys: Vec<String>,
    last_key: Cell<usize>,
    ledger: Ledger,
    members: Members,
    report: RefCell<Report>,
}

impl<'a> Load<'a> {
    pub async fn new(world: &'a World, weather: &'a Weather<'a>) -> Self {
        let keys = (0..world.dice().pick(&[2, 8, 40])).map(|n| format!("{}/{n}", ["a", "b"][n % 2])).collect();
        Self {
            world,
            weather,
            keys,
            last_key: Cell::new(0),
            ledger: Ledger::default(),
            members: Members::new(world).await,
            report: RefCell::default(),
        }
    }

    pub async fn run(&self) {
        join_all((0..self.world.dice().within(self.weather.mix.clients.clone())).map(|_| self.client())).await;
    }

    pub fn report(&self) -> Report {
        self.report.take()
    }

    fn any_key(&self) -> usize {
        let dice = self.world.dice();
        dice.within(0..=dice.within(0..=self.keys.len() - 1))
    }

    async fn client(&self) {
        let (world, dice) = (self.world, self.world.dice());
        let longest_pause = dice.pick(self.weather.mix.longest_pause_of_clients);
        let (uses_objects, uses_buckets) = (dice.chance(0.4) || self.weather.mix.moves_buckets, dice.chance(0.2));
        while !self.weather.is_over() {
            self.weather.rush().await;
            sleep(dice.millis(1..=longest_pause)).await;
            // Most faults show only to a request that comes right after another for the same key.
            let key = if dice.chance(0.5) { self.last_key.get() } else { self.any_key() };
            self.last_key.set(key);
            let (node, key) = (dice.pick(&world.nodes()), self.keys[key].as_str());
            match dice.within(0..=19) {
                _ if uses_buckets => self.members.use_passing_bucket(world, node).await,
                _ if uses_objects => self.members.use_lasting_bucket(self, node, key).await,
                0..=4 => self.request(node, "PUT", world.put(node, key)).await,
                5..=7 => self.request(node, "DELETE", world.delete(node, key)).await,
                8..=12 => self.request(node, "GET", world.get(node, key)).await,
                13..=15 => self.read_in_a_volley(key).await,
                16..=18 => {
                    let (prefix, after) = (dice.pick(&["", "a/", "b/1"]), dice.chance(0.3).then_some(key));
                    let page = world.list_page(node, prefix, after, None, dice.pick(&[5, 1000]));
                    self.request(node, "LIST", page).await;
                }
                _ => drop(timeout(PROMPT, self.ledger.append(world, node)).await),
            }
        }
    }

    /// Reads through one node after another without waiting for answers, so that some begin just as others end.
    async fn read_in_a_volley(&self, key: &str) {
        let (world, dice) = (self.world, self.world.dice());
        let read = async |node| {
            sleep(dice.millis(0..=400)).await;
            self.request(node, "GET", world.get(node, key)).await;
        };
        join_all((0..6).map(|_| read(dice.pick(&world.nodes())))).await;
    }

    /// A client that has waited too long turns to its next request, and the last one goes on without it.
    pub async fn request<T>(&self, node: NodeId, what: &str, request: impl Future<Output = Result<T, Failure>>) {
        let start = self.world.elapsed();
        let failure = match timeout(PROMPT, request).await {
            Ok(answer) => answer.err().map(|failure| failure.to_string()),
            Err(_) => Some(format!("no answer within {PROMPT:?}")),
        };
        let mut report = self.report.borrow_mut();
        report.requests += 1;
        match (failure, self.weather.is_promised(node, start)) {
            (Some(failure), true) => {
                panic!("with one site in trouble, a {what} through {node:?} at {start:?}: {failure}")
            }
            (Some(_), false) => report.failed_requests += 1,
            (None, is_promised) => report.promised_requests += u64::from(is_promised),
        }
    }

    /// Through every node, since a lost write shows only when somebody looks.
    pub async fn read_everything(&self) {
        let world = self.world;
        world.net().set_packet_loss(0.0);
        for node in world.nodes() {
            for read in join_all(self.keys.iter().map(|key| world.get(node, key))).await {
                read.unwrap_or_else(|failure| panic!("a GET through {node:?} after healing: {failure}"));
            }
            world.put(node, &self.keys[self.any_key()]).await.expect("a PUT after healing");
            world.list(node, "").await.expect("a LIST after healing");
            self.ledger.append(world, node).await.expect("a compare-and-set after healing");
        }
        self.members.read_everything(world, world.dice().pick(&world.nodes())).await;
    }
}
