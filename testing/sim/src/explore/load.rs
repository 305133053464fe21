//! Clients that keep a few keys busy through every node, for as long as the faults last.

use std::{
    cell::{Cell, RefCell},
    pin::pin,
    time::Duration,
};

use cobble_model::NodeId;
use futures::future::join_all;
use tokio::time::{sleep, timeout};
use tracing::warn;

use super::{
    Report,
    faults::Weather,
    known::{CAUSES, End, Exposed, LONGEST_WAIT, LOSES_A_BALLOT, Miss},
    members::Members,
    register::Ledger,
};
use crate::{Started, World, fake::Dice, trail::Trail};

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
    /// Requests that were owed a prompt success, and had none for a reason that is not known.
    missed: RefCell<Vec<String>>,
}

impl<'a> Load<'a> {
    pub async fn new(world: &'a World, weather: &'a Weather<'a>) -> Self {
        let keys =
            (0..world.dice().of("keys").pick(&[2, 8, 40])).map(|n| format!("{}/{n}", ["a", "b"][n % 2])).collect();
        Self {
            world,
            weather,
            keys,
            last_key: Cell::new(0),
            ledger: Ledger::default(),
            members: Members::new(world).await,
            report: RefCell::default(),
            missed: RefCell::default(),
        }
    }

    pub async fn run(&self) {
        let dice = self.world.dice().of("clients");
        join_all((0..dice.within(self.weather.mix.clients.clone())).map(|_| self.client(dice.fork()))).await;
    }

    /// # Panics
    /// If a request has missed what it was owed.
    pub fn report(&self) -> Report {
        assert!(self.missed.borrow().is_empty(), "{}", self.missed.borrow().join("\n"));
        self.report.take()
    }

    fn any_key(&self, dice: &Dice) -> usize {
        dice.within(0..=dice.within(0..=self.keys.len() - 1))
    }

    async fn client(&self, dice: Dice) {
        let (world, dice) = (self.world, &dice);
        let longest_pause = dice.pick(self.weather.mix.longest_pause_of_clients);
        let (uses_objects, uses_buckets) = (dice.chance(0.4) || self.weather.mix.moves_buckets, dice.chance(0.2));
        while !self.weather.is_over() {
            self.weather.rush().await;
            sleep(dice.millis(1..=longest_pause)).await;
            // Most faults show only to a request that comes right after another for the same key.
            let key = if dice.chance(0.5) { self.last_key.get() } else { self.any_key(dice) };
            self.last_key.set(key);
            let (node, key) = (dice.pick(&world.nodes()), self.keys[key].as_str());
            match dice.within(0..=19) {
                _ if uses_buckets => self.members.use_passing_bucket(world, node).await,
                _ if uses_objects => self.members.use_lasting_bucket(self, node, key).await,
                0..=4 => self.request(node, "PUT", world.put(node, key)).await,
                5..=7 => self.request(node, "DELETE", world.delete(node, key)).await,
                8..=12 => self.request(node, "GET", world.get(node, key)).await,
                13..=15 => self.read_in_a_volley(key, dice).await,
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
    async fn read_in_a_volley(&self, key: &str, dice: &Dice) {
        let world = self.world;
        let read = async |node| {
            sleep(dice.millis(0..=400)).await;
            self.request(node, "GET", world.get(node, key)).await;
        };
        join_all((0..6).map(|_| read(dice.pick(&world.nodes())))).await;
    }

    /// A client that has waited too long turns to its next request, and the last one goes on without it. Only one that
    /// was owed an answer waits a while longer, to report how it ended.
    pub async fn request<T>(&self, node: NodeId, what: &str, request: impl Started<T>) {
        self.await_answer((node, what), None, request).await;
    }

    /// The same, for a request that can meet a [known failure](super::known).
    pub async fn exposed_request<T, F: Started<T>>(
        &self,
        (node, what): (NodeId, &str),
        kind: Exposed,
        start: impl FnOnce() -> F,
    ) {
        let trail = Trail::new(CAUSES);
        let request = self.world.following(&trail, start);
        self.await_answer((node, what), Some((kind, &trail)), request).await;
    }

    pub async fn read_among_swaps<T, F: Started<T>>(&self, request: (NodeId, &str), start: impl FnOnce() -> F) {
        self.exposed_request(request, Exposed::ReadAmongSwaps, start).await;
    }

    async fn await_answer<T>(
        &self,
        (node, what): (NodeId, &str),
        exposed: Option<(Exposed, &Trail)>,
        request: impl Started<T>,
    ) {
        let (start, mut request) = (self.world.elapsed(), pin!(request));
        let answer = timeout(PROMPT, &mut request).await;
        self.report.borrow_mut().requests += 1;
        let end = match (answer, self.weather.is_promised(node, start)) {
            (Ok(Ok(_)), is_promised) => return self.report.borrow_mut().promised_requests += u64::from(is_promised),
            (_, false) => return self.report.borrow_mut().failed_requests += 1,
            (Ok(Err(failure)), true) => End::Failed(failure),
            (Err(_), true) => match timeout(LONGEST_WAIT - PROMPT, request).await {
                Ok(Ok(_)) => End::Succeeded,
                _ if !self.weather.is_promised(node, start) => End::Struck,
                Ok(Err(failure)) => End::Failed(failure),
                Err(_) => End::Unanswered,
            },
        };
        // Small pages take many more trips. The request must still succeed.
        if self.world.setup().small_limits && matches!(end, End::Succeeded | End::Struck) {
            return;
        }
        let branches = exposed.map(|(_, trail)| trail.taken()).unwrap_or_default();
        let last_lost_ballot = exposed.and_then(|(_, trail)| trail.last_took(LOSES_A_BALLOT));
        let miss = Miss { end, took: self.world.elapsed() - start, branches, last_lost_ballot };
        let story = format!("with one site in trouble, a {what} through {node:?} at {start:?}: {miss:?}");
        warn!("{story}");
        match exposed.and_then(|(kind, _)| miss.known_failure(kind)) {
            Some(known) => self.report.borrow_mut().known_failures.push((known, story)),
            None => self.missed.borrow_mut().push(story),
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
            world.put(node, &self.keys[self.any_key(world.dice())]).await.expect("a PUT after healing");
            world.list(node, "").await.expect("a LIST after healing");
            self.ledger.append(world, node).await.expect("a compare-and-set after healing");
        }
        self.members.read_everything(world, world.dice().pick(&world.nodes())).await;
    }
}

#[test]
fn a_miss_fails_the_run_at_its_end_unless_that_very_request_met_a_known_cause() {
    let run = |kind: Option<Exposed>, has_met_the_freeze: bool| {
        crate::Setup::default().run(async |world| {
            let (node, weather) = (world.nodes()[0], Weather::new(world, &super::Mix::BROAD, false));
            let load = Load::new(world, &weather).await;
            let slow = |meets_the_freeze: bool| {
                world.on(node, move |_| async move {
                    meets_the_freeze.then(|| cobble_model::mutation::reached("edit_met_a_frozen_set"));
                    sleep(2 * PROMPT).await;
                    Ok::<_, crate::Failure>(())
                })
            };
            let _another = slow(true);
            match kind {
                Some(kind) => load.exposed_request((node, "change"), kind, || slow(has_met_the_freeze)).await,
                None => load.request(node, "GET", slow(has_met_the_freeze)).await,
            }
            let report = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| load.report()));
            report.ok().map(|report| report.known_failures.len())
        })
    };
    assert_eq!(run(Some(Exposed::ChangeWithoutARival), true), Some(1));
    assert_eq!(run(Some(Exposed::ChangeWithoutARival), false), None);
    assert_eq!(run(None, true), None);
}
