//! Requests that claim a long body, and outlast their clients. With small limits a trip claims 8 blocks in place of 4,096,
//! so 160 stand for 80 GiB.

use cobble_cluster::{
    Error::Withdrawn as Left,
    requester::{Requester, Withdrawn, on_behalf_of},
};
use cobble_sim::{Calls, Shows, known_issue};
use futures::{FutureExt, future::BoxFuture};
use tokio::time::{Instant, timeout};

use super::{trips::TRIP, *};

const PARTS: u16 = 160;

/// A client that hangs up at this moment.
struct Impatient(Instant);

impl Requester for Impatient {
    fn keep_waiting(&self) -> cobble_cluster::Result<()> {
        if self.passes_at_once() { Ok(()) } else { Err(Withdrawn::HungUp.into()) }
    }

    fn passes_at_once(&self) -> bool {
        Instant::now() < self.0
    }

    fn look(&self, _: Duration) -> BoxFuture<'_, cobble_cluster::Result<()>> {
        async { self.keep_waiting() }.boxed()
    }

    fn note_progress(&self) {}
}

async fn complete_all(objects: Arc<Objects>, bucket: Arc<Bucket>, it: Upload) -> Result<Summary, Error> {
    let (upload, parts) = objects.multipart_to_complete(&bucket, (&it.key, it.id), &Vec::from_iter(1..=PARTS)).await?;
    objects.complete(upload, parts.into_iter().flatten().collect(), UPLOADED).await
}

async fn copy(objects: Arc<Objects>, bucket: Arc<Bucket>, it: Upload) -> Result<Summary, Error> {
    let source = objects.get(&bucket, &it.key).await?.unwrap();
    objects.copy(&source, &bucket, "copy", &Attributes::default(), &Condition::default()).await
}

fn far_from_a_long_body(mode: Option<Versioning>, scenario: impl AsyncFnOnce(&Scene, &Upload)) {
    scene(Setup { small_limits: true, ..calm() }, mode, async |s| {
        let upload = s.upload_of(PARTS).await;
        s.move_apart().await;
        scenario(&s, &upload).await;
    })
}

impl Scene<'_> {
    /// Whether one of so many attempts succeeds, each of which is given up after 15 trips.
    async fn succeeds<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send + 'static>(
        &self,
        attempts: usize,
        request: impl Fn(Arc<Objects>, Arc<Bucket>) -> F,
    ) -> bool {
        for _ in 0..attempts {
            let attempt = self.at(self.far, |objects, bucket| {
                let request = request(objects, bucket);
                async { on_behalf_of(Arc::new(Impatient(Instant::now() + 15 * TRIP)), request).await }
            });
            match attempt.await {
                Err(Failure::Cluster(Left(_)) | Failure::Objects(Error::Cluster(Left(_)))) => self.w.wait(5).await,
                outcome => return outcome.map(|_| true).unwrap(),
            }
        }
        false
    }

    async fn assert_whole(&self, key: &str) {
        let key = key.to_owned();
        let read = self.at(self.near, |objects, bucket| async move {
            let object = objects.get(&bucket, &key).await?.unwrap();
            objects.body(&object, 0..object.summary.size).map_ok(Vec::from).try_concat().await
        });
        assert_eq!(read.await.unwrap(), Vec::from_iter((1..=PARTS).flat_map(u16::to_be_bytes)));
    }
}

#[test]
fn a_completion_that_outlasts_its_clients_patience_ends_in_some_retry() {
    let complete_with = |patience| {
        far_from_a_long_body(None, async |s, upload| {
            for _ in 0..10 {
                let Upload { key, id } = upload.clone();
                let attempt = s.at(s.far, move |objects, bucket| async move {
                    let numbers = Vec::from_iter(1..=PARTS);
                    let (upload, parts) = objects.multipart_to_complete(&bucket, (&key, id), &numbers).await?;
                    let completion = objects.complete(upload, parts.into_iter().flatten().collect(), UPLOADED);
                    timeout(patience, completion).await.ok().transpose()
                });
                if attempt.await.unwrap().is_some() {
                    return;
                }
            }
            panic!("every retry began again");
        })
    };
    complete_with(1000 * TRIP);
    needs_rule("retry_resumes_its_claims", || complete_with(15 * TRIP));
}

#[test]
fn so_does_a_copy() {
    needs_rule("retry_resumes_its_claims", || {
        for mode in MODES {
            far_from_a_long_body(mode, async |s, upload| {
                s.at(s.near, |objects, bucket| complete_all(objects, bucket, upload.clone())).await.unwrap();
                assert!(s.succeeds(30, |objects, bucket| copy(objects, bucket, upload.clone())).await);
                s.assert_whole("copy").await;
            })
        }
    });
}

#[test]
fn so_do_a_delete_marker_above_a_long_version_and_its_removal() {
    needs_rule("retry_resumes_its_claims", || {
        far_from_a_long_body(Some(Versioning::Enabled), async |s, upload| {
            s.at(s.near, |objects, bucket| complete_all(objects, bucket, upload.clone())).await.unwrap();
            let key = "k00/film";
            assert!(s.succeeds(10, |objects, bucket| async move { objects.delete(&bucket, key).await }).await);
            let restore = |objects: Arc<Objects>, bucket: Arc<Bucket>| async move {
                let marker = objects.get_version(&bucket, key, None).await?.unwrap().summary.version;
                objects.delete_versions(&bucket, key, &[(marker, &Default::default())]).await.map(drop)
            };
            assert!(s.succeeds(30, restore).await);
            s.assert_whole(key).await;
        })
    });
}

#[test]
fn what_a_client_has_given_up_stops_and_is_never_committed() {
    far_from_a_long_body(None, async |s, upload| {
        let attempts = async |count| s.succeeds(count, |it, bucket| complete_all(it, bucket, upload.clone())).await;
        let claims = || s.w.net().traffic(|_, _, name| name == "AdoptBlocks").messages;
        let began = s.w.elapsed();
        assert!(!attempts(1).await && s.w.elapsed() - began < 16 * TRIP + Duration::from_secs(5));
        let sent = claims();
        s.put(upload, "later").await;
        s.w.wait(120).await;
        assert_eq!((&*s.held(upload).await, claims()), ("later", sent));
        assert!(attempts(10).await);
        s.assert_whole(&upload.key).await;
    })
}

/// Known issue 83. A node that has restarted knows as little of earlier attempts as another node does.
#[test]
fn a_retry_goes_on_at_a_node_that_has_not_seen_the_earlier_attempts() {
    known_issue(Shows::Always, "every retry began again", || {
        far_from_a_long_body(None, async |s, upload| {
            for _ in 0..10 {
                if s.succeeds(1, |it, bucket| complete_all(it, bucket, upload.clone())).await {
                    return;
                }
                s.w.restart(s.far).await;
                s.w.wait(30).await;
            }
            panic!("every retry began again");
        })
    });
}

#[test]
fn parts_take_no_room_after_their_gateway_has_died_amid_an_abort() {
    let abort = |dies: bool| {
        scene(calm(), None, async |s| {
            let upload = &s.uploads("k", 1).await[0];
            let _removal = dies.then(|| s.w.net().hold(Calls::named("Store").from(s.far)));
            s.abort(s.far, upload).await.unwrap();
            s.w.crash(s.far);
            s.w.wait(600).await;
            assert!(s.usage().await == Usage::default(), "the parts still count");
        })
    };
    abort(false);
    needs_rule("tombstone_leads_to_the_parts", || abort(true));
}
