//! Calls in both directions between two nodes, under the keys of one handshake.
//!
//! A session that loses its link keeps its keys, and goes on as soon as a packet gets through. Nothing here backs off
//! for more than two seconds.

mod callee;
mod caller;
mod delay;
mod flow;
mod jitter;
mod link;
mod losses;
mod message;
mod service_time;
mod slack;
mod window;

use std::time::{Duration, Instant};

use bytes::Bytes;
use cobble_host::NetError;
use cobble_model::NodeId;
use tokio::sync::oneshot;

use self::{
    callee::Callee,
    caller::Caller,
    flow::{ACK_DELAY, Flow},
    link::Sender,
    message::{MessageId, is_short},
};
pub use self::{
    caller::{MAX_CALL_BYTES, MAX_CALLS, Order},
    link::{LineState, Link},
    service_time::ServiceTime,
};
use crate::{
    outbox::{Outbox, Request, Ticket},
    rates::Limit,
    wire::{CallId, Frame, SessionId, Sighting, class_of},
};

/// The fragments of a short message leave together, so a pause this long between them means that the rest is lost.
const GAP_TIME: Duration = Duration::from_millis(12);

/// Fragments of long messages are acknowledged at least this often. An ack spans eight times as many.
const FRAGMENTS_PER_ACK: u32 = 32;

/// A peer that owes a packet and stays silent is pinged this often. Counting pings, and not time, means that a pause
/// of this process is not held against the peer.
const PING_INTERVAL: Duration = Duration::from_millis(400);
const PINGS_UNTIL_DOUBTED: u32 = 4;
const PINGS_UNTIL_SILENT: u32 = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Health {
    /// Its calls have failed, and it takes no more unless the peer is heard again.
    Silent,
    /// New calls wait, while another way to the peer is looked for.
    Doubted,
    Answering,
}

pub struct Session {
    pub id: SessionId,
    pub peer: NodeId,
    pub link: Link,
    /// Whether the peer belongs to the cluster, as the service last said.
    pub node: bool,
    pub heard: Instant,
    caller: Caller,
    callee: Callee,
    flow: Flow,
    /// Fragments not yet acknowledged, and when they will be at the latest.
    owed_ack: Option<(u32, Instant)>,
    /// Pings since the peer was last heard, and the time of the last.
    unanswered: Option<(u32, Instant)>,
}

impl Session {
    pub fn new(now: Instant, id: SessionId, peer: NodeId, link: Link, service_time: ServiceTime) -> Self {
        let (caller, callee, flow) = (Caller::new(service_time), Callee::default(), Flow::new(now));
        Self { id, peer, link, node: false, heard: now, caller, callee, flow, owed_ack: None, unanswered: None }
    }

    pub fn health(&self) -> Health {
        match self.unanswered {
            Some((PINGS_UNTIL_SILENT.., _)) => Health::Silent,
            Some((PINGS_UNTIL_DOUBTED.., _)) => Health::Doubted,
            _ => Health::Answering,
        }
    }

    pub fn send(&mut self, now: Instant, frame: Frame, payload: &[u8], out: &mut Outbox) {
        Sender { now, link: &mut self.link, out }.send_with(frame, payload);
    }

    pub fn ping(&mut self, now: Instant, sighting: Sighting, out: &mut Outbox) {
        let mut sender = Sender { now, link: &mut self.link, out };
        sender.send(Frame::Ping(sighting));
        sender.expect_answer();
    }

    pub fn call(&mut self, now: Instant, order: Order, out: &mut Outbox) {
        let sender = &mut Sender { now, link: &mut self.link, out };
        self.caller.start(order, &mut self.flow, sender);
        self.flow.pump(sender);
    }

    pub fn reply(&mut self, now: Instant, call: CallId, reply: Option<Bytes>, out: &mut Outbox) {
        let sender = &mut Sender { now, link: &mut self.link, out };
        self.callee.reply(call, reply, &mut self.flow, sender);
        self.flow.pump(sender);
    }

    pub fn fail_calls(&mut self, now: Instant, cause: &str, out: &mut Outbox) {
        self.caller.fail_all(cause, &mut self.flow, &mut Sender { now, link: &mut self.link, out });
    }

    /// Takes any frame that has arrived, and acts on those that concern calls.
    pub fn on_frame(&mut self, now: Instant, frame: Frame, payload: &[u8], out: &mut Outbox) {
        (self.heard, self.unanswered, self.link.awaited) = (now, None, None);
        self.caller.heard();
        let (flow, sender) = (&mut self.flow, &mut Sender { now, link: &mut self.link, out });
        let mut acknowledge = false;
        match frame {
            Frame::Request { fragment, behind } => {
                let Some(class) = class_of(fragment.call) else { return };
                acknowledge = !is_short(class, fragment.len as usize);
                self.callee.raise_floor(class, fragment.call.saturating_sub(behind), flow);
                if let Some((bytes, abandoned)) = self.callee.on_request((fragment, class, payload), self.node, sender)
                {
                    let ticket = Some(Ticket(self.id, fragment.call));
                    sender.out.requests.push(Request { from: self.peer, ticket, bytes, abandoned });
                }
            }
            Frame::Tell if self.node => {
                let (bytes, (_, abandoned)) = (Bytes::copy_from_slice(payload), oneshot::channel());
                sender.out.requests.push(Request { from: self.peer, ticket: None, bytes, abandoned });
            }
            Frame::Reply(fragment) => acknowledge = self.caller.on_reply(fragment, payload, flow, sender),
            Frame::RequestLacks(call, lacks) => self.caller.on_request_lacks(call, lacks, sender),
            Frame::ReplyLacks(call, lacks) => self.callee.on_reply_lacks(call, lacks, sender),
            Frame::Ask(call) => self.callee.on_ask(call, sender),
            Frame::Working(call) => self.caller.on_working(call),
            Frame::Refused(call) => {
                self.caller.finish(call, Err(NetError::Unreachable("it refused the request".into())), flow, sender);
            }
            Frame::Abandon(call) => self.callee.forget(call, flow),
            Frame::Ack(ack, over_cap) => {
                sender.link.wan.iter_mut().for_each(|wan| wan.on_limit(now, Limit::from_bytes(payload)));
                let over_cap = sender.link.line.sending.max(Duration::from_millis(over_cap.into()));
                for delivered in flow.acknowledge(now, ack, sender.link, over_cap) {
                    match delivered {
                        MessageId::Request(call) => self.caller.on_delivered(call, sender),
                        MessageId::Reply(call) => self.callee.forget(call, flow),
                    }
                }
                flow.pump(sender);
            }
            _ => {}
        }
        if acknowledge {
            sender.link.note_long_fragment();
            // On a LAN, waiting for longer than a round trip would hold the sender's window shut.
            let wait = ACK_DELAY.min(sender.link.delay.round_trip() / 4);
            let (fragments, _) = self.owed_ack.get_or_insert((0, now + wait));
            *fragments += 1;
            if *fragments >= FRAGMENTS_PER_ACK {
                self.acknowledge(now, out);
            }
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        let flow = self.flow.deadline(&self.link.delay).filter(|_| self.health() != Health::Silent);
        let ack = self.owed_ack.map(|(_, due)| due);
        [self.caller.deadline(), self.callee.deadline(), flow, ack, self.next_ping()].into_iter().flatten().min()
    }

    pub fn on_time(&mut self, now: Instant, sighting: Sighting, out: &mut Outbox) {
        if self.owed_ack.is_some_and(|(_, due)| due <= now) {
            self.acknowledge(now, out);
        }
        if self.next_ping().is_some_and(|due| due <= now) {
            self.unanswered = Some((self.unanswered.map_or(1, |(pings, _)| pings + 1), now));
            self.ping(now, sighting, out);
        }
        let silent = self.health() == Health::Silent;
        let (flow, sender) = (&mut self.flow, &mut Sender { now, link: &mut self.link, out });
        self.callee.on_time(flow, sender);
        if silent {
            self.caller.fail_all("it has stopped answering", flow, sender);
        } else {
            self.caller.on_time(flow, sender);
            flow.pump(sender);
        }
    }

    fn acknowledge(&mut self, now: Instant, out: &mut Outbox) {
        self.owed_ack = None;
        let over_cap = self.link.line.receiving.as_millis() as u16;
        let limit = self.link.wan.as_mut().and_then(|wan| wan.limit_for_peer(now)).map(Limit::to_bytes);
        self.send(now, Frame::Ack(self.link.cipher.ack(), over_cap), limit.as_slice().as_flattened(), out);
    }

    fn next_ping(&self) -> Option<Instant> {
        match self.unanswered {
            None => Some(self.link.awaited? + self.link.delay.overdue() + PING_INTERVAL),
            Some((..PINGS_UNTIL_SILENT, last)) => Some(last + PING_INTERVAL),
            Some(_) => None,
        }
    }
}
