//! Conditional writes that meet each other, plain writes, edits and faults. The judge checks every answer.

use std::{sync::Arc, time::Duration};

use cobble_judge::Value;
use cobble_model::{BLOCK_SIZE, Entry, Key, Kind, NodeId, PartitionId, Stamp, mutation};
use cobble_objects::{Attributes, Bucket, Condition, Error, Etag, Summary};
use cobble_sim::{Calls, Failure, Setup, Started, World, fake::Trap, needs_rule};
use futures::{TryStreamExt, future::join_all};
use tokio::time::sleep;

use crate::staging::{SEVERAL_COLLECTIONS, YEAR, collecting, missing_writes, recover, set_clocks};

/// One partition, its replicas, and two gateways that are no replicas.
pub struct Scene<'a> {
    pub w: &'a World,
    pub bucket: Arc<Bucket>,
    pub replicas: [NodeId; 3],
    pub gateways: [NodeId; 2],
}

/// Ends with a read of "k" through every node.
pub fn scene(setup: Setup, scenario: impl AsyncFnOnce(&Scene)) {
    Setup { sites: 5, partitions: 1, ..setup }.run(async |w| {
        let (replicas, bucket) = (w.replicas(""), w.create_bucket(w.nodes()[0], "tables").await.unwrap());
        let scene = Scene { w, bucket, replicas, gateways: [0, 1].map(|index| w.nodes_except(&replicas)[index]) };
        w.wait(5).await;
        scenario(&scene).await;
        w.heal().await;
        w.wait(30).await;
        for node in w.nodes() {
            scene.get(node).await.unwrap();
        }
    });
}

impl Scene<'_> {
    pub fn get(&self, node: NodeId) -> impl Started<Option<Value>> + use<> {
        self.w.get_object(node, &self.bucket, "k")
    }

    pub fn put(&self, node: NodeId) -> impl Started<Value> + use<> {
        self.w.put_object(node, &self.bucket, "k")
    }

    pub fn swap(&self, node: NodeId, from: Option<Value>) -> impl Started<Option<Value>> + use<> {
        self.w.swap(node, &self.bucket, "k", from)
    }

    pub fn calls(&self, name: &'static str, from: NodeId, to: &[NodeId]) -> Calls {
        to.iter().fold(Calls::named(name).from(from), |calls, &replica| calls.to(replica))
    }

    pub fn hold(&self, name: &'static str, from: NodeId, to: &[NodeId]) -> Trap {
        self.w.net().hold(self.calls(name, from, to))
    }

    pub fn lose(&self, name: &'static str, from: NodeId, to: &[NodeId]) -> Trap {
        self.w.net().lose(self.calls(name, from, to))
    }

    pub async fn held(&self, replica: NodeId) -> Option<(Key, Entry)> {
        self.w.entries(replica, PartitionId(0)).await.into_iter().find(|(key, _)| key.kind() == Kind::OBJECT)
    }

    pub async fn until_equal(&self, replicas: &[NodeId]) {
        let are_equal =
            async || join_all(replicas.iter().map(|&it| self.held(it))).await.windows(2).all(|it| it[0] == it[1]);
        self.w.until("repair has spread the entry", are_equal).await;
    }

    pub async fn set_round_trips(&self, millis: u64) {
        for (site, other) in (0..5).flat_map(|site| (0..site).map(move |other| (site, other))) {
            self.w.net().set_round_trip(
                &self.w.site_name(site),
                &self.w.site_name(other),
                Duration::from_millis(millis),
            );
        }
        self.w.wait(60).await;
    }

    /// Leaves a failed write on the third replica. A swap that does not see it is promised by the other two, and reaches
    /// only the first, which is then cut off. Repair brings the write to the second.
    async fn write_and_swap_that_missed_each_other(&self, from: Option<Value>) {
        let ([a, b, c], [x, _]) = (self.replicas, self.gateways);
        let repair = self.w.stop_repair();
        let traps =
            (missing_writes(self.w, &[a, b]), self.lose("PrepareSwap", x, &[c]), self.lose("AcceptSwap", x, &[b, c]));
        self.put(x).await.unwrap_err();
        self.w.wait(10).await;
        self.swap(x, from).await.unwrap_err();
        self.w.isolate(&[a]);
        drop((repair, traps));
        self.until_equal(&[b, c]).await;
    }

    /// Stores a body that is not recorded.
    pub fn store(&self, node: NodeId, size: usize, condition: Condition) -> impl Started<Summary> + use<> {
        let bucket = self.bucket.clone();
        self.w.as_member(node, move |objects| async move {
            let mut draft = objects.draft(&bucket, "large");
            draft.condition = condition;
            draft.write(&vec![size as u8; size]).await?;
            draft.commit(Etag::default(), &Attributes::default()).await
        })
    }

    /// Reads all of that body.
    fn fetch(&self, node: NodeId) -> impl Started<Summary> + use<> {
        let bucket = self.bucket.clone();
        self.w.as_member(node, |objects| async move {
            let object = objects.get(&bucket, "large").await?.ok_or(Error::NoSuchKey)?;
            objects.body(&object, 0..object.summary.size).try_collect::<Vec<_>>().await?;
            Ok(object.summary)
        })
    }
}

#[test]
fn a_swap_takes_two_trips_a_refusal_one_and_a_read_meanwhile_one() {
    const TRIP: Duration = Duration::from_millis(200);
    scene(Setup::default(), async |s| {
        let [x, y] = s.gateways;
        s.set_round_trips(200).await;
        let trips = async |request: &dyn Fn() -> _| {
            let began = s.w.elapsed();
            let outcome: Result<Summary, Failure> = request().await;
            (outcome.is_ok(), (s.w.elapsed() - began).div_duration_f64(TRIP) as u32)
        };
        assert_eq!(trips(&|| s.store(x, 3, Condition::absent())).await, (true, 2));
        assert_eq!(trips(&|| s.store(y, 3, Condition::absent())).await, (false, 1));
        assert_eq!(trips(&|| s.store(x, 4, Condition::matching(Etag::default()))).await, (true, 2));

        let (stalled, swap) = (s.hold("AcceptSwap", x, &[]), s.store(x, 5, Condition::matching(Etag::default())));
        stalled.catches(3).await;
        let began = s.w.elapsed();
        assert_eq!(s.fetch(y).await.unwrap().size, 4);
        assert!(s.w.elapsed() - began < 2 * TRIP);
        stalled.release();
        swap.await.unwrap();
    });
}

/// Every running node that is not `away` tries several times at once to create each of a few keys.
async fn race(s: &Scene<'_>, away: &[NodeId]) {
    for key in ["k", "second", "third"] {
        let racers = s.w.nodes_except(away).repeat(4).into_iter().map(|node| s.w.swap(node, &s.bucket, key, None));
        let outcomes: Vec<_> = join_all(racers.collect::<Vec<_>>()).await.into_iter().map(Result::unwrap).collect();
        assert_eq!(outcomes.iter().flatten().count(), 1, "{outcomes:?}");
    }
}

/// The rival has its promises, and one replica has accepted its swap, which repair will spread.
async fn accept_comes_after_a_rivals_promise(s: &Scene<'_>) {
    let ([a, b, c], [x, y], repair) = (s.replicas, s.gateways, s.w.stop_repair());
    let _unheard = s.lose("AcceptSwap", x, &[b]);
    let (overtaken, first) = (s.hold("AcceptSwap", x, &[a, c]), s.swap(x, None));
    overtaken.catches(2).await;
    let (stalled, second) = (s.hold("AcceptSwap", y, &[a, c]), s.swap(y, None));
    stalled.catches(2).await;
    s.w.pause(y);
    s.w.until("one replica has accepted the rival's", async || s.held(b).await.is_some()).await;
    overtaken.release();
    let first = first.await.unwrap();
    repair.release();
    s.until_equal(&s.replicas).await;
    stalled.release();
    s.w.resume(y);
    assert_ne!(first.is_some(), second.await.unwrap().is_some());
}

#[test]
fn of_racing_creators_exactly_one_wins_and_nothing_is_left_behind() {
    needs_rule("swap_heeds_promises", || {
        scene(Setup::default(), accept_comes_after_a_rivals_promise);
        for seed in 0..12 {
            scene(Setup { seed, fast_writes: true, ..collecting() }, async |s| {
                race(s, &[]).await;
                s.w.wait(4 * SEVERAL_COLLECTIONS).await;
                let entries = s.w.entries(s.replicas[0], PartitionId(0)).await;
                assert!(entries.iter().all(|(key, _)| ![Kind::SWAP_PROMISE, Kind::LINEAGE].contains(&key.kind())));
            });
        }
    });
}

#[test]
fn of_racing_creators_exactly_one_wins_with_a_site_cut_off() {
    for seed in 0..12 {
        scene(Setup { seed, ..collecting() }, async |s| {
            let away = s.replicas[seed as usize % 3];
            s.w.isolate(&[away]);
            let lonely = s.swap(away, None);
            race(s, &[away]).await;
            lonely.await.unwrap_err();
        });
    }
}

#[test]
fn of_racing_creators_exactly_one_wins_whatever_the_clocks_say() {
    for (seed, error) in (0..8).zip([YEAR, -YEAR].into_iter().cycle()) {
        scene(Setup { seed, ..collecting() }, async |s| {
            set_clocks(s.w, &s.w.nodes(), error).await;
            s.put(s.gateways[0]).await.unwrap();
            s.w.delete_object(s.gateways[0], &s.bucket, "k").await.unwrap();
            set_clocks(s.w, &s.w.nodes()[..=seed as usize % 5], 0).await;
            race(s, &[]).await;
        });
    }
}

#[test]
fn a_promise_outlives_a_disk_that_is_emptied_or_rolled_back() {
    for is_old in [false, true] {
        scene(Setup::default(), async |s| {
            let ([a, b, c], [x, y]) = (s.replicas, s.gateways);
            let earlier = s.w.disk(a).image();
            let (first, stalled) = (s.swap(x, None), s.hold("AcceptSwap", x, &[]));
            stalled.catches(3).await;
            let _unheard = s.lose("PrepareSwap", y, &[c]);
            let (second, also_stalled) = (s.swap(y, None), s.hold("AcceptSwap", y, &[]));
            also_stalled.catches(2).await;

            s.w.restore(a, if is_old { earlier } else { Default::default() });
            recover(s.w, a).await;
            stalled.release();
            s.w.wait(1).await;
            s.get(c).await.unwrap();
            also_stalled.release();
            s.get(b).await.unwrap();
            assert!([first.await, second.await].into_iter().flatten().flatten().count() <= 1);
        });
    }
}

#[test]
fn a_failed_write_that_surfaces_is_not_read_and_then_buried() {
    for (rule, starts_absent) in
        [("late_entry_is_not_read", true), ("late_entry_is_not_read", false), ("late_entry_is_not_listed", true)]
    {
        needs_rule(rule, || {
            scene(Setup::default(), async |s| {
                let from = if starts_absent { None } else { s.put(s.gateways[0]).await.ok() };
                s.write_and_swap_that_missed_each_other(from).await;
                assert_eq!(s.w.list_objects(s.gateways[1], &s.bucket).await.unwrap(), ["k"]);
            })
        });
    }
}

#[test]
fn a_lookup_that_waits_through_a_partitions_first_promise_does_not_vote_for_a_late_entry() {
    needs_rule("filter_looks_again", || {
        scene(Setup::default(), async |s| {
            let ([a, b, c], [x, y]) = (s.replicas, s.gateways);
            let from = s.put(x).await.ok();
            s.until_equal(&s.replicas).await;
            let (repair, missing) = (s.w.stop_repair(), missing_writes(s.w, &[a, b]));
            s.put(x).await.unwrap_err();
            s.w.wait(10).await;

            let _unheard = s.lose("Read", y, &[a]);
            let (first, _later) = (s.w.net().hold(s.calls("Read", y, &[b]).first(1)), s.lose("PrepareSwap", x, &[c]));
            let read = s.get(y);
            first.catches(1).await;
            s.w.disk(b).lag_lookups(Duration::from_secs(7));
            first.release();
            sleep(Duration::from_millis(400)).await;
            s.w.disk(b).lag_lookups(Duration::ZERO);

            // The swap misses the failed write and reaches one replica. Then repair brings that write to the slow one.
            let lost = s.lose("AcceptSwap", x, &[b, c]);
            drop(s.swap(x, from));
            lost.catches(2).await;
            s.w.wait(1).await;
            s.w.crash(x);
            s.w.isolate(&[a]);
            drop((repair, missing));
            read.await.unwrap();
        })
    });
}

#[test]
fn a_write_that_a_swap_overtakes_is_made_after_it() {
    needs_rule("swap_supersedes_nothing", || {
        scene(Setup::default(), async |s| {
            let [x, y] = s.gateways;
            let (stalled, put) = (s.hold("Store", x, &[]), s.put(x));
            stalled.catches(3).await;
            s.swap(y, None).await.unwrap().unwrap();
            // A replica that had only promised so far would refuse the write as late.
            s.until_equal(&s.replicas).await;
            stalled.release();
            assert_eq!(Some(put.await.unwrap()), s.get(y).await.unwrap());
        })
    });
}

#[test]
fn a_swap_that_a_rival_has_finished_is_acknowledged_and_not_made_again() {
    needs_rule("swap_looks_for_itself", || {
        scene(Setup::default(), async |s| {
            let ([_, b, c], [x, y]) = (s.replicas, s.gateways);
            let (stalled, first) = (s.hold("AcceptSwap", x, &[b, c]), s.swap(x, None));
            stalled.catches(2).await;
            s.w.pause(x);
            s.w.wait(1).await;
            let _unheard = s.lose("PrepareSwap", y, &[c]);
            assert_eq!(s.swap(y, None).await.unwrap(), None);
            s.swap(y, s.get(y).await.unwrap()).await.unwrap().unwrap();
            stalled.release();
            s.w.resume(x);
            first.await.unwrap().unwrap();
        })
    });
}

#[test]
fn a_swap_that_a_plain_write_overtakes_is_made_just_before_it() {
    scene(Setup::default(), async |s| {
        let [x, y] = s.gateways;
        let (stalled, swap) = (s.hold("AcceptSwap", x, &[]), s.swap(x, None));
        stalled.catches(3).await;
        let last = s.put(y).await.ok();
        stalled.release();
        swap.await.unwrap().unwrap();
        assert_eq!(s.get(x).await.unwrap(), last);
    });
}

#[test]
fn a_swap_learns_that_it_lost_although_a_plain_write_has_replaced_the_winner() {
    scene(Setup::default(), async |s| {
        let [x, y] = s.gateways;
        let (stalled, swap) = (s.hold("AcceptSwap", x, &[]), s.swap(x, None));
        stalled.catches(3).await;
        s.w.pause(x);
        s.swap(y, None).await.unwrap().unwrap();
        s.swap(y, s.put(y).await.ok()).await.unwrap().unwrap();
        stalled.release();
        s.w.resume(x);
        assert_eq!(swap.await.unwrap(), None);
    });
}

#[test]
fn a_swap_that_was_read_and_then_overwritten_is_not_said_to_be_refused() {
    let scenario = || {
        scene(Setup::default(), async |s| {
            let ([_, b, c], [x, y]) = (s.replicas, s.gateways);
            let (_repair, from) = (s.w.stop_repair(), s.swap(y, None).await.unwrap());
            let (stalled, swap) = (s.hold("AcceptSwap", x, &[b, c]), s.swap(x, from));
            stalled.catches(2).await;
            s.w.pause(x);
            s.w.wait(1).await;
            let _unheard = s.lose("Read", y, &[c]);
            let unasked = s.lose("PrepareSwap", y, &[c]);
            assert_ne!(s.get(y).await.unwrap(), from);
            drop(unasked);
            let (_also_unheard, last) = (s.lose("PrepareSwap", y, &s.replicas[..1]), s.put(y).await.ok());
            s.swap(y, last).await.unwrap().unwrap();
            stalled.release();
            s.w.resume(x);
            drop(swap.await);
        })
    };
    scenario();
    let _bare = crate::rivals::readers_spread_bare_swaps();
    needs_rule("plain_write_leaves_a_gap", scenario);
}

#[test]
fn a_fast_write_that_a_swap_has_seen_is_not_made_again() {
    needs_rule("abort_heeds_swaps", || {
        scene(Setup { fast_writes: true, ..Setup::default() }, async |s| {
            let ([_, b, c], [x, y]) = (s.replicas, s.gateways);
            let (stalled, put) = (s.hold("FastWrite", x, &[b, c]), s.put(x));
            stalled.catches(2).await;
            s.w.wait(1).await;
            s.w.pause(x);
            let _unheard = s.lose("PrepareSwap", y, &[c]);
            assert_eq!(s.swap(y, None).await.unwrap(), None);
            s.get(y).await.unwrap().unwrap();
            s.w.delete_object(y, &s.bucket, "k").await.unwrap();
            stalled.release();
            s.w.resume(x);
            drop(put.await);
        })
    });
}

#[test]
fn the_middle_of_three_replies_is_not_returned_if_a_swap_will_bury_it() {
    needs_rule("median_heeds_swaps", || {
        scene(Setup::default(), async |s| {
            let ([a, b, c], [x, y], moment) = (s.replicas, s.gateways, || sleep(Duration::from_millis(80)));
            s.set_round_trips(10).await;
            let (_repair, from) = (s.w.stop_repair(), s.put(x).await.ok());
            s.get(y).await.unwrap();
            let (_lost, _put) = (s.lose("Store", x, &[a, c]), s.put(x));
            moment().await;
            let (_unheard, stalled) = (s.lose("PrepareSwap", a, &[b]), s.hold("AcceptSwap", a, &[b, c]));
            let swap = s.swap(a, from);
            moment().await;

            let (write_back, get) = (s.hold("Store", y, &[]), s.get(y));
            moment().await;
            stalled.release();
            swap.await.unwrap().unwrap();
            write_back.release();
            get.await.unwrap();
            s.w.crash(x);
            s.get(c).await.unwrap();
        })
    });
}

#[test]
fn an_object_that_is_settled_keeps_its_date_and_its_blocks() {
    let scenario = || {
        scene(collecting(), async |s| {
            let ([a, _, c], [x, y]) = (s.replicas, s.gateways);
            // The refusal rests on a quorum of which one replica lacks the object.
            let traps = (s.w.stop_repair(), missing_writes(s.w, &[c]), s.lose("PrepareSwap", y, &[a]));
            let stored = s.store(x, 2 * BLOCK_SIZE, Condition::default()).await.unwrap();
            s.w.wait(60).await;
            let settled_before = mutation::times("key_is_settled");
            s.store(y, 3, Condition::absent()).await.unwrap_err();
            assert!(mutation::times("key_is_settled") > settled_before);
            drop(traps);
            s.w.tag_object(x, &s.bucket, "large").await.unwrap();
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.fetch(y).await.unwrap(), stored);
        })
    };
    for rule in ["settling_keeps_the_date", "claim_covers_a_settled_entry"] {
        needs_rule(rule, scenario);
    }
}

#[test]
fn a_swap_keeps_its_own_blocks_and_frees_those_that_it_replaced_or_brought_in_vain() {
    scene(collecting(), async |s| {
        let [x, y] = s.gateways;
        s.store(x, 2 * BLOCK_SIZE + 1, Condition::absent()).await.unwrap();
        s.w.wait(60).await;
        let stored = s.store(y, BLOCK_SIZE - 2, Condition::matching(Etag::default())).await.unwrap();
        s.store(y, BLOCK_SIZE - 3, Condition::absent()).await.unwrap_err();
        s.w.until("the others are freed", async || s.w.disk(s.replicas[0]).image().blocks.len() == 1).await;
        s.w.wait(4 * SEVERAL_COLLECTIONS).await;
        assert_eq!(s.fetch(x).await.unwrap(), stored);
    });
}

#[test]
fn a_swap_that_arrives_very_late_under_a_stamp_in_the_future_still_has_its_blocks() {
    needs_rule("swap_within_deadline", || {
        scene(collecting(), async |s| {
            let [x, y] = s.gateways;
            s.store(x, 3, Condition::default()).await.unwrap();
            s.until_equal(&s.replicas).await;
            let (key, Entry { stamp, content }) = s.held(s.replicas[0]).await.unwrap();
            let ahead = Entry { stamp: Stamp { time: stamp.time + 3_600_000_000, ..stamp }, content };
            s.w.on(x, |cluster| async move {
                cluster.store_copy(&key, ahead, &[], cobble_cluster::Rank::New).await?.done()
            })
            .await
            .unwrap();

            let stalled = s.hold("AcceptSwap", x, &[]);
            s.store(x, BLOCK_SIZE - 1, Condition::matching(Etag::default())).await.unwrap_err();
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            stalled.release();
            s.w.wait(5).await;
            assert_eq!(s.fetch(y).await.unwrap().size, BLOCK_SIZE as u64 - 1);
        })
    });
}

#[test]
fn a_write_that_is_late_proves_no_block_dead() {
    needs_rule("late_entry_frees_nothing", || {
        scene(collecting(), async |s| {
            let ([a, b, c], [x, y]) = (s.replicas, s.gateways);
            s.store(x, BLOCK_SIZE - 1, Condition::default()).await.unwrap();
            s.w.wait(60).await;
            // The resolved watermarks stand still, so the promise goes on binding.
            let _standing = s.w.net().lose(Calls::named("AskStatus"));
            let _unheard = (s.lose("Store", x, &[a, b]), s.lose("PrepareSwap", y, &[c]), s.lose("AcceptSwap", y, &[]));
            let repair = s.w.stop_repair();
            s.store(x, 3, Condition::default()).await.unwrap_err();
            s.store(y, 4, Condition::matching(Etag::default())).await.unwrap_err();
            repair.release();
            s.until_equal(&s.replicas).await;
            s.w.wait(4 * SEVERAL_COLLECTIONS).await;
            assert_eq!(s.w.disk(a).image().blocks.len(), 1);
        })
    });
}
