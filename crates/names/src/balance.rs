//! Spreading members' connections over the nodes of a site.
//!
//! A router forwards a port to one machine. The node there hands each connection, still encrypted, to whichever node of
//! the site has the fewest, and copies bytes both ways. A handover starts with the receiver's secret, which only the
//! cluster's nodes can ask for, and the client's address, so that limits by address still hold. A node accepts one only
//! while it has a quorum. Whatever is not accepted promptly is served where it arrived.
//!
//! The receiver's kernel knows only the connection between the two nodes. So a handover has a ticket, with which the
//! receiver can ask what the client itself has acknowledged.

use std::{
    collections::BTreeMap,
    io,
    net::{IpAddr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use cobble_cluster::Cluster;
use cobble_model::{NodeId, record};
use parking_lot::Mutex;
use rustix::net::sockopt;
use serde::{Deserialize, Serialize};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy},
    net::{
        TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, oneshot},
    time::{Instant, sleep, timeout},
};

use crate::{
    Locator, TcpInfo,
    calls::{self, NameCall},
    has_hung_up,
};

/// The first byte of a handover. Neither TLS nor HTTP starts with it.
const HANDOVER: u8 = 1;
/// The answer of a node that takes the connection.
const ACCEPTED: u8 = 0;
/// A connection that has waited to be accepted for longer is not handed over, or its request would seem new.
pub const FRESH_FOR: Duration = Duration::from_secs(1);
/// A round trip on a LAN, to a node that may be busy.
const TIMEOUT: Duration = Duration::from_millis(250);
/// How long a node that failed to accept is left alone.
const REST: Duration = Duration::from_secs(5);
/// How often a connection looks whether the node that has it is still up. One that lost power does not say so.
const WATCH_EVERY: Duration = Duration::from_secs(1);
/// How long the rest of a refused request is thrown away, so that the client gets to read why.
const LINGER: Duration = Duration::from_secs(2);
/// The same while the client has yet to take the end of its answer. Closed, the connection would meet its next bytes with a
/// reset, which discards that end.
const LONGEST_LINGER: Duration = Duration::from_secs(120);
/// How often a silent client is probed. The node that serves it cannot tell that it has vanished.
const PROBE_EVERY: Duration = Duration::from_secs(5);
const PIECE: usize = 8 << 10;

/// How a node takes handovers.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Receiver {
    address: SocketAddr,
    secret: u128,
}

/// Names one connection that a node carries.
#[derive(Serialize, Deserialize)]
struct Ticket {
    node: NodeId,
    number: u64,
}

/// Asks how many bytes a client has acknowledged.
type Question = oneshot::Sender<u64>;

/// The node that has handed a connection to this one.
pub struct Carrier {
    cluster: Arc<Cluster>,
    ticket: Ticket,
}

impl Carrier {
    /// How many of the bytes that followed the handover the client's machine has acknowledged, unless the client has left.
    pub async fn acknowledged(&self) -> Option<u64> {
        let Ticket { node, number } = self.ticket;
        calls::ask(&self.cluster, node, &NameCall::Acknowledged(number), ACKNOWLEDGED).await?
    }
}

/// A ticket's number, which is known to its balancer for as long as this lives.
struct Carried<'a>(&'a Balancer, u64);

impl Drop for Carried<'_> {
    fn drop(&mut self) {
        self.0.carried.lock().remove(&self.1);
    }
}

pub fn is_handover(first_byte: u8) -> bool {
    first_byte == HANDOVER
}

#[derive(Default)]
struct Neighbour {
    receiver: Option<Receiver>,
    resting_until: Option<Instant>,
    /// Each of its connections holds a clone.
    connections: Arc<()>,
}

/// Counts as one of a node's connections for as long as it lives.
pub struct Share {
    node: NodeId,
    count: Arc<()>,
}

pub struct Balancer {
    cluster: Arc<Cluster>,
    locate: Locator,
    pub(crate) own: Receiver,
    /// This node included.
    nodes: Mutex<BTreeMap<NodeId, Neighbour>>,
    /// By the numbers of their tickets.
    carried: Mutex<BTreeMap<u64, mpsc::Sender<Question>>>,
}

impl Balancer {
    /// `address` is this node's S3 port.
    pub(crate) fn new(cluster: Arc<Cluster>, locate: Locator, address: SocketAddr) -> Self {
        let (nodes, carried) = Default::default();
        Self { cluster, locate, own: Receiver { address, secret: rand::random() }, nodes, carried }
    }

    /// Picks the node for a new connection. That is this one if others already have `most` from it.
    pub fn assign(&self, is_serving: bool, most: usize) -> Share {
        let (mut nodes, now) = (self.nodes.lock(), Instant::now());
        let others = nodes.iter().filter(|(id, _)| **id != self.cluster.id());
        let has_room = others.map(|(_, node)| Arc::strong_count(&node.connections) - 1).sum::<usize>() < most;
        let mates = self.cluster.site_mates().into_iter().filter(|&mate| has_room && self.cluster.is_up(mate));
        let loads = mates.chain(is_serving.then(|| self.cluster.id())).filter_map(|id| {
            let node = nodes.entry(id).or_default();
            let is_rested = node.resting_until.is_none_or(|until| until <= now);
            is_rested.then(|| (Arc::strong_count(&node.connections), rand::random::<u16>(), id))
        });
        let node = loads.min().map_or(self.cluster.id(), |(.., id)| id);
        Share { node, count: nodes.entry(node).or_default().connections.clone() }
    }

    /// Carries the connection to its end and returns true, unless it is for this node to serve. Nothing has then been
    /// read from it.
    pub async fn hand_over(&self, share: &mut Share, client: &mut TcpStream, from: IpAddr) -> bool {
        if share.node == self.cluster.id() {
            return false;
        }
        let (carried, (asker, questions)) = (Carried(self, rand::random()), mpsc::channel(1));
        self.carried.lock().insert(carried.1, asker);
        let opened = timeout(TIMEOUT, self.open(share.node, from, carried.1)).await.ok().flatten();
        let is_fresh = TcpInfo::of(client).is_ok_and(|info| info.since_sent < FRESH_FOR);
        let Some(mut neighbour) = opened.filter(|_| is_fresh) else {
            let mut nodes = self.nodes.lock();
            if is_fresh {
                let node = nodes.entry(share.node).or_default();
                (node.receiver, node.resting_until) = (None, Some(Instant::now() + REST));
            }
            share.node = self.cluster.id();
            share.count = nodes.entry(share.node).or_default().connections.clone();
            return false;
        };
        let is_gone = async {
            while self.cluster.is_up(share.node) {
                sleep(WATCH_EVERY).await;
            }
        };
        tokio::select! {
            () = relay(client, &mut neighbour, questions) => {}
            () = is_gone => {}
        }
        true
    }

    /// The answer to [`Carrier::acknowledged`].
    pub(crate) async fn acknowledged(&self, ticket: u64) -> Option<u64> {
        let (asker, (question, answer)) = (self.carried.lock().get(&ticket)?.clone(), oneshot::channel());
        asker.try_send(question).ok()?;
        answer.await.ok()
    }

    async fn open(&self, node: NodeId, client: IpAddr, number: u64) -> Option<TcpStream> {
        let known = self.nodes.lock().get(&node)?.receiver;
        let receiver: Receiver = match known {
            Some(receiver) => receiver,
            None => calls::ask(&self.cluster, node, &NameCall::Handover, RECEIVER).await?,
        };
        self.nodes.lock().get_mut(&node)?.receiver = Some(receiver);
        let ip = Some(receiver.address.ip()).filter(|ip| !ip.is_unspecified()).or_else(|| (self.locate)(node))?;
        let mut stream = TcpStream::connect((ip, receiver.address.port())).await.ok()?;
        stream.set_nodelay(true).ok()?;
        let client = match client {
            IpAddr::V4(client) => client.to_ipv6_mapped(),
            IpAddr::V6(client) => client,
        };
        let ticket = TICKET.encode(&Ticket { node: self.cluster.id(), number });
        let length = [ticket.len().try_into().ok()?];
        let head = [&[HANDOVER][..], &receiver.secret.to_be_bytes(), &client.octets(), &length, &ticket].concat();
        stream.write_all(&head).await.ok()?;
        (stream.read_u8().await.ok()? == ACCEPTED).then_some(stream)
    }

    /// Accepts a connection that [is a handover](is_handover), and returns the address of its client.
    pub async fn take_over(&self, stream: &mut TcpStream) -> io::Result<(IpAddr, Option<Carrier>)> {
        let head = async {
            let (_, secret, client) = (stream.read_u8().await?, stream.read_u128().await?, stream.read_u128().await?);
            let mut ticket = vec![0; stream.read_u8().await?.into()];
            stream.read_exact(&mut ticket).await?;
            io::Result::Ok((secret, client, ticket))
        };
        let (secret, client, ticket) = timeout(TIMEOUT, head).await??;
        if secret != self.own.secret {
            return Err(io::ErrorKind::PermissionDenied.into());
        }
        stream.write_u8(ACCEPTED).await?;
        let carrier = TICKET.decode(&ticket).ok().map(|ticket| Carrier { cluster: self.cluster.clone(), ticket });
        Ok((Ipv6Addr::from_bits(client).to_canonical(), carrier))
    }
}

/// Passes on what the client sends. Once it has hung up, the end of its request leaves together with that news, or the
/// neighbour could carry out a request that was given up long ago.
async fn pass_on(
    client: &mut ReadHalf<'_>,
    neighbour: &mut WriteHalf<'_>,
    mut questions: mpsc::Receiver<Question>,
) -> io::Result<()> {
    let mut piece = vec![0; PIECE];
    loop {
        let length = tokio::select! {
            biased;
            length = client.read(&mut piece) => length?,
            Some(question) = questions.recv() => {
                let _ = question.send(TcpInfo::of(client.as_ref())?.acknowledged);
                continue;
            }
        };
        if length == 0 {
            return Ok(());
        } else if has_hung_up(client.as_ref()) {
            sockopt::set_tcp_cork(neighbour.as_ref(), true)?;
        }
        neighbour.write_all(&piece[..length]).await?;
    }
}

/// Ends when the neighbour has no more to say, so that its limits on idle and slow clients bound this side too.
async fn relay(client: &mut TcpStream, neighbour: &mut TcpStream, questions: mpsc::Receiver<Question>) {
    let _ = sockopt::set_tcp_keepidle(&*client, PROBE_EVERY)
        .and(sockopt::set_tcp_keepintvl(&*client, PROBE_EVERY))
        .and(sockopt::set_socket_keepalive(&*client, true));
    let ((mut from_client, mut to_client), (mut from_neighbour, mut to_neighbour)) =
        (client.split(), neighbour.split());
    let requests = async {
        let _ = pass_on(&mut from_client, &mut to_neighbour, questions).await;
        let _ = to_neighbour.shutdown().await;
        std::future::pending().await
    };
    tokio::select! {
        () = requests => {}
        _ = copy(&mut from_neighbour, &mut to_client) => {}
    }
    let _ = to_client.shutdown().await;
    let ended = Instant::now();
    while timeout(LINGER, copy(&mut from_client, &mut tokio::io::sink())).await.is_err()
        && TcpInfo::of(to_client.as_ref()).is_ok_and(|info| info.is_delivering_its_end)
        && ended.elapsed() < LONGEST_LINGER
    {}
}

record!(const TICKET: Ticket = "ticket of a handover");
record!(pub(crate) const ACKNOWLEDGED: Option<u64> = "bytes that a client has acknowledged");
record!(pub(crate) const RECEIVER: Receiver = "receiver of connections");
