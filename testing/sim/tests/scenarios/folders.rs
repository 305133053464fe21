//! Every kind of listing against a model, with keys that end in the delimiter and so have the name of a common prefix.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use cobble_model::shard_move::Stage;
use cobble_objects::{Attributes, Bucket, ListRequest, MultipartId, NewBucket, Page, VersionId, Versioning};
use cobble_sim::{Calls, Setup, World, fake::Trap, needs_rule};

use crate::staging::unknown_to;

/// `0` follows `/`, so the first name after a folder is a key too.
const PIECES: [&str; 5] = ["a", "a/", "/", "0", "é"];
const DELIMITERS: [&str; 6] = ["/", "/", "a/", "//", "é", ""];

#[derive(Clone, Copy)]
struct Shape {
    shards: u16,
    has_versions: bool,
    moves: bool,
}

/// A bucket, and what it must hold.
struct Model<'a> {
    w: &'a World,
    bucket: Arc<Bucket>,
    objects: BTreeSet<String>,
    /// Oldest first.
    versions: BTreeMap<String, Vec<VersionId>>,
    uploads: BTreeMap<String, Vec<MultipartId>>,
}

/// What pages show: a key once for each of its items, and a common prefix once.
#[derive(Debug, Default, PartialEq)]
struct Shown {
    keys: Vec<String>,
    prefixes: Vec<String>,
}

impl Shown {
    /// `keys` are in order.
    fn of<'k>(
        keys: impl Iterator<Item = &'k String>,
        ListRequest { prefix, delimiter, after, .. }: &ListRequest,
    ) -> Self {
        let mut shown = Self::default();
        for key in keys.filter(|key| key.starts_with(prefix)) {
            match key[prefix.len()..].find(delimiter).filter(|_| !delimiter.is_empty()) {
                Some(at) => shown.prefixes.push(key[..prefix.len() + at + delimiter.len()].into()),
                None => shown.keys.push(key.clone()),
            }
        }
        shown.prefixes.dedup();
        shown.keys.retain(|key| key > after);
        shown.prefixes.retain(|prefix| prefix > after);
        shown
    }

    /// Returns the next request's `after`.
    fn add<T>(&mut self, page: Page<T>) -> Option<String> {
        self.keys.extend(page.items.into_iter().map(|(key, _)| key));
        self.prefixes.extend(page.prefixes);
        page.next
    }
}

fn once_each<T>(items: &BTreeMap<String, Vec<T>>) -> impl Iterator<Item = &String> {
    items.iter().flat_map(|(key, items)| items.iter().map(move |_| key))
}

impl Model<'_> {
    fn name(&self, pieces: std::ops::RangeInclusive<usize>) -> String {
        (0..self.w.dice().within(pieces)).map(|_| self.w.dice().pick(&PIECES)).collect()
    }

    /// One replica misses each change.
    async fn change(&mut self) {
        let (w, key) = (self.w, self.name(1..=3));
        let absentee = w.dice().pick(&w.nodes());
        let (gateway, bucket) = (w.objects(w.dice().pick(&w.nodes_except(&[absentee]))), self.bucket.clone());
        let change = async || match w.dice().within(0..=9) {
            0..=2 => {
                let id = gateway.put(&bucket, &key, "body".into()).await.unwrap().version;
                self.versions.entry(key.clone()).or_default().retain(|&it| it != id);
                self.versions.entry(key.clone()).or_default().push(id);
                self.objects.insert(key);
            }
            3..=6 => {
                match gateway.delete_if(&bucket, &key, &Default::default()).await.unwrap() {
                    Some(marker) => self.versions.entry(key.clone()).or_default().push(marker.version),
                    None => _ = self.versions.remove(&key),
                }
                self.objects.remove(&key);
            }
            7 => {
                let always = Default::default();
                let all = Vec::from_iter(self.versions.remove(&key).into_iter().flatten().map(|id| (id, &always)));
                gateway.delete_versions(&bucket, &key, &all).await.unwrap();
                self.objects.remove(&key);
            }
            _ => {
                let id = gateway.begin_multipart(&bucket, &key, None, None, &Attributes::default()).await.unwrap();
                if w.dice().chance(0.3) {
                    gateway.end_multipart(gateway.multipart(&bucket, &key, id).await.unwrap()).await.unwrap();
                } else {
                    self.uploads.entry(key).or_default().push(id);
                }
            }
        };
        unknown_to(w, absentee, change).await;
    }

    async fn check(&self) {
        let (dice, bucket) = (self.w.dice(), &self.bucket);
        let gateway = self.w.objects(dice.pick(&self.w.nodes()));
        let first = ListRequest {
            prefix: self.name(0..=1),
            delimiter: dice.pick(&DELIMITERS).into(),
            after: if dice.chance(0.3) { self.name(1..=3) } else { String::new() },
            limit: dice.pick(&[1, 2, 3, 1000]),
        };
        let from = |after| ListRequest { after, ..first.clone() };

        let (mut shown, mut next) = (Shown::default(), Some(first.after.clone()));
        while let Some(after) = next {
            next = shown.add(gateway.list(bucket, from(after)).await.unwrap());
        }
        assert_eq!(shown, Shown::of(self.objects.iter(), &first), "objects: {first:?}");

        let (mut shown, mut next, mut version) = (Shown::default(), Some(first.after.clone()), None);
        while let Some(after) = next {
            let listed = gateway.list_versions(bucket, from(after), version).await.unwrap();
            (next, version) = (shown.add(listed.page), listed.next_version);
        }
        assert_eq!(shown, Shown::of(once_each(&self.versions), &first), "versions: {first:?}");

        let (mut shown, mut next, mut id) = (Shown::default(), Some(first.after.clone()), None);
        while let Some(after) = next {
            let page = gateway.list_multiparts(bucket, from(after), id).await.unwrap();
            id = page.items.last().filter(|(key, _)| Some(key) == page.next.as_ref()).map(|(_, upload)| upload.id);
            next = shown.add(page);
        }
        assert_eq!(shown, Shown::of(once_each(&self.uploads), &first), "uploads: {first:?}");
    }

    async fn change_and_check(&mut self) {
        for _ in 0..20 {
            for _ in 0..6 {
                self.change().await;
            }
            for _ in 0..3 {
                self.check().await;
            }
        }
    }
}

impl Shape {
    async fn create(self, w: &World) -> Arc<Bucket> {
        let (node, new) = (w.nodes()[0], NewBucket { shards: Some(self.shards), ..NewBucket::default() });
        let bucket = w.objects(node).create_bucket("photos", "a member", new).await.unwrap();
        if self.has_versions { w.set_versioning(node, &bucket, Versioning::Enabled).await.unwrap() } else { bucket }
    }
}

/// Writes go to the new shards, and the move goes no further until the trap is released.
pub async fn stall_a_move(w: &World, bucket: &Arc<Bucket>) -> Trap {
    let (node, stalled) = (w.nodes()[0], w.net().lose(Calls::named("Count")));
    w.move_bucket(node, bucket, 4).await.unwrap();
    let stage = || w.known_record(node, bucket).moving_to().map(|(stage, _)| stage);
    w.until("writes go to the new shards", async || stage() >= Some(Stage::Draining)).await;
    stalled
}

fn listings_match_their_model(shape: Shape) {
    for seed in 0..4 {
        Setup { seed, ..Setup::default() }.run(async |w| {
            let (objects, versions, uploads) = Default::default();
            let mut model = Model { w, bucket: shape.create(w).await, objects, versions, uploads };
            model.change_and_check().await;
            if shape.moves {
                let stalled = stall_a_move(w, &model.bucket).await;
                model.change_and_check().await;
                assert!(w.known_record(w.nodes()[0], &model.bucket).moving_to().is_some());
                stalled.release();
                model.change_and_check().await;
            }
        });
    }
}

/// There are so many that some folder's own key lies in a later shard than its object, whatever is drawn.
fn folders_outlast_their_own_keys(shape: Shape) {
    Setup::default().run(async |w| {
        let (gateway, bucket) = (w.objects(w.nodes()[0]), shape.create(w).await);
        let _stalled = if shape.moves { Some(stall_a_move(w, &bucket).await) } else { None };
        let folders = Vec::from_iter((10..70).map(|number| format!("{number}/")));
        for folder in &folders {
            let id = gateway.put(&bucket, folder, "".into()).await.unwrap().version;
            gateway.put(&bucket, &format!("{folder}a"), "body".into()).await.unwrap();
            gateway.delete_versions(&bucket, folder, &[(id, &Default::default())]).await.unwrap();
        }
        let request = ListRequest { delimiter: "/".into(), limit: 1000, ..ListRequest::default() };
        assert_eq!(gateway.list(&bucket, request.clone()).await.unwrap().prefixes, folders);
        assert_eq!(gateway.list_versions(&bucket, request, None).await.unwrap().page.prefixes, folders);
    });
}

#[test]
fn every_listing_shows_a_folder_whose_own_key_is_deleted() {
    for has_versions in [false, true] {
        let shape = Shape { shards: 1, has_versions, moves: false };
        folders_outlast_their_own_keys(shape);
        crate::staging::needs_rule_without("listing_skips_dead_runs", "tombstone_is_no_common_prefix", || {
            folders_outlast_their_own_keys(shape)
        });
        listings_match_their_model(shape);
    }
}

#[test]
fn every_listing_shows_every_folder_while_its_bucket_moves() {
    let shape = Shape { shards: 3, has_versions: false, moves: true };
    needs_rule("prefix_outlasts_the_tombstone_of_its_name", || folders_outlast_their_own_keys(shape));
    listings_match_their_model(shape);
}

#[test]
fn every_listing_shows_every_folder_while_a_bucket_with_versions_moves() {
    let shape = Shape { shards: 3, has_versions: true, moves: true };
    folders_outlast_their_own_keys(shape);
    listings_match_their_model(shape);
}
