//! Sealed frames to and from one peer, with no promise that they arrive.

use std::time::{Duration, Instant};

use cobble_host::{
    Class,
    net::{Congestion, Path},
};

use super::{
    delay::{Delay, Sample},
    message::Message,
};
use crate::{
    Traffic,
    crypto::Cipher,
    outbox::{Outbox, Route},
    rates::Wan,
    wire::{CLASSES, CallId, Frame, HEADERS, MAX_PACKET, Notice, SessionId, calls_of},
};

/// A link that loses more than this, over about so many packets, is overloaded. Parity would only add to that.
const CHOKED: f64 = 0.08;
const LOSS_PACKETS: f64 = 64.0;
/// Behind a longer queue than this, loss is taken for overflow too.
const OVERFLOWING: Duration = Duration::from_millis(40);
/// Packets that went missing in a longer silence were probably lost in a cut, which says nothing about the line's load.
const CUT: Duration = Duration::from_secs(2);

/// More than all that comes before a payload.
const LONGEST_HEAD: usize = 128;

/// What a session needs to know about its own site's line.
#[derive(Clone, Copy, Default)]
pub struct LineState {
    pub lossy: bool,
    pub congestion: Congestion,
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
    /// Since it was last taken.
    pub path: Path,
    /// Since when either end's line has been saturated.
    pub saturated_since: Option<Instant>,
    /// Whether neither line is under any congestion level on the way to the peer.
    pub is_free: bool,
    /// If the peer is known to be in another site.
    pub wan: Option<Box<Wan>>,
    /// When the latest packet reached the machine, its size, and its time in queues.
    latest: (Instant, u64, Duration),
    peer_is_lossy: bool,
    loss: f64,
    /// The peer's packets that went missing since the last one to it.
    untold_losses: u8,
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
            saturated_since: None,
            is_free: false,
            wan: None,
            latest: (now, 0, Duration::ZERO),
            peer_is_lossy: false,
            loss: 0.0,
            path: Path::default(),
            untold_losses: 0,
        }
    }

    /// Counts the packets that were lost in the `silence` before this one, and returns whether that is noise on a line.
    pub fn note_loss(&mut self, missed: f64, silence: Duration) -> bool {
        self.loss += (missed - self.loss) / LOSS_PACKETS;
        let lost = if silence < CUT { missed as u8 } else { 0 };
        self.untold_losses = self.untold_losses.saturating_add(lost);
        self.delay.note_lost(lost, 0);
        let inward = &mut self.path.inward;
        inward.lost = inward.lost.saturating_add(lost.into());
        inward.packets = inward.packets.saturating_add(1 + u32::from(lost));
        silence < CUT && !self.is_overloaded() && self.line.congestion.down <= Congestion::BUSY
    }

    /// The latest packet belongs to a long message.
    pub fn note_long_fragment(&mut self) {
        if let (Some(wan), (arrived, bytes, queue)) = (&mut self.wan, self.latest) {
            wan.on_received(arrived, bytes, queue);
        }
    }

    fn is_overloaded(&self) -> bool {
        self.loss >= CHOKED || self.delay.queue().max(self.delay.inward_queue()) > OVERFLOWING
    }

    pub fn open<'a>(
        &mut self,
        now: Instant,
        waited: Duration,
        counter: u32,
        sealed: &[u8],
        plain: &'a mut [u8; MAX_PACKET],
    ) -> Option<(Frame, &'a [u8])> {
        let (stamps, rest) = self.cipher.open(counter, sealed, plain)?.split_first_chunk()?;
        let is_losing = self.line.lossy || self.peer_is_lossy || self.loss > 1.0 / LOSS_PACKETS / 2.0;
        let Sample { inward, outward, round_trip } = self.delay.observe(now, waited, *stamps, is_losing);
        self.path.inward.note_queue(inward);
        outward.inspect(|&queue| self.path.outward.note_queue(queue));
        self.path.round_trip = round_trip.or(self.path.round_trip);
        let bytes = HEADERS + (size_of::<SessionId>() + size_of_val(&counter) + sealed.len()) as u64;
        self.traffic.received += bytes;
        self.latest = (now.checked_sub(waited).unwrap_or(now), bytes, inward);
        let ((notice, frame), payload) = postcard::take_from_bytes::<(_, Frame)>(rest).ok()?;
        self.wan.iter_mut().for_each(|wan| wan.count_received(frame.class(), bytes));
        let Notice { lossy, lost, congestion } = Notice::from_bytes(notice);
        (self.peer_is_lossy, self.path.congestion) = (lossy, congestion);
        let is_saturated = congestion.is_saturated || self.line.congestion.is_saturated;
        self.saturated_since = is_saturated.then(|| self.saturated_since.unwrap_or(now));
        self.is_free = self.line.congestion.up == 0 && congestion.down == 0 && !is_saturated;
        self.path.outward.lost = self.path.outward.lost.saturating_add(lost.into());
        self.delay.note_lost(0, lost);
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
        let (stamps, mut head) = (link.delay.stamp(self.now), [0; LONGEST_HEAD]);
        let lost = std::mem::take(&mut link.untold_losses);
        let notice = Notice { lossy: link.line.lossy, lost, congestion: link.line.congestion }.to_bytes();
        let Ok(head) = postcard::to_slice(&(stamps, notice, frame), &mut head) else { return };
        let len = self.out.send(link.route, |buffer| link.cipher.seal(link.remote, &[head, payload], buffer));
        link.path.outward.packets = link.path.outward.packets.saturating_add(1);
        link.traffic.sent += HEADERS + len as u64;
        link.wan.iter().for_each(|wan| wan.count_sent(frame.class(), HEADERS + len as u64));
    }

    pub fn send_fragment(&mut self, message: &Message, index: u32) {
        self.send_with(message.frame(index, self.link.floors[message.class as usize]), message.fragment(index));
    }

    /// Where either end's line loses packets, a parity saves the round trip that a loss would cost a member.
    pub fn send_short(&mut self, message: &Message) {
        self.send_fragments(message, u16::MAX);
        let lossy = (self.link.line.lossy || self.link.peer_is_lossy) && !self.link.is_overloaded();
        if lossy && message.class == Class::Request {
            self.send_with(
                message.frame(message.fragments(), self.link.floors[message.class as usize]),
                &message.parity(),
            );
        }
    }

    /// Sends those fragments of a short message whose bit is set.
    pub fn send_fragments(&mut self, message: &Message, wanted: u16) {
        for index in (0..message.fragments().min(u16::BITS)).filter(|index| wanted >> index & 1 == 1) {
            self.send_fragment(message, index);
        }
    }

    /// Notes that a peer which is alive will send something soon.
    pub fn expect_answer(&mut self) {
        self.link.awaited.get_or_insert(self.now);
    }
}
