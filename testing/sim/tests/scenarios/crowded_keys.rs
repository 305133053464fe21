//! Twelve sites at one key. Waits are counted in trips, each of which is the client's own round trip to a quorum.

use std::{fmt, sync::Arc, time::Duration};

use cobble_model::NodeId;
use cobble_objects::{Bucket, Versioning};
use cobble_sim::{Setup, Shows, World, known_issue, needs_rule};
use futures::future::join_all;
use tokio::time::sleep;

use self::Work::*;

/// What a client does, over and over.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Work {
    Put,
    /// The same, with pauses of some seconds.
    PutSeldom,
    /// It reads the key, and replaces what it has read on that condition.
    Swap,
    Tag,
    Get,
    List,
    PutVersion,
    /// A whole upload in two parts.
    Complete,
}

#[derive(Clone, Copy, Debug)]
struct Crowd {
    seconds: u64,
    /// In milliseconds: the round trip between two sites is drawn from this range.
    round_trips: (u64, u64),
    has_a_site_away: bool,
}

/// What the clients of one kind have seen.
#[derive(Default)]
struct Seen {
    /// In trips, the shortest first.
    waits: Vec<f64>,
    /// The requests that succeeded, and were not refused for their condition.
    made: usize,
    failed: usize,
}

impl Seen {
    fn percentile(&self, percent: usize) -> f64 {
        self.waits[(self.waits.len() * percent).div_ceil(100) - 1]
    }
}

impl fmt::Debug for Seen {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, longest] = [50, 99, 100].map(|percent| self.percentile(percent));
        write!(f, "{} made, {} failed, trips {median:.2} / {p99:.2} / {longest:.2}", self.made, self.failed)
    }
}

async fn request(w: &World, node: NodeId, bucket: &Arc<Bucket>, work: Work) -> Result<bool, cobble_sim::Failure> {
    match work {
        Put | PutSeldom => w.put_object(node, bucket, "k").await.map(|_| true),
        Swap => Ok(w.swap(node, bucket, "k", w.get_object(node, bucket, "k").await?).await?.is_some()),
        Tag => w.tag_object(node, bucket, "k").await.map(|()| true),
        Get => w.get_object(node, bucket, "k").await.map(|_| true),
        List => w.list_objects(node, bucket).await.map(|_| true),
        Complete => w.put_object_in_parts(node, bucket, "k").await.map(|()| true),
        PutVersion => w.put_version(node, bucket, "k").await.map(|_| true),
    }
}

impl Crowd {
    /// Runs so many clients of each kind, spread over the sites.
    fn run(self, clients: &[(Work, usize)]) -> Vec<Seen> {
        Setup { sites: 12, partitions: 1, fast_writes: true, ..Setup::default() }.run(async |w| {
            w.use_small_bodies();
            let (all, replicas) = (Vec::from_iter((0..12).flat_map(|site| w.site(site))), w.replicas(""));
            let mut round_trips = [[Duration::ZERO; 12]; 12];
            for (one, other) in (0..12).flat_map(|one| (0..one).map(move |other| (one, other))) {
                let round_trip = w.dice().millis(self.round_trips.0..=self.round_trips.1);
                (round_trips[one][other], round_trips[other][one]) = (round_trip, round_trip);
                w.net().set_round_trip(&w.site_name(one), &w.site_name(other), round_trip);
            }
            w.wait(60).await;
            let mut bucket = w.create_bucket(all[0], "tables").await.unwrap();
            let has_versions = clients[0].0 == PutVersion;
            if has_versions {
                bucket = w.set_versioning(all[0], &bucket, Versioning::Enabled).await.unwrap();
            }
            request(w, all[0], &bucket, if has_versions { PutVersion } else { Put }).await.unwrap();
            let away = &replicas[..usize::from(self.has_a_site_away)];
            w.isolate(away);
            w.wait(20).await;

            let site = |node| all.iter().position(|&it| it == node).unwrap();
            let (nodes, end) = (w.nodes_except(away), w.elapsed() + Duration::from_secs(self.seconds));
            let client = async |node, work| {
                let mut distances =
                    replicas[away.len()..].iter().map(|&it| round_trips[site(node)][site(it)]).collect::<Vec<_>>();
                distances.sort();
                let mut seen = Vec::new();
                while w.elapsed() < end {
                    sleep(w.dice().millis(0..=if work == PutSeldom { 6000 } else { 50 })).await;
                    let began = w.elapsed();
                    let outcome = request(w, node, &bucket, work).await;
                    seen.push(((w.elapsed() - began).div_duration_f64(distances[1]), outcome.ok()));
                }
                seen
            };
            let kind = async |(index, &(work, count)): (usize, &(Work, usize))| {
                let nodes = nodes.iter().cycle().skip(5 * index).take(count);
                let mut seen = Seen::default();
                for (wait, outcome) in join_all(nodes.map(|&node| client(node, work))).await.concat() {
                    seen.waits.push(wait);
                    seen.made += usize::from(outcome == Some(true));
                    seen.failed += usize::from(outcome.is_none());
                }
                seen.waits.sort_by(f64::total_cmp);
                seen
            };
            join_all(clients.iter().enumerate().map(kind)).await
        })
    }
}

fn at_equal_distances(has_a_site_away: bool, clients: &[(Work, usize)]) -> Vec<Seen> {
    let seen = Crowd { seconds: 30, round_trips: (200, 200), has_a_site_away }.run(clients);
    assert!(seen.iter().all(|it| it.failed == 0), "{seen:?}");
    seen
}

fn write_beside_swaps_and_tags(has_a_site_away: bool) {
    let seen = at_equal_distances(has_a_site_away, &[(Put, 12), (Swap, 3), (Tag, 3)]);
    assert!(seen[0].percentile(98) <= 2.5 && seen[2].made >= 15, "{seen:?}");
}

#[test]
fn plain_writes_take_two_trips_beside_swaps_and_changes_of_tags() {
    needs_rule("promise_waits_for_earlier_writes", || write_beside_swaps_and_tags(false));
}

#[test]
fn so_they_do_with_a_site_away() {
    write_beside_swaps_and_tags(true);
}

#[test]
fn twelve_sites_that_swap_one_key_commit_every_five_trips_or_sooner() {
    for (rule, has_a_site_away) in [("oldest_ticket_goes_first", false), ("refused_rival_leaves", true)] {
        needs_rule(rule, || {
            let seen = at_equal_distances(has_a_site_away, &[(Swap, 12)]);
            assert!(seen[0].made >= 30, "{seen:?}");
        });
    }
}

#[test]
fn reads_do_not_chase_the_changes_of_a_key() {
    for has_a_site_away in [false, true] {
        let seen = at_equal_distances(has_a_site_away, &[(Put, 12), (Tag, 12), (Get, 6)]);
        assert!(seen[2].percentile(98) <= 2.5, "{seen:?}");
    }
}

#[test]
fn nor_its_completions() {
    let seen = at_equal_distances(false, &[(Complete, 6), (Get, 6)]);
    assert!(seen[1].percentile(100) <= 15.0, "{seen:?}");
}

/// Known issue 56.
#[test]
fn twelve_sites_that_keep_completing_uploads_of_one_key_all_succeed() {
    known_issue(Shows::OnSomeDraws, "completions failed", || {
        let seen = Crowd { seconds: 60, round_trips: (200, 200), has_a_site_away: false }.run(&[
            (Complete, 12),
            (Get, 3),
            (List, 2),
        ]);
        assert!(seen[0].failed == 0, "completions failed: {seen:?}");
    });
}

/// Known issue 56. Versions of one key are made one at a time, and a request waits for its turn for 20 s.
#[test]
fn so_do_thirty_clients_that_keep_making_versions_of_it() {
    known_issue(Shows::Always, "versions failed", || {
        let seen = Crowd { seconds: 30, round_trips: (300, 300), has_a_site_away: false }.run(&[(PutVersion, 30)]);
        assert!(seen[0].failed == 0, "versions failed: {seen:?}");
    });
}

#[test]
#[ignore = "it prints the figures of docs/benchmarks.md"]
fn count_the_trips() {
    let _without = std::env::var("COBBLE_WITHOUT").ok().map(|rule| cobble_model::mutation::without(&rule));
    let loads: [&[_]; 10] = [
        &[(Put, 12), (Get, 3)],
        &[(Put, 12), (Swap, 3), (Tag, 3), (Get, 3), (List, 2)],
        &[(Put, 12), (Tag, 1)],
        &[(PutSeldom, 12), (Swap, 12), (Tag, 3), (Get, 3)],
        &[(Swap, 12), (Get, 3)],
        &[(Swap, 1)],
        &[(Tag, 12), (Get, 3)],
        &[(PutVersion, 12)],
        &[(Complete, 12), (Get, 3), (List, 2)],
        &[(Put, 12), (Complete, 3), (Get, 3)],
    ];
    for clients in loads {
        println!("{clients:?}");
        for (round_trips, has_a_site_away) in
            [(200, 200), (40, 300)].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let seen = Crowd { seconds: 60, round_trips, has_a_site_away }.run(clients);
            println!("  {round_trips:?} ms, away {has_a_site_away}: {seen:?}");
        }
    }
}
