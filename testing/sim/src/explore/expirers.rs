//! A member who keeps putting a lifecycle rule on a new folder, and removing it in mid-pass.
//!
//! Whatever is listed once a removal has been acknowledged must be there at the end.

use std::{cell::RefCell, collections::BTreeSet, sync::Arc};

use cobble_model::{Date, NodeId};
use cobble_objects::{Attributes, Bucket, DAY, Expiry, ListRequest, Rule, Versioning};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{faults::Weather, load::PROMPT};
use crate::{Started, World};

/// How many objects each folder gets, and as many uploads.
const KEYS: usize = 6;

pub struct Expirers {
    bucket: Arc<Bucket>,
    spared: RefCell<BTreeSet<String>>,
}

impl Expirers {
    pub async fn new(world: &World) -> Self {
        let node = world.nodes()[0];
        let mut bucket = world.create_bucket(node, "expiring").await.expect("nothing has failed yet");
        if world.dice().chance(0.3) {
            bucket = world.set_versioning(node, &bucket, Versioning::Enabled).await.expect("nothing has failed yet");
        }
        Self { bucket, spared: RefCell::default() }
    }

    pub async fn run(&self, world: &World, weather: &Weather<'_>) {
        let (dice, any_node) = (world.dice(), || world.dice().pick(&world.nodes()));
        for folder in (0..).map(|number| format!("{number}/")).take_while(|_| !weather.is_over()) {
            sleep(dice.millis(1..=5_000)).await;
            let keys = (0..KEYS).map(|number| self.store(world, any_node(), format!("{folder}{number}")));
            let _ = timeout(PROMPT, join_all(keys)).await;
            let (bucket, prefix, node) = (self.bucket.clone(), folder.clone(), any_node());
            let expiry = Some(Expiry::At(Date::UNIX_EPOCH));
            let rule = Rule { prefix, expiry, abort_after_days: Some(1), ..Rule::default() };
            let put = world.as_member(node, |it| async move {
                it.configure(&bucket, |it| it.lifecycle = vec![rule.clone()]).await
            });
            // A rule that may yet be put could delete its folder by right.
            let Ok(Ok(bucket)) = timeout(PROMPT, put).await else { continue };
            let _pass = world.as_member(any_node(), |it| async move { it.tidy(&bucket, it.now() + 3 * DAY).await });
            sleep(dice.millis(1..=dice.pick(&[500, 3_000, 8_000]))).await;
            let bucket = self.bucket.clone();
            let removal = world.as_member(any_node(), |it| async move {
                it.configure_lifecycle(&bucket, &bucket.owner_as_spender(), |it| it.lifecycle.clear()).await
            });
            if let Ok(Ok(())) = timeout(3 * PROMPT, removal).await
                && let Ok(Ok(left)) = timeout(PROMPT, self.list(world, any_node(), folder)).await
            {
                self.spared.borrow_mut().extend(left);
            }
        }
    }

    fn store(&self, world: &World, node: NodeId, key: String) -> impl Started<()> + use<> {
        let bucket = self.bucket.clone();
        world.as_member(node, |objects| async move {
            objects.put(&bucket, &key, "body".into()).await?;
            objects.begin_multipart(&bucket, &key, None, None, &Attributes::default()).await.map(drop)
        })
    }

    fn list(&self, world: &World, node: NodeId, prefix: String) -> impl Started<BTreeSet<String>> + use<> {
        let bucket = self.bucket.clone();
        world.as_member(node, |objects| async move {
            let request = ListRequest { prefix, limit: 1000, ..ListRequest::default() };
            let mut names = BTreeSet::new();
            for are_uploads in [false, true] {
                let mut after = Some(String::new());
                while let Some(next) = after {
                    let request = ListRequest { after: next, ..request.clone() };
                    after = if are_uploads {
                        let page = objects.list_multiparts(&bucket, request, None).await?;
                        names.extend(page.items.into_iter().map(|(key, _)| format!("upload {key}")));
                        page.next
                    } else {
                        let page = objects.list(&bucket, request).await?;
                        names.extend(page.items.into_iter().map(|(key, _)| format!("object {key}")));
                        page.next
                    };
                }
            }
            Ok(names)
        })
    }

    pub async fn read_everything(&self, world: &World) {
        let node = world.dice().pick(&world.nodes());
        let left = self.list(world, node, String::new()).await.expect("a LIST after healing");
        let spared = self.spared.take();
        let gone: Vec<_> = spared.difference(&left).collect();
        assert!(gone.is_empty(), "a rule has deleted these after its removal: {gone:?}");
    }
}
