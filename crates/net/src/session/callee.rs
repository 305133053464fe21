//! The calls that this end of a session answers.
//!
//! Invariant: a request is handed over at most once. The id of every call that was ever taken up stays in `seen`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use bytes::Bytes;
use cobble_host::{
    Class,
    net::{MAX_MESSAGE, MAX_STRANGER_MESSAGE},
};
use rangemap::RangeSet;
use tokio::sync::oneshot;

use super::{
    GAP_TIME,
    caller::{MAX_CALL_BYTES, MAX_CALLS},
    flow::Flow,
    link::Sender,
    message::{Assembly, Message, MessageId, is_parity, is_short},
};
use crate::wire::{CallId, Fragment, Frame, calls_of};

/// A call is forgotten when its caller, who probes every few seconds at worst, has not mentioned it for this long.
const KEEP_TIME: Duration = Duration::from_secs(20);

/// How many calls in progress the search for a reply to forget passes over.
const MAX_SLOW_CALLS: usize = 256;

const MAX_STRANGER_CALLS: usize = 8;

struct Served {
    class: Class,
    stage: Stage,
    /// What this call counts against its class's bound.
    bytes: usize,
    due: Instant,
}

enum Stage {
    Arriving {
        request: Assembly,
        lacks_told: bool,
    },
    /// The service has it, and hears when this is dropped.
    Working(#[expect(dead_code, reason = "it is only held")] oneshot::Sender<()>),
    /// A short reply, kept in case it is lost.
    Replied {
        reply: Message,
        at: Instant,
    },
    /// A long reply, which the flow holds.
    Sending,
}

#[derive(Default)]
pub struct Callee {
    served: BTreeMap<CallId, Served>,
    seen: RangeSet<CallId>,
    due: BTreeSet<(Instant, CallId)>,
    /// The bytes of requests and replies held, by class.
    load: [usize; 3],
    /// Requests that the service has, which may outlast their calls.
    working: usize,
}

impl Callee {
    pub fn deadline(&self) -> Option<Instant> {
        self.due.first().map(|(at, _)| *at)
    }

    /// The caller is done with every call of the class before `floor`.
    pub fn raise_floor(&mut self, class: Class, floor: CallId, flow: &mut Flow) {
        let done = calls_of(class).start..floor;
        if !done.is_empty() {
            while let Some((&id, _)) = self.served.range(done.clone()).next() {
                self.forget(id, flow);
            }
            // It has seen them all, unless one was lost or given up.
            if self.seen.get(&done.start).is_none_or(|seen| seen.end < done.end) {
                self.seen.insert(done);
            }
        }
        // One slow call holds the floor down. The oldest replies behind it have long arrived, and make way.
        while self.load[class as usize] > MAX_CALL_BYTES || self.served.len() > 3 * MAX_CALLS {
            let mut oldest = self.served.range(calls_of(class)).take(MAX_SLOW_CALLS);
            let Some((&id, _)) = oldest.find(|(_, served)| matches!(served.stage, Stage::Replied { .. })) else {
                break;
            };
            self.forget(id, flow);
        }
    }

    /// Returns the request when this fragment completes it, and what tells that the call has been forgotten.
    pub fn on_request(
        &mut self,
        (fragment, class, payload): (Fragment, Class, &[u8]),
        node: bool,
        sender: &mut Sender,
    ) -> Option<(Bytes, oneshot::Receiver<()>)> {
        let (id, len) = (fragment.call, fragment.len as usize);
        if !self.seen.contains(&id) && self.seen.len() < if node { MAX_CALLS } else { MAX_STRANGER_CALLS } {
            self.seen.insert(id..id + 1);
            if self.has_room(class, len, node) {
                let stage = Stage::Arriving { request: Assembly::new(len), lacks_told: false };
                self.served.insert(id, Served { class, stage, bytes: len, due: sender.now });
                self.load[class as usize] += len;
            }
        }
        let Some(Served { stage: Stage::Arriving { request, lacks_told }, .. }) = self.served.get_mut(&id) else {
            if !is_parity(fragment) {
                self.on_ask(id, sender);
            }
            return None;
        };
        let short = is_short(class, len);
        *lacks_told = !short;
        let request = request.add(fragment, payload).map(|request| {
            let (held, dropped) = oneshot::channel();
            self.working += 1;
            self.advance(id, Stage::Working(held), len);
            (request, dropped)
        });
        self.reschedule(id, sender.now + if short && request.is_none() { GAP_TIME } else { KEEP_TIME });
        request
    }

    fn has_room(&self, class: Class, len: usize, node: bool) -> bool {
        // A caller keeps within its own bounds. Twice those leave room for replies, and for calls that it has given up.
        let (max_len, max_calls) =
            if node { (MAX_MESSAGE, 2 * 3 * MAX_CALLS) } else { (MAX_STRANGER_MESSAGE, MAX_STRANGER_CALLS) };
        len <= max_len
            && self.served.len().max(self.working) < max_calls
            && self.load[class as usize] < 2 * MAX_CALL_BYTES
    }

    pub fn on_ask(&mut self, id: CallId, sender: &mut Sender) {
        match self.served.get(&id).map(|served| &served.stage) {
            None => return sender.send(Frame::Refused(id)),
            // A younger reply has crossed the probe on its way.
            Some(Stage::Replied { reply, at }) if sender.now - *at > sender.link.delay.round_trip() * 3 / 4 => {
                sender.send_fragment(reply, reply.fragments() - 1);
            }
            Some(_) => sender.send(Frame::Working(id)),
        }
        self.reschedule(id, sender.now + KEEP_TIME);
    }

    pub fn on_reply_lacks(&mut self, id: CallId, lacks: u16, sender: &mut Sender) {
        match self.served.get(&id) {
            Some(Served { stage: Stage::Replied { reply, .. }, .. }) => sender.send_fragments(reply, lacks),
            _ => sender.send(Frame::Refused(id)),
        }
        self.reschedule(id, sender.now + KEEP_TIME);
    }

    /// Takes the service's answer to a request that [`Callee::on_request`] returned.
    pub fn reply(&mut self, id: CallId, reply: Option<Bytes>, flow: &mut Flow, sender: &mut Sender) {
        self.working = self.working.saturating_sub(1);
        let Some(&Served { class, stage: Stage::Working(_), .. }) = self.served.get(&id) else { return };
        let Some(bytes) = reply.filter(|reply| reply.len() <= MAX_MESSAGE) else {
            self.forget(id, flow);
            return sender.send(Frame::Refused(id));
        };
        let (len, reply) = (bytes.len(), Message { id: MessageId::Reply(id), class, bytes });
        if reply.is_short() {
            sender.send_short(&reply);
            self.advance(id, Stage::Replied { reply, at: sender.now }, len);
        } else {
            flow.push(reply);
            self.advance(id, Stage::Sending, len);
        }
    }

    pub fn forget(&mut self, id: CallId, flow: &mut Flow) {
        if let Some(served) = self.served.remove(&id) {
            self.due.remove(&(served.due, id));
            self.load[served.class as usize] -= served.bytes;
            flow.cancel(MessageId::Reply(id));
        }
    }

    pub fn on_time(&mut self, flow: &mut Flow, sender: &mut Sender) {
        while let Some(&(_, id)) = self.due.first().filter(|(at, _)| *at <= sender.now) {
            match self.served.get_mut(&id).map(|served| &mut served.stage) {
                Some(Stage::Arriving { request, lacks_told: lacks_told @ false }) => {
                    *lacks_told = true;
                    sender.send(Frame::RequestLacks(id, request.lacks()));
                    self.reschedule(id, sender.now + KEEP_TIME);
                }
                _ => self.forget(id, flow),
            }
        }
    }

    fn advance(&mut self, id: CallId, stage: Stage, bytes: usize) {
        if let Some(served) = self.served.get_mut(&id) {
            let load = &mut self.load[served.class as usize];
            *load = *load - served.bytes + bytes;
            (served.stage, served.bytes) = (stage, bytes);
        }
    }

    fn reschedule(&mut self, id: CallId, due: Instant) {
        if let Some(served) = self.served.get_mut(&id) {
            self.due.remove(&(std::mem::replace(&mut served.due, due), id));
            self.due.insert((due, id));
        }
    }
}
