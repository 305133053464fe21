//! More requests than the processors can take. [`crate::spinning`] has the same for disks.

use std::time::Duration;

use cobble_cluster::Error;
use cobble_model::NodeId;
use cobble_sim::{Failure, Setup, World, needs_rule};
use futures::future::{join, join_all};
use tokio::time::{Instant, sleep, timeout_at};

use crate::staging::{needs_rule_without, set_round_trip};

const STEP: Duration = Duration::from_micros(250);
const TRIP: Duration = Duration::from_millis(60);

/// Three sites, a [`TRIP`] apart.
fn run(scenario: impl AsyncFnOnce(&World)) {
    Setup { fast_writes: true, ..Setup::default() }.run(async |w| {
        for (one, other) in [(0, 1), (0, 2), (1, 2)] {
            set_round_trip(w, w.nodes()[one], w.nodes()[other], TRIP.as_millis() as u64);
        }
        w.wait(30).await;
        scenario(w).await;
    });
}

/// The waits of the requests, the shortest first.
#[derive(Default)]
struct Waits {
    served: Vec<Duration>,
    refused: Vec<Duration>,
    /// Of the second half of the requests, by when the queues have told an overload from a burst.
    served_later: Vec<Duration>,
}

fn longest(waits: &[Duration]) -> Duration {
    waits.last().copied().unwrap_or_default()
}

/// One write and four reads in turn, each of a new key.
async fn offer(w: &World, gateways: &[NodeId], per_s: u32, seconds: u32) -> Waits {
    let request = async |turn: u32| {
        sleep(Duration::from_secs(1) * turn / per_s).await;
        let (start, gateway) = (w.elapsed(), gateways[turn as usize % gateways.len()]);
        let key = format!("{per_s}/{turn}/{start:?}");
        let outcome = match turn % 5 {
            0 => w.put(gateway, &key).await.map(drop),
            _ => w.get(gateway, &key).await.map(drop),
        };
        (w.elapsed() - start, turn >= per_s * seconds / 2, outcome)
    };
    let (mut outcomes, mut waits) = (join_all((0..per_s * seconds).map(request)).await, Waits::default());
    outcomes.sort_by_key(|&(wait, ..)| wait);
    for (wait, is_later, outcome) in outcomes {
        waits.served_later.extend((is_later && outcome.is_ok()).then_some(wait));
        match outcome {
            Ok(()) => waits.served.push(wait),
            Err(Failure::Cluster(Error::Overloaded)) => waits.refused.push(wait),
            Err(other) => panic!("{other}"),
        }
    }
    let [served, refused] = [&waits.served, &waits.refused].map(|it| (it.len(), it.get(it.len() / 2), longest(it)));
    eprintln!("{per_s} a second for {seconds} s: count, median and longest served {served:?}, refused {refused:?}");
    waits
}

/// Makes work cost time on every node, and returns how many requests a second would just fill them.
async fn capacity(w: &World) -> u32 {
    let steps = || w.nodes().into_iter().map(|node| w.steps(node)).sum::<u64>();
    let before = steps();
    offer(w, &w.nodes(), 500, 2).await;
    w.nodes().into_iter().for_each(|node| w.set_cpu_cost(node, STEP));
    (3.0 * 1000.0 / (STEP * (steps() - before) as u32).as_secs_f64()) as u32
}

#[test]
fn twice_what_the_processors_carry_keeps_them_at_useful_work_and_the_rest_is_refused_at_once() {
    needs_rule("work_queues_for_the_cpu", || {
        run(async |w| {
            let (capacity, nodes) = (capacity(w).await, &w.nodes());
            assert_eq!(offer(w, nodes, capacity * 3 / 4, 3).await.refused.len(), 0);

            let Waits { served, refused, served_later } = offer(w, nodes, capacity * 2, 10).await;
            // Here a refusal costs an eighth of a success, so six sevenths are the most that can be served.
            assert!(served.len() > capacity as usize * 10 * 3 / 4 && longest(&served) < Duration::from_secs(6));
            // The 192 that may always wait take so slow a node most of a second.
            assert!(served_later[served_later.len() / 2] < Duration::from_millis(1500));
            assert!(refused[refused.len() * 95 / 100] < Duration::from_millis(500));

            offer(w, nodes, capacity / 2, 5).await;
            let after = offer(w, nodes, capacity / 2, 2).await;
            assert!(after.refused.is_empty() && longest(&after.served) < 4 * TRIP);
        });
    });
}

#[test]
fn a_flood_starves_no_other_member() {
    needs_rule("priority_follows_the_members_rate", || {
        run(async |w| {
            let (capacity, nodes) = (capacity(w).await, &w.nodes());
            let (flood, quiet) = join(offer(w, nodes, capacity * 3, 6), offer(&w.for_member(1), nodes, 30, 6)).await;
            assert!(!flood.refused.is_empty());
            assert!(quiet.refused.is_empty() && longest(&quiet.served) < Duration::from_millis(1500));
        });
    });
}

#[test]
fn repair_goes_on_through_a_flood() {
    needs_rule("repair_has_a_floor", || {
        run(async |w| {
            let (capacity, nodes) = (capacity(w).await, &w.nodes());
            let repair = w.on(nodes[0], |cluster| async move {
                sleep(Duration::from_secs(5)).await;
                let (end, mut turns) = (Instant::now() + Duration::from_secs(5), 0);
                while timeout_at(end, cluster.cpu().turn_of_repair()).await.is_ok() && Instant::now() < end {
                    turns += 1;
                }
                Ok::<_, Error>(turns)
            });
            let (flood, turns) = join(offer(w, nodes, capacity * 3, 12), repair).await;
            assert!(!flood.refused.is_empty() && matches!(turns, Ok(10..=250)), "{turns:?}");
        });
    });
}

/// Offers this many thirds of the capacity through a gateway whose work is free, to replicas that carry about one.
async fn offer_to_slow_replicas(w: &World, thirds: u32) -> Waits {
    let (capacity, gateway) = (capacity(w).await, w.nodes()[0]);
    w.set_cpu_cost(gateway, Duration::ZERO);
    w.nodes_except(&[gateway]).into_iter().for_each(|node| w.set_cpu_cost(node, STEP * 3));
    offer(w, &[gateway], capacity * thirds / 3, 16).await
}

#[test]
fn a_gateway_with_time_to_spare_stops_sending_what_busy_replicas_would_refuse() {
    needs_rule("gateway_heeds_a_cut_off", || {
        run(async |w| {
            let Waits { refused, .. } = offer_to_slow_replicas(w, 2).await;
            assert!(refused[refused.len() / 4] < TRIP);
        });
    });
}

/// Merely taking the calls in fills the replicas' processors.
#[test]
fn a_sudden_flood_of_six_times_what_replicas_carry_is_told_to_slow_down() {
    let flood = || run(async |w| drop(offer_to_slow_replicas(w, 6).await));
    needs_rule_without("flood_is_no_stall", "late_refusal_is_believed", flood);
}

#[test]
fn what_piles_up_while_all_nodes_stall_is_not_refused() {
    needs_rule("pause_is_no_overload", || {
        run(async |w| {
            let (capacity, nodes) = (capacity(w).await, &w.nodes());
            let stalls = async {
                for millis in [300, 900, 6000] {
                    w.wait(2).await;
                    nodes.iter().for_each(|&node| w.pause(node));
                    sleep(Duration::from_millis(millis)).await;
                    nodes.iter().for_each(|&node| w.resume(node));
                }
            };
            assert_eq!(join(offer(w, nodes, capacity * 2 / 3, 20), stalls).await.0.refused.len(), 0);
        });
    });
}

#[test]
fn a_cut_during_an_overload_fails_no_request_of_a_quiet_member() {
    run(async |w| {
        let (capacity, nodes) = (capacity(w).await, w.nodes());
        let cut = async {
            w.wait(5).await;
            w.net().cut(&nodes[..2], &nodes[2..]);
        };
        let flood = join(offer(w, &nodes[..2], capacity * 3 / 2, 10), cut);
        let (_, quiet) = join(flood, offer(&w.for_member(1), &nodes[..2], 30, 10)).await;
        assert!(quiet.refused.is_empty() && longest(&quiet.served) < Duration::from_millis(1500));
    });
}
