//! Members whose completions are interrupted at any point, and repeated much later, while others read and replace the keys.
//!
//! All completions of one upload are one write to the judge, which lasts from the first to the one that is answered.

use std::{
    cell::{Cell, RefCell},
    sync::Arc,
    time::Duration,
};

use cobble_judge::{Action, Value};
use cobble_objects::{Bucket, Error, MultipartId};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{
    faults::Weather,
    load::{Load, PROMPT},
};
use crate::{
    Failure, World,
    member::{complete_parts, store_parts},
    record::Request,
};

const KEYS: [&str; 3] = ["a", "b", "c"];
/// So that the judge has few writes at once that may take effect.
const MAX_OPEN: usize = 6;

/// An upload that has had no answer yet.
struct Open {
    key: &'static str,
    id: MultipartId,
    value: Value,
    request: Request,
    /// Of its write in the record.
    index: usize,
    /// Whether an abort has been sent that may have succeeded.
    may_be_aborted: bool,
}

pub struct Completers {
    bucket: Arc<Bucket>,
    open: RefCell<Vec<Open>>,
    in_hand: Cell<usize>,
}

impl Completers {
    pub async fn new(world: &World) -> Self {
        let bucket = world.create_bucket(world.nodes()[0], "completed").await.expect("nothing has failed yet");
        Self { bucket, open: RefCell::default(), in_hand: Cell::new(0) }
    }

    pub async fn run(&self, load: &Load<'_>, weather: &Weather<'_>) {
        join_all((0..load.world.dice().within(2..=5)).map(|_| self.client(load, weather))).await;
    }

    async fn client(&self, load: &Load<'_>, weather: &Weather<'_>) {
        let (world, dice) = (load.world, load.world.dice());
        let longest_pause = dice.pick(&[300, 2_000, 10_000]);
        while !weather.is_over() {
            sleep(dice.millis(1..=longest_pause)).await;
            let (node, key) = (dice.pick(&world.nodes()), dice.pick(&KEYS));
            let bucket = &world.known_record(node, &self.bucket);
            // The writers have rivals, and so are owed no prompt answer.
            match dice.within(0..=9) {
                0..=3 => self.go_on_with_an_upload(world, key).await,
                4 => drop(timeout(PROMPT, world.put_object(node, bucket, key)).await),
                5 => drop(timeout(PROMPT, world.delete_object(node, bucket, key)).await),
                6 => drop(timeout(PROMPT, world.swap(node, bucket, key, None)).await),
                7 => {
                    load.read_among_swaps((node, "LIST of completed objects"), || world.list_objects(node, bucket))
                        .await
                }
                _ => {
                    load.read_among_swaps((node, "GET of a completed object"), || world.get_object(node, bucket, key))
                        .await
                }
            }
        }
    }

    async fn go_on_with_an_upload(&self, world: &World, key: &'static str) {
        let (dice, waiting) = (world.dice(), self.open.borrow().len());
        let is_new = waiting == 0 || (waiting + self.in_hand.get() < MAX_OPEN && dice.chance(0.6));
        self.in_hand.update(|it| it + 1);
        let upload = match is_new {
            true => self.begin(world, key).await,
            false => Some(self.open.borrow_mut().swap_remove(dice.within(0..=waiting - 1))),
        };
        if let Some(mut upload) = upload {
            let has_ended = match !is_new && dice.chance(0.2) {
                true => self.abort(world, &mut upload).await,
                false => self.complete(world, &upload, dice.millis(100..=3_000)).await.is_ok(),
            };
            self.open.borrow_mut().extend((!has_ended).then_some(upload));
        }
        self.in_hand.update(|it| it - 1);
    }

    async fn begin(&self, world: &World, key: &'static str) -> Option<Open> {
        let (node, value) = (world.dice().pick(&world.nodes()), world.record.lock().new_value());
        let bucket = world.known_record(node, &self.bucket);
        let stored = world.as_member(node, |objects| async move { store_parts(&objects, &bucket, key, value).await });
        let id = timeout(2 * PROMPT, stored).await.ok()?.ok()?.summary.id;
        let request = world.request_in(node, &self.bucket);
        Some(Open { key, id, value, index: request.begin_write(key, Some(value)), request, may_be_aborted: false })
    }

    /// The gateway drops the request after `limit`, as if it had died. Succeeds if the upload has ended.
    async fn complete(&self, world: &World, upload: &Open, limit: Duration) -> Result<(), Failure> {
        let (&Open { key, id, value, .. }, node) = (upload, world.dice().pick(&world.nodes()));
        let bucket = world.known_record(node, &self.bucket);
        let completed = world.as_member(node, |objects| async move {
            let complete = async { complete_parts(&objects, objects.multipart(&bucket, key, id).await?, value).await };
            match timeout(limit, complete).await.unwrap_or(Err(Error::Contended)) {
                Err(Error::NoSuchUpload) => Ok(objects.receipt(&bucket, key, id).await?.is_some()),
                completed => completed.map(|()| true),
            }
        });
        match timeout(limit + PROMPT, completed).await.unwrap_or(Err(Failure::Down)) {
            Ok(is_made) => {
                assert!(is_made || upload.may_be_aborted, "the upload of {value} has vanished");
                upload.request.end_write(key, upload.index, is_made.then_some(Action::Put(value)));
                Ok(())
            }
            Err(Failure::Objects(Error::UploadInDoubt)) => panic!("the upload of {value} is in doubt"),
            Err(failure) => Err(failure),
        }
    }

    /// Says whether it is known to have succeeded.
    async fn abort(&self, world: &World, upload: &mut Open) -> bool {
        let (&mut Open { key, id, .. }, node) = (&mut *upload, world.dice().pick(&world.nodes()));
        let bucket = world.known_record(node, &self.bucket);
        let aborted = world.as_member(node, |it| async move {
            it.end_multipart(it.multipart_to_abort(&bucket, key, id).await?).await
        });
        upload.may_be_aborted = true;
        let is_aborted = matches!(timeout(PROMPT, aborted).await, Ok(Ok(())));
        if is_aborted {
            upload.request.end_write(key, upload.index, None);
        }
        is_aborted
    }

    /// Every upload gets its answer, however long ago it was interrupted.
    pub async fn finish_everything(&self, world: &World) {
        for upload in self.open.take() {
            let (node, key) = (world.dice().pick(&world.nodes()), upload.key);
            world.delete_object(node, &self.bucket, key).await.expect("a DELETE after healing");
            self.complete(world, &upload, Duration::from_secs(60)).await.expect("a completion after healing");
            world.get_object(node, &self.bucket, key).await.expect("a GET of a completed object after healing");
        }
    }
}
