//! Four nodes behind one downlink, which is offered small calls, third copies and all the repair that they ask for.

use std::collections::VecDeque;

use cobble_host::net::Leg;
use futures::FutureExt;

use super::*;

const NODES: usize = 4;
const PAGE: u32 = 8_000;
/// In ticks: from a node's decision until its bytes reach the line.
const LAG: usize = 2;

struct Home {
    nodes: Vec<(Lines, Carried)>,
    /// In bytes a second, and bytes.
    rate: f64,
    small: f64,
    queued: f64,
    /// What the home's other traffic adds.
    foreign_queue: Duration,
    /// For each node, the bytes of small calls and of repair.
    on_their_way: VecDeque<[[f64; 2]; NODES]>,
}

/// Shares of the ticks, and of the line.
#[derive(Debug, Default)]
struct Seen {
    long_queue: f64,
    detours: f64,
    used: f64,
    repair: f64,
}

fn far(number: u8) -> NodeId {
    NodeId([100 + number; 32])
}

impl Home {
    /// Third copies are half as much as the `small` calls that members wait for.
    fn new(rate: f64, small: f64) -> Self {
        let node = |_| {
            let lines = Lines::new(Site("home".into()));
            (0..3).for_each(|number| lines.place(far(number), &Site(number.to_string().into())));
            (lines, Carried::default())
        };
        let on_their_way = [Default::default(); LAG].into();
        Self {
            nodes: (0..NODES).map(node).collect(),
            rate,
            small,
            queued: 0.0,
            foreign_queue: Duration::ZERO,
            on_their_way,
        }
    }

    fn ask(&self, lines: &Lines) -> [f64; 2] {
        let part = TICK.as_secs_f64() / NODES as f64;
        let page = || lines.admit_repair_from(far(0), PAGE, Instant::now()).now_or_never();
        let pages = std::iter::from_fn(page).take((self.rate * part) as usize / PAGE as usize).count();
        let room = congestion::room(lines.state.lock().own_congestion().down);
        [self.small * part * (1.0 + room / 2.0), pages as f64 * f64::from(PAGE)]
    }

    async fn run(&mut self, seconds: u32) -> Seen {
        let (mut seen, most, ticks) = (Seen::default(), self.rate * TICK.as_secs_f64(), f64::from(seconds * 10));
        for _ in 0..seconds * 10 {
            sleep(TICK).await;
            self.on_their_way.push_back(std::array::from_fn(|node| self.ask(&self.nodes[node].0)));
            let arriving = self.on_their_way.pop_front().unwrap();
            let offered = arriving.as_flattened().iter().sum::<f64>().max(1.0);
            let delivered = most.min(self.queued + offered);
            let lost = ((self.queued + offered - delivered - most) / offered * 100.0) as u32;
            self.queued = most.min(self.queued + offered - delivered);
            let queue = Duration::from_secs_f64(self.queued / self.rate) + self.foreign_queue;
            let path = Path { inward: Leg { queue: Some(queue), packets: 100, lost }, ..Path::default() };
            for (node, bytes) in arriving.into_iter().enumerate() {
                let ((lines, carried), [small, repair]) =
                    (&mut self.nodes[node], bytes.map(|it| it * delivered / offered));
                carried.received = [carried.received[0] + small as u64, 0, carried.received[2] + repair as u64];
                lines.update(&[0, 1, 2].map(|number| (far(number), path)), *carried, TICK, NODES);
                seen.repair += repair / most / ticks;
                let Some(report) = lines.state.lock().report(NODES) else { continue };
                for other in (0..NODES).filter(|&other| other != node) {
                    self.nodes[other].0.state.lock().loads.hear(NodeId([node as u8; 32]), report);
                }
            }
            seen.long_queue += f64::from(queue > gauge::LONG_QUEUE) / ticks;
            seen.detours += f64::from(self.nodes[0].0.state.lock().own_congestion().down > 11) / ticks;
            seen.used += delivered / most / ticks;
        }
        seen
    }
}

#[tokio::test(start_paused = true)]
async fn third_copies_and_repair_take_most_of_what_members_leave_and_make_no_queue() {
    share_lines(&[(7.5e6, 0.3)]).await;
}

#[tokio::test(start_paused = true)]
async fn so_they_do_on_the_thinnest_line() {
    share_lines(&[(2.5e6, 0.55)]).await;
}

#[tokio::test(start_paused = true)]
async fn and_on_a_faster_one_that_members_mostly_fill() {
    share_lines(&[(7.5e6, 0.65)]).await;
}

#[tokio::test(start_paused = true)]
async fn and_on_the_fastest() {
    share_lines(&[(25e6, 0.75)]).await;
}

async fn share_lines(rates_and_members_shares: &[(f64, f64)]) {
    for &(rate, share) in rates_and_members_shares {
        let mut home = Home::new(rate, rate * share);
        home.run(10).await;
        let seen = home.run(120).await;
        assert!(seen.used > 0.8 && seen.repair > 0.075, "{rate}, {share} is underused: {seen:?}");
        assert!(seen.long_queue < 0.01 && seen.detours == 0.0, "{rate}, {share}: {seen:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_budget_follows_a_line_that_is_shared_for_a_while() {
    let mut home = Home::new(10e6, 3e6);
    home.run(20).await;
    home.rate = 5e6;
    home.run(5).await;
    let shared = home.run(60).await;
    home.rate = 10e6;
    home.run(40).await;
    let free = home.run(20).await;
    assert!(shared.used > 0.8 && free.used > 0.85, "{} and then {} were used", shared.used, free.used);
    assert!(shared.long_queue < 0.01, "{shared:?}");
}

#[tokio::test(start_paused = true)]
async fn members_go_around_a_line_that_their_own_calls_fill() {
    let mut home = Home::new(5e6, 4.9e6);
    home.run(5).await;
    assert!(home.run(10).await.detours > 0.99);
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_somebody_else_makes_leaves_no_budget_behind() {
    let mut home = Home::new(10e6, 0.5e6);
    let has_budget = |home: &Home| home.nodes[0].0.state.lock().budgets[Direction::In as usize].is_some();
    home.foreign_queue = Duration::from_millis(80);
    home.run(60).await;
    assert!(!has_budget(&home));
    home.foreign_queue = Duration::ZERO;
    home.run(15).await;
    assert!(home.run(10).await.used > 0.9 && !has_budget(&home));
}

#[tokio::test(start_paused = true)]
async fn a_busy_line_returns_from_a_cut_as_it_was() {
    let mut home = Home::new(7.5e6, 4.5e6);
    home.run(20).await;
    for _ in 0..3000 {
        sleep(TICK).await;
        home.nodes.iter().for_each(|(lines, carried)| lines.update(&[], *carried, TICK, NODES));
    }
    let [small, repair] = home.ask(&home.nodes[0].0).map(|bytes| bytes * NODES as f64 / TICK.as_secs_f64());
    assert!(home.nodes[0].0.is_rationed() && small + repair < home.rate * 1.05, "{small} and {repair}");
}

/// A node's 280 requests a second, which take 130 ms each, on a line that is choked for 8 s. After that they take a second
/// while sessions recover, and the site's catching up makes a queue now and then. Returns how long after the choke the last
/// one came that was refused.
async fn last_refusal_after_a_choke() -> Duration {
    let (home, choke_ends) = (Home::new(0.0, 0.0), Instant::now() + Duration::from_secs(8));
    let (lines, mut carried) = (&home.nodes[0].0, Carried::default());
    let measure = async {
        loop {
            sleep(TICK).await;
            let (queue, lost, bytes) = if Instant::now() < choke_ends { (700, 60, 12_500) } else { (0, 0, 100_000) };
            let queue = if choke_ends.elapsed().as_millis() / 100 % 6 == 5 { 40 } else { queue };
            let leg = Leg { queue: Some(Duration::from_millis(queue)), packets: 100, lost };
            let path = Path { inward: leg, outward: leg, ..Path::default() };
            (carried.received[0], carried.sent[0]) = (carried.received[0] + bytes, carried.sent[0] + bytes * 5 / 2);
            lines.update(&[0, 1, 2].map(|number| (far(number), path)), carried, TICK, 3);
        }
    };
    let request = async |number: u32| {
        sleep(Duration::from_secs(1) * number / 280).await;
        let trip = || match choke_ends.elapsed().as_millis() {
            0 => 500,
            1..1500 => 1000,
            _ => 130,
        };
        let came = Instant::now();
        let outcome = lines.admit(async { sleep(Duration::from_millis(trip())).map(Ok).await }).await;
        outcome.is_err().then_some(came)
    };
    tokio::select! {
        refused = futures::future::join_all((0..280 * 16).map(request)) => {
            refused.into_iter().flatten().max().unwrap().saturating_duration_since(choke_ends)
        }
        never = measure => never,
    }
}

#[tokio::test(start_paused = true)]
async fn refusals_end_within_a_second_of_a_choke() {
    let after = last_refusal_after_a_choke().await;
    assert!(after < Duration::from_secs(1), "{after:?}");
    let _without = cobble_model::mutation::without("widened_line_starts_afresh");
    assert!(last_refusal_after_a_choke().await > Duration::from_secs(1));
}
