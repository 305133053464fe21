//! Joins the engine to a socket, a clock and the service.
//!
//! A call or a reply is sealed and sent on the thread that makes it. One task receives packets and keeps the alarms.
//! The engine's lock is never held across a system call, or while the service runs.

use std::{
    cell::Cell,
    future::poll_fn,
    io, iter,
    net::{IpAddr, SocketAddr},
    pin::pin,
    sync::{Arc, OnceLock, Weak},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{
    Class, NetError, Service, Transport,
    net::{Carried, Congestion, Inflow, MAX_MESSAGE, Pacing, Path},
    runtime::{expendable, extra_threads},
    uplink::{Lane, Uplink},
};
use cobble_model::{NodeId, Site};
use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use if_addrs::IfAddr;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Semaphore, oneshot},
    task::JoinSet,
};

use crate::{
    Cap, NodeKey, Settings, Traffic,
    clients::Clients,
    engine::Engine,
    outbox::{Arrival, Outbox, Request, Ticket},
    session::Order,
    socket::{Inbox, Socket},
    wire::SessionId,
};

/// How often the node looks at its own addresses, which a router or a dynamic name may have changed.
const OWN_ADDRESS_INTERVAL: Duration = Duration::from_secs(30);

/// About what the socket holds, at eight datagrams each.
const MAX_RECEIVES_PER_TURN: usize = 512;

/// The most requests of strangers that the service works on at once. They outlast their sessions, so the bound on
/// those is not enough.
const MAX_STRANGER_REQUESTS: usize = 64;

/// Room for a burst of fragments in each class.
const LARGEST_SPARE_OUTBOX: usize = 256 << 10;

thread_local! {
    /// An empty one, which need not grow again for each burst.
    static SPARE_OUTBOX: Cell<Outbox> = Cell::default();
}

/// The [`Transport`] of a real node. Dropping it frees its port.
pub struct Network {
    shared: Arc<Shared>,
    clients: Clients,
    tasks: Mutex<JoinSet<()>>,
}

struct Shared {
    socket: Socket,
    advertise: Vec<String>,
    service: OnceLock<Arc<dyn Service>>,
    strangers: Arc<Semaphore>,
    state: Mutex<State>,
}

struct State {
    engine: Engine,
    /// The receiving task while it sleeps, and the alarm that it will wake for.
    sleeper: Option<(Waker, Option<Instant>)>,
    closed: bool,
}

impl Network {
    pub async fn bind(key: &NodeKey, settings: Settings) -> io::Result<Arc<Self>> {
        let socket = Socket::bind(settings.listen).await?;
        let mut engine = Engine::new(key.clone());
        engine.set_own_addresses(socket.addresses());
        let state = Mutex::new(State { engine, sleeper: None, closed: false });
        let (service, strangers) = (OnceLock::new(), Arc::new(Semaphore::new(MAX_STRANGER_REQUESTS)));
        let shared = Arc::new(Shared { socket, advertise: settings.advertise, service, strangers, state });
        let mut tasks = JoinSet::new();
        tasks.spawn(shared.clone().watch_own_addresses());
        tasks.spawn(shared.clone().run());
        let granter = shared.clone();
        let clients = Clients::start(&mut tasks, move |lane, wanted| granter.grant(lane, wanted));
        Ok(Arc::new(Self { shared, clients, tasks: Mutex::new(tasks) }))
    }

    /// Tells every peer that this node is going, so that none waits for it, and fails every call from now on.
    pub async fn close(&self) {
        let mut tasks = std::mem::take(&mut *self.tasks.lock());
        tasks.shutdown().await;
        self.shared.act(Engine::close);
        self.shared.state.lock().closed = true;
    }

    /// Holds this node and its `neighbours`, the other nodes of its site, to a cap that they share. It is to be
    /// repeated every few seconds, to follow nodes that come, go or move.
    pub fn set_cap(&self, cap: Cap, neighbours: Vec<NodeId>) {
        self.clients.follow(cap);
        self.shared.state.lock().engine.set_cap(cap, neighbours);
    }

    /// Tells the site of this node and of every other, so that transfers can start at their lines' rates. It is to be
    /// repeated as [`Self::set_cap`] is.
    pub fn set_sites(&self, own: &Site, nodes: Vec<(NodeId, Site)>) {
        self.shared.state.lock().engine.set_sites(own, nodes);
    }

    /// What has passed between this node and `peer` since the start, with the headers.
    pub fn traffic(&self, peer: NodeId) -> Traffic {
        self.shared.state.lock().engine.traffic(peer)
    }

    /// Where the packets of `peer` come from. Behind a router, that is the router's public address.
    pub fn address_of(&self, peer: NodeId) -> Option<SocketAddr> {
        self.shared.state.lock().engine.address_of(Instant::now(), peer)
    }

    /// Tells where `peer` was before this node's start. It is dialled there too, so that no DNS need work.
    pub fn recall(&self, peer: NodeId, address: SocketAddr) {
        self.shared.state.lock().engine.recall(peer, address);
    }

    /// The node through which calls to `peer` go, unless they go directly.
    pub fn relay_to(&self, peer: NodeId) -> Option<NodeId> {
        self.shared.state.lock().engine.relay_to(Instant::now(), peer)
    }

    /// Those of the peers whose sessions run to an address on one of this machine's own networks, loopback aside. What
    /// a peer announces does not count, since most homes use the same private addresses.
    pub fn on_link(&self, mut peers: Vec<NodeId>) -> Vec<NodeId> {
        let interfaces = if_addrs::get_if_addrs().unwrap_or_default();
        let is_on_link = |address: SocketAddr| interfaces.iter().any(|it| is_lan_of(&it.addr, address.ip()));
        let (state, now) = (self.shared.state.lock(), Instant::now());
        let direct = |peer| state.engine.address_of(now, peer).filter(|_| state.engine.relay_to(now, peer).is_none());
        peers.retain(|&peer| direct(peer).is_some_and(is_on_link));
        peers
    }
}

/// A tunnel has no broadcast address, and is no LAN.
pub fn is_lan_of(interface: &IfAddr, peer: IpAddr) -> bool {
    !interface.is_loopback()
        && match (interface, peer.to_canonical()) {
            (IfAddr::V4(own), IpAddr::V4(peer)) => {
                own.broadcast.is_some() && own.ip & own.netmask == peer & own.netmask
            }
            (IfAddr::V6(own), IpAddr::V6(peer)) => own.ip & own.netmask == peer & own.netmask,
            _ => false,
        }
}

impl Uplink for Network {
    fn ask(&self, client: IpAddr, lane: Lane, wanted: usize) -> Option<oneshot::Receiver<usize>> {
        self.clients.ask(client, lane, wanted)
    }
}

impl Transport for Network {
    fn has_twin(&self, peer: NodeId) -> bool {
        self.shared.state.lock().engine.has_twin(Instant::now(), peer)
    }

    fn way_to(&self, peer: NodeId) -> Option<cobble_host::net::Way> {
        self.shared.state.lock().engine.way_to(Instant::now(), peer)
    }

    fn call(&self, peer: NodeId, class: Class, request: Bytes) -> BoxFuture<'static, Result<Bytes, NetError>> {
        let (outcome, receiver) = oneshot::channel();
        let order = Order { class, request, outcome };
        if order.request.len() > MAX_MESSAGE {
            order.fail(NetError::Unreachable("the request is too large to send".into()));
        } else {
            self.shared.act(|engine, now, out| engine.call(now, peer, order, out));
        }
        receiver
            .map(|outcome| outcome.unwrap_or_else(|_| Err(NetError::Unreachable("this node is stopping".into()))))
            .boxed()
    }

    fn tell(&self, peer: NodeId, request: Bytes) {
        self.shared.act(|engine, now, out| engine.tell(now, peer, &request, out));
    }

    fn rate_to(&self, peer: NodeId) -> Option<(f64, bool)> {
        self.shared.state.lock().engine.rate_to(Instant::now(), peer)
    }

    fn serve(&self, service: Arc<dyn Service>) {
        self.shared.service.get_or_init(|| service);
    }

    fn introduce(&self, peer: NodeId, addresses: &[String]) {
        self.shared.act(|engine, now, out| engine.introduce(now, peer, addresses, out));
    }

    fn keep_warm(&self, peer: NodeId) {
        self.shared.act(|engine, now, out| engine.keep_warm(now, peer, out));
    }

    fn measure(&self, own: Congestion) -> Vec<(NodeId, Path)> {
        self.shared.act(Engine::follow_rates);
        self.shared.state.lock().engine.measure(own)
    }

    fn carried(&self) -> Carried {
        self.shared.state.lock().engine.carried()
    }

    fn pace(&self, pacing: Option<Pacing>) {
        self.shared.state.lock().engine.pace(pacing);
    }

    fn limit_inflow(&self, inflow: Option<Inflow>) {
        self.shared.state.lock().engine.limit_inflow(inflow);
    }

    fn expect(&self, peer: NodeId, bytes: u32) {
        self.shared.act(|engine, now, out| engine.expect(now, peer, bytes, out));
    }

    fn addresses(&self) -> Vec<String> {
        let mut addresses = self.shared.advertise.clone();
        // The local ones let the nodes of one site talk over their LAN. Loopback serves only where there is no other.
        for local in self.shared.socket.addresses() {
            if (addresses.is_empty() || !local.ip().is_loopback()) && !addresses.contains(&local.to_string()) {
                addresses.push(local.to_string());
            }
        }
        self.shared.act(|engine, now, out| addresses.extend(engine.relay_addresses(now, out)));
        addresses
    }
}

impl Shared {
    /// Lets `action` change the engine, and then does what the engine asks for.
    fn act(self: &Arc<Self>, action: impl FnOnce(&mut Engine, Instant, &mut Outbox)) {
        let mut state = self.state.lock();
        if state.closed {
            return;
        }
        let (now, mut out) = (Instant::now(), SPARE_OUTBOX.take());
        action(&mut state.engine, now, &mut out);
        state.engine.finish(now, &mut out);
        let deadline = state.engine.deadline();
        let oversleeping =
            state.sleeper.take_if(|(_, until)| deadline.is_some_and(|at| until.is_none_or(|until| at < until)));
        drop(state);

        self.socket.send(&out);
        if let Some((waker, _)) = oversleeping {
            waker.wake();
        }
        self.follow_up(&mut out);
        if out.bytes.capacity() <= LARGEST_SPARE_OUTBOX {
            out.bytes.clear();
            out.packets.clear();
            SPARE_OUTBOX.set(out);
        }
    }

    fn grant(self: &Arc<Self>, lane: Lane, wanted: usize) -> Result<usize, Instant> {
        let mut granted = Ok(wanted);
        self.act(|engine, now, out| granted = engine.grant(now, lane, wanted, out));
        granted
    }

    fn follow_up(self: &Arc<Self>, out: &mut Outbox) {
        for request in out.requests.drain(..) {
            self.answer(request);
        }
        for (route, packet) in out.unwrapped.drain(..) {
            self.receive(iter::once((route, Duration::ZERO, &packet[..])));
        }
        for (peer, names) in out.lookups.drain(..) {
            let shared = self.clone();
            tokio::spawn(async move {
                let found = look_up(&names).await;
                shared.act(|engine, _, _| engine.looked_up(peer, found));
            });
        }
    }

    /// The fragments of a message come one after another, and share a pass through the engine.
    fn receive<'a>(self: &Arc<Self>, packets: impl Iterator<Item = Arrival<'a>>) {
        let mut packets = packets.peekable();
        while let Some(first @ (.., packet)) = packets.next() {
            let (session, sender) = (SessionId::at_start_of(packet), self.state.lock().engine.sender_of(packet));
            let node = sender.zip(self.service.get()).is_some_and(|(sender, service)| service.knows(sender));
            let follows = |(.., next): &Arrival| sender.is_some() && SessionId::at_start_of(next) == session;
            let run = iter::once(first).chain(iter::from_fn(|| packets.next_if(follows)));
            self.act(|engine, now, out| engine.receive(now, run, node, out));
        }
    }

    fn answer(self: &Arc<Self>, Request { from, ticket, bytes, abandoned }: Request) {
        let mut answer = Answer { shared: Arc::downgrade(self), ticket, reply: None };
        let Some(service) = self.service.get().cloned() else { return };
        let is_known_node = service.knows(from);
        let work = async move {
            let only_reads = service.only_reads(&bytes);
            tokio::select! {
                biased;
                reply = service.answer(from, bytes) => answer.set(reply),
                _ = abandoned, if only_reads => {}
            }
        };
        if is_known_node {
            extra_threads().unwrap_or_else(Handle::current).spawn(work);
        } else if let Ok(permit) = self.strangers.clone().try_acquire_owned() {
            tokio::spawn(expendable(work.map(move |()| drop(permit))));
        }
    }

    async fn run(self: Arc<Self>) {
        let mut inbox = Inbox::new();
        let mut alarm = pin!(tokio::time::sleep(Duration::ZERO));
        let turn = |context: &mut Context| {
            self.state.lock().sleeper = None;
            // On a busy node this task's turn comes seldom. All that has arrived is taken before any alarm, or packets
            // that only wait in the socket would count as lost, and soon be.
            let drained = (0..MAX_RECEIVES_PER_TURN).any(|_| {
                let empty = self.socket.poll_receive(context, &mut inbox).is_pending();
                self.receive(inbox.packets());
                empty
            });
            if self.state.lock().engine.deadline().is_some_and(|at| at <= Instant::now()) {
                self.act(Engine::on_time);
            }

            let mut state = self.state.lock();
            let deadline = state.engine.deadline();
            state.sleeper = Some((context.waker().clone(), deadline));
            drop(state);
            let due = deadline.is_some_and(|deadline| {
                if alarm.deadline() != deadline.into() {
                    alarm.as_mut().reset(deadline.into());
                }
                deadline <= Instant::now() || alarm.as_mut().poll(context).is_ready()
            });
            if due || !drained {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        };
        tokio::task::unconstrained(poll_fn(turn)).await
    }

    async fn watch_own_addresses(self: Arc<Self>) {
        loop {
            let own = [look_up(&self.advertise).await, self.socket.addresses()].concat();
            self.act(|engine, _, _| engine.set_own_addresses(own));
            tokio::time::sleep(OWN_ADDRESS_INTERVAL).await;
        }
    }
}

/// Sends the reply when it is dropped, so that a service which panics leaves no caller waiting.
struct Answer {
    shared: Weak<Shared>,
    ticket: Option<Ticket>,
    reply: Option<Bytes>,
}

impl Answer {
    fn set(&mut self, reply: Option<Bytes>) {
        self.reply = reply;
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        if let Some((shared, ticket)) = self.shared.upgrade().zip(self.ticket) {
            shared.act(|engine, now, out| engine.reply(now, ticket, self.reply.take(), out));
        }
    }
}

/// An address that is given in numbers needs no DNS.
async fn look_up(names: &[String]) -> Vec<SocketAddr> {
    join_all(names.iter().map(tokio::net::lookup_host)).await.into_iter().flatten().flatten().collect()
}
