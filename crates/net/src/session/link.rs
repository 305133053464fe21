//! Sealed frames to and from one peer, with no promise that they arrive.

use std::time::{Duration, Instant};

use cobble_host::Class;

use super::{delay::Delay, message::Message};
use crate::{
    Traffic,
    crypto::Cipher,
    outbox::{Outbox, Route},
    wire::{CLASSES, CallId, Frame, HEADERS, MAX_PACKET, SessionId, calls_of},
};

/// A link that loses more than this, over about so many packets, is overloaded. Parity would only add to that.
const CHOKED: f64 = 0.08;
const LOSS_PACKETS: f64 = 64.0;

/// What a session needs to know about its own site's line.
#[derive(Clone, Copy, Default)]
pub struct LineState {
    pub lossy: bool,
    /// By how much the site is over its caps.
    pub sending: Duration,
    pub receiving: Duration,
}

pub struct Link {
    pub route: Route,
    /// The peer's id for the session.
    pub remote: SessionId,
    pub cipher: Cipher,
    pub delay: Delay,
    pub traffic: Traffic,
    /// By class, the oldest call that this end still waits for.
    pub floors: [CallId; 3],
    /// Since when the peer has owed a packet.
    pub awaited: Option<Instant>,
    pub line: LineState,
    peer_is_lossy: bool,
    loss: f64,
}

impl Link {
    pub fn new(now: Instant, route: Route, remote: SessionId, cipher: Cipher) -> Self {
        Self {
            route,
            remote,
            cipher,
            delay: Delay::new(now),
            traffic: Traffic::default(),
            floors: CLASSES.map(|class| calls_of(class).start),
            awaited: None,
            line: LineState::default(),
            peer_is_lossy: false,
            loss: 0.0,
        }
    }

    /// Counts packets that were lost, and returns whether they are few enough to be noise on a line.
    pub fn note_loss(&mut self, missed: f64) -> bool {
        self.loss += (missed - self.loss) / LOSS_PACKETS;
        self.loss < CHOKED
    }

    pub fn open<'a>(
        &mut self,
        now: Instant,
        counter: u32,
        sealed: &[u8],
        plain: &'a mut [u8; MAX_PACKET],
    ) -> Option<(Frame, &'a [u8])> {
        let (stamps, rest) = self.cipher.open(counter, sealed, plain)?.split_first_chunk()?;
        self.delay.observe(now, *stamps);
        self.traffic.received += HEADERS + (size_of::<SessionId>() + size_of_val(&counter) + sealed.len()) as u64;
        let ((lossy, frame), payload) = postcard::take_from_bytes(rest).ok()?;
        self.peer_is_lossy = lossy;
        Some((frame, payload))
    }
}

/// A link at one moment, and where its packets go.
pub struct Sender<'a> {
    pub now: Instant,
    pub link: &'a mut Link,
    pub out: &'a mut Outbox,
}

impl Sender<'_> {
    pub fn send(&mut self, frame: Frame) {
        self.send_with(frame, &[]);
    }

    pub fn send_with(&mut self, frame: Frame, payload: &[u8]) {
        let link = &mut *self.link;
        let (stamps, mut plain) = (link.delay.stamp(self.now), [0; MAX_PACKET]);
        let Ok(head) = postcard::to_slice(&(stamps, link.line.lossy, frame), &mut plain).map(|head| head.len()) else {
            return;
        };
        let Some(place) = plain.get_mut(head..head + payload.len()) else { return };
        place.copy_from_slice(payload);
        let plain = &plain[..head + payload.len()];
        let len = self.out.send(link.route, |buffer| link.cipher.seal(link.remote, plain, buffer));
        link.traffic.sent += HEADERS + len as u64;
    }

    pub fn send_piece(&mut self, message: &Message, index: u32) {
        self.send_with(message.frame(index, self.link.floors[message.class as usize]), message.piece(index));
    }

    /// Where either end's line loses packets, a parity saves the round trip that a loss would cost a member.
    pub fn send_short(&mut self, message: &Message) {
        self.send_pieces(message, u16::MAX);
        let lossy = (self.link.line.lossy || self.link.peer_is_lossy) && self.link.loss < CHOKED;
        if lossy && message.class == Class::Request {
            self.send_with(
                message.frame(message.pieces(), self.link.floors[message.class as usize]),
                &message.parity(),
            );
        }
    }

    /// Sends those pieces of a short message whose bit is set.
    pub fn send_pieces(&mut self, message: &Message, wanted: u16) {
        for index in (0..message.pieces().min(u16::BITS)).filter(|index| wanted >> index & 1 == 1) {
            self.send_piece(message, index);
        }
    }

    /// Notes that a peer which is alive will send something soon.
    pub fn expect_answer(&mut self) {
        self.link.awaited.get_or_insert(self.now);
    }
}
