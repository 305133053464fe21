//! The calls that this end of a session makes.
//!
//! A short call is two packets: the reply acknowledges the request, and later requests acknowledge the reply. It is the
//! caller that notices a loss in either direction, since it knows when the reply is due, and it then sends a
//! retransmission **probe**. So a lost packet costs its own call one more round trip, and no other call anything.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{Class, NetError, net::MAX_MESSAGE};
use tokio::sync::oneshot;

use super::{
    GAP_TIME,
    flow::Flow,
    link::Sender,
    message::{Assembly, Message, MessageId, is_parity, is_short},
    service_time::{self, ServiceTime},
};
use crate::wire::{CLASSES, CallId, Fragment, Frame, calls_of};

/// The most that may wait for one peer in one class.
pub const MAX_CALLS: usize = 8192;
pub const MAX_CALL_BYTES: usize = 32 << 20;

/// Probes for one call slow down, but only to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Probes are earned by packets that arrive, so a cut or choked link gets few of them however many calls wait.
const MAX_PROBE_CREDIT: u32 = 64;

/// A call that has yet to be given to a session.
pub struct Order {
    pub class: Class,
    pub request: Bytes,
    pub outcome: oneshot::Sender<Result<Bytes, NetError>>,
}

impl Order {
    pub fn fail(self, error: NetError) {
        // The caller may have given up.
        let _ = self.outcome.send(Err(error));
    }
}

struct Call {
    request: Message,
    /// Whether the callee is known to have the whole request.
    delivered: bool,
    /// With whether it is short.
    reply: Option<(Assembly, bool)>,
    outcome: oneshot::Sender<Result<Bytes, NetError>>,
    started: Instant,
    due: Instant,
    probes: u32,
    last_probe: Option<Instant>,
}

pub struct Caller {
    calls: BTreeMap<CallId, Call>,
    /// By class.
    next: [CallId; 3],
    due: BTreeSet<(Instant, CallId)>,
    /// Calls and their bytes, by class.
    load: [(usize, usize); 3],
    service_time: ServiceTime,
    probe_credit: u32,
}

impl Caller {
    pub fn new(service_time: ServiceTime) -> Self {
        let (calls, due) = Default::default();
        Self {
            calls,
            next: CLASSES.map(|class| calls_of(class).start),
            due,
            load: [(0, 0); 3],
            service_time,
            probe_credit: MAX_PROBE_CREDIT,
        }
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|(at, _)| *at)
    }

    pub fn start(&mut self, order: Order, flow: &mut Flow, sender: &mut Sender) {
        let (calls, bytes) = &mut self.load[order.class as usize];
        if *calls >= MAX_CALLS || *bytes + order.request.len() > MAX_CALL_BYTES {
            return order.fail(NetError::Congested);
        }
        (*calls, *bytes) = (*calls + 1, *bytes + order.request.len());
        let Order { class, request, outcome } = order;
        let id = self.next[class as usize];
        self.next[class as usize] += 1;
        let request = Message { id: MessageId::Request(id), class, bytes: request };
        if request.is_short() {
            sender.send_short(&request);
            sender.expect_answer();
        } else {
            flow.push(request.clone());
        }
        let due = self.reply_due(sender, 0);
        self.due.insert((due, id));
        self.calls.insert(
            id,
            Call {
                request,
                delivered: false,
                reply: None,
                outcome,
                started: sender.now,
                due,
                probes: 0,
                last_probe: None,
            },
        );
    }

    pub fn heard(&mut self) {
        self.probe_credit = MAX_PROBE_CREDIT.min(self.probe_credit + 2);
    }

    /// Returns whether the fragment belongs to a long message, or may, and so is to be acknowledged.
    pub fn on_reply(&mut self, fragment: Fragment, payload: &[u8], flow: &mut Flow, sender: &mut Sender) -> bool {
        let len = fragment.len as usize;
        let Some(call) = self.calls.get_mut(&fragment.call).filter(|_| len <= MAX_MESSAGE) else {
            if !is_short(Class::Request, len) {
                sender.send(Frame::Abandon(fragment.call));
            }
            return !is_parity(fragment) && !is_short(Class::Bulk, len);
        };
        call.delivered = true;
        let (reply, short) = call.reply.get_or_insert_with(|| (Assembly::new(len), is_short(call.request.class, len)));
        let short = *short;
        match reply.add(fragment, payload) {
            Some(reply) => self.finish(fragment.call, Ok(reply), flow, sender),
            None if short => self.reschedule(fragment.call, sender.now + GAP_TIME),
            None => {}
        }
        !short
    }

    pub fn on_request_lacks(&mut self, id: CallId, lacks: u16, sender: &mut Sender) {
        let is_wanted = |call: &&_| !predates_saturation(call, sender);
        if let Some(call) = self.calls.get(&id).filter(|call| call.request.is_short()).filter(is_wanted) {
            sender.send_fragments(&call.request, lacks);
            self.reschedule(id, self.reply_due(sender, call.probes));
        }
    }

    pub fn on_working(&mut self, id: CallId) {
        // The reply may have overtaken this frame, which shows just as well that the probe was needless.
        let call = self.calls.get_mut(&id);
        if call.as_ref().is_none_or(|call| call.probes == 1 && call.request.class == Class::Request) {
            self.service_time.probe_was_needless();
        }
        if let Some(call) = call {
            call.delivered = true;
        }
    }

    /// A long request has been acknowledged to its end.
    pub fn on_delivered(&mut self, id: CallId, sender: &mut Sender) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.delivered = true;
            self.reschedule(id, sender.now + self.service_time.allowance());
        }
    }

    pub fn finish(&mut self, id: CallId, outcome: Result<Bytes, NetError>, flow: &mut Flow, sender: &mut Sender) {
        let Some(call) = self.calls.remove(&id) else { return };
        self.due.remove(&(call.due, id));
        flow.cancel(call.request.id);
        let class = call.request.class;
        let (calls, bytes) = &mut self.load[class as usize];
        (*calls, *bytes) = (*calls - 1, *bytes - call.request.bytes.len());
        let round_trip = sender.link.delay.round_trip();
        // The callee cannot tell a probe that left just before the reply came from a real one, and will not say `Working`.
        let is_recent = |at| sender.now - at <= round_trip / 4;
        if outcome.is_ok() && class == Class::Request && call.last_probe.is_some_and(is_recent) {
            self.service_time.probe_was_needless();
        }
        self.service_time.call_has_ended((sender.now - call.started).saturating_sub(round_trip));
        let oldest = self.calls.range(calls_of(class)).next();
        sender.link.floors[class as usize] = oldest.map_or(self.next[class as usize], |(oldest, _)| *oldest);
        // The caller may have given up.
        let _ = call.outcome.send(outcome);
    }

    pub fn fail_all(&mut self, cause: &str, flow: &mut Flow, sender: &mut Sender) {
        while let Some(&id) = self.calls.keys().next() {
            self.finish(id, Err(NetError::Unreachable(cause.into())), flow, sender);
        }
    }

    pub fn on_time(&mut self, flow: &mut Flow, sender: &mut Sender) {
        while let Some(&(_, id)) = self.due.first().filter(|(at, _)| *at <= sender.now) {
            let Some(call) = self.calls.get_mut(&id) else { break };
            if call.outcome.is_closed() {
                // The callee has said that it is working on it. It would otherwise learn only from a later call's
                // floor.
                if call.delivered {
                    sender.send(Frame::Abandon(id));
                }
                self.finish(id, Err(NetError::Unreachable(String::new())), flow, sender);
                continue;
            }
            if predates_saturation(call, sender) {
                self.finish(id, Err(NetError::Unreachable("a line is saturated".into())), flow, sender);
                continue;
            }
            if !flow.holds(call.request.id) {
                sender.expect_answer();
                let Some(credit) = self.probe_credit.checked_sub(1) else {
                    // By then the others' probes have been answered, and this call is ahead of them.
                    self.reschedule(id, sender.now + sender.link.delay.round_trip() + service_time::LEAST / 2);
                    continue;
                };
                self.probe_credit = credit;
                call.probe(id, sender);
            }
            let probes = call.probes;
            self.reschedule(id, self.reply_due(sender, probes));
        }
    }

    fn reply_due(&self, sender: &Sender, probes: u32) -> Instant {
        let wait = sender.link.delay.overdue() + self.service_time.allowance();
        sender.now + wait.max((wait * (1 << probes.saturating_sub(1).min(8))).min(MAX_PROBE_INTERVAL))
    }

    fn reschedule(&mut self, id: CallId, due: Instant) {
        if let Some(call) = self.calls.get_mut(&id) {
            self.due.remove(&(std::mem::replace(&mut call.due, due), id));
            self.due.insert((due, id));
        }
    }
}

/// What was sent before either line was known to be saturated is many times what it carries. Sending all of it again
/// and again would keep it so, and callers have mostly gone elsewhere by now. Blocks go on: they have a
/// window, and would only be sent again from their start.
fn predates_saturation(call: &Call, sender: &Sender) -> bool {
    call.request.class == Class::Request && sender.link.saturated_since.is_some_and(|since| call.started < since)
}

impl Call {
    fn probe(&mut self, id: CallId, sender: &mut Sender) {
        (self.probes, self.last_probe) = (self.probes + 1, Some(sender.now));
        match &self.reply {
            Some((reply, true)) => sender.send(Frame::ReplyLacks(id, reply.lacks())),
            _ if self.delivered => sender.send(Frame::Ask(id)),
            // The last fragment is the shortest, and tells the callee what else to ask for.
            _ => sender.send_fragment(&self.request, self.request.fragments() - 1),
        }
    }
}
