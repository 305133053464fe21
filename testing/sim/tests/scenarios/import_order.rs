//! Random runs of imports: none opens or expires more than its source does, and none undoes anything unasked in a bucket
//! that does not follow its source.

use std::{cell::Cell, collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use cobble_import::{Body, Cursor, Event, Fault, Page, Request, Settings, Source, Version};
use cobble_model::Date;
use cobble_objects::{
    Attributes, Bucket, BucketSettings, Document, Expiry, Former, Rule, Setting, VersionRule, Versioning,
};
use cobble_sim::{OtherStore, Setup, World, needs_rule};
use futures::future::{join, join_all};
use tokio::time::{Duration, sleep};

const NAME: &str = "site";
const KEYS: [&str; 4] = ["a", "b", "c", "d"];
const DOCUMENTS: [Document; 3] = [Document::Policy, Document::PublicAccessBlock, Document::Lifecycle];
const LONG: Duration = Duration::from_hours(1);

/// A store with settings, at some address.
#[derive(Clone)]
struct Staged {
    store: Arc<OtherStore>,
    address: u64,
    settings: BucketSettings,
    former: Option<Former>,
    /// It gives no body for the version of this date.
    refuses: Option<(Date, Fault)>,
}

#[async_trait]
impl Source for Staged {
    fn identity(&self) -> u64 {
        self.address << 40
    }

    async fn buckets(&self) -> Result<Vec<String>, Fault> {
        self.store.buckets().await
    }

    async fn settings(&self, bucket: &str) -> Result<Settings, Fault> {
        let mut settings = self.store.settings(bucket).await?;
        let versioning = settings.wanted.versioning;
        (settings.wanted, settings.former) = (self.settings.clone(), self.former.clone());
        settings.wanted.versioning = versioning;
        settings.known.extend(DOCUMENTS.map(Setting::Document));
        Ok(settings)
    }

    async fn list(&self, bucket: &str, has_versions: bool, cursor: Cursor) -> Result<Page, Fault> {
        self.store.list(bucket, has_versions, cursor).await
    }

    async fn list_key(&self, bucket: &str, key: &str, has_versions: bool) -> Result<Vec<Version>, Fault> {
        self.store.list_key(bucket, key, has_versions).await
    }

    async fn has(&self, bucket: &str, key: &str, id: Option<&str>) -> Result<bool, Fault> {
        self.store.has(bucket, key, id).await
    }

    async fn attributes(&self, bucket: &str, key: &str, version: &Version) -> Result<Attributes, Fault> {
        self.store.attributes(bucket, key, version).await
    }

    async fn read(&self, bucket: &str, key: &str, version: &Version) -> Result<Body, Fault> {
        match &self.refuses {
            Some((date, fault)) if *date == version.modified => Err(fault.clone()),
            _ => self.store.read(bucket, key, version).await,
        }
    }
}

/// A change in the source. A store that takes the same ones in the same order gets the same versions.
#[derive(Clone)]
enum Change {
    Put(&'static str, Option<u64>),
    Remove(&'static str, usize),
    Retag(&'static str),
    Set(Document, Option<Bytes>),
}

/// A policy's statements name their keys in `Sid`.
fn statement(effect: &str, key: &str) -> String {
    format!(r#"{{"Effect":"{effect}","Sid":"{key}"}}"#)
}

fn lets_strangers_read(settings: &BucketSettings, key: &str) -> bool {
    let says = |document, text: &str| {
        settings.documents.get(&document).is_some_and(|it| String::from_utf8_lossy(it).contains(text))
    };
    says(Document::Policy, &statement("Allow", "*"))
        && !says(Document::Policy, &statement("Deny", key))
        && !says(Document::PublicAccessBlock, "true")
}

fn draw(w: &World) -> Change {
    let (dice, key) = (w.dice(), w.dice().pick(&KEYS));
    let set = |document, chance, text: String| Change::Set(document, dice.chance(chance).then(|| text.into()));
    match dice.within(0..=29) {
        0..=12 => Change::Put(key, Some(40)),
        13..=17 => Change::Put(key, None),
        18..=21 => Change::Remove(key, dice.within(0..=1)),
        22..=23 => Change::Retag(key),
        24..=26 => {
            let statements = [statement("Allow", "*"), statement("Deny", dice.pick(&[key, "none"]))].join(",");
            set(Document::Policy, 0.8, format!(r#"{{"Statement":[{statements}]}}"#))
        }
        27 => set(Document::PublicAccessBlock, 0.3, "<RestrictPublicBuckets>true".into()),
        _ => set(Document::Lifecycle, 0.7, format!("rules {key}")),
    }
}

impl Staged {
    fn new(versioning: Option<Versioning>, address: u64) -> Self {
        Self { store: OtherStore::new(versioning), address, settings: Default::default(), former: None, refuses: None }
    }

    fn take(&mut self, change: Change) {
        let settings = &mut self.settings;
        match change {
            Change::Put(key, size) => self.store.put(key, size),
            Change::Remove(key, newer) => self.store.remove(key, newer),
            Change::Retag(key) => self.store.retag(key, 0),
            Change::Set(document, text) => {
                settings.documents.remove(&document);
                settings.documents.extend(text.map(|text| (document, text)));
            }
        }
        // The store's dates are of 1970, so by these rules all is due here, as a stale copy might be.
        let has_rules = settings.documents.contains_key(&Document::Lifecycle);
        let (rule, of_versions) = (
            Rule { expiry: Some(Expiry::AfterDays(1)), ..Rule::default() },
            VersionRule { keep_days: Some(1), removes_lone_markers: true, ..VersionRule::default() },
        );
        settings.lifecycle = Vec::from_iter(has_rules.then_some(rule));
        settings.version_rules = Vec::from_iter(has_rules.then_some(of_versions));
    }

    /// The date of the version that a stranger gets.
    fn published(&self, key: &str) -> Option<Date> {
        let newest = self.store.shown(key).into_iter().next().filter(|it| it.3.is_some());
        newest.filter(|_| lets_strangers_read(&self.settings, key)).map(|it| it.1)
    }

    async fn run(&self, w: &World, life: Duration, request: Request) -> Vec<Event> {
        let request = Request { owner: Some("member".into()), buckets: vec![NAME.into()], ..request };
        w.import_as(life, w.dice().pick(&w.nodes()), Arc::new(self.clone()), request).await.unwrap()
    }

    /// With consent, and it must leave the bucket as the source is.
    async fn run_to_the_end(&self, w: &World, request: Request) {
        let events = self.run(w, LONG, Request { deletes_freely: true, ..request }).await;
        assert!(!events.iter().any(|it| matches!(it, Event::Skipped(_) | Event::End { error: Some(_) })), "{events:?}");
        let bucket = w.bucket_named(NAME).await;
        assert_eq!(bucket.settings.documents, self.settings.documents);
        for key in KEYS {
            let shown = w.shown(w.nodes()[0], &bucket, key).await.unwrap();
            assert!(shown == self.store.shown(key), "{key} is not as in the source");
        }
    }
}

/// What a stranger gets here, or `None` if the bucket's settings have changed amid the read.
async fn published(w: &World, key: &'static str) -> Option<Option<Date>> {
    let before = w.bucket_named(NAME).await;
    let bucket = before.clone();
    let found = w.as_member(w.nodes()[0], async move |it| it.get(&bucket, key).await).await.ok()?;
    let date = found.filter(|_| lets_strangers_read(&before.settings, key)).map(|it| it.summary.modified);
    (w.bucket_named(NAME).await.settings == before.settings).then_some(date)
}

/// The source changes between runs, which are refused a version, lack consent or are killed.
async fn runs_of_a_changing_source(w: &World, versioning: Option<Versioning>) {
    let (dice, mut source) = (w.dice(), Staged::new(versioning, 1));
    source.run_to_the_end(w, Request::default()).await;
    for round in 1..=24 {
        (0..dice.within(1..=8)).for_each(|_| source.take(draw(w)));
        let dates = Vec::from_iter(source.store.shown(dice.pick(&KEYS)).into_iter().map(|it| it.1));
        // Only the newest is ever unfit, since none can be put beneath a later one.
        let fault = |date| if date == dates[0] && dice.chance(0.5) { Fault::Unfit } else { Fault::Refused };
        let refused = (!dates.is_empty() && dice.chance(0.6)).then(|| dice.pick(&dates[..dates.len().min(2)]));
        let spoilt = Staged { refuses: refused.map(|date| (date, fault(date)("no".into()))), ..source.clone() };
        let (life, is_over) = (dice.pick(&[LONG, dice.millis(500..=6_000)]), Cell::new(false));
        let before = BTreeMap::from_iter(KEYS.into_iter().zip(join_all(KEYS.map(|key| published(w, key))).await));
        let run = async {
            spoilt.run(w, life, Request { deletes_freely: dice.chance(0.5), ..Request::default() }).await;
            sleep(Duration::from_secs(3)).await;
            is_over.set(true);
        };
        let watch = async |key| {
            while !is_over.get() {
                let got = published(w, key).await.flatten();
                let is_fine = [None, source.published(key), before[key].flatten()].contains(&got);
                assert!(is_fine, "in round {round} a stranger reads {key} of {got:?}, which the source refuses");
                sleep(Duration::from_millis(20)).await;
            }
        };
        join(run, join_all(KEYS.map(watch))).await;
        if round % 3 == 0 {
            source.run_to_the_end(w, Request::default()).await;
        }
    }
}

fn both_kinds_of_bucket<F: AsyncFn(&World, Option<Versioning>)>(scenario: F) {
    for versioning in [Some(Versioning::Enabled), None] {
        Setup::default().run(async |w| scenario(w, versioning).await);
    }
}

#[test]
fn no_allow_is_in_force_before_the_copying() {
    needs_rule("import_closes_before_it_copies", || both_kinds_of_bucket(runs_of_a_changing_source));
}

#[test]
fn no_allow_is_in_force_while_an_old_version_is_on_top() {
    needs_rule("import_closes_for_old_versions", || both_kinds_of_bucket(runs_of_a_changing_source));
}

#[test]
fn a_bucket_is_opened_only_once_it_is_whole() {
    needs_rule("import_opens_only_a_whole_bucket", || both_kinds_of_bucket(runs_of_a_changing_source));
}

#[test]
fn a_key_whose_newest_version_is_missing_shows_no_other() {
    needs_rule("import_covers_a_half_copied_key", || both_kinds_of_bucket(runs_of_a_changing_source));
}

#[test]
fn imported_rules_delete_nothing_that_the_source_has() {
    needs_rule("imported_rules_spare_imported_versions", || both_kinds_of_bucket(runs_of_a_changing_source));
}

#[test]
fn imported_rules_act_once_the_import_is_finished() {
    both_kinds_of_bucket(async |w, versioning| {
        let mut source = Staged::new(versioning, 1);
        source.take(Change::Put("a", Some(40)));
        source.take(Change::Set(Document::Lifecycle, Some("rules".into())));
        source.run_to_the_end(w, Request::default()).await;
        let bucket = w.bucket_named(NAME).await;
        let is_there = async || {
            let bucket = bucket.clone();
            w.as_member(w.nodes()[1], async move |it| it.get(&bucket, "a").await).await.unwrap().is_some()
        };
        w.wait(60).await;
        assert!(is_there().await);
        let finished = bucket.clone();
        w.as_member(w.nodes()[0], async move |it| it.finish_import(&finished).await).await.unwrap();
        w.until("it has expired", async || !is_there().await).await;
    });
}

/// The bucket follows the last of an export's runs. Then others are imported without consent: an earlier run, a store that has
/// only its name in common with it, or an export of this very bucket.
async fn runs_of_other_sources(w: &World, versioning: Option<Versioning>) {
    let dice = w.dice();
    let first = KEYS.map(|key| Change::Put(key, Some(40)));
    let changes = Vec::from_iter(first.into_iter().chain((0..36).map(|_| draw(w))));
    let as_in_run = |run: u32| {
        let mut source = Staged::new(versioning, 1);
        changes.iter().take(4 * run as usize).for_each(|it| source.take(it.clone()));
        (source, Request { run, ..Request::default() })
    };
    let (last, request) = as_in_run(10);
    last.run_to_the_end(w, request).await;
    let state = async |bucket: &Arc<Bucket>| {
        let all = join_all(KEYS.map(|key| w.shown(w.nodes()[0], bucket, key))).await;
        Vec::from_iter(all.into_iter().map(Result::unwrap))
    };
    for _ in 0..12 {
        let (bucket, (mut source, mut request)) = (w.bucket_named(NAME).await, as_in_run(dice.within(1..=9)));
        let is_namesake = dice.chance(0.3);
        if is_namesake {
            (source, request) = (Staged::new(versioning, 2), Request::default());
            // Its versions get other numbers.
            (0..50).for_each(|_| source.store.retag("none", 0));
            (0..6).for_each(|_| source.take(draw(w)));
        } else if dice.chance(0.5) {
            let record = Bucket::clone(&bucket);
            (source.former, request.run) =
                (Some(Former { record, domains: Vec::new(), run: None, is_aside: false }), 11);
        }
        let before = state(&bucket).await;
        source.run(w, dice.pick(&[LONG, LONG, dice.millis(500..=4_000)]), request).await;
        sleep(Duration::from_secs(3)).await;
        let after = state(&bucket).await;
        assert_eq!(w.bucket_named(NAME).await.settings, bucket.settings);
        assert!(!is_namesake || after == before, "another store's bucket was poured into it");
        for (before, after) in before.iter().zip(&after) {
            assert!(before.iter().all(|it| after.contains(it)), "a version is gone or changed");
            assert!(after.first().map(|it| it.1) >= before.first().map(|it| it.1), "an older version is on top");
        }
    }
}

#[test]
fn a_namesake_in_another_store_changes_nothing_unasked() {
    needs_rule("import_fills_no_namesake", || both_kinds_of_bucket(runs_of_other_sources));
}

#[test]
fn an_earlier_run_only_adds_unasked() {
    needs_rule("earlier_run_only_adds", || both_kinds_of_bucket(runs_of_other_sources));
}

#[test]
fn a_restore_only_adds_to_the_bucket_that_was_exported() {
    needs_rule("restore_only_adds_to_the_original", || both_kinds_of_bucket(runs_of_other_sources));
}
