//! The threads that move packets.
//!
//! Each thread serves a few sites, and visits them on a short tick. Waking for every packet would cost more than
//! moving it, and the kernel would charge that cost to the sender, which is the store under test.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustix::io::{read, write};
use tun_rs::SyncDevice;

use super::pipe::{Dropped, Pipe, Traffic};
use super::{Health, LATE, MTU, site_of};
use crate::sandbox::Urgency;

pub(super) const TICK: Duration = Duration::from_micros(500);
/// Packets taken from one site before the thread turns to its others.
pub(super) const BATCH: usize = 512;

pub(super) type Packet = Box<[u8]>;

/// A site's end of the WAN.
pub(super) struct Port {
    pub device: SyncDevice,
    pub outbound: Mutex<Outbound>,
    pub inbound: Mutex<Inbound>,
    /// Packets on their way here, with their sender and the time at which they reach the site's line.
    pub arriving: Mutex<Vec<(usize, Instant, Packet)>>,
}

pub(super) struct Outbound {
    pub line: Pipe,
    pub pairs: Vec<(Pipe, Traffic)>,
    /// The receiving site and both ports of each packet.
    pub flows: HashSet<(usize, [u8; 4])>,
}

pub(super) struct Inbound {
    pub line: Pipe,
    pub traffic: Traffic,
    pub health: Health,
}

/// What only the thread that serves a site touches.
struct Served {
    site: usize,
    last_drained: Instant,
    taken: Vec<Packet>,
    /// By sender. A pair never reorders, so each queue is in order of arrival.
    in_flight: Vec<VecDeque<(Instant, Packet)>>,
    on_line: VecDeque<(Instant, Packet)>,
    random: SmallRng,
}

pub(super) fn forward(ports: Arc<[Port]>, sites: Vec<usize>, stop: Arc<AtomicBool>) {
    // A real network does not wait for a busy node's CPU. Where this is not allowed, `Health` shows the effect.
    Urgency::Wan.claim();
    let mut served: Vec<_> = sites.into_iter().map(|site| Served::new(site, ports.len())).collect();
    while !stop.load(Relaxed) {
        let mut drained = true;
        for site in &mut served {
            drained &= site.take_sent(&ports);
            site.deliver(&ports[site.site]);
        }
        if drained {
            std::thread::sleep(TICK);
        }
    }
}

impl Served {
    fn new(site: usize, sites: usize) -> Self {
        Self {
            site,
            last_drained: Instant::now(),
            taken: Vec::new(),
            in_flight: vec![VecDeque::new(); sites],
            on_line: VecDeque::new(),
            random: SmallRng::from_os_rng(),
        }
    }

    /// Puts what the site has sent on its way. Returns whether that was all of it.
    fn take_sent(&mut self, ports: &[Port]) -> bool {
        let port = &ports[self.site];
        let mut buffer = [0; MTU];
        let sent = std::iter::from_fn(|| read(&port.device, &mut buffer).ok().map(|length| buffer[..length].into()));
        self.taken.extend(sent.take(BATCH));
        // Read after the last packet, so that none enters the WAN before it was sent.
        let (now, drained) = (Instant::now(), self.taken.len() < BATCH);
        // No packet has waited in the device for longer than it has gone without being empty.
        if now - self.last_drained > LATE {
            port.inbound.lock().health.late += self.taken.len() as u64;
        }
        if drained {
            self.last_drained = now;
        }
        let Outbound { line, pairs, flows } = &mut *port.outbound.lock();
        for packet in self.taken.drain(..) {
            let Some(to) = destination(&packet).filter(|&to| to < ports.len() && to != self.site) else { continue };
            let (pair, traffic) = &mut pairs[to];
            traffic.count(packet.len());
            flows.extend(ports_of(&packet).map(|ports| (to, ports)));
            let on_wire = line.carry(now, packet.len(), &mut self.random);
            match on_wire.and_then(|at| pair.carry(at, packet.len(), &mut self.random)) {
                Ok(arrival) => ports[to].arriving.lock().push((self.site, arrival, packet)),
                Err(Dropped::Overflowed) => traffic.overflowed += 1,
                Err(Dropped::Lost) => {}
            }
        }
        drained
    }

    /// The first packet to have reached the site's line by `now`.
    fn next_arrival(&mut self, now: Instant) -> Option<(Instant, Packet)> {
        let arrived = self.in_flight.iter_mut().filter(|queue| queue.front().is_some_and(|(at, _)| *at <= now));
        arrived.min_by_key(|queue| queue[0].0)?.pop_front()
    }

    fn deliver(&mut self, port: &Port) {
        for (from, arrival, packet) in port.arriving.lock().drain(..) {
            self.in_flight[from].push_back((arrival, packet));
        }
        let now = Instant::now();
        let Inbound { line, traffic, health } = &mut *port.inbound.lock();
        while let Some((arrival, packet)) = self.next_arrival(now) {
            traffic.count(packet.len());
            match line.carry(arrival, packet.len(), &mut self.random) {
                Ok(due) => self.on_line.push_back((due, packet)),
                Err(Dropped::Overflowed) => traffic.overflowed += 1,
                Err(Dropped::Lost) => {}
            }
        }
        let due = self.on_line.partition_point(|(due, _)| *due <= now);
        let missed = self.on_line.range(..due).filter(|(_, packet)| write(&port.device, packet).is_err()).count();
        // Each packet is taken to have been as late as the last one written.
        let written = if due > 0 { Instant::now() } else { now };
        health.late += self.on_line.drain(..due).filter(|(due, _)| written - *due > LATE).count() as u64;
        health.delivered += due as u64;
        health.missed += missed as u64;
    }
}

/// The site that an IPv4 packet is addressed to.
pub(super) fn destination(packet: &[u8]) -> Option<usize> {
    let address: [u8; 4] = packet.get(16..20)?.try_into().ok()?;
    (packet[0] >> 4 == 4).then(|| site_of(address.into()))?
}

/// TCP and UDP both start with the two ports.
fn ports_of(packet: &[u8]) -> Option<[u8; 4]> {
    packet.get(usize::from(packet[0] & 0xf) * 4..)?.first_chunk().copied()
}
