//! One site's end of the WAN on a machine of its own, for a cluster that one machine cannot carry.
//!
//! The machine routes packets into a device, and on from it. Those from the site pass its line and the pair, and those
//! for it pass its line. So a packet meets the same three pipes as in [`super::Wan`].

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Instant, SystemTime};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::io::{read, write};
use serde::Serialize;
use tun_rs::SyncDevice;

use super::forward::{BATCH, Packet, TICK, destination};
use super::pipe::{Dropped, Pipe, Traffic};
use super::{Conditions, DEVICE, DEVICE_QUEUE, Health, LATE, MTU, Topology, dropped_by_device};
use crate::fault::Fault;
use crate::load::{Micros, Plan};
use crate::sandbox::{Urgency, sleep_until_next_second};

/// What a router has been offered since it started.
#[derive(Clone, Copy, Default, Serialize)]
struct Carried {
    up: Traffic,
    down: Traffic,
    health: Health,
}

struct Router {
    site: usize,
    up: Pipe,
    down: Pipe,
    pairs: Vec<Pipe>,
    /// By receiving site, each in the order in which its packets leave.
    on_their_way: Vec<VecDeque<(Instant, Packet)>>,
    carried: Carried,
    random: SmallRng,
}

impl Router {
    fn new(topology: &Topology, site: usize, now: Instant) -> Self {
        Self {
            site,
            up: Pipe::new(topology.lines[site], now),
            down: Pipe::new(topology.lines[site], now),
            pairs: topology.pairs[site].iter().map(|&pair| Pipe::new(pair, now)).collect(),
            on_their_way: vec![VecDeque::new(); topology.sites()],
            carried: Carried::default(),
            random: SmallRng::from_os_rng(),
        }
    }

    fn take(&mut self, packet: Packet, now: Instant) {
        let Some(to) = destination(&packet).filter(|&to| to < self.pairs.len()) else { return };
        let (bytes, random) = (packet.len(), &mut self.random);
        let (traffic, leaves) = if to == self.site {
            (&mut self.carried.down, self.down.carry(now, bytes, random))
        } else {
            let on_wire = self.up.carry(now, bytes, random);
            (&mut self.carried.up, on_wire.and_then(|at| self.pairs[to].carry(at, bytes, random)))
        };
        traffic.count(bytes);
        match leaves {
            Ok(due) => self.on_their_way[to].push_back((due, packet)),
            Err(Dropped::Overflowed) => traffic.overflowed += 1,
            Err(Dropped::Lost) => {}
        }
    }

    /// Returns whether the device had no more packets.
    fn serve(&mut self, device: &SyncDevice) -> bool {
        let mut buffer = [0; MTU];
        let sent = std::iter::from_fn(|| read(device, &mut buffer).ok().map(|length| buffer[..length].into()));
        let taken = sent.take(BATCH).map(|packet| self.take(packet, Instant::now())).fold(0, |taken, ()| taken + 1);
        let (now, health) = (Instant::now(), &mut self.carried.health);
        for queue in &mut self.on_their_way {
            for (due, packet) in queue.drain(..queue.partition_point(|(due, _)| *due <= now)) {
                health.missed += u64::from(write(device, &packet).is_err());
                health.late += u64::from(due.elapsed() > LATE);
                health.delivered += 1;
            }
        }
        taken < BATCH
    }
}

/// A site's line once the plan's faults up to `time` have struck. After the last phase it is whole again.
fn line_at(plan: &Plan, site: usize, time: Micros) -> Result<Conditions> {
    let mut line = plan.topology.lines[site];
    for event in plan.scenario.events()?.iter().filter(|event| (event.at..plan.scenario.end()).contains(&time)) {
        if let Fault::Link(fault) = &event.fault
            && fault.line(&plan.topology)? == Some(site)
        {
            fault.change_line(&plan.topology, site, &mut line);
        }
    }
    Ok(line)
}

/// Routes until it is killed, and prints what it has carried every second. The plan is read again each time, for its
/// cuts, chokes and heals.
pub fn run(plan: &Path, site: usize) -> Result<()> {
    let mut current = Plan::read(plan)?;
    ensure!(site < current.topology.sites(), "the plan has no such site");
    let device = tun_rs::DeviceBuilder::new().name(DEVICE).mtu(MTU as u16).tx_queue_len(DEVICE_QUEUE).build_sync()?;
    device.set_nonblocking(true)?;
    let router = std::sync::Arc::new(Mutex::new(Router::new(&current.topology, site, Instant::now())));
    let served = router.clone();
    std::thread::spawn(move || {
        Urgency::Wan.claim();
        loop {
            if served.lock().serve(&device) {
                std::thread::sleep(TICK);
            }
        }
    });
    loop {
        sleep_until_next_second()?;
        let time = current.start.elapsed().map_or(Micros::MAX, |age| age.as_micros() as Micros);
        let line = line_at(&current, site, time)?;
        let mut carried = {
            let mut router = router.lock();
            (router.up.conditions, router.down.conditions) = (line, line);
            router.carried
        };
        carried.health.missed += dropped_by_device()?;
        println!("{}", serde_json::json!({ "at": SystemTime::UNIX_EPOCH.elapsed()?.as_secs(), "carried": carried }));
        current = Plan::read(plan).unwrap_or(current);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::load::{Credentials, SECOND};
    use crate::scenario::Scenario;
    use crate::wan::{Limit, Links, address_of};

    #[test]
    fn a_packet_passes_both_lines_and_the_pair_once() {
        let links = Links {
            limit: Limit::Homes,
            round_trip_ms: Some(100.0),
            mbit: Some(10.0),
            jitter_ms: Some(0.0),
            loss_percent: Some(0.0),
            ..Links::default()
        };
        let (topology, sent, mut packet) = (Topology::new(3, &links).unwrap(), Instant::now(), [0x45; 1250]);
        packet[16..20].copy_from_slice(&address_of(2).octets());
        let through = |entry, site| {
            let mut router = Router::new(&topology, site, sent);
            router.take(packet.into(), entry);
            router.on_their_way[2][0].0
        };
        assert_eq!([0, 2].into_iter().fold(sent, through) - sent, Duration::from_millis(1 + 50 + 1));
    }

    #[test]
    fn a_line_follows_its_own_faults_of_the_plan() {
        let credentials = Credentials { access_key_id: String::new(), secret_access_key: String::new() };
        let plan = Plan::new(Scenario::named("homes").unwrap(), credentials).unwrap();
        let lines = |site| [34, 35, 55, 75, 95].map(|second| line_at(&plan, site, second * SECOND).unwrap());
        assert_eq!(lines(2).map(|line| line.cut), [false, true, false, false, false]);
        assert_eq!(lines(1).map(|line| line.mbit), [100.0, 100.0, 100.0, 5.0, 100.0].map(Some));
        assert!(lines(1).iter().all(|line| !line.cut));
    }
}
