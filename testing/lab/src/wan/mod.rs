//! An emulated WAN that works on packets, so the programs on it run their real transports, unchanged.
//!
//! Each site is a network namespace with one TUN device. A packet for another site passes three pipes: the sender's
//! line, the pair, and the receiver's line. Traffic within a site goes over its loopback and is not counted.

mod forward;
mod pipe;
pub mod router;
mod topology;
mod tunnel;

use std::net::Ipv4Addr;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::forward::{Inbound, Outbound, Port};
use self::pipe::Pipe;
pub use self::pipe::Traffic;
pub use self::topology::{Conditions, Limit, Links, Map, Topology};
use crate::sandbox::{Network, NotAllowed, output_of};

/// About the share of a full packet that IP, transport and encryption headers leave for a body.
pub const PAYLOAD_SHARE: f64 = 0.95;
const MTU: usize = 1500;
const DEVICE: &str = "wan";
/// Packets that a device holds until they are read: over 100 ms of the busiest site at the peak.
const DEVICE_QUEUE: u32 = 16_384;
/// A packet that the emulator itself holds up for longer than this is late: an eighth of the shortest round trip.
const LATE: Duration = Duration::from_millis(5);
/// More late packets than this would show in a p99.
const MOST_LATE_SHARE: f64 = 0.005;
/// So that the thread with the busiest site is idle for half of the time when the nodes fill the machine.
const CORES_PER_THREAD: usize = 6;

/// The address of a site's device. All of its /16 is routed there.
pub fn address_of(site: usize) -> Ipv4Addr {
    Ipv4Addr::new(10, site as u8 + 1, 0, 1)
}

fn site_of(address: Ipv4Addr) -> Option<usize> {
    let [network, site, ..] = address.octets();
    usize::from(site).checked_sub(1).filter(|_| network == 10)
}

/// Whether the emulator has kept up.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Health {
    pub delivered: u64,
    pub late: u64,
    /// Packets lost by the emulator, not by a link.
    pub missed: u64,
}

impl Health {
    /// Why figures taken between `earlier` and now cannot be trusted.
    pub fn complaint_since(self, earlier: Self) -> Option<String> {
        let (late, missed) = (self.late - earlier.late, self.missed - earlier.missed);
        let share = late as f64 / (self.delivered - earlier.delivered).max(1) as f64;
        (share > MOST_LATE_SHARE || missed > 0).then(|| {
            format!("the WAN could not keep up: {:.1}% of packets over {LATE:?} late, {missed} missed", share * 100.0)
        })
    }
}

/// All traffic since the WAN started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    /// By sender, then by receiver.
    pub sent: Vec<Vec<Traffic>>,
    /// What reached each site's line.
    pub received: Vec<Traffic>,
    pub health: Health,
}

impl Counts {
    /// The traffic between `earlier` and these.
    pub fn since(&self, earlier: &Self) -> Self {
        let row =
            |now: &[Traffic], then: &[Traffic]| now.iter().zip(then).map(|(now, then)| now.since(*then)).collect();
        Self {
            sent: self.sent.iter().zip(&earlier.sent).map(|(now, then)| row(now, then)).collect(),
            received: row(&self.received, &earlier.received),
            health: self.health,
        }
    }

    pub fn overflowed(&self) -> u64 {
        self.sent.iter().flatten().chain(&self.received).map(|traffic| traffic.overflowed).sum()
    }

    /// How long the pair or line that had most to carry, for its rate, would need for it.
    pub fn seconds_on_fullest_link(&self, topology: &Topology) -> f64 {
        let pairs = self.sent.iter().flatten().map(|traffic| traffic.bytes).zip(topology.pairs.iter().flatten());
        let up = self.sent.iter().map(|row| row.iter().map(|traffic| traffic.bytes).sum()).zip(&topology.lines);
        let down = self.received.iter().map(|traffic| traffic.bytes).zip(&topology.lines);
        let seconds = pairs.chain(up).chain(down).filter_map(|(bytes, link)| Some(bytes as f64 * 8e-6 / link.mbit?));
        seconds.fold(0.0, f64::max)
    }

    pub fn bytes(&self) -> u64 {
        self.sent.iter().flatten().map(|traffic| traffic.bytes).sum()
    }

    pub fn packets(&self) -> u64 {
        self.sent.iter().flatten().map(|traffic| traffic.packets).sum()
    }
}

pub struct Wan {
    topology: Topology,
    networks: Vec<Network>,
    ports: Arc<[Port]>,
    stop: Arc<AtomicBool>,
}

impl Wan {
    pub fn start(topology: Topology) -> Result<Self> {
        let sites = topology.sites();
        let networks = (0..sites).map(|_| Network::new()).collect::<Result<Vec<_>>>()?;
        let ports = networks.iter().enumerate().map(|(site, network)| network.enter(|| open_port(&topology, site)));
        let ports = ports.collect::<Result<Arc<[Port]>>>()?;
        let stop = Arc::new(AtomicBool::new(false));
        let threads = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_THREAD).min(sites);
        for thread in 0..threads {
            let (ports, served, stop) = (ports.clone(), (thread..sites).step_by(threads).collect(), stop.clone());
            std::thread::Builder::new().name("wan".into()).spawn(|| forward::forward(ports, served, stop))?;
        }
        Ok(Self { topology, networks, ports, stop })
    }

    /// The conditions that it started with.
    pub fn topology(&self) -> &Topology {
        &self.topology
    }

    pub fn network(&self, site: usize) -> &Network {
        &self.networks[site]
    }

    /// Changes both directions of a site's line.
    pub fn change_line(&self, site: usize, change: impl Fn(&mut Conditions)) {
        change(&mut self.ports[site].outbound.lock().line.conditions);
        change(&mut self.ports[site].inbound.lock().line.conditions);
    }

    /// Changes one direction of a pair.
    pub fn change_pair(&self, from: usize, to: usize, change: impl Fn(&mut Conditions)) {
        change(&mut self.ports[from].outbound.lock().pairs[to].0.conditions);
    }

    /// Takes the rates off all lines, until they are restored.
    pub fn widen_lines(&self) {
        (0..self.topology.sites()).for_each(|site| self.change_line(site, |line| line.mbit = None));
    }

    /// Takes the delays and losses off as well. Nodes would take the delays' return for queues, so it is for good.
    pub fn make_perfect(&self) {
        for from in 0..self.topology.sites() {
            self.change_line(from, |line| *line = Conditions::default());
            (0..self.topology.sites()).for_each(|to| self.change_pair(from, to, |pair| *pair = Conditions::default()));
        }
    }

    /// Puts every link back as it started.
    pub fn restore(&self) {
        for (from, pairs) in self.topology.pairs.iter().enumerate() {
            self.change_line(from, |line| *line = self.topology.lines[from]);
            (0..pairs.len()).for_each(|to| self.change_pair(from, to, |pair| *pair = pairs[to]));
        }
    }

    /// How many ends of connections have sent anything since the last call.
    pub fn take_flows(&self) -> usize {
        self.ports.iter().map(|port| std::mem::take(&mut port.outbound.lock().flows).len()).sum()
    }

    pub fn counts(&self) -> Result<Counts> {
        let mut counts = Counts::default();
        for (port, network) in self.ports.iter().zip(&self.networks) {
            counts.health.missed += network.enter(dropped_by_device)?;
            counts.sent.push(port.outbound.lock().pairs.iter().map(|(_, traffic)| *traffic).collect());
            let inbound = port.inbound.lock();
            counts.received.push(inbound.traffic);
            counts.health.delivered += inbound.health.delivered;
            counts.health.late += inbound.health.late;
            counts.health.missed += inbound.health.missed;
        }
        Ok(counts)
    }
}

impl Drop for Wan {
    fn drop(&mut self) {
        self.stop.store(true, Relaxed);
    }
}

/// Gives the network namespace of the calling thread a device that leads to all sites.
fn open_device(address: Ipv4Addr) -> Result<tun_rs::SyncDevice> {
    // Packets carry IPv4 only. The file is missing where the kernel has no IPv6.
    let _ = std::fs::write("/proc/sys/net/ipv6/conf/default/disable_ipv6", "1");
    let device = tun_rs::DeviceBuilder::new()
        .name(DEVICE)
        .mtu(MTU as u16)
        .ipv4(address, 8, None)
        .tx_queue_len(DEVICE_QUEUE)
        .build_sync()
        .map_err(|error| NotAllowed(format!("TUN devices ({error})")))?;
    device.set_nonblocking(true)?;
    output_of(Command::new("ip").args(["link", "set", "lo", "up"]))?;
    Ok(device)
}

/// Sets up the network namespace of the calling thread as `site`.
fn open_port(topology: &Topology, site: usize) -> Result<Port> {
    let (device, now) = (open_device(address_of(site))?, Instant::now());
    let line = || Pipe::new(topology.lines[site], now);
    let pairs = topology.pairs[site].iter().map(|&pair| (Pipe::new(pair, now), Traffic::default())).collect();
    Ok(Port {
        device,
        outbound: Mutex::new(Outbound { line: line(), pairs, flows: Default::default() }),
        inbound: Mutex::new(Inbound { line: line(), traffic: Traffic::default(), health: Health::default() }),
        arriving: Mutex::default(),
    })
}

/// Packets that the calling thread's site dropped because its device was full.
fn dropped_by_device() -> Result<u64> {
    const SENT_DROPS_COLUMN: usize = 11;
    let table = std::fs::read_to_string("/proc/thread-self/net/dev")?;
    let row = table.lines().find_map(|row| row.trim_start().strip_prefix(DEVICE)?.strip_prefix(':'));
    Ok(row.and_then(|row| row.split_whitespace().nth(SENT_DROPS_COLUMN)).context("a site lost its device")?.parse()?)
}
