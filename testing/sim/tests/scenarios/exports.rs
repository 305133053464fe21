//! Nightly exports that keep one run, through random kills, rivals, dropped files, disasters and restores that are left halfway.
//!
//! Each run that has ended is intact, and the last one has every object that a run once had and no member has changed since.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_export::{Choice, Export, Memory, Request, Shelf};
use cobble_import::{Event, Fault};
use cobble_model::NodeId;
use cobble_objects::{Attributes, Error, Etag};
use cobble_sim::{Setup, World, fake::Dice, needs_rule};
use futures::{StreamExt, future::BoxFuture, future::join, stream};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::staging::accept_loss;

const BUCKETS: [&str; 2] = ["letters", "photos"];
const KEYS: [&str; 5] = ["a", "b", "c", "d", "e"];
const NIGHTS: usize = 10;
const LONG: Duration = Duration::from_secs(600);

/// It is slow, and says that it has stored some files which it has not.
struct Store {
    files: Memory,
    dice: Dice,
    heeds_conditions: bool,
    share_dropped: Mutex<f64>,
}

#[async_trait]
impl Shelf for Store {
    async fn get(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, Fault> {
        self.files.get(name, range).await
    }

    async fn put(&self, name: &str, bytes: Bytes, must_be_new: bool) -> Result<bool, Fault> {
        sleep(self.dice.millis(0..=if name.starts_with("runs") { 20_000 } else { 500 })).await;
        if self.dice.chance(*self.share_dropped.lock()) {
            return Ok(true);
        }
        self.files.put(name, bytes, must_be_new && self.heeds_conditions).await
    }

    async fn list(&self, folder: &str) -> Result<Vec<String>, Fault> {
        self.files.list(folder).await
    }

    async fn delete(&self, name: &str) -> Result<(), Fault> {
        self.files.delete(name).await
    }

    async fn make(&self) -> Result<(), Fault> {
        Ok(())
    }
}

struct Story<'a> {
    w: &'a World,
    dice: Dice,
    store: Arc<Store>,
    export: Export,
    /// The id of the account that has the buckets.
    owner: String,
    /// The ETags of the objects that the export must have.
    saved: BTreeMap<(&'static str, &'static str), Etag>,
}

type Job = BoxFuture<'static, Result<(), cobble_import::Error>>;

impl Story<'_> {
    /// Whether the job has ended within its `life`, and has skipped nothing.
    async fn ends_well(&self, node: NodeId, life: Duration, job: impl FnOnce(mpsc::Sender<Event>) -> Job) -> bool {
        let (sender, mut receiver) = mpsc::channel(1);
        let (job, told) = (timeout(life, job(sender)), stream::poll_fn(move |context| receiver.poll_recv(context)));
        let skips = told.filter(|it| std::future::ready(matches!(it, Event::Skipped(_)))).collect::<Vec<_>>();
        let (outcome, skips) = self.w.on(node, |_| async { Ok::<_, Error>(join(job, skips).await) }).await.unwrap();
        tracing::info!("a job has ended with {outcome:?}, and has skipped {skips:?}");
        matches!(outcome, Ok(Ok(()))) && skips.is_empty()
    }

    async fn export(&self, node: NodeId, life: Duration, request: Request) -> bool {
        let parts = (self.w.cluster(node), self.w.objects(node));
        let is_well =
            self.ends_well(node, life, |it| cobble_export::run(parts, self.export.clone(), request, it)).await;
        if is_well {
            let _ = self.export.keep_last(1).await;
        }
        is_well
    }

    async fn restore(&self, bucket: &str, life: Duration, request: cobble_import::Request) {
        let node = self.w.nodes()[0];
        let (owner, buckets) = (Some(self.owner.clone()), vec![bucket.into()]);
        let request = cobble_import::Request { owner, buckets, deletes_freely: true, ..request };
        let parts = (self.w.objects(node), self.w.cluster(node).founder().to_string());
        let choice = Choice { export: self.export.clone(), run: None, new_name: None, passphrase: None };
        self.ends_well(node, life, |it| cobble_export::restore(parts, choice, request, it)).await;
    }

    async fn restore_all(&self) {
        for bucket in BUCKETS {
            self.restore(bucket, LONG, cobble_import::Request { again: true, ..Default::default() }).await;
            self.restore(bucket, LONG, cobble_import::Request { replaces: true, ..Default::default() }).await;
        }
    }

    async fn etag(&self, bucket: &'static str, key: &'static str) -> Option<Etag> {
        let get = async move |it: Arc<cobble_objects::Objects>| match it.current_bucket(bucket).await {
            Err(Error::NoSuchBucket) => Ok(None),
            found => Ok(it.get(&*found?, key).await?.map(|object| object.summary.etag)),
        };
        self.w.until_ok(async || self.w.as_member(self.w.nodes()[0], get).await.map_err(|it| it.to_string())).await
    }

    /// A member's client makes its bucket if that is missing.
    async fn change(&mut self, count: usize) {
        for _ in 0..count {
            let (name, key, node) = (self.dice.pick(&BUCKETS), self.dice.pick(&KEYS), self.w.nodes()[0]);
            let (deletes, digest) = (self.dice.chance(0.2), self.dice.within(0..=u128::MAX).to_le_bytes());
            self.saved.remove(&(name, key));
            let owner = self.owner.clone();
            let make =
                async move |it: Arc<cobble_objects::Objects>| it.create_bucket(name, &owner, Default::default()).await;
            let Ok(bucket) = self.w.as_member(node, make).await else { continue };
            let change = async move |it: Arc<cobble_objects::Objects>| {
                if deletes {
                    return it.delete(&bucket, key).await.map(drop);
                }
                let mut draft = it.draft(&bucket, key);
                draft.write(&digest).await?;
                draft.commit(Etag { digest, parts: 0 }, &Attributes::default()).await.map(drop)
            };
            let _ = self.w.as_member(node, change).await;
        }
    }

    async fn night(&mut self, adopts: bool) {
        let (dice, nodes) = (&self.dice, self.w.nodes());
        *self.store.share_dropped.lock() = dice.pick(&[0.0, 0.0, 0.2]);
        let life = if dice.chance(0.2) { dice.millis(0..=4000) } else { LONG };
        let request = || Request { is_full: dice.chance(0.3), adopts, ..Request::default() };
        let rival = async { dice.chance(0.4) && self.export(nodes[1], LONG, request()).await };
        let (one, other) = join(self.export(nodes[0], life, request()), rival).await;
        if let Ok(last) = self.export.manifest(None).await {
            let tell = |it: cobble_import::Subject| assert!(it.cause.contains("could not read it"), "{it:?}");
            self.export.verify(&last, tell, drop).await.unwrap();
        }
        for (bucket, key) in BUCKETS.into_iter().flat_map(|it| KEYS.map(|key| (it, key))).filter(|_| one || other) {
            if let Some(etag) = self.etag(bucket, key).await {
                self.saved.entry((bucket, key)).or_insert(etag);
            }
        }
    }

    async fn lose(&self, disks: &[NodeId]) {
        disks.iter().for_each(|&node| self.w.wipe(node));
        self.w.heal().await;
        self.w.wait(30).await;
        let node = self.w.nodes()[2];
        if self.w.cluster(node).layout().is_none() {
            self.w.apply_layout(node).await.unwrap();
        }
        self.w.until_ok(async || accept_loss(self.w, node, true).await.map_err(|it| it.to_string())).await;
        self.w.wait(60).await;
    }
}

async fn new_account(w: &World) -> String {
    w.as_member(w.nodes()[0], async |it| it.create_account("ada").await).await.unwrap().id.clone()
}

fn nights() {
    let _one_thread = cobble_model::mutation::without("export_computes_aside");
    Setup { partitions: 2, small_limits: true, ..Setup::default() }.run(async |w| {
        let (dice, files, nodes) = (w.dice().of("nights"), Memory::default(), w.nodes());
        files.put("cobble-export.json", r#"{"format":1,"id":"a fixed word"}"#.into(), true).await.unwrap();
        let store = Store { files, dice: dice.fork(), heeds_conditions: dice.chance(0.5), share_dropped: 0.0.into() };
        let store = Arc::new(store);
        let export = Export::open(store.clone()).await.unwrap().unwrap();
        let mut story =
            Story { w, dice: dice.clone(), store, export, owner: new_account(w).await, saved: BTreeMap::new() };
        story.change(12).await;
        for _ in 0..NIGHTS {
            story.change(2).await;
            story.night(false).await;
        }

        let loses_all = dice.chance(0.6);
        if loses_all {
            story.lose(&nodes).await;
            story.owner = new_account(w).await;
        } else {
            // Only the two disks that are lost have the last changes.
            w.crash(nodes[2]);
            story.change(6).await;
            story.night(false).await;
            story.lose(&nodes[..2]).await;
        }
        for _ in 0..NIGHTS / 2 {
            for bucket in BUCKETS.into_iter().filter(|_| dice.chance(0.5)) {
                let only = vec![dice.pick(&KEYS).into()];
                story
                    .restore(bucket, dice.millis(0..=5000), cobble_import::Request { only, ..Default::default() })
                    .await;
            }
            story.change(dice.within(0..=3) / 3).await;
            // After an accepted loss, `--adopt` gives up the objects that a bucket lacks.
            story.night(loses_all && dice.chance(0.7)).await;
        }

        story.restore_all().await;
        for (&(bucket, key), &etag) in &story.saved {
            assert_eq!(story.etag(bucket, key).await, Some(etag), "the last backup of {bucket}/{key} is gone");
        }
    });
}

#[test]
fn no_run_drops_a_bucket_that_was_lost() {
    needs_rule("export_keeps_a_lost_bucket", nights);
}

#[test]
fn nor_what_a_restore_has_yet_to_bring() {
    needs_rule("export_waits_for_a_restore", nights);
}

#[test]
fn nor_what_an_accepted_loss_has_taken() {
    needs_rule("export_keeps_what_a_loss_took", nights);
}

#[test]
fn a_run_ends_only_once_its_files_are_there() {
    needs_rule("export_looks_for_its_files", nights);
}

#[test]
fn the_slower_of_two_runs_is_whole_on_a_store_that_lets_it_replace_a_manifest() {
    needs_rule("pruning_spares_a_rival_run", nights);
}
