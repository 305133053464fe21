//! Importers at any nodes, which are often killed, copy a store that keeps changing. Members meanwhile take keys over.
//!
//! Once a member's change is acknowledged, no import may change that key. At the end, one undisturbed run must make every
//! other key just as it is in the source, so the source's lifecycle rules must have deleted nothing here.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use cobble_import::Event;
use cobble_model::NodeId;
use cobble_objects::{
    Acl, Bucket, Condition, Document, Error, Expiry, Objects, Removal, Rule, Summary, VersionRule, Versioning,
};
use futures::{future::join_all, join};
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::{OtherStore, Started, World};

const NAME: &str = "imported";
/// No member touches these.
const QUIET_KEYS: usize = 6;
/// In the entry, in one block, and in two parts.
const SIZES: [u64; 5] = [0, 40, 40, 20_000, 20_001];

pub struct Importers {
    store: Arc<OtherStore>,
    bucket: Arc<Bucket>,
    /// Each is new when a member first changes it, which happens once.
    shared_keys: Cell<usize>,
    touched: RefCell<BTreeSet<String>>,
    /// The keys whose change was acknowledged, with their versions as the first read after that found them.
    settled: RefCell<BTreeMap<String, Vec<Summary>>>,
}

impl Importers {
    pub async fn new(world: &World) -> Self {
        let store = OtherStore::new(world.dice().pick(&[None, Some(Versioning::Enabled)]));
        {
            // By these rules nearly every imported version is due, and no member's. The source never applies them.
            let (mut settings, filter) = (store.settings.lock(), Rule { larger_than: Some(20), ..Rule::default() });
            settings.lifecycle = vec![Rule { expiry: Some(Expiry::AfterDays(1)), ..filter.clone() }];
            settings.version_rules = vec![VersionRule { filter, keep_days: Some(1), ..VersionRule::default() }];
            settings.documents.insert(Document::Lifecycle, "rules".into());
        }
        world.import(world.nodes()[0], &store, NAME).await.expect("nothing has failed yet");
        let (shared_keys, touched, settled) = Default::default();
        Self { store, bucket: world.bucket_named(NAME).await, shared_keys, touched, settled }
    }

    pub async fn run(&self, world: &World, weather: &Weather<'_>) {
        let importers = join_all((0..world.dice().within(1..=3)).map(|_| self.importer(world, weather)));
        join!(importers, self.change_source(world, weather), join_all((0..2).map(|_| self.member(world, weather))));
    }

    async fn importer(&self, world: &World, weather: &Weather<'_>) {
        let dice = world.dice();
        while !weather.is_over() {
            sleep(dice.millis(1..=2_000)).await;
            let life = dice.millis(1..=dice.pick(&[3_000, 10_000, 30_000]));
            let (bucket, node) = (self.bucket.clone(), dice.pick(&world.nodes()));
            // It sets off a pass of the rules, which goes on beside the run.
            let pass = async move |objects: Arc<Objects>| {
                objects.tidy_soon(bucket);
                Ok::<_, Error>(())
            };
            let _ = timeout(PROMPT, world.as_member(node, pass)).await;
            // One whose node is paused goes on later, beside the next.
            let _ = timeout(life, world.import_for(life, dice.pick(&world.nodes()), &self.store, NAME)).await;
        }
    }

    async fn change_source(&self, world: &World, weather: &Weather<'_>) {
        let (dice, store) = (world.dice(), &self.store);
        while !weather.is_over() {
            sleep(dice.millis(1..=2_000)).await;
            let key = match dice.chance(0.7) {
                true => format!("quiet {}", dice.within(1..=QUIET_KEYS)),
                false => format!("shared {}", self.shared_keys.get().saturating_sub(dice.within(0..=5))),
            };
            match dice.within(0..=19) {
                0..=9 => store.put(&key, Some(dice.pick(&SIZES))),
                10..=12 => store.put(&key, None),
                13..=15 => store.remove(&key, dice.within(0..=2)),
                16..=18 => store.retag(&key, dice.within(0..=1)),
                _ if store.versioning.lock().is_none() => {}
                _ => *store.versioning.lock() = Some(dice.pick(&[Versioning::Enabled, Versioning::Suspended])),
            }
        }
    }

    async fn member(&self, world: &World, weather: &Weather<'_>) {
        let (dice, any_node) = (world.dice(), || world.dice().pick(&world.nodes()));
        while !weather.is_over() {
            let key = format!("shared {}", self.shared_keys.replace(self.shared_keys.get() + 1));
            (0..dice.within(1..=2)).for_each(|_| self.store.put(&key, Some(dice.pick(&SIZES))));
            sleep(dice.millis(1..=dice.pick(&[3_000, 10_000]))).await;
            self.touched.borrow_mut().insert(key.clone());
            if let Ok(Ok(true)) = timeout(PROMPT, self.change(world, any_node(), key.clone())).await
                && let Ok(Ok(versions)) = timeout(PROMPT, self.versions(world, any_node(), &key)).await
            {
                self.settled.borrow_mut().insert(key, versions);
            }
        }
    }

    /// Says whether it has changed anything, and checks what a read then finds.
    fn change(&self, world: &World, node: NodeId, key: String) -> impl Started<bool> + use<> {
        let (bucket, choice) = (self.bucket.clone(), world.dice().within(0..=4));
        world.as_member(node, move |objects| async move {
            let found = if choice < 2 { None } else { objects.get(&bucket, &key).await? };
            let made = match (choice, found) {
                (0, _) => Some(objects.put(&bucket, &key, "a member's".into()).await?.etag),
                (2, Some(it)) => {
                    objects.delete_if(&bucket, &key, &Condition::matching(it.summary.etag)).await.map(|_| None)?
                }
                (3, Some(it)) => {
                    return objects.edit(&bucket, &key, it, |it| it.acl = Acl::PublicRead).await.map(|()| true);
                }
                (4, Some(it)) => {
                    let removed =
                        objects.delete_versions(&bucket, &key, &[(it.summary.id(), &Condition::default())]).await?;
                    return Ok(matches!(removed[..], [Removal::Removed { .. }]));
                }
                _ => objects.delete(&bucket, &key).await.map(|()| None)?,
            };
            assert_eq!(
                objects.get(&bucket, &key).await?.map(|it| it.summary.etag),
                made,
                "an import has changed {key}"
            );
            Ok::<_, Error>(true)
        })
    }

    fn versions(&self, world: &World, node: NodeId, key: &str) -> impl Started<Vec<Summary>> + use<> {
        let (bucket, key) = (self.bucket.clone(), key.to_owned());
        world.as_member(node, async move |objects| objects.versions_of(&bucket, &key, usize::MAX, |_| true).await)
    }

    /// It comes before the cluster is left to rest, since it writes.
    pub async fn finish(&self, world: &World) {
        // By then the other importers have been killed, and tombstones are gone.
        sleep(PROMPT.max(world.setup().tuning.collection_delay) * 3).await;
        let node = world.dice().pick(&world.nodes());
        let events = world.import(node, &self.store, NAME).await.expect("an import after healing");
        let is_fine = |it: &Event| matches!(it, Event::Kept(_) | Event::Bucket(_) | Event::End { error: None });
        assert!(events.iter().all(is_fine), "an import after healing: {events:?}");
        let reads = self.store.reads.load(Relaxed);
        world.import(node, &self.store, NAME).await.expect("an import after healing");
        assert_eq!(self.store.reads.load(Relaxed), reads, "a run has read bodies although nothing had changed");
    }

    pub async fn read_everything(&self, world: &World) {
        let (node, touched) = (world.dice().pick(&world.nodes()), self.touched.take());
        for key in self.store.keys().iter().filter(|&key| !touched.contains(key)) {
            let shown = world.shown(node, &self.bucket, key).await.expect("a GET after healing");
            assert!(shown == self.store.shown(key), "{key} is not as in the source");
        }
        for (key, versions) in self.settled.take() {
            let now = self.versions(world, node, &key).await.expect("a LIST after healing");
            assert_eq!(now, versions, "an import has changed {key}");
        }
    }
}
