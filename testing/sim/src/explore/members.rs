//! Members who store objects with blocks in a lasting bucket, and keep making and deleting a short-lived one.

use std::{cell::RefCell, sync::Arc};

use cobble_model::NodeId;
use cobble_objects::Bucket;
use futures::future::join_all;
use tokio::time::timeout;

use super::{
    known::Exposed::{CopyAmongSwaps, PlainWriteAmongSwaps},
    load::{Load, PROMPT},
};
use crate::World;

pub struct Members {
    lasting: Arc<Bucket>,
    copies: RefCell<Vec<String>>,
    /// Every bucket that has had the short-lived name, the newest last.
    passing: RefCell<Vec<Arc<Bucket>>>,
    deleted: RefCell<Vec<Arc<Bucket>>>,
}

impl Members {
    pub async fn new(world: &World) -> Self {
        let lasting = world.create_bucket(world.nodes()[0], "lasting").await.expect("nothing has failed yet");
        Self { lasting, copies: RefCell::default(), passing: RefCell::default(), deleted: RefCell::default() }
    }

    pub async fn use_lasting_bucket(&self, load: &Load<'_>, node: NodeId, key: &str) {
        let (world, dice) = (load.world, load.world.dice());
        let is_current = load.weather.mix.moves_buckets && dice.chance(0.8);
        let bucket = &if is_current { world.known_record(node, &self.lasting) } else { self.lasting.clone() };
        let any_copy = Some(self.copies.borrow()).filter(|copies| !copies.is_empty()).map(|copies| dice.pick(&copies));
        let existing = any_copy.filter(|_| dice.chance(0.3)).unwrap_or(key.into());
        match dice.within(0..=10) {
            // Completing an upload swaps these keys.
            0..=2 => {
                let put = || world.put_object(node, bucket, key);
                load.exposed_request((node, "PUT of an object"), PlainWriteAmongSwaps, put).await;
            }
            3..=4 => {
                let delete = || world.delete_object(node, bucket, &existing);
                load.exposed_request((node, "DELETE of an object"), PlainWriteAmongSwaps, delete).await;
            }
            5..=7 => {
                load.read_among_swaps((node, "GET of an object"), || world.get_object(node, bucket, &existing)).await
            }
            8 => load.read_among_swaps((node, "LIST of objects"), || world.list_objects(node, bucket)).await,
            // It is many requests, and so owed no single prompt answer.
            9 => drop(timeout(PROMPT, world.put_object_in_parts(node, bucket, key)).await),
            _ => {
                let copy = format!("copy{}", self.copies.borrow().len());
                self.copies.borrow_mut().push(copy.clone());
                let start = || world.copy_object(node, bucket, &existing, &copy);
                load.exposed_request((node, "copy"), CopyAmongSwaps, start).await;
            }
        }
    }

    /// Any of these may rightly be refused, so only the judge looks at them.
    pub async fn use_passing_bucket(&self, world: &World, node: NodeId) {
        let newest = self.passing.borrow().last().cloned();
        let request = async {
            match (newest, world.dice().within(0..=9)) {
                (Some(bucket), 0..=1) => drop(world.put_object(node, &bucket, "k").await),
                (Some(bucket), 2..=4) => drop(world.delete_object(node, &bucket, "k").await),
                (Some(bucket), 5) => drop(world.get_object(node, &bucket, "k").await),
                (Some(bucket), 6..=7) => {
                    let deleted = world.delete_bucket(node, &bucket).await;
                    self.deleted.borrow_mut().extend(deleted.is_ok().then_some(bucket));
                }
                _ => {
                    let made = world.create_bucket(node, "passing").await;
                    self.passing.borrow_mut().extend(made);
                }
            }
        };
        drop(timeout(PROMPT, request).await);
    }

    /// Reads every byte of every object through one node.
    pub async fn read_everything(&self, world: &World, node: NodeId) {
        let keys = world.list_objects(node, &self.lasting).await.expect("a LIST of objects after healing");
        for (key, read) in
            keys.iter().zip(join_all(keys.iter().map(|key| world.get_object(node, &self.lasting, key))).await)
        {
            read.unwrap_or_else(|failure| panic!("a GET of object {key} through {node:?} after healing: {failure}"));
        }
        self.deleted.borrow().iter().for_each(|bucket| world.note_bucket_is_gone(bucket));
    }
}
