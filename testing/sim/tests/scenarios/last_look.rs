//! Requests that are held up until their clients have given up, and have written again elsewhere.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use cobble_cluster::requester::{Requester, Withdrawn, on_behalf_of};
use cobble_model::BLOCK_SIZE;
use cobble_objects::{Acl, Bucket, Condition, Objects, Result, Versioning};
use cobble_sim::{Calls, Setup, needs_rule};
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
    undoes_nothing(None, "PrepareEdit", open_object::<true>, open_object::<false>);
}

#[test]
fn a_change_of_settings_that_was_given_up_undoes_no_later_one() {
    undoes_nothing(None, "Prepare", open_bucket::<true>, open_bucket::<false>);
}
