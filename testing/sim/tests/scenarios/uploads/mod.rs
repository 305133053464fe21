//! A multipart upload takes effect once or never. These scenarios check their answers themselves, without the judge.

mod copies;
mod deaths;
mod inherited;
mod long_jobs;
mod losses;
mod races;
mod sightings;
mod trips;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_model::{Kind, NodeId, PartitionId};
use cobble_objects::{
    Attributes, Bucket, Condition, Error, Etag, ListRequest, MultipartId, Objects, Summary, Usage, Versioning,
};
use cobble_sim::{Failure, Setup, Started, World, needs_rule};
use futures::{TryStreamExt, future::join_all};

const UPLOADED: Etag = Etag { digest: [7; 16], parts: 1 };
const MODES: [Option<Versioning>; 3] = [None, Some(Versioning::Enabled), Some(Versioning::Suspended)];
const ROUND_TRIP: Duration = Duration::from_millis(40);

/// One partition on three replicas, of which `near` is one, and a fourth node, `far`.
struct Scene<'a> {
    w: &'a World,
    bucket: Arc<Bucket>,
    near: NodeId,
    far: NodeId,
}

#[derive(Clone, Debug)]
struct Upload {
    key: String,
    id: MultipartId,
}

fn calm() -> Setup {
    Setup { sites: 4, partitions: 1, ..Setup::default() }
}

fn scene(setup: Setup, versioning: Option<Versioning>, scenario: impl AsyncFnOnce(Scene)) {
    setup.run(async |w| {
        for (a, b) in (0..4).flat_map(|a| (0..a).map(move |b| (a, b))) {
            w.net().set_round_trip(&w.site_name(a), &w.site_name(b), ROUND_TRIP);
        }
        let (replicas, mut bucket) = (w.replicas(""), w.create_bucket(w.nodes()[0], "photos").await.unwrap());
        if let Some(to) = versioning {
            bucket = w.set_versioning(replicas[0], &bucket, to).await.unwrap();
        }
        w.wait(3).await;
        scenario(Scene { w, bucket, near: replicas[0], far: w.nodes_except(&replicas)[0] }).await;
    });
}

/// As the S3 front does it.
async fn complete(objects: Arc<Objects>, bucket: Arc<Bucket>, it: Upload, on: Condition) -> Result<Summary, Error> {
    let completed = async {
        let (upload, parts) = objects.multipart_to_complete(&bucket, (&it.key, it.id), &[1]).await?;
        objects.complete_if(upload, parts.into_iter().flatten().collect(), UPLOADED, &on).await.map(|it| it.summary())
    };
    match completed.await {
        Err(Error::NoSuchUpload) => {
            objects.receipt(&bucket, &it.key, it.id).await?.map(|it| it.summary()).ok_or(Error::NoSuchUpload)
        }
        completed => completed,
    }
}

fn is_gone<T>(outcome: &Result<T, Failure>) -> bool {
    matches!(outcome, Err(Failure::Objects(Error::NoSuchUpload)))
}

impl Scene<'_> {
    fn at<T, F, W>(&self, node: NodeId, work: W) -> impl Started<T> + use<T, F, W>
    where
        W: FnOnce(Arc<Objects>, Arc<Bucket>) -> F,
        F: Future<Output = Result<T, Error>> + Send + 'static,
        T: Send + 'static,
    {
        let bucket = self.w.known_record(node, &self.bucket);
        self.w.as_member(node, move |objects| work(objects, bucket))
    }

    /// Uploads with one part each, under keys of their own.
    async fn uploads(&self, prefix: &str, count: usize) -> Vec<Upload> {
        let begin = |key: String| {
            self.at(self.near, |objects, bucket| async move {
                let id = objects.begin_multipart(&bucket, &key, None, None, &Attributes::default()).await?;
                let mut part = objects.draft_part(&objects.multipart(&bucket, &key, id).await?, 1);
                part.body.write(b"uploaded").await?;
                part.commit(Etag::default(), None, None).await.map(|_| Upload { key, id })
            })
        };
        join_all((0..count).map(|number| begin(format!("{prefix}{number:02}/film"))))
            .await
            .into_iter()
            .flatten()
            .collect()
    }

    fn complete_if(&self, node: NodeId, upload: &Upload, on: &Condition) -> impl Started<Summary> + use<> {
        let (upload, on) = (upload.clone(), on.clone());
        self.at(node, move |objects, bucket| complete(objects, bucket, upload, on))
    }

    fn complete(&self, node: NodeId, upload: &Upload) -> impl Started<Summary> + use<> {
        self.complete_if(node, upload, &Condition::default())
    }

    fn abort(&self, node: NodeId, upload: &Upload) -> impl Started<()> + use<> {
        let Upload { key, id } = upload.clone();
        self.at(node, move |objects, bucket| async move {
            objects.end_multipart(objects.multipart_to_abort(&bucket, &key, id).await?).await
        })
    }

    async fn put_if(&self, upload: &Upload, body: &'static str, condition: Condition) {
        let key = upload.key.clone();
        let put = self.at(self.near, |objects, bucket| async move {
            let mut draft = objects.draft(&bucket, &key);
            draft.condition = condition;
            draft.write(body.as_bytes()).await?;
            draft.commit(Etag::default(), &Attributes::default()).await
        });
        put.await.unwrap();
    }

    async fn put(&self, upload: &Upload, body: &'static str) {
        self.put_if(upload, body, Condition::default()).await;
    }

    async fn delete(&self, upload: &Upload) {
        let key = upload.key.clone();
        self.at(self.near, |objects, bucket| async move { objects.delete(&bucket, &key).await }).await.unwrap();
    }

    async fn get(&self, upload: &Upload) -> Option<(Summary, String)> {
        let key = upload.key.clone();
        let read = self.at(self.near, |objects, bucket| async move {
            let Some(object) = objects.get(&bucket, &key).await? else { return Ok(None) };
            let pieces: Vec<Bytes> = objects.body(&object, 0..object.summary.size).try_collect().await?;
            Ok(Some((object.summary, String::from_utf8(pieces.concat()).unwrap())))
        });
        read.await.unwrap()
    }

    /// The key's body, which is empty if it has no object.
    async fn held(&self, upload: &Upload) -> String {
        self.get(upload).await.map(|(_, body)| body).unwrap_or_default()
    }

    async fn usage(&self) -> Usage {
        self.w.wait(3).await;
        self.at(self.near, |objects, bucket| async move { objects.bucket_usage(&bucket).await }).await.unwrap()
    }

    async fn receipts(&self) -> usize {
        let entries = self.w.entries(self.near, PartitionId(0)).await;
        entries.iter().filter(|(key, entry)| key.kind() == Kind::RECEIPT && entry.content.is_some()).count()
    }
}

#[test]
fn a_repeated_completion_gets_the_first_answer_whatever_has_become_of_the_key() {
    needs_rule("completion_leaves_a_receipt", || {
        for mode in MODES {
            scene(calm(), mode, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                let first = s.complete(s.far, upload).await.unwrap();
                s.put(upload, "later").await;
                assert_eq!(s.complete(s.near, upload).await.unwrap(), first);
                assert_eq!(s.held(upload).await, "later");
                s.delete(upload).await;
                assert_eq!(s.complete(s.near, upload).await.unwrap(), first);
                assert!(is_gone(&s.abort(s.near, upload).await));
                assert_eq!(s.held(upload).await, "");
            });
        }
    });
}

#[test]
fn a_receipt_takes_no_room_keeps_no_bucket_and_runs_out() {
    needs_rule("receipts_run_out", || {
        scene(calm(), None, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            s.complete(s.far, upload).await.unwrap();
            s.delete(upload).await;
            assert_eq!(s.usage().await, Usage::default());
            let request = ListRequest { limit: 10, ..ListRequest::default() };
            let listed =
                s.at(s.near, |objects, bucket| async move { objects.list_multiparts(&bucket, request, None).await });
            assert!(listed.await.unwrap().items.is_empty());
            s.w.delete_bucket(s.near, &s.bucket).await.unwrap();
            assert_eq!(s.receipts().await, 1);

            // Its age is judged by the steady time, which a restart of every node sets anew.
            s.w.nodes().into_iter().for_each(|node| s.w.crash(node));
            s.w.nodes().into_iter().for_each(|node| s.w.clock(node).set_error(2 * 24 * 60 * 60));
            join_all(s.w.nodes().into_iter().map(|node| s.w.restart(node))).await;
            s.w.wait(30 * 60).await;
            assert_eq!(s.receipts().await, 0);
        });
    });
}

#[test]
fn a_completion_that_is_refused_leaves_its_upload_as_it_was() {
    for mode in MODES {
        scene(calm(), mode, async |s| {
            for (number, upload) in s.uploads("k", 20).await.iter().enumerate() {
                let completion = s.complete_if(s.far, upload, &Condition::absent());
                tokio::time::sleep(ROUND_TRIP / 2 * number as u32).await;
                let rival = s.at(s.near, {
                    let key = upload.key.clone();
                    |objects, bucket| async move {
                        let mut draft = objects.draft(&bucket, &key);
                        draft.condition = Condition::absent();
                        draft.commit(Etag::default(), &Attributes::default()).await
                    }
                });
                match (completion.await, rival.await) {
                    (Ok(_), Err(Failure::Objects(Error::PreconditionFailed))) => {}
                    (Err(Failure::Objects(Error::PreconditionFailed)), Ok(_)) => {
                        s.complete(s.near, upload).await.unwrap();
                    }
                    outcomes => panic!("{outcomes:?}"),
                }
                assert_eq!(s.held(upload).await, "uploaded");
            }
        });
    }
}
