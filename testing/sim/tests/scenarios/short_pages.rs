//! A listing among very many deleted keys ends its pages early. Each costs little, and together they leave nothing out.

use std::sync::Arc;

use cobble_model::mutation;
use cobble_objects::{Attributes, Bucket, Condition, ListRequest, NewBucket, Objects, Page, Versioning};
use cobble_sim::{Setup, World, needs_rule};
use futures::{StreamExt, stream};

use crate::{folders::stall_a_move, staging::needs_rule_without};

/// Each comes after a long run of deleted keys, two of them within their folder. The folder `dead/` has only such keys.
const KEPT: [&str; 4] = ["a-kept", "folder/kept", "k", "other/kept"];
const RUNS: [&str; 6] = ["a-", "dead/", "folder/", "j\u{1}", "other/", "z"];

/// What a client has seen of one listing.
#[derive(Default)]
struct Pages {
    shown: Vec<String>,
    markers: Vec<String>,
    most_passed_over: u64,
}

impl Pages {
    fn add<T>(&mut self, page: Page<T>) -> Option<String> {
        self.shown.extend(page.items.into_iter().map(|(key, _)| key).chain(page.prefixes));
        self.most_passed_over = self.most_passed_over.max(page.passed_over);
        self.markers.extend(page.next.clone());
        assert!(self.markers.len() < 2000, "the listing does not end");
        assert!(!page.next.as_ref().is_some_and(|next| next.contains('\u{1}')), "XML cannot carry the marker");
        page.next
    }

    fn sorted(mut self) -> Vec<String> {
        self.shown.sort();
        self.shown
    }
}

async fn objects(gateway: &Objects, bucket: &Bucket, first: &ListRequest) -> Pages {
    let (mut pages, mut next) = (Pages::default(), Some(String::new()));
    while let Some(after) = next {
        next = pages.add(gateway.list(bucket, ListRequest { after, ..first.clone() }).await.unwrap());
    }
    pages
}

async fn versions(gateway: &Objects, bucket: &Bucket, first: &ListRequest) -> Pages {
    let (mut pages, mut next, mut version) = (Pages::default(), Some(String::new()), None);
    while let Some(after) = next {
        let listed = gateway.list_versions(bucket, ListRequest { after, ..first.clone() }, version).await.unwrap();
        (next, version) = (pages.add(listed.page), listed.next_version);
    }
    pages
}

async fn uploads(gateway: &Objects, bucket: &Bucket, first: &ListRequest) -> Pages {
    let (mut pages, mut next, mut id) = (Pages::default(), Some(String::new()), None);
    while let Some(after) = next {
        let page = gateway.list_multiparts(bucket, ListRequest { after, ..first.clone() }, id).await.unwrap();
        id = page.items.last().filter(|(key, _)| Some(key) == page.next.as_ref()).map(|(_, upload)| upload.id);
        next = pages.add(page);
    }
    pages
}

async fn create(w: &World, shards: u16) -> (Arc<Objects>, Arc<Bucket>) {
    let (gateway, new) = (w.objects(w.nodes()[0]), NewBucket { shards: Some(shards), ..NewBucket::default() });
    let bucket = gateway.create_bucket("photos", "a member", new).await.unwrap();
    (gateway, bucket)
}

/// Half of the deleted keys were objects, and are deleted only once the move has begun, if there is one.
fn list_among_deleted_keys(shards: u16, moves: bool) {
    Setup { small_limits: true, ..Setup::default() }.run(async |w| {
        let (gateway, bucket) = create(w, shards).await;
        let doomed = |half| (0..60).flat_map(move |number| RUNS.map(|run| format!("{run}{number:02}{half}")));
        let begin = async |key: &str| gateway.begin_multipart(&bucket, key, None, None, &Attributes::default()).await;
        for key in KEPT {
            gateway.put(&bucket, key, "body".into()).await.unwrap();
            begin(key).await.unwrap();
        }
        for key in doomed(0).filter(|key| !key.contains('\u{1}')) {
            gateway.put(&bucket, &key, "body".into()).await.unwrap();
            let upload = gateway.multipart(&bucket, &key, begin(&key).await.unwrap()).await.unwrap();
            gateway.end_multipart(upload).await.unwrap();
        }
        let delete = async |key: String| gateway.delete(&bucket, &key).await.unwrap();
        stream::iter(doomed(1)).for_each_concurrent(4, delete).await;
        let _stalled = if moves { Some(stall_a_move(w, &bucket).await) } else { None };
        stream::iter(doomed(0)).for_each_concurrent(4, delete).await;

        for (delimiter, expected) in [("", KEPT), ("/", ["a-kept", "folder/", "k", "other/"])] {
            for limit in [1, 1000] {
                let first = ListRequest { delimiter: delimiter.into(), limit, ..ListRequest::default() };
                let early = mutation::times("listing_ended_early");
                assert_eq!(objects(&gateway, &bucket, &first).await.sorted(), expected, "objects: {first:?}");
                assert!(mutation::times("listing_ended_early") > early);
                assert_eq!(versions(&gateway, &bucket, &first).await.sorted(), expected, "versions: {first:?}");
                assert_eq!(uploads(&gateway, &bucket, &first).await.sorted(), expected, "uploads: {first:?}");
            }
        }
    });
}

#[test]
fn pages_that_end_among_deleted_keys_leave_out_no_key_and_no_folder() {
    needs_rule("marker_resumes_within_a_prefix", || list_among_deleted_keys(1, false));
    list_among_deleted_keys(2, false);
}

#[test]
fn nor_do_they_while_their_bucket_moves() {
    needs_rule("marker_resumes_within_a_prefix", || list_among_deleted_keys(2, true));
}

#[test]
fn nor_do_pages_that_end_among_the_deleted_versions_of_one_key() {
    Setup { small_limits: true, ..Setup::default() }.run(async |w| {
        let ((gateway, bucket), always) = (create(w, 2).await, Condition::default());
        let bucket = w.set_versioning(w.nodes()[0], &bucket, Versioning::Enabled).await.unwrap();
        for key in ["a", "b"] {
            let mut ids = Vec::new();
            for _ in 0..=120 {
                ids.push((gateway.put(&bucket, key, "body".into()).await.unwrap().version, &always));
            }
            gateway.delete_versions(&bucket, key, &[&ids[1..60], &ids[61..120]].concat()).await.unwrap();
        }
        w.wait(30).await;
        for limit in [1, 2, 1000] {
            let pages = versions(&gateway, &bucket, &ListRequest { limit, ..ListRequest::default() }).await;
            assert!(pages.markers.len() > 6, "no page has ended early");
            assert_eq!(pages.shown, ["a", "a", "a", "b", "b", "b"]);
        }
    });
}

#[test]
fn one_page_fetches_a_bounded_number_of_bytes_however_many_long_keys_were_deleted() {
    for rule in ["listing_ends_early", "page_is_bounded_in_bytes"] {
        needs_rule_without("listing_skips_dead_runs", rule, || {
            Setup::default().run(async |w| {
                let (gateway, bucket) = create(w, 4).await;
                // The short ones come first, so that nothing warns of the long ones.
                let key = |number| if number < 1500 { format!("-{number}") } else { format!("{number:01000}") };
                let delete = async |number| gateway.delete(&bucket, &key(number)).await.unwrap();
                stream::iter(0..6000).for_each_concurrent(100, delete).await;
                gateway.put(&bucket, "kept", "body".into()).await.unwrap();
                let pages = objects(&gateway, &bucket, &ListRequest { limit: 1000, ..ListRequest::default() }).await;
                assert!(pages.most_passed_over < 3 << 20, "one page fetched {} bytes", pages.most_passed_over);
                assert_eq!(pages.shown, ["kept"]);
            })
        });
    }
}
