//! What each change of versions costs, and that the promised ballot is safe as a token.

use cobble_objects::Condition;
use cobble_sim::Calls;

use super::*;

const TRIP: Duration = Duration::from_millis(400);
/// In seconds: the token of a head that is this old is no longer used.
const OLD: u64 = 1900;

impl Scene<'_> {
    async fn move_apart(&self) {
        let w = self.w;
        for (a, b) in w.nodes().into_iter().flat_map(|a| w.nodes_except(&[a]).into_iter().map(move |b| (a, b))) {
            w.net().set_round_trip(&w.site_of(a), &w.site_of(b), TRIP);
        }
        w.wait(60).await;
    }

    /// Jitter adds up to a tenth to each trip, and takes nothing off.
    async fn trips<T>(&self, request: impl Future<Output = Result<T, Error>>) -> (u32, T) {
        self.w.wait(2).await;
        let (began, outcome) = (Instant::now(), request.await.unwrap());
        (began.elapsed().div_duration_f64(TRIP) as u32, outcome)
    }

    async fn trips_to_put(&self, size: usize) -> (u32, VersionId) {
        let objects = self.w.objects(self.far);
        let (trips, made) = self.trips(objects.put(&self.bucket, "k", vec![7; size].into())).await;
        (trips, made.version)
    }

    async fn trips_to_delete(&self, id: VersionId) -> u32 {
        let (objects, versions) = (self.w.objects(self.far), [(id, &Condition::default())]);
        self.trips(objects.delete_versions(&self.bucket, "k", &versions)).await.0
    }
}

#[test]
fn each_request_takes_the_trips_that_the_guide_says() {
    for (size, expected) in [(5_000, [2, 3, 3]), (20_000, [2, 4, 4])] {
        scene_in(calm(), async |s| {
            s.move_apart().await;
            let (first, second) = (s.trips_to_put(size).await, s.trips_to_put(size).await);
            let objects = s.w.objects(s.far);
            assert_eq!(s.trips(objects.get(&s.bucket, "k")).await.0, 1);
            assert_eq!(s.trips(objects.get_version(&s.bucket, "k", Some(first.1))).await.0, 2);
            s.w.wait(OLD).await;
            let third = s.trips_to_put(size).await;
            assert_eq!([first.0, second.0, third.0], expected);

            let mut deletions = Vec::new();
            for (id, age) in [(first.1, 0), (second.1, OLD), (third.1, OLD)] {
                s.w.wait(age).await;
                deletions.push(s.trips_to_delete(id).await);
            }
            // The last version's head still lists the deletion before it.
            assert_eq!(deletions, [3, 3, 5]);
            for age in [0, OLD] {
                let only = s.trips_to_put(size).await.1;
                s.w.wait(age).await;
                assert_eq!(s.trips_to_delete(only).await, 4);
            }
            assert!(objects.get_version(&s.bucket, "k", None).await.unwrap().is_none());
        })
    }
}

#[test]
fn a_key_whose_bucket_has_moved_takes_no_further_trip() {
    scene_in(calm(), async |s| {
        s.trips_to_put(5_000).await;
        s.w.move_bucket(s.far, &s.bucket, 1).await.unwrap();
        s.w.moves_leave_nothing_behind().await;
        s.move_apart().await;
        let s = Scene { bucket: s.w.known_record(s.far, &s.bucket), ..s };
        assert_eq!(s.trips_to_put(5_000).await.0, 3);
    })
}

/// A deletion reaches one replica. A PUT that has not seen it copies the version under its own ballot, and dies.
#[test]
fn a_deletion_that_is_settled_late_beats_the_copy_of_a_higher_ballot() {
    needs_rule("token_follows_the_heads_stamp", || {
        scene_in(Setup { sites: 5, ..calm() }, async |s| {
            let [first, second] = [s.put().await, s.put().await];
            s.w.wait(OLD).await;
            let (w, replicas, _apart) = (s.w, s.w.replicas(""), s.w.stop_repair());
            let [deleter, putter] = w.nodes_except(&replicas)[..] else { panic!("two nodes have no replica") };

            let lost = [1, 2].map(|at| w.net().lose(Calls::named("AcceptSwap").from(deleter).to(replicas[at])));
            drop(w.delete_versions(deleter, &s.bucket, "k", &[second]));
            lost[0].catches(1).await;
            tokio::time::sleep(Duration::from_millis(400)).await;
            w.crash(deleter);
            w.isolate(&replicas[..1]);
            w.wait(5).await;

            let lost = w.net().lose(Calls::named("AcceptSwap").from(putter));
            drop(w.put_version(putter, &s.bucket, "k"));
            lost.catches(1).await;
            w.crash(putter);
            assert!(mutation::times("ballot_is_the_token") > 0);

            w.net().heal();
            w.isolate(&replicas[2..]);
            w.wait(10).await;
            assert_eq!(w.get_version(s.near, &s.bucket, "k", None).await.unwrap(), Some(first));
            // This step takes the deletion off the head's list, and needs no renewal first.
            w.tag_version(s.near, &s.bucket, "k", first).await.unwrap();
            assert_eq!([s.put().await, first][..], s.versions().await);
            assert_eq!(w.get_version(s.near, &s.bucket, "k", Some(second)).await.unwrap(), None);
        })
    });
}
