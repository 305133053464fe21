//! The network between the nodes.
//!
//! It behaves as a reliable transport on a bad line does. Every message takes its own time, so they overtake each
//! other. A cut is silent: what was sent into it arrives late if the cut ends soon, even if its sender has given up or
//! died, and otherwise the call fails after a long wait. A call that fails may still have been acted on.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::{DefaultHasher, Hash, Hasher},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use cobble_host::{
    Class, NetError, Service, Transport,
    net::{Carried, Congestion, Leg, MAX_MESSAGE, MAX_STRANGER_MESSAGE, Pacing, Path},
};
use cobble_model::{NodeId, Site};
use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep, sleep_until, timeout_at},
};
use tracing::trace;

use super::{
    Calls, Dice, Process, Trap,
    calls::{Fate, Message, Snare},
    process::noting_panics,
};

const WAN_ROUND_TRIP_MILLIS: RangeInclusive<u64> = 40..=300;
const LAN_ROUND_TRIP: Duration = Duration::from_millis(2);
const STRAGGLER_MILLIS: RangeInclusive<u64> = 0..=3_000;
/// How long a silent connection lasts before its calls fail.
const GIVE_UP_MILLIS: RangeInclusive<u64> = 5_000..=30_000;
/// A choked line refuses a call when its class already has this much waiting.
const MAX_QUEUE: Duration = Duration::from_secs(10);
/// For this long, a route that has become longer is measured as a queue.
const NEW_ROUTE: Duration = Duration::from_secs(20);

/// Requests and replies, without any headers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    pub messages: u64,
    pub bytes: u64,
}

struct Endpoint {
    site: Site,
    process: Arc<Process>,
    service: Option<Arc<dyn Service>>,
    congestion: Congestion,
    carried: Carried,
    /// Since they were last taken.
    paths: BTreeMap<NodeId, Path>,
}

/// One direction of a choked site's line, for one class.
type Queue = (Site, bool, Class);

#[derive(Default)]
struct State {
    endpoints: BTreeMap<NodeId, Endpoint>,
    round_trips: BTreeMap<(Site, Site), Duration>,
    /// What a round trip was before it was last set, and when that was.
    former_round_trips: BTreeMap<(Site, Site), (Duration, Instant)>,
    /// Each from a sender to a receiver.
    cuts: BTreeSet<(NodeId, NodeId)>,
    bytes_per_second: BTreeMap<Site, u64>,
    busy_until: BTreeMap<Queue, Instant>,
    packet_loss: f64,
    breakage: f64,
    straggling: f64,
    snares: Vec<Arc<Snare>>,
    traffic: BTreeMap<(Site, Site, &'static str), Traffic>,
    digest: DefaultHasher,
}

pub struct Network {
    dice: Dice,
    began: Instant,
    name_of: fn(&[u8]) -> &'static str,
    state: Mutex<State>,
    mended: Notify,
}

fn ordered(a: Site, b: Site) -> (Site, Site) {
    if a <= b { (a, b) } else { (b, a) }
}

impl Network {
    /// `name_of` says what a request is called.
    pub fn new(dice: Dice, name_of: fn(&[u8]) -> &'static str) -> Arc<Self> {
        Arc::new(Self { dice, began: Instant::now(), name_of, state: Mutex::default(), mended: Notify::new() })
    }

    /// Plugs a process in, in place of any earlier one with this id.
    pub fn attach(self: &Arc<Self>, id: NodeId, site: Site, process: Arc<Process>) -> Arc<dyn Transport> {
        self.state.lock().endpoints.insert(
            id,
            Endpoint {
                site,
                process,
                service: None,
                congestion: Congestion::default(),
                carried: Carried::default(),
                paths: BTreeMap::new(),
            },
        );
        self.mended.notify_waiters();
        Arc::new(Socket { network: self.clone(), id })
    }

    /// Lets go of a dead process, which would otherwise keep this network alive and be kept alive by it.
    pub fn detach(&self, id: NodeId) {
        let service = self.state.lock().endpoints.get_mut(&id).and_then(|endpoint| endpoint.service.take());
        drop(service);
    }

    /// Silences what `senders` send to `receivers`, replies included.
    pub fn cut_one_way(&self, senders: &[NodeId], receivers: &[NodeId]) {
        let pairs = senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to)));
        self.state.lock().cuts.extend(pairs.filter(|(from, to)| from != to));
    }

    pub fn cut(&self, these: &[NodeId], those: &[NodeId]) {
        self.cut_one_way(these, those);
        self.cut_one_way(those, these);
    }

    /// Ends the cuts between these nodes and those.
    pub fn join(&self, these: &[NodeId], those: &[NodeId]) {
        let between = |a, b| these.contains(a) && those.contains(b);
        let mut state = self.state.lock();
        let cuts = std::mem::take(&mut state.cuts);
        state.cuts = cuts.iter().filter(|(from, to)| !between(from, to) && !between(to, from)).copied().collect();
        self.mended.notify_waiters();
    }

    /// Ends all cuts and chokes.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.cuts.clear();
        state.bytes_per_second.clear();
        self.mended.notify_waiters();
    }

    /// Limits a site's line in each direction, or with `None` lifts the limit. Classes queue apart.
    pub fn choke(&self, site: &Site, bytes_per_second: Option<u64>) {
        match bytes_per_second {
            Some(rate) => self.state.lock().bytes_per_second.insert(site.clone(), rate),
            None => self.state.lock().bytes_per_second.remove(site),
        };
    }

    /// The chance that a message between sites must be sent again, which costs a round trip each time.
    pub fn set_packet_loss(&self, probability: f64) {
        self.state.lock().packet_loss = probability;
    }

    /// The chance that a message between sites is lost with its connection, so that the call fails.
    pub fn set_breakage(&self, probability: f64) {
        self.state.lock().breakage = probability;
    }

    /// The chance that a message, even within a site, takes seconds longer than those around it.
    pub fn set_straggling(&self, probability: f64) {
        self.state.lock().straggling = probability;
    }

    /// Replaces the round trip that would be drawn for these two sites.
    pub fn set_round_trip(&self, a: &Site, b: &Site, round_trip: Duration) {
        let (mut state, pair) = (self.state.lock(), ordered(a.clone(), b.clone()));
        if let Some(former) = state.round_trips.insert(pair.clone(), round_trip).filter(|&former| former != round_trip)
        {
            state.former_round_trips.insert(pair, (former, Instant::now()));
        }
    }

    /// Stops these messages at the receiver's door, until the trap is released.
    pub fn hold(&self, calls: Calls) -> Trap {
        self.trap(calls, Fate::Held)
    }

    /// Loses these messages, so that their calls fail, until the trap is released.
    pub fn lose(&self, calls: Calls) -> Trap {
        self.trap(calls, Fate::Lost)
    }

    fn trap(&self, calls: Calls, fate: Fate) -> Trap {
        let (snare, trap) = Snare::set(calls, fate);
        let mut state = self.state.lock();
        state.snares.retain(|snare| snare.is_set());
        state.snares.push(snare);
        trap
    }

    /// What has been sent so far, among the sending sites, receiving sites and names of calls that `counts` accepts.
    pub fn traffic(&self, counts: impl Fn(&Site, &Site, &str) -> bool) -> Traffic {
        let state = self.state.lock();
        let counted = state.traffic.iter().filter(|((from, to, name), _)| counts(from, to, name));
        counted.fold(Traffic::default(), |sum, (_, more)| Traffic {
            messages: sum.messages + more.messages,
            bytes: sum.bytes + more.bytes,
        })
    }

    /// The names of the calls so far. One that many pairs of sites have used comes that many times.
    pub fn names(&self) -> Vec<&'static str> {
        self.state.lock().traffic.keys().map(|&(.., name)| name).collect()
    }

    /// A hash of every message so far and of when it was sent. Two runs that share it were the same run.
    pub fn digest(&self) -> u64 {
        self.state.lock().digest.finish()
    }

    /// What the next message of this kind on this link draws from. More messages of other kinds leave it as it is.
    fn luck_of(&self, message: Message) -> Dice {
        self.dice.of(message).fork()
    }

    /// Accounts for a message, and says how long it will take, how long one packet would, and what it meets on its way.
    fn send(&self, message: Message, luck: &Dice, bytes: &[u8]) -> Result<(Duration, Duration, Leg), NetError> {
        assert!(bytes.len() <= MAX_MESSAGE, "a {} of {} bytes is too large to send", message.name, bytes.len());
        let state = &mut *self.state.lock();
        let (sender, receiver) = message.ends();
        let site_of = |node| state.endpoints.get(&node).map(|endpoint| endpoint.site.clone());
        let (from, to) = site_of(sender).zip(site_of(receiver)).ok_or_else(|| unreachable("no such node"))?;

        let (mut time, mut queued, mut lost) = (LAN_ROUND_TRIP / 2, Duration::ZERO, 0);
        let mut packet_time = time;
        if from != to {
            let drawn = |(a, b): &(Site, Site)| self.dice.of(format_args!("{a} and {b}")).millis(WAN_ROUND_TRIP_MILLIS);
            let round_trip = *state.round_trips.entry(ordered(from.clone(), to.clone())).or_insert_with_key(drawn);
            time = round_trip.mul_f64(luck.within(0.5..=0.55));
            packet_time = time;
            while luck.chance(state.packet_loss) {
                (time, lost) = (time + round_trip, lost + 1);
            }
            let former = state.former_round_trips.get(&ordered(from.clone(), to.clone()));
            if let Some((former, _)) = former.filter(|(_, changed)| changed.elapsed() < NEW_ROUTE) {
                queued = round_trip.saturating_sub(*former) / 2;
            }
            for queue in [(from.clone(), true, message.class), (to.clone(), false, message.class)] {
                let Some(&rate) = state.bytes_per_second.get(&queue.0) else { continue };
                let now = Instant::now();
                // The real transport keeps long messages out of the line's queue.
                let of_requests = state.busy_until.get(&(queue.0.clone(), queue.1, Class::Request));
                let wait = of_requests.map_or(Duration::ZERO, |&until| until - now);
                (queued, packet_time) = (queued + wait, packet_time + wait);
                let busy_until = state.busy_until.entry(queue).or_insert(now);
                if *busy_until > now + MAX_QUEUE && !message.is_reply {
                    return Err(NetError::Congested);
                }
                *busy_until = now.max(*busy_until) + Duration::from_secs_f64(bytes.len() as f64 / rate as f64);
                time += *busy_until - now;
            }
        }
        if luck.chance(state.straggling) {
            time += luck.millis(STRAGGLER_MILLIS);
        }
        (self.began.elapsed(), sender, receiver, bytes).hash(&mut state.digest);
        let traffic = state.traffic.entry((from, to, message.name)).or_default();
        traffic.messages += 1;
        traffic.bytes += bytes.len() as u64;
        Ok((time, packet_time, Leg { queue: Some(queued), packets: 1 + lost, lost }))
    }

    /// Notes what a message that has arrived shows: its own way, and for a reply that of its request.
    fn note_arrival(&self, (message, len): (Message, usize), inward: Leg, outward: Leg, round_trip: Duration) {
        let ((sender, receiver), mut state) = (message.ends(), self.state.lock());
        let congestion = state.endpoints[&sender].congestion;
        let is_wan = state.endpoints[&sender].site != state.endpoints[&receiver].site;
        let (class, bytes) = (message.class as usize, if is_wan { len as u64 } else { 0 });
        state.endpoints.entry(sender).and_modify(|endpoint| endpoint.carried.sent[class] += bytes);
        let Some(endpoint) = state.endpoints.get_mut(&receiver) else { return };
        endpoint.carried.received[class] += bytes;
        let path = endpoint.paths.entry(sender).or_default();
        (path.congestion, path.round_trip) = (congestion, Some(round_trip));
        for (sum, leg) in [(&mut path.inward, inward), (&mut path.outward, outward)] {
            leg.queue.inspect(|&queue| sum.note_queue(queue));
            (sum.packets, sum.lost) = (sum.packets + leg.packets, sum.lost + leg.lost);
        }
    }

    /// Resolves when the message is at its receiver's door.
    async fn travel(&self, message: Message, luck: &Dice, time: Duration) -> Result<(), NetError> {
        let (sender, receiver) = message.ends();
        let give_up = Instant::now() + time + luck.millis(GIVE_UP_MILLIS);
        trace!("{message} leaves");
        sleep(time).await;
        while self.state.lock().cuts.contains(&(sender, receiver)) {
            timeout_at(give_up, self.mended.notified()).await.map_err(|_| unreachable("the link is silent"))?;
            sleep(time).await;
        }
        let (snares, breakage) = {
            let state = self.state.lock();
            let is_wan = state.endpoints[&sender].site != state.endpoints[&receiver].site;
            (state.snares.clone(), if is_wan { state.breakage } else { 0.0 })
        };
        for snare in snares {
            if !snare.lets_through(&message).await {
                return Err(unreachable("lost on purpose"));
            }
        }
        if luck.chance(breakage) {
            return Err(unreachable("the connection broke"));
        }
        trace!("{message} arrives");
        Ok(())
    }

    async fn exchange(&self, message: Message, request: Bytes) -> Result<Bytes, NetError> {
        let luck = &self.luck_of(message);
        let (time, out, there) = self.send(message, luck, &request)?;
        self.travel(message, luck, time).await?;
        self.note_arrival((message, request.len()), there, Leg::default(), out * 2);
        let Some(reply) = self.answer(message, request).await else {
            self.miss(message.callee, luck).await;
            return Err(unreachable("the node is down"));
        };
        let message = Message { is_reply: true, ..message };
        let luck = &self.luck_of(message);
        let (time, home, back) = self.send(message, luck, reply.as_deref().unwrap_or_default())?;
        self.travel(message, luck, time).await?;
        self.note_arrival((message, reply.as_ref().map_or(0, Bytes::len)), back, there, out + home);
        reply.ok_or_else(|| unreachable("the request was dropped"))
    }

    /// The callee's answer, or `None` if it is dead or dies.
    async fn answer(&self, Message { caller, callee, .. }: Message, request: Bytes) -> Option<Option<Bytes>> {
        let (process, service) = {
            let state = self.state.lock();
            let endpoint = &state.endpoints[&callee];
            (endpoint.process.clone(), endpoint.service.clone()?)
        };
        let answer = async move {
            if request.len() > MAX_STRANGER_MESSAGE && !service.knows(caller) {
                return None;
            }
            service.answer(caller, request).await
        };
        process.run(answer).await
    }

    /// A dead node is silent until the caller gives up, or until it runs again and resets the connection.
    async fn miss(&self, node: NodeId, luck: &Dice) {
        let give_up = Instant::now() + luck.millis(GIVE_UP_MILLIS);
        while self.state.lock().endpoints[&node].process.is_dead() && Instant::now() < give_up {
            tokio::select! {
                () = self.mended.notified() => {}
                () = sleep_until(give_up) => {}
            }
        }
    }
}

fn unreachable(why: &str) -> NetError {
    NetError::Unreachable(why.into())
}

struct Socket {
    network: Arc<Network>,
    id: NodeId,
}

impl Transport for Socket {
    fn call(&self, peer: NodeId, class: Class, request: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let network = self.network.clone();
        let message =
            Message { name: (network.name_of)(&request), class, caller: self.id, callee: peer, is_reply: false };
        Box::pin(async move {
            // A task of the world's and not of the caller's, since what has been sent cannot be called back.
            let exchange = tokio::spawn(noting_panics(async move { network.exchange(message, request).await }));
            exchange.await.ok().flatten().unwrap_or_else(|| Err(unreachable("the run has ended")))
        })
    }

    fn tell(&self, peer: NodeId, request: Bytes) {
        let (network, name) = (self.network.clone(), (self.network.name_of)(&request));
        let message = Message { name, class: Class::Request, caller: self.id, callee: peer, is_reply: false };
        tokio::spawn(noting_panics(async move {
            let luck = &network.luck_of(message);
            let (time, out, there) =
                network.send(message, luck, &request).ok().filter(|(.., there)| there.lost == 0)?;
            network.travel(message, luck, time).await.ok()?;
            network.note_arrival((message, request.len()), there, Leg::default(), out * 2);
            network.answer(message, request).await
        }));
    }

    fn serve(&self, service: Arc<dyn Service>) {
        if let Some(endpoint) = self.network.state.lock().endpoints.get_mut(&self.id) {
            endpoint.service = Some(service);
        }
    }

    fn introduce(&self, _: NodeId, _: &[String]) {}

    fn keep_warm(&self, _: NodeId) {}

    fn measure(&self, own: Congestion) -> Vec<(NodeId, Path)> {
        let mut state = self.network.state.lock();
        let Some(endpoint) = state.endpoints.get_mut(&self.id) else { return Vec::new() };
        endpoint.congestion = own;
        std::mem::take(&mut endpoint.paths).into_iter().collect()
    }

    fn carried(&self) -> Carried {
        self.network.state.lock().endpoints.get(&self.id).map(|endpoint| endpoint.carried).unwrap_or_default()
    }

    /// Classes queue apart here, so long messages hold up no small ones.
    fn pace(&self, _: Option<Pacing>) {}

    fn addresses(&self) -> Vec<String> {
        vec![format!("{:?}:1", self.id)]
    }
}
