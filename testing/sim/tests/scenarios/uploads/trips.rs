//! What a completion costs, and that its overlapping steps keep their order.

use cobble_objects::{MAX_PARTS, Quota};
use cobble_sim::Calls;
use futures::{StreamExt, stream};

use super::*;

pub(super) const TRIP: Duration = Duration::from_millis(300);

impl Scene<'_> {
    pub(super) async fn move_apart(&self) {
        for replica in self.w.replicas("") {
            self.w.net().set_round_trip(&self.w.site_of(self.far), &self.w.site_of(replica), TRIP);
        }
        self.w.wait(60).await;
    }

    pub(super) async fn upload_of(&self, parts: u16) -> Upload {
        let begun = self.uploads("k", 1).await.remove(0);
        let upload = self.w.objects(self.near).multipart(&self.bucket, &begun.key, begun.id).await.unwrap();
        let store = |number: u16| {
            let upload = upload.clone();
            self.at(self.near, move |objects, _| async move {
                let mut part = objects.draft_part(&upload, number);
                part.body.write(&number.to_be_bytes()).await?;
                part.commit(Etag::default(), None, None).await.map(drop)
            })
        };
        stream::iter(1..=parts).map(store).buffered(64).try_collect::<()>().await.unwrap();
        begun
    }

    async fn trips(&self, request: impl Started<Summary>) -> f64 {
        let began = self.w.elapsed();
        assert_eq!(request.await.unwrap().etag, UPLOADED);
        (self.w.elapsed() - began).div_duration_f64(TRIP)
    }
}

#[test]
fn a_completion_takes_four_trips_with_or_without_a_site_away() {
    for (mode, case) in MODES.into_iter().take(2).flat_map(|mode| (0..4).map(move |case| (mode, case))) {
        scene(Setup { fast_writes: true, ..calm() }, mode, async |s| {
            let [replaces, lacks_one] = [1, 2].map(|bit| case & bit != 0);
            if replaces {
                s.put(&s.uploads("k", 1).await[0], "earlier").await;
                s.w.wait(1).await;
            }
            let upload = &s.uploads("k", 1).await[0];
            s.move_apart().await;
            s.w.isolate(&s.w.replicas("")[3 - usize::from(lacks_one)..]);
            s.w.wait(30).await;
            let (key, completion) = (upload.key.clone(), s.trips(s.complete(s.far, upload)).await);
            let read =
                s.at(s.far, |objects, bucket| async move { Ok(objects.get(&bucket, &key).await?.unwrap().summary) });
            let read = s.trips(read).await;
            println!("{mode:?}, replaces: {replaces}, a site away: {lacks_one}: {completion:.2} and {read:.2} trips");
            // A read that follows at once still meets the provisional object.
            let most = if mode.is_none() { [4, 4] } else { [7, 1] };
            assert!(completion as u32 <= most[0] && read as u32 <= most[1]);
        });
    }
}

#[test]
fn an_abort_takes_four_trips_and_its_parts_go_afterwards() {
    for (mode, replaces) in MODES.into_iter().flat_map(|mode| [(mode, false), (mode, true)]) {
        scene(Setup { fast_writes: true, ..calm() }, mode, async |s| {
            if replaces {
                s.put(&s.uploads("k", 1).await[0], "earlier").await;
                s.w.wait(1).await;
            }
            let (before, upload) = (s.usage().await, &s.uploads("k", 1).await[0]);
            s.move_apart().await;
            let began = s.w.elapsed();
            s.abort(s.far, upload).await.unwrap();
            assert_eq!((s.w.elapsed() - began).div_duration_f64(TRIP) as u32, 4);
            assert_eq!((s.usage().await, &*s.held(upload).await), (before, if replaces { "earlier" } else { "" }));
        });
    }
}

#[test]
fn no_quota_costs_a_completion_a_trip_and_the_room_of_its_parts_can_be_used_at_once() {
    for size in [20_000, 60_000] {
        scene(Setup { fast_writes: true, ..calm() }, None, async |s| {
            let begun = s.at(s.near, move |objects, bucket| async move {
                let id = objects.begin_multipart(&bucket, "film", None, None, &Attributes::default()).await?;
                let mut part = objects.draft_part(&objects.multipart(&bucket, "film", id).await?, 1);
                part.body.write(&vec![1; size]).await?;
                part.commit(Etag::default(), None, None).await?;
                objects.set_bucket_quota(&bucket, Quota { bytes: Some(100_000), objects: None }).await?;
                Ok(Upload { key: "film".into(), id })
            });
            let upload = begun.await.unwrap();
            s.move_apart().await;
            let trips = s.trips(s.complete(s.far, &upload)).await;
            // This node has never counted, so it does before it hands out the last room.
            let other = s.w.replicas("")[1];
            let fill = |size| {
                s.at(other, move |objects, bucket| async move {
                    objects.put(&bucket, &format!("{size}"), vec![2; size].into()).await
                })
            };
            fill(95_000 - size).await.unwrap();
            assert!(trips < 5.0, "{trips}");
            assert!(matches!(fill(10_000).await, Err(Failure::Objects(Error::QuotaExceeded(_)))));
        });
    }
}

#[test]
fn the_most_parts_take_no_call_each() {
    scene(Setup { fast_writes: true, ..calm() }, None, async |s| {
        let upload = s.upload_of(MAX_PARTS).await;
        let (key, id) = (upload.key.clone(), upload.id);
        s.move_apart().await;
        let reads = || s.w.net().traffic(|_, _, name| name == "Read").messages;
        let before = reads();
        let completion = s.at(s.far, move |objects, bucket| async move {
            let (upload, parts) =
                objects.multipart_to_complete(&bucket, (&key, id), &Vec::from_iter(1..=MAX_PARTS)).await?;
            objects.complete(upload, parts.into_iter().flatten().collect(), UPLOADED).await
        });
        let trips = s.trips(completion).await;
        println!("{trips:.1} trips");
        assert!(trips < 25.0 && reads() - before < 200);
        let key = upload.key;
        let tail = s.at(s.near, |objects, bucket| async move {
            let object = objects.get(&bucket, &key).await?.unwrap();
            objects.body(&object, 16_380..16_388).try_collect::<Vec<Bytes>>().await
        });
        assert_eq!(tail.await.unwrap().concat(), [8191u16, 8192, 8193, 8194].map(u16::to_be_bytes).concat());
    });
}

#[test]
fn no_object_shows_before_its_blocks_are_claimed() {
    needs_rule("entry_waits_for_its_adoption", || {
        for mode in MODES {
            scene(calm(), mode, async |s| {
                let upload = &s.uploads("k", 1).await[0];
                let unclaimed = s.w.net().hold(Calls::named("AdoptBlocks").from(s.far));
                let completion = s.complete(s.far, upload);
                s.w.wait(2).await;
                assert_eq!(s.held(upload).await, "");
                drop(unclaimed);
                completion.await.unwrap();
                assert_eq!(s.held(upload).await, "uploaded");
            });
        }
    });
}
