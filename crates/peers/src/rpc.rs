//! Typed calls between nodes.
//!
//! A request is one byte that says which call it is, then the call in postcard, then the fingerprint of the trust list
//! if the cluster has one. Every call may be sent twice, so
//! handlers are idempotent. A node calls itself the same way, without the network.

use std::{any::type_name, collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use cobble_host::{Class, DiskError, NetError};
use cobble_model::{Epoch, NodeId, mutation::rule};
use futures::{FutureExt, future::BoxFuture};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Error, Generation, Peers};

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

pub fn encode<T: Serialize>(value: &T) -> Bytes {
    encode_after(Vec::with_capacity(64), value)
}

fn encode_after<T: Serialize>(start: Vec<u8>, value: &T) -> Bytes {
    postcard::to_extend(value, start).expect("our own types always encode").into()
}

/// How long a call may stay unanswered. Nothing that a member waits for depends on these: lateness moves it on sooner.
fn time_limit(class: Class) -> Duration {
    match class {
        Class::Request => Duration::from_secs(20),
        Class::Bulk | Class::Repair => Duration::from_secs(90),
    }
}

impl Peers {
    fn request<C: Call>(&self, call: &C) -> Bytes {
        let mut request = Vec::with_capacity(128);
        request.push(C::ID);
        let mut request = Vec::from(encode_after(request, call));
        request.extend(self.generation.trailer());
        request.into()
    }

    /// Sends a short call in one packet, and wants no reply. Only for what saves time if it arrives, and may be lost.
    pub fn tell<C: Call<Reply = ()>>(self: &Arc<Self>, peer: NodeId, call: &C) {
        if peer == self.id() {
            self.straggle(self.call(peer, call).map(drop));
        } else if self.knows(peer) {
            self.net.tell(peer, self.request(call));
        }
    }

    pub fn call<C: Call>(
        self: &Arc<Self>,
        peer: NodeId,
        call: &C,
    ) -> impl Future<Output = Result<C::Reply, Failure>> + Send + 'static + use<C> {
        let (request, peers) = (self.request(call), self.clone());
        async move {
            let exchange = async {
                if peer == peers.id() {
                    let node = peers.node().ok_or(Failure::Unreachable)?;
                    return node.answer(peer, request).await.ok_or(Failure::Unreachable);
                }
                if !peers.knows(peer) && peers.is_expelled(peer) {
                    return Err(Failure::Unreachable);
                }
                peers.net.call(peer, C::CLASS, request).await.map_err(|error| match error {
                    NetError::Congested => Failure::Refused(Refusal::Busy),
                    _ => Failure::Unreachable,
                })
            };
            let reply =
                tokio::time::timeout(time_limit(C::CLASS), exchange).await.map_err(|_| Failure::Unreachable)??;
            Ok(postcard::from_bytes::<Result<C::Reply, Refusal>>(&reply).map_err(|_| Failure::Unreachable)??)
        }
    }
}

type Answer = BoxFuture<'static, Option<Bytes>>;
/// Takes a request without its first byte. `None` if it is malformed, or of another generation than the one given.
type Handler<N> = Box<dyn Fn(&Arc<N>, Generation, NodeId, &[u8]) -> Option<Answer> + Send + Sync>;

struct Route<N> {
    name: &'static str,
    open: bool,
    only_reads: bool,
    handler: Handler<N>,
    /// Of the call, and of its reply.
    #[cfg(feature = "fuzz")]
    decoders: [crate::fuzz::Decoder; 2],
}

/// The calls that an `N` answers, by id. Each crate has a function `routes` that registers its own.
pub struct Router<N>(BTreeMap<u8, Route<N>>);

impl<N: 'static> Router<N> {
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
        let handler: Handler<N> = Box::new(move |node, generation, from, request| {
            let (call, trailer) = postcard::take_from_bytes(request).ok()?;
            if !generation.is_named_by(trailer) && rule("generations_do_not_mix") {
                return None;
            }
            Some(handle(node.clone(), from, call).map(|reply| Some(encode(&reply))).boxed())
        });
        let name = type_name::<C>().trim_end_matches('>').rsplit("::").next().unwrap_or_default();
        let route = Route {
            name,
            open: C::OPEN,
            only_reads: C::ONLY_READS,
            handler,
            #[cfg(feature = "fuzz")]
            decoders: [crate::fuzz::decode::<C>, crate::fuzz::decode::<Result<C::Reply, Refusal>>],
        };
        self.insert(C::ID, route);
    }

    /// Adds the calls that one `part` of an `N` answers.
    pub fn include<P: 'static>(&mut self, routes: fn(&mut Router<P>), part: fn(&N) -> &Arc<P>) {
        for (id, inner) in Router::new(routes).0 {
            let handle = inner.handler;
            let route = Route {
                name: inner.name,
                open: inner.open,
                only_reads: inner.only_reads,
                handler: Box::new(move |node: &Arc<N>, generation, from, call| {
                    handle(part(node), generation, from, call)
                }),
                #[cfg(feature = "fuzz")]
                decoders: inner.decoders,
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
        let answer = request.split_first().and_then(|(id, call)| {
            let route = self.0.get(id).filter(|route| route.open || peers.knows(from))?;
            (route.handler)(node, peers.generation, from, call)
        });
        answer.unwrap_or_else(|| futures::future::ready(None).boxed())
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
