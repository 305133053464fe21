//! Engines on an imaginary network, in imaginary time.

use std::{
    collections::{BTreeMap, HashSet},
    net::SocketAddr,
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{Class, NetError};
use cobble_model::NodeId;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tokio::sync::oneshot;

use crate::{
    NodeKey,
    engine::Engine,
    outbox::{Outbox, Route, Ticket},
    session::Order,
};

pub const ONE_WAY: Duration = Duration::from_millis(75);
const WITHIN_A_SITE: Duration = Duration::from_micros(300);
pub const SECOND: Duration = Duration::from_secs(1);

pub type Pending = oneshot::Receiver<Result<Bytes, NetError>>;

pub struct World {
    pub now: Instant,
    pub nodes: Vec<Node>,
    /// Shares of the packets that are lost, and that arrive twice.
    pub loss: f64,
    pub duplication: f64,
    pub jitter: Duration,
    /// While this is there jitter reorders nothing. It has when each node's last packet arrives.
    pub in_order: Option<BTreeMap<usize, Instant>>,
    pub one_way: Duration,
    /// By node, if any share a site. Their packets for each other pass no line.
    pub sites: Vec<usize>,
    /// The time that a byte takes on the one line that all of the first nodes' packets share, and which nodes those
    /// are.
    pub line: Option<(Duration, usize)>,
    /// What would wait longer for that line is dropped.
    pub longest_queue: Duration,
    line_free: Instant,
    /// Until when a node reads no packet.
    pub stalled: Option<(usize, Instant)>,
    /// Packets from the first to the second are lost.
    pub cuts: HashSet<(usize, usize)>,
    /// Every packet that was sent, with its sender.
    pub sent: Vec<(usize, Bytes)>,
    /// While this is there, the panics that engines contain are counted, and do not fail the test.
    pub panics: Option<u32>,
    on_the_way: BTreeMap<(Instant, usize, u8), (usize, SocketAddr, Bytes)>,
    random: StdRng,
}

pub struct Node {
    key: NodeKey,
    pub engine: Engine,
    pub node: bool,
    /// The requests that were handed over. Each is answered with [`reply_to`] it.
    pub served: Vec<Bytes>,
    /// While this is there, requests are put here and not answered.
    pub held: Option<Vec<Ticket>>,
}

/// A request that names itself, and asks for a reply of some length.
pub fn request(name: u32, len: usize, reply_len: usize) -> Bytes {
    let head = [name.to_le_bytes(), (reply_len as u32).to_le_bytes()].concat();
    head.into_iter().chain(pattern(name)).take(len.max(8)).collect()
}

/// `None` for a request that is too short to be one.
pub fn reply_to(request: &[u8]) -> Option<Bytes> {
    let word = |at: usize| Some(u32::from_le_bytes(*request.get(at..)?.first_chunk()?));
    Some(pattern(!word(0)?).take(word(4)? as usize).collect())
}

fn pattern(seed: u32) -> impl Iterator<Item = u8> {
    (0u32..).map(move |index| (index.wrapping_add(seed).wrapping_mul(0x9e37_79b1) >> 24) as u8)
}

pub fn address(node: usize) -> SocketAddr {
    ([10, 0, 0, node as u8], 7000).into()
}

impl World {
    /// Nodes that have all been introduced to each other.
    pub fn new(nodes: usize, seed: u64) -> Self {
        #[cfg(test)]
        let seed = cobble_fakes::shifted(seed);
        #[cfg(test)]
        crate::chance::reseed(!seed);
        let now = Instant::now();
        let node = |_| {
            let key = NodeKey::generate();
            Node { engine: Engine::new(key.clone()), key, node: true, served: Vec::new(), held: None }
        };
        let mut world = Self {
            now,
            nodes: (0..nodes).map(node).collect(),
            loss: 0.0,
            duplication: 0.0,
            jitter: Duration::ZERO,
            in_order: None,
            one_way: ONE_WAY,
            sites: Vec::new(),
            line: None,
            longest_queue: Duration::MAX,
            line_free: now,
            stalled: None,
            cuts: HashSet::new(),
            sent: Vec::new(),
            panics: None,
            on_the_way: BTreeMap::new(),
            random: StdRng::seed_from_u64(seed),
        };
        (0..nodes).for_each(|node| world.restart(node));
        world
    }

    pub fn id(&self, node: usize) -> NodeId {
        self.nodes[node].key.id()
    }

    /// As after `kill -9`: the node says no goodbye, and remembers only who the others are.
    pub fn restart(&mut self, node: usize) {
        self.nodes[node].engine = Engine::new(self.nodes[node].key.clone());
        self.nodes[node].engine.set_own_addresses(vec![address(node)]);
        for other in (0..self.nodes.len()).filter(|other| *other != node) {
            let id = self.id(other);
            self.act(node, |engine, now, out| engine.introduce(now, id, &[address(other).to_string()], out));
        }
    }

    pub fn warm_all(&mut self) {
        let count = self.nodes.len();
        for (node, other) in (0..count * count).map(|pair| (pair / count, pair % count)).filter(|(a, b)| a != b) {
            let id = self.id(other);
            self.act(node, |engine, now, out| engine.keep_warm(now, id, out));
        }
        self.run(3 * SECOND);
    }

    /// The others take this node for a stranger, as they would after it was expelled.
    pub fn estrange(&mut self, stranger: usize) {
        let id = self.id(stranger);
        self.nodes[stranger].node = false;
        for node in (0..self.nodes.len()).filter(|node| *node != stranger) {
            self.act(node, |engine, now, out| engine.introduce(now, id, &[], out));
        }
    }

    /// How long a packet would now wait for the line.
    #[cfg(test)]
    pub fn queue(&self) -> Duration {
        self.line_free - self.now
    }

    pub fn cut(&mut self, a: usize, b: usize) {
        self.cuts.extend([(a, b), (b, a)]);
    }

    pub fn start(&mut self, from: usize, to: usize, class: Class, request: Bytes) -> Pending {
        let ((outcome, pending), to) = (oneshot::channel(), self.id(to));
        self.act(from, |engine, now, out| engine.call(now, to, Order { class, request, outcome }, out));
        pending
    }

    /// Runs until the call ends, which every call must.
    pub fn finish(&mut self, mut pending: Pending) -> Result<Bytes, NetError> {
        let limit = self.now + 600 * SECOND;
        loop {
            if let Ok(outcome) = pending.try_recv() {
                return outcome;
            }
            assert!(self.step(limit), "the call never ended");
        }
    }

    /// How long a small call takes.
    pub fn call(&mut self, from: usize, to: usize) -> Result<Duration, NetError> {
        let (start, request) = (self.now, request(self.random.random(), 100, 100));
        let pending = self.start(from, to, Class::Request, request.clone());
        assert_eq!(Some(self.finish(pending)?), reply_to(&request));
        Ok(self.now - start)
    }

    pub fn run(&mut self, time: Duration) {
        let until = self.now + time;
        while self.step(until) {}
        self.now = until;
    }

    pub fn deliver(&mut self, from: usize, to: usize, packet: &[u8]) {
        self.receive(to, Route::to(address(from)), packet);
    }

    pub fn receive(&mut self, node: usize, route: Route, packet: &[u8]) {
        let sender = self.nodes[node].engine.sender_of(packet);
        let record = self.nodes.iter().any(|other| other.node && Some(other.engine.id) == sender);
        self.act(node, |engine, now, out| {
            engine.receive(now, [(route, Duration::ZERO, packet)].into_iter(), record, out)
        });
    }

    /// Handles the next packet or alarm, unless it comes after `until`.
    fn step(&mut self, until: Instant) -> bool {
        let alarm =
            self.nodes.iter().enumerate().filter_map(|(index, node)| Some((node.engine.deadline()?, index))).min();
        let arrival = self.on_the_way.first_entry().filter(|first| alarm.is_none_or(|(at, _)| first.key().0 <= at));
        match (arrival, alarm) {
            (Some(first), _) if first.key().0 <= until => {
                let ((at, number, copy), (from, to, packet)) = first.remove_entry();
                self.now = at;
                if let Some((_, until)) = self.stalled.filter(|&(node, until)| address(node) == to && at < until) {
                    self.on_the_way.insert((until, number, copy), (from, to, packet));
                    return true;
                }
                let to = (0..self.nodes.len()).find(|node| address(*node) == to);
                if let Some(to) = to.filter(|to| !self.cuts.contains(&(from, *to))) {
                    self.deliver(from, to, &packet);
                }
            }
            (None, Some((at, node))) if at <= until => {
                // Time passes even if an alarm is due again at once.
                self.now = at.max(self.now + Duration::from_micros(1));
                self.act(node, Engine::on_time);
            }
            _ => return false,
        }
        true
    }

    pub fn act(&mut self, node: usize, action: impl FnOnce(&mut Engine, Instant, &mut Outbox)) {
        let (mut out, engine) = (Outbox::default(), &mut self.nodes[node].engine);
        action(engine, self.now, &mut out);
        engine.finish(self.now, &mut out);
        self.carry_out(node, out);
    }

    fn carry_out(&mut self, node: usize, out: Outbox) {
        if out.has_panicked {
            *self.panics.as_mut().expect("no engine panics") += 1;
        }
        for (route, range) in out.packets {
            self.transmit(node, route.remote().unwrap(), Bytes::copy_from_slice(&out.bytes[range]));
        }
        for crate::outbox::Request { ticket, bytes: request, .. } in out.requests {
            match (ticket, &mut self.nodes[node].held) {
                (None, _) => {}
                (Some(ticket), Some(held)) => held.push(ticket),
                (Some(ticket), None) => {
                    self.act(node, |engine, now, out| engine.reply(now, ticket, reply_to(&request), out))
                }
            }
            self.nodes[node].served.push(request);
        }
        for (route, packet) in out.unwrapped {
            self.receive(node, route, &packet);
        }
    }

    fn transmit(&mut self, from: usize, to: SocketAddr, packet: Bytes) {
        if (0..self.sites.len()).any(|node| address(node) == to && self.sites[node] == self.sites[from]) {
            self.on_the_way.insert((self.now + WITHIN_A_SITE, self.sent.len(), 0), (from, to, packet.clone()));
            return self.sent.push((from, packet));
        }
        let mut leaves = self.now;
        if let Some((byte_time, _)) = self.line.filter(|(_, behind)| from < *behind) {
            if self.line_free - self.now > self.longest_queue {
                return self.sent.push((from, packet));
            }
            self.line_free = self.line_free.max(self.now) + byte_time * (packet.len() as u32 + 28);
            leaves = self.line_free;
        }
        for copy in 0..1 + u8::from(self.random.random_bool(self.duplication)) {
            if !self.random.random_bool(self.loss) {
                let mut arrives = leaves + self.one_way + self.jitter.mul_f64(self.random.random());
                if let Some(last) = &mut self.in_order {
                    arrives = *last.entry(from).and_modify(|last| *last = arrives.max(*last)).or_insert(arrives);
                }
                self.on_the_way.insert((arrives, self.sent.len(), copy), (from, to, packet.clone()));
            }
        }
        self.sent.push((from, packet));
    }
}
