//! Requests that are held up until their clients have given up, and have written again elsewhere.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::requester::{Requester, Withdrawn, on_behalf_of};
use cobble_model::{BLOCK_SIZE, Kind, PartitionId};
use cobble_objects::{Acl, Bucket, Condition, Document, NewBucket, Objects, Result, Versioning};
use cobble_sim::{Calls, Setup, Shows, known_issue, needs_rule};
use futures::{FutureExt, future::BoxFuture};

#[derive(Default)]
struct Client {
    has_left: AtomicBool,
}

impl Requester for Client {
    fn passes_at_once(&self) -> bool {
        !self.has_left.load(Relaxed)
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        async { self.passes_at_once().then_some(()).ok_or(Withdrawn::HungUp.into()) }.boxed()
    }

    fn note_progress(&self) {}
}

type Change = fn(Arc<Objects>, Arc<Bucket>) -> BoxFuture<'static, Result<()>>;

/// The client of `first` leaves while its first `call` is on its way, and makes the change `second` through another node.
fn undoes_nothing(versioning: Option<Versioning>, call: &'static str, first: Change, second: Change) {
    needs_rule("last_look", || {
        Setup { sites: 5, partitions: 1, fast_writes: call == "FastWrite", ..Setup::default() }.run(async |w| {
            let nodes = w.replicas("");
            let gateway = w.nodes_except(&nodes)[0];
            let mut bucket = w.create_bucket(nodes[0], "photos").await.unwrap();
            if let Some(versioning) = versioning {
                let set =
                    w.as_member(nodes[0], |objects| async move { objects.set_versioning(&bucket, versioning).await });
                bucket = set.await.unwrap();
            }
            w.as_member(nodes[0], |objects| put::<1>(objects, bucket.clone())).await.unwrap();
            w.wait(10).await;
            let state = || {
                w.as_member(nodes[1], |objects| async move {
                    let bucket = objects.current_bucket("photos").await?;
                    let object = objects.get(&bucket, "k").await?;
                    Ok((bucket.settings.acl, object.map(|it| (it.summary.size, it.attributes.acl))))
                })
            };

            let (client, held) = (Arc::new(Client::default()), w.net().hold(Calls::named(call).from(gateway)));
            let given_up = w.as_member(gateway, |objects| on_behalf_of(client.clone(), first(objects, bucket.clone())));
            held.catches(1).await;
            client.has_left.store(true, Relaxed);
            w.as_member(nodes[0], |objects| second(objects, bucket.clone())).await.unwrap();
            let acknowledged = state().await.unwrap();

            held.release();
            let _ = given_up.await;
            assert_eq!(state().await.unwrap(), acknowledged);
        });
    });
}

/// Known issue 721. A look that fails stands for the end of the right.
#[test]
fn a_write_that_is_held_up_after_its_last_look_does_not_land_once_its_right_has_ended() {
    known_issue(Shows::Always, "landed after its right had ended", || {
        Setup { sites: 5, partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
            let (reader, gateway) = (w.replicas("")[0], w.nodes_except(&w.replicas(""))[0]);
            let bucket = w.create_bucket(reader, "photos").await.unwrap();
            w.wait(10).await;
            let exists = || {
                let bucket = bucket.clone();
                w.as_member(reader, |objects| async move { Ok(objects.get(&bucket, "k").await?.is_some()) })
            };
            let (client, held) = (Arc::new(Client::default()), w.net().hold(Calls::named("FastWrite").from(gateway)));
            let write = w.as_member(gateway, |objects| on_behalf_of(client.clone(), put::<1>(objects, bucket.clone())));
            held.catches(1).await;
            client.has_left.store(true, Relaxed);
            assert!(!exists().await.unwrap());
            held.release();
            let _ = write.await;
            w.wait(10).await;
            assert!(!exists().await.unwrap(), "the write landed after its right had ended");
        })
    });
}

fn put<const SIZE: usize>(objects: Arc<Objects>, bucket: Arc<Bucket>) -> BoxFuture<'static, Result<()>> {
    async move { objects.put(&bucket, "k", vec![7; SIZE].into()).await.map(drop) }.boxed()
}

fn delete(objects: Arc<Objects>, bucket: Arc<Bucket>) -> BoxFuture<'static, Result<()>> {
    async move { objects.delete(&bucket, "k").await }.boxed()
}

fn open_object<const TO_ALL: bool>(objects: Arc<Objects>, bucket: Arc<Bucket>) -> BoxFuture<'static, Result<()>> {
    Box::pin(async move {
        let seen = objects.get(&bucket, "k").await?.unwrap();
        objects.edit(&bucket, "k", seen, |it| it.acl = acl(TO_ALL)).await
    })
}

fn open_bucket<const TO_ALL: bool>(objects: Arc<Objects>, bucket: Arc<Bucket>) -> BoxFuture<'static, Result<()>> {
    async move { objects.configure(&bucket, |it| it.acl = acl(TO_ALL)).await.map(drop) }.boxed()
}

fn acl(is_for_all: bool) -> Acl {
    if is_for_all { Acl::PublicRead } else { Acl::AuthenticatedRead }
}

#[test]
fn a_fast_write_that_was_given_up_takes_no_new_stamp() {
    undoes_nothing(None, "FastWrite", put::<2>, put::<3>);
    undoes_nothing(None, "FastWrite", delete, put::<3>);
}

#[test]
fn an_upload_that_was_given_up_brings_no_object_back() {
    undoes_nothing(None, "Ask", put::<{ 2 * BLOCK_SIZE }>, delete);
}

#[test]
fn a_swap_that_was_given_up_takes_no_new_ballot() {
    let delete_if: Change = |objects, bucket| {
        let is_there = Condition { matches: Some(cobble_objects::Etags::Any), ..Condition::default() };
        async move { objects.delete_if(&bucket, "k", &is_there).await.map(drop) }.boxed()
    };
    undoes_nothing(None, "PrepareSwap", delete_if, put::<3>);
    undoes_nothing(Some(Versioning::Enabled), "PrepareSwap", put::<2>, put::<3>);
}

#[test]
fn an_edit_that_was_given_up_changes_no_later_version() {
    undoes_nothing(None, "PrepareSwap", open_object::<true>, open_object::<false>);
}

#[test]
fn a_change_of_settings_that_was_given_up_undoes_no_later_one() {
    undoes_nothing(None, "Prepare", open_bucket::<true>, open_bucket::<false>);
}

#[test]
fn a_deletion_that_was_given_up_takes_no_later_settings_with_it() {
    needs_rule("deletion_looks_again", || {
        Setup { sites: 4, partitions: 1, ..Setup::default() }.run(async |w| {
            let (near, client) = (w.replicas("")[0], Arc::new(Client::default()));
            let gateway = w.nodes_except(&w.replicas(""))[0];
            let bucket = w.create_bucket(gateway, "photos").await.unwrap();
            let beginning = w.net().hold(Calls::named("Accept").from(gateway));
            let given_up = w.as_member(gateway, |objects| {
                let bucket = bucket.clone();
                on_behalf_of(client.clone(), async move { objects.delete_bucket(&bucket).await })
            });
            beginning.catches(1).await;
            let listing = w.net().hold(Calls::named("Range").from(gateway));
            beginning.release();
            listing.catches(1).await;
            client.has_left.store(true, Relaxed);
            w.as_member(near, |objects| open_bucket::<true>(objects, bucket.clone())).await.unwrap();

            listing.release();
            given_up.await.unwrap_err();
            let now = w.as_member(near, |objects| async move { objects.current_bucket("photos").await });
            assert_eq!(now.await.unwrap().settings.acl, Acl::PublicRead);
            w.delete_bucket(near, &bucket).await.unwrap();
        });
    });
}

#[test]
fn changes_that_were_given_up_take_none_of_their_owners_budget() {
    const HOLDING: Kind = Kind(12);
    needs_rule("withdrawn_change_holds_nothing", || {
        Setup { partitions: 1, ..Setup::default() }.run(async |w| {
            let node = w.nodes()[0];
            let bucket = w.create_bucket(node, "photos").await.unwrap();
            let changes: [Change; 2] = [
                |objects, bucket| {
                    async move { objects.create_bucket("films", &bucket.owner, NewBucket::default()).await.map(drop) }
                        .boxed()
                },
                |objects, bucket| {
                    Box::pin(async move {
                        let owner = bucket.owner_as_spender();
                        let enlarged = objects.configure_within_limits(&bucket, &owner, |it| {
                            it.documents.insert(Document::Policy, vec![0; 20_000].into());
                        });
                        enlarged.await.map(drop)
                    })
                },
            ];
            for change in changes {
                let client = Arc::new(Client { has_left: true.into() });
                w.as_member(node, |objects| on_behalf_of(client, change(objects, bucket.clone()))).await.unwrap_err();
                w.wait(10).await;
                let entries = w.entries(node, PartitionId(0)).await;
                assert_eq!(entries.iter().filter(|(key, it)| key.kind() == HOLDING && it.content.is_some()).count(), 1);
            }
        });
    });
}

/// A client that waits, for a request that has stood still for a while.
struct Delayed(Duration);

impl Requester for Delayed {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn look(&self, unchanged_for: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        async move { (unchanged_for > self.0).then_some(()).ok_or(Withdrawn::Overdue.into()) }.boxed()
    }

    fn note_progress(&self) {}
}

#[test]
fn a_key_that_was_never_written_does_not_seem_new_when_the_watermarks_rise() {
    Setup { partitions: 1, ..Setup::default() }.run(async |w| {
        let node = w.nodes()[0];
        let bucket = w.create_bucket(node, "photos").await.unwrap();
        for number in 0..10 {
            w.wait(15 * 60).await;
            let (client, bucket) = (Arc::new(Delayed(Duration::from_secs(20 * 60))), bucket.clone());
            let put = w.as_member(node, |objects| {
                on_behalf_of(client, async move { objects.put(&bucket, &number.to_string(), "x".into()).await })
            });
            put.await.unwrap();
        }
    });
}

/// A client that takes this long to acknowledge a probe.
struct Probed(Duration);

impl Requester for Probed {
    fn passes_at_once(&self) -> bool {
        false
    }

    fn needs_only_a_probe(&self) -> bool {
        true
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        tokio::time::sleep(self.0).map(Ok).boxed()
    }

    fn note_progress(&self) {}
}

#[test]
fn a_probe_adds_no_trip_between_sites() {
    Setup { partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
        let node = w.nodes()[0];
        let bucket = w.create_bucket(node, "photos").await.unwrap();
        for change in [put::<2>, delete, put::<20_000>] {
            w.wait(20).await;
            let first_trips = w.net().lose(Calls::named("Ask").from(node));
            let client = Arc::new(Probed(Duration::from_millis(300)));
            w.as_member(node, |objects| on_behalf_of(client, change(objects, bucket.clone()))).await.unwrap();
            assert_eq!(first_trips.caught(), 0);
        }
    });
}
