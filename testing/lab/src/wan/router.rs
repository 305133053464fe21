//! One machine's part of a WAN that spans several, for a cluster that one machine cannot carry.
//!
//! A site may have several machines. The first of them has the site's line, so a packet meets the same three pipes as in
//! [`super::Wan`]. It travels ahead of its time, which it carries along, and waits only on the last machine. So the real
//! network adds nothing to its delay, as long as it is quicker than the emulated one and the clocks agree.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::io::{read, write};
use serde::{Deserialize, Serialize};
use tun_rs::SyncDevice;

use super::forward::{BATCH, Packet, TICK, destination};
use super::pipe::{Dropped, Pipe, Traffic};
use super::tunnel::{Frame, Receiver, Sender, Stage};
use super::{Conditions, Health, LATE, MTU, Topology, dropped_by_device, open_device};
use crate::fault::Fault;
use crate::load::{Micros, Plan};
use crate::sandbox::{Network, Urgency, sleep_until_next_second};

/// The nearest sites are 20 ms apart. Packets for another site may pile up for a little of that, and they pass the
/// receiver's line this far ahead of their time, to reach the last machine before they are due.
const GATHERING: Duration = Duration::from_millis(3);
const AHEAD: Duration = Duration::from_millis(8);

#[derive(Debug, clap::Args)]
pub struct Options {
    #[arg(long)]
    plan: PathBuf,
    /// The network namespace that gets the device, such as /run/netns/lab. Run nodes and load in it.
    #[arg(long, value_name = "PATH")]
    network: PathBuf,
    /// Which of the machines this is, counting from 0.
    #[arg(long)]
    number: usize,
    /// All machines, in the same order everywhere, each with the port on which its router listens.
    #[arg(required = true, value_name = "SITE=HOST:PORT")]
    machines: Vec<String>,
}

/// What a router prints every second. It counts from its start.
#[derive(Clone, Serialize, Deserialize)]
pub struct Carried {
    pub at: SystemTime,
    pub site: usize,
    /// On a site's first machine: what its line was offered for each other site, and for this one.
    pub line: Option<(Vec<Traffic>, Traffic)>,
    pub health: Health,
    /// How late the packets that it delivered were, in all.
    pub lateness: Duration,
}

/// Packets in order of their times, which count from 1970, and then of their arrival.
#[derive(Default)]
struct Held(BTreeMap<(Duration, u64), Packet>, u64);

impl Held {
    fn push(&mut self, at: Duration, packet: &[u8]) {
        self.1 += 1;
        self.0.insert((at, self.1), packet.into());
    }

    fn pop_until(&mut self, time: Duration) -> Option<(Duration, Packet)> {
        let ((at, _), packet) = self.0.first_entry().filter(|first| first.key().0 <= time)?.remove_entry();
        Some((at, packet))
    }
}

struct Router {
    number: usize,
    site: usize,
    /// The numbers of each site's machines.
    machines: Vec<Vec<usize>>,
    /// Pipes count in instants. This one stands for 1970.
    origin: Instant,
    up: Pipe,
    down: Pipe,
    pairs: Vec<(Pipe, Traffic)>,
    received: Traffic,
    arriving: Held,
    due: Held,
    health: Health,
    lateness: Duration,
    random: SmallRng,
}

/// Sends a frame to another machine.
type Forward<'a> = &'a mut dyn FnMut(usize, Frame) -> bool;

impl Router {
    /// `sites` has the site of each machine.
    fn new(topology: &Topology, sites: &[usize], number: usize) -> Self {
        let (site, origin) = (sites[number], Instant::now());
        let machines_of = |site| (0..sites.len()).filter(|&machine| sites[machine] == site).collect();
        Self {
            number,
            site,
            machines: (0..topology.sites()).map(machines_of).collect(),
            origin,
            up: Pipe::new(topology.lines[site], origin),
            down: Pipe::new(topology.lines[site], origin),
            pairs: topology.pairs[site].iter().map(|&pair| (Pipe::new(pair, origin), Traffic::default())).collect(),
            received: Traffic::default(),
            arriving: Held::default(),
            due: Held::default(),
            health: Health::default(),
            lateness: Duration::ZERO,
            random: SmallRng::from_os_rng(),
        }
    }

    fn has_the_line(&self) -> bool {
        self.machines[self.site][0] == self.number
    }

    /// The site and the machine that a packet is for.
    fn receiver(&self, packet: &[u8]) -> Option<(usize, usize)> {
        let site = destination(packet)?;
        Some((site, *self.machines.get(site)?.get(usize::from(packet[18]))?))
    }

    fn pass(&mut self, machine: usize, frame: Frame, forward: Forward) {
        if machine == self.number {
            self.take(frame, forward);
        } else if !forward(machine, frame) {
            self.health.missed += 1;
        }
    }

    fn take(&mut self, frame: Frame, forward: Forward) {
        let Frame { stage, at, packet } = frame;
        let Some((site, machine)) = self.receiver(packet) else { return };
        match stage {
            Stage::Due => self.due.push(at, packet),
            Stage::Arriving => self.arriving.push(at, packet),
            Stage::Sent if site == self.site => self.pass(machine, Frame { stage: Stage::Due, ..frame }, forward),
            Stage::Sent if !self.has_the_line() => self.pass(self.machines[self.site][0], frame, forward),
            Stage::Sent => {
                let ((pair, traffic), random) = (&mut self.pairs[site], &mut self.random);
                traffic.count(packet.len());
                let on_wire = self.up.carry(self.origin + at, packet.len(), random);
                match on_wire.and_then(|at| pair.carry(at, packet.len(), random)) {
                    Ok(arrival) => {
                        let frame = Frame { stage: Stage::Arriving, at: arrival - self.origin, packet };
                        self.pass(self.machines[site][0], frame, forward);
                    }
                    Err(Dropped::Overflowed) => traffic.overflowed += 1,
                    Err(Dropped::Lost) => {}
                }
            }
        }
    }

    /// Sends what is about to reach the site down its line.
    fn admit(&mut self, now: Duration, forward: Forward) {
        while let Some((at, packet)) = self.arriving.pop_until(now + AHEAD) {
            self.received.count(packet.len());
            match (self.down.carry(self.origin + at, packet.len(), &mut self.random), self.receiver(&packet)) {
                (Ok(due), Some((_, machine))) => {
                    self.pass(machine, Frame { stage: Stage::Due, at: due - self.origin, packet: &packet }, forward);
                }
                (Err(Dropped::Overflowed), _) => self.received.overflowed += 1,
                _ => {}
            }
        }
    }

    /// Returns whether the device had no more packets.
    fn serve(&mut self, device: &SyncDevice, tunnels: &mut Tunnels) -> Result<bool> {
        let (now, senders) = (|| UNIX_EPOCH.elapsed().unwrap_or_default(), &mut tunnels.senders);
        let mut forward = |to: usize, frame: Frame| senders.get_mut(&to).is_some_and(|sender| sender.push(&frame));
        let (mut buffer, mut taken) = ([0; MTU], 0);
        while taken < BATCH
            && let Ok(length) = read(device, &mut buffer)
        {
            self.take(Frame { stage: Stage::Sent, at: now(), packet: &buffer[..length] }, &mut forward);
            taken += 1;
        }
        for receiver in &mut tunnels.receivers {
            receiver.receive(|frame| self.take(frame, &mut forward))?;
        }
        self.admit(now(), &mut forward);
        senders.values_mut().for_each(Sender::send_if_due);
        let until = now();
        while let Some((due, packet)) = self.due.pop_until(until) {
            self.health.missed += u64::from(write(device, &packet).is_err());
            let lateness = now().saturating_sub(due);
            self.health.late += u64::from(lateness > LATE);
            self.health.delivered += 1;
            self.lateness += lateness;
        }
        Ok(taken < BATCH)
    }

    fn carried(&self) -> Carried {
        let line = self.has_the_line().then(|| (self.pairs.iter().map(|pair| pair.1).collect(), self.received));
        Carried { at: SystemTime::now(), site: self.site, line, health: self.health, lateness: self.lateness }
    }
}

/// To and from the other machines of the site, and between the sites' first machines.
struct Tunnels {
    senders: BTreeMap<usize, Sender>,
    receivers: Vec<Receiver>,
}

impl Tunnels {
    fn open(router: &Router, addresses: &[&str]) -> Result<Self> {
        let own = addresses[router.number];
        let listener = TcpListener::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        let near = router.machines[router.site].iter().map(|&machine| (machine, Duration::ZERO));
        let far = router.machines.iter().filter_map(|site| site.first()).map(|&machine| (machine, GATHERING));
        let others = near.chain(far.filter(|_| router.has_the_line())).filter(|it| it.0 != router.number);
        let senders = others.map(|(machine, gathers)| Ok((machine, Sender::connect(addresses[machine], gathers)?)));
        let senders = senders.collect::<Result<BTreeMap<_, _>>>()?;
        let receivers = senders.iter().map(|_| Receiver::accept(&listener)).collect::<Result<_>>()?;
        Ok(Self { senders, receivers })
    }
}

/// A site's line once the plan's faults up to `time` have struck. Outside the phases it is whole.
fn line_at(plan: &Plan, site: usize, time: Micros) -> Result<Conditions> {
    let mut line = plan.topology.lines[site];
    if plan.scenario.thin_only_in_phases && time >= plan.scenario.end() {
        line.mbit = None;
    }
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
pub fn run(options: &Options) -> Result<()> {
    let mut plan = Plan::read(&options.plan)?;
    let machines = options.machines.iter().map(|named| {
        let (site, address) = named.split_once('=').with_context(|| format!("{named} is not SITE=HOST:PORT"))?;
        Ok((plan.topology.site(site)?, address))
    });
    let (sites, addresses): (Vec<_>, Vec<_>) = machines.collect::<Result<_>>()?;
    let site = *sites.get(options.number).context("--number is beyond the list of machines")?;
    let within_site = sites[..options.number].iter().filter(|&&other| other == site).count();
    let network = Network::open(&options.network).context("cannot open the network namespace")?;
    let device = network.enter(|| open_device(Ipv4Addr::new(10, site as u8 + 1, within_site.try_into()?, 1)))?;
    let router = Router::new(&plan.topology, &sites, options.number);
    let (mut tunnels, router) = (Tunnels::open(&router, &addresses)?, Arc::new(Mutex::new(router)));
    let served = router.clone();
    let serving = std::thread::spawn(move || -> Result<()> {
        Urgency::Wan.claim();
        loop {
            if served.lock().serve(&device, &mut tunnels)? {
                std::thread::sleep(TICK);
            }
        }
    });
    while !serving.is_finished() {
        let time = plan.start.elapsed().map_or(Micros::MAX, |age| age.as_micros() as Micros);
        let line = line_at(&plan, site, time)?;
        let is_over = plan.scenario.thin_only_in_phases && (plan.scenario.end()..Micros::MAX).contains(&time);
        let mut carried = {
            let mut router = router.lock();
            // The last checks make a round trip for every few entries.
            for (pair, _) in router.pairs.iter_mut().filter(|_| is_over) {
                pair.conditions = Conditions::default();
            }
            (router.up.conditions, router.down.conditions) = (line, line);
            router.carried()
        };
        carried.health.missed += network.enter(dropped_by_device)?;
        println!("{}", serde_json::to_string(&carried)?);
        plan = Plan::read(&options.plan).unwrap_or(plan);
        sleep_until_next_second()?;
    }
    serving.join().ok().context("the router panicked")?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::{Credentials, SECOND};
    use crate::scenario::Scenario;
    use crate::wan::{Limit, Links};

    /// The machine on which a packet ends, and how long after it was sent it is due there. Sites 0 and 2 have two each.
    fn way(from: usize, address: [u8; 4]) -> (usize, Duration) {
        let links = Links {
            limit: Limit::Homes,
            round_trip_ms: Some(100.0),
            mbit: Some(10.0),
            jitter_ms: Some(0.0),
            loss_percent: Some(0.0),
            ..Links::default()
        };
        let (topology, sent, mut packet) = (Topology::new(3, &links).unwrap(), Duration::from_secs(9), [0x45; 1250]);
        packet[16..20].copy_from_slice(&address);
        let mut next = (from, Stage::Sent, sent);
        loop {
            let (machine, stage, at) = next;
            let mut router = Router::new(&topology, &[0, 0, 1, 2, 2], machine);
            let mut forward = |to, frame: Frame| {
                next = (to, frame.stage, frame.at);
                true
            };
            router.take(Frame { stage, at, packet: &packet }, &mut forward);
            router.admit(at, &mut forward);
            if let Some((due, _)) = router.due.pop_until(Duration::MAX) {
                return (machine, due - sent);
            }
            assert_ne!(next, (machine, stage, at), "the packet was dropped");
        }
    }

    #[test]
    fn a_packet_passes_both_lines_and_the_pair_once() {
        let once = Duration::from_millis(1 + 50 + 1);
        assert_eq!([way(0, [10, 3, 0, 1]), way(1, [10, 3, 1, 1])], [(3, once), (4, once)]);
    }

    #[test]
    fn a_packet_within_a_site_passes_no_pipe() {
        assert_eq!([way(0, [10, 1, 1, 1]), way(1, [10, 1, 0, 1])], [(1, Duration::ZERO), (0, Duration::ZERO)]);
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
