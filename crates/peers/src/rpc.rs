//! Typed calls between nodes.
//!
//! A request is the call's id, the sender's [`FormatState`] and the newest format that it reads, in a byte each. If it is
//! made for a member, the last of these has its top bit set, and two bytes of [`Urgency`] follow. Then comes the call in
//! postcard, and the fingerprint of the trust list if the cluster has one. A reply is a `Result` in postcard and then its
//! sender's format state, or that byte alone if the formats do not match.
//!
//! A format state is read after its message was encoded, so it is only an upper bound, and no decoder may depend on it.
//! A call that changes takes a new id. Every call may be sent twice, so handlers are idempotent. A node calls itself
//! the same way, without the network.

use std::{any::type_name, collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{
    Class, DiskError, NetError,
    priority::{Priority, Urgency},
};
#[cfg(feature = "fixtures")]
use cobble_model::format::fixtures::{Sample, samples_of};
use cobble_model::{
    Epoch, Format, NodeId,
    format::{FormatState, Undecodable},
    mutation::rule,
};
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Direction, Error, Formats, Peers};

/// What can cross the network or lie on a disk.
pub trait Wire: Serialize + DeserializeOwned + Send + Sync + 'static {}
impl<T: Serialize + DeserializeOwned + Send + Sync + 'static> Wire for T {}

pub trait Call: Wire {
    /// Part of the wire format. Membership has 1 to 15, entries 16 to 31, layout 32 to 47, repair 48 to 79, blocks 80
    /// to 111, surveys 112 to 118, the crates above 119, and the site's cache of small bodies 120 and 121, and relayed
    /// bodies 122.
    const ID: u8;
    const CLASS: Class = Class::Request;
    /// Whether a node that has not joined may make this call.
    const OPEN: bool = false;
    /// Whether the work may be dropped once the caller has given up. It is set where a disk's queue is at stake.
    const ONLY_READS: bool = false;
    type Reply: Wire;
}

/// Why a node that was reached did not do what it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the partition has moved since; the layout is now at epoch {}", .0.0)]
    NewerLayout(Epoch),
    #[error("it does not count for this partition yet")]
    NotCounting,
    #[error("the stamp is below its closed watermark")]
    BelowWatermark,
    #[error("it is too busy")]
    Busy,
    /// The disk's queue is full. Unlike after `Busy`, calls that need no seek are still welcome.
    #[error("its disk has too many reads waiting")]
    DiskBusy,
    #[error("its disk is full")]
    DiskFull,
    #[error("its copy is damaged, and has yet to be mended")]
    Damaged,
    #[error("its disk failed: {0}")]
    DiskFailed(String),
    #[error("{0}")]
    Denied(String),
    #[error("the body that another replica was to relay has not come")]
    NoBody,
    /// The caller puts in the name.
    #[error("its release does not have the call {0}")]
    UnknownCall(String),
    /// Only for keys that have been swapped.
    #[error("a conditional write of the key may not have seen this version")]
    Late,
}

cobble_model::fixture!("refusal", type Result<(), Refusal>);

impl From<Undecodable> for Refusal {
    fn from(error: Undecodable) -> Self {
        DiskError::from(error).into()
    }
}

impl From<DiskError> for Refusal {
    fn from(error: DiskError) -> Self {
        match error {
            DiskError::Full => Self::DiskFull,
            DiskError::Unproven => Self::Damaged,
            DiskError::Busy => Self::DiskBusy,
            other => Self::DiskFailed(other.to_string()),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::BelowWatermark => Self::Expired,
            Refusal::Busy | Refusal::DiskBusy => Self::Overloaded,
            Refusal::DiskFull => Self::DiskFull,
            Refusal::Late => Self::Undecided,
            Refusal::Damaged => Self::Disk(DiskError::Unproven),
            Refusal::DiskFailed(why) => Self::Disk(DiskError::Io(why)),
            other => Self::Refused(other.to_string()),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    /// The peer may or may not have acted on the call.
    #[error("no answer")]
    Unreachable,
    #[error("refused: {0}")]
    Refused(#[from] Refusal),
}

fn encode_after<T: Serialize>(start: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, start).expect("our own types always encode")
}

fn name_of<C>() -> &'static str {
    type_name::<C>().trim_end_matches('>').rsplit("::").next().unwrap_or_default()
}

/// How long a call may stay unanswered. Nothing that a member waits for depends on these: lateness moves it on sooner.
fn time_limit(class: Class) -> Duration {
    match class {
        Class::Request => Duration::from_secs(20),
        Class::Bulk | Class::Repair => Duration::from_secs(90),
    }
}

/// In a request's third byte.
const HAS_URGENCY: u8 = 0x80;

/// All that comes before the call, but for the format state.
fn header(id: u8, newest: Format, urgency: Option<Urgency>) -> Vec<u8> {
    let mut request = Vec::with_capacity(128);
    request.extend([id, 0, newest.0 | urgency.map_or(0, |_| HAS_URGENCY)]);
    request.extend(urgency.into_iter().flat_map(Urgency::to_bytes));
    request
}

cobble_model::fixture!("header of a member's call", bytes {
    let long_after = tokio::time::Instant::now() + Duration::from_secs(3600);
    header(16, Format::RELEASE_0_4, Some(Urgency { priority: Priority::draw(100, u64::MAX), due: long_after }))
});

impl Peers {
    fn request<C: Call>(&self, call: &C, urgency: Option<Urgency>) -> Bytes {
        let request = header(C::ID, self.formats.newest, urgency);
        let mut request = encode_after(request, call);
        request[1] = self.formats.state().to_byte();
        request.extend(self.generation.trailer());
        request.into()
    }

    /// Sends a short call in one packet, and wants no reply. Only for what saves time if it arrives, and may be lost.
    pub fn tell<C: Call<Reply = ()>>(self: &Arc<Self>, peer: NodeId, call: &C) {
        if peer == self.id() {
            // It ends at once, and must not be crowded out by the stragglers that wait for a node that has just died.
            self.spawn(self.call(peer, call).map(drop));
        } else if self.knows(peer) {
            let request = self.request(call, None);
            self.lines.meter(peer, C::ID).count(Direction::Out, request.len());
            self.net.tell(peer, request);
        }
    }

    pub fn call<C: Call>(
        self: &Arc<Self>,
        peer: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, Failure>> + Send + 'static + use<C> {
        self.call_as(C::CLASS, peer, call)
    }

    /// For a long call whose class depends on who waits for it. The reply comes in the same class.
    pub fn call_as<C: Call>(
        self: &Arc<Self>,
        class: Class,
        peer: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, Failure>> + Send + 'static + use<C> {
        let is_bulk = crate::bulk::is_bulk();
        let urgency = if is_bulk { Urgency::new(Priority::BACKGROUND) } else { Urgency::current() };
        let urgency = Some(urgency).filter(|urgency| urgency.priority != Priority::VITAL);
        let (request, peers) = (self.request(call, urgency), self.clone());
        async move {
            let exchange = async {
                if is_bulk
                    && C::CLASS == Class::Request
                    && let Some(reply) = Box::pin(peers.in_bundle(peer, request.clone())).await?
                {
                    return Ok(reply);
                }
                if peer == peers.id() {
                    let node = peers.node().ok_or(Failure::Unreachable)?;
                    return node.answer(peer, request).await.ok_or(Failure::Unreachable);
                }
                if !peers.knows(peer) && peers.is_expelled(peer) {
                    return Err(Failure::Unreachable);
                }
                let meter = peers.lines.meter(peer, C::ID);
                meter.count(Direction::Out, request.len());
                let reply = peers.net.call(peer, class, request).await;
                reply.inspect(|reply| meter.count(Direction::In, reply.len())).map_err(|error| match error {
                    NetError::Congested => {
                        // Unlike the peer's own refusal, this may well come of its silence.
                        if C::CLASS == Class::Request {
                            peers.missed(peer);
                        }
                        Failure::Refused(Refusal::Busy)
                    }
                    _ => Failure::Unreachable,
                })
            };
            let reply =
                tokio::time::timeout(time_limit(C::CLASS), exchange).await.map_err(|_| Failure::Unreachable)??;
            // Whatever is wrong with the reply, the peer may have acted.
            let (&format, reply) = reply.split_last().ok_or(Failure::Unreachable)?;
            let reply = Some(reply).filter(|_| peers.formats.hear(peer, FormatState::from_byte(format)));
            match reply.and_then(|reply| postcard::from_bytes(reply).ok()).ok_or(Failure::Unreachable)? {
                Err(Refusal::UnknownCall(_)) => Err(Refusal::UnknownCall(name_of::<C>().into()).into()),
                // It makes no suspect. Nor does it clear one, since a node whose disk hangs refuses too.
                Err(Refusal::Busy) => {
                    peers.health.abandoned(peer);
                    peers.health.heard_refusal(peer);
                    Err(Refusal::Busy.into())
                }
                reply => Ok(reply?),
            }
        }
    }
}

fn reply<T: Serialize>(formats: &Formats, outcome: &Result<T, Refusal>) -> Option<Bytes> {
    let mut reply = encode_after(Vec::with_capacity(64), outcome);
    reply.push(formats.state().to_byte());
    Some(reply.into())
}

type Answer = BoxFuture<'static, Option<Bytes>>;
/// Takes a request without its header. `None` if it is malformed, or of another generation than this node's.
type Handler<N> = Box<dyn Fn(&Arc<N>, &Peers, NodeId, Option<Urgency>, &[u8]) -> Option<Answer> + Send + Sync>;

struct Route<N> {
    name: &'static str,
    open: bool,
    only_reads: bool,
    handler: Handler<N>,
    /// Of the call, and of its reply.
    #[cfg(feature = "fuzz")]
    decoders: [crate::fuzz::Decoder; 2],
    /// Likewise.
    #[cfg(feature = "fixtures")]
    samples: [fn() -> Vec<Sample>; 2],
}

/// The calls that an `N` answers, by id. Each crate has a function `routes` that registers its own.
pub struct Router<N>(BTreeMap<u8, Route<N>>);

impl<N: Send + Sync + 'static> Router<N> {
    pub fn new(routes: fn(&mut Self)) -> Self {
        let mut router = Self(BTreeMap::new());
        routes(&mut router);
        router
    }

    /// Has `handle` answer the calls of type `C`. It is told which node is calling.
    pub fn on<C: Call, F>(&mut self, handle: fn(Arc<N>, NodeId, C) -> F)
    where
        F: Future<Output = Result<C::Reply, Refusal>> + Send + 'static,
    {
        let handler: Handler<N> = Box::new(move |node, peers, from, urgency, request| {
            let (call, trailer) = postcard::take_from_bytes(request).ok()?;
            if !peers.generation.is_named_by(trailer) && rule("generations_do_not_mix") {
                return None;
            }
            let (formats, meter) = (peers.formats.clone(), peers.lines.meter(from, C::ID));
            meter.count(Direction::In, request.len());
            let encode = move |outcome| reply(&formats, &outcome).inspect(|it| meter.count(Direction::Out, it.len()));
            let node = node.clone();
            let Some(urgency) = urgency else {
                return Some(handle(node, from, call).map(encode).boxed());
            };
            // A call to itself has had its turn at the door, and a block that has crossed a line is too dear to refuse.
            let cpu = (from != peers.id() && C::CLASS == Class::Request).then(|| peers.cpu.clone());
            let in_turn = async move {
                if let Some(cpu) = cpu {
                    cpu.turn(urgency).await.map_err(|_| Refusal::Busy)?;
                }
                handle(node, from, call).await
            };
            Some(urgency.scope(in_turn).map(encode).boxed())
        });
        let route = Route {
            name: name_of::<C>(),
            open: C::OPEN,
            only_reads: C::ONLY_READS,
            handler,
            #[cfg(feature = "fuzz")]
            decoders: [crate::fuzz::decode::<C>, crate::fuzz::decode::<Result<C::Reply, Refusal>>],
            #[cfg(feature = "fixtures")]
            samples: [samples_of::<C>, samples_of::<C::Reply>],
        };
        self.insert(C::ID, route);
    }

    /// Adds the calls that one `part` of an `N` answers.
    pub fn include<P: Send + Sync + 'static>(&mut self, routes: fn(&mut Router<P>), part: fn(&N) -> &Arc<P>) {
        for (id, inner) in Router::new(routes).0 {
            let handle = inner.handler;
            let route = Route {
                name: inner.name,
                open: inner.open,
                only_reads: inner.only_reads,
                handler: Box::new(move |node: &Arc<N>, peers, from, urgency, call| {
                    handle(part(node), peers, from, urgency, call)
                }),
                #[cfg(feature = "fuzz")]
                decoders: inner.decoders,
                #[cfg(feature = "fixtures")]
                samples: inner.samples,
            };
            self.insert(id, route);
        }
    }

    fn insert(&mut self, id: u8, route: Route<N>) {
        let taken = self.0.insert(id, route);
        assert!(taken.is_none(), "two calls have the id {id}");
    }

    /// For [`Service::answer`](cobble_host::Service::answer).
    pub fn answer(&self, node: &Arc<N>, peers: &Peers, from: NodeId, request: &[u8]) -> Answer {
        let at_once = |reply| futures::future::ready(reply).boxed();
        let &[id, format, newest, ref call @ ..] = request else { return at_once(None) };
        let (newest, urgency, call) = match call.split_first_chunk() {
            _ if newest & HAS_URGENCY == 0 => (newest, None, call),
            Some((&urgency, call)) => (newest & !HAS_URGENCY, Some(Urgency::from_bytes(urgency)), call),
            None => return at_once(None),
        };
        let (route, is_known, formats) = (self.0.get(&id), peers.knows(from), &peers.formats);
        if !is_known && !route.is_some_and(|route| route.open) {
            return at_once(None);
        }
        // A stranger may only be asking to be let in, and raises no format.
        let theirs = FormatState::from_byte(format);
        let is_readable = if is_known { formats.hear(from, theirs) } else { theirs.format <= formats.state().format };
        let own = formats.state();
        if !is_readable || (Format(newest) < own.format && rule("old_release_has_no_effect")) {
            return at_once(Some(vec![own.to_byte()].into()));
        }
        match route {
            Some(route) => (route.handler)(node, peers, from, urgency, call).unwrap_or_else(|| at_once(None)),
            None => at_once(reply::<()>(formats, &Err(Refusal::UnknownCall(String::new())))),
        }
    }

    /// The name and the samples of every call and reply.
    #[cfg(feature = "fixtures")]
    pub fn fixtures(&self) -> Vec<(String, Vec<Sample>)> {
        let both = |(id, route): (&u8, &Route<N>)| {
            let [call, reply] = route.samples.map(|samples| samples());
            [(format!("call {id}"), call), (format!("call {id} reply"), reply)]
        };
        self.0.iter().flat_map(both).collect()
    }

    /// For [`Service::only_reads`](cobble_host::Service::only_reads).
    pub fn only_reads(&self, request: &[u8]) -> bool {
        request.first().and_then(|id| self.0.get(id)).is_some_and(|route| route.only_reads)
    }

    /// The name of the call in an encoded request.
    pub fn name(&self, request: &[u8]) -> Option<&'static str> {
        self.0.get(request.first()?).map(|route| route.name)
    }

    #[cfg(feature = "fuzz")]
    pub fn decoders(&self, id: u8) -> Option<[crate::fuzz::Decoder; 2]> {
        self.0.get(&id).map(|route| route.decoders)
    }
}
