//! Sending long messages: each class within its window, and each fragment again until it is acknowledged.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use cobble_host::Class;

use super::{
    delay::Delay,
    link::{Link, Sender},
    message::{Message, MessageId},
    slack::Slack,
    window::Window,
};
use crate::{
    rates::{BURST, Leave, Mark},
    wire::{Ack, CLASSES},
};

/// The longest that a receiver holds back an acknowledgement.
pub const ACK_DELAY: Duration = Duration::from_millis(10);

/// The most fragments sent in one go, so that one transfer cannot keep the engine from small messages.
const MAX_BURST: usize = 48;

/// A member's block of up to this many fragments does not wait for longer ones. Where the window is at its least, a
/// whole block takes a quarter of a minute.
const MOST_OVERTAKING: u32 = 64;

/// A block of up to this many fragments takes 50 ms of the thinnest line. Several photos at once would overflow it.
const MOST_STARTING_FREELY: u32 = 96;

/// Beyond this many fragments, acks have told a member's block of any queue. It may then go at twice the peer's limit.
const BLIND_FRAGMENTS: u32 = 64;

/// Of the other site's downlink, for a request until its first ack.
const OPENING_SHARE: f64 = 0.5;

pub struct Flow {
    /// Each with the number of its fragments that are not yet acknowledged.
    messages: BTreeMap<MessageId, (Message, u32)>,
    /// By class, the most urgent first.
    lanes: [Lane; 3],
    /// By packet counter, and so by time.
    in_flight: BTreeMap<u32, Sent>,
    newest_acknowledged: u32,
    slack: Slack,
}

struct Lane {
    window: Window,
    /// The counter of the last packet that counted as lost.
    last_lost: Option<u32>,
    /// When the next fragment may be hurried.
    hurry_at: Option<Instant>,
    /// The time that it has booked under the node's pacing.
    booked: Option<Instant>,
    /// Until when the peer's [limit](crate::rates::Limit) holds the next fragment back.
    spaced_until: Instant,
    /// Runs of fragments to send. Lost ones go to the front.
    queue: VecDeque<(MessageId, std::ops::Range<u32>)>,
}

impl Lane {
    /// When the next fragment may leave, but for the node's pacing.
    fn ready_at(&self) -> Option<Instant> {
        self.window.ready_at().into_iter().chain(self.hurry_at).min().map(|at| at.max(self.spaced_until))
    }

    /// The next fragment has left.
    fn advance(&mut self) {
        self.booked = None;
        self.queue.pop_front_if(|(_, run)| {
            run.start += 1;
            run.start == run.end
        });
    }
}

struct Sent {
    at: Instant,
    class: Class,
    message: MessageId,
    index: u32,
    /// What [`Window::hurry`] returned.
    hurried: Option<u32>,
    /// See [`Mark::on_line`].
    on_line: u64,
}

impl Window {
    /// On what terms a member's block may be hurried, and from when.
    fn leave_for(&self, message: &Message, now: Instant, link: &Link) -> Option<(Leave, Instant)> {
        let is_free = link.is_free && link.line.congestion.up == 0 && link.line.sending.is_zero();
        let wan = link.wan.as_ref().filter(|_| is_free && message.class == Class::Bulk)?;
        let leave = match message.id {
            _ if !self.may_hurry(now, link.delay.round_trip()) => return None,
            MessageId::Reply(_) => wan.offer(now)?,
            MessageId::Request(_) => Leave::Share(if self.has_heard_since_waking() { 1.0 } else { OPENING_SHARE }),
        };
        Some((leave, wan.hurry_at(now, leave)?))
    }
}

impl Flow {
    pub fn new(now: Instant) -> Self {
        let lane = |class| Lane {
            window: Window::new(now, class),
            last_lost: None,
            hurry_at: None,
            booked: None,
            spaced_until: now,
            queue: VecDeque::new(),
        };
        let lanes = CLASSES.map(lane);
        Self {
            messages: BTreeMap::new(),
            lanes,
            in_flight: BTreeMap::new(),
            newest_acknowledged: 0,
            slack: Slack::new(now),
        }
    }

    pub fn push(&mut self, message: Message) {
        let fragments = message.fragments();
        let queue = &mut self.lanes[message.class as usize].queue;
        let overtakes = message.class == Class::Bulk && fragments <= MOST_OVERTAKING;
        match queue.iter().position(|(_, run)| overtakes && run.len() > MOST_OVERTAKING as usize) {
            // As many of the long one's fragments go first, so that it keeps at least half of the window.
            Some(at) => {
                let (long, run) = queue[at].clone();
                queue[at].1.start += fragments;
                queue.insert(at, (message.id, 0..fragments));
                queue.insert(at, (long, run.start..run.start + fragments));
            }
            None => queue.push_back((message.id, 0..fragments)),
        }
        self.messages.insert(message.id, (message, fragments));
    }

    pub fn holds(&self, message: MessageId) -> bool {
        self.messages.contains_key(&message)
    }

    pub fn cancel(&mut self, message: MessageId) {
        if let Some((cancelled, _)) = self.messages.remove(&message) {
            self.lanes[cancelled.class as usize].queue.retain(|(id, _)| *id != message);
        }
    }

    /// Returns the messages that have now arrived whole.
    pub fn acknowledge(&mut self, now: Instant, ack: Ack, link: &mut Link, over_cap: Duration) -> Vec<MessageId> {
        let Link { delay, wan, .. } = link;
        self.newest_acknowledged = self.newest_acknowledged.max(ack.newest);
        let (round_trip, queue, mut delivered) = (delay.round_trip(), delay.queue().max(over_cap), Vec::new());
        for lane in &mut self.lanes {
            if lane.last_lost.take_if(|counter| ack.covers(*counter)).is_some() {
                lane.window.was_only_late(now);
            }
            lane.window.pause(now, over_cap);
        }
        let span = ack.newest.saturating_sub(Ack::SPAN)..=ack.newest;
        // An earlier fragment may have waited only because an ack was lost.
        let (mut newest, mut fragments, mut was_hurried) = (None, 0, false);
        for (_, sent) in self.in_flight.extract_if(span, |counter, _| ack.covers(*counter)) {
            self.lanes[sent.class as usize].window.arrived(now, (sent.at, sent.hurried), round_trip, queue);
            let mark = Mark { sent: sent.at, arrived: now, queue, on_line: sent.on_line };
            (newest, fragments, was_hurried) = (Some(mark), fragments + 1, was_hurried || sent.hurried.is_some());
            let Some((_, lacking)) = self.messages.get_mut(&sent.message) else { continue };
            *lacking -= 1;
            if *lacking == 0 {
                self.messages.remove(&sent.message);
                delivered.push(sent.message);
            }
        }
        if let Some((wan, mark)) = wan.as_mut().zip(newest) {
            wan.on_acknowledged(mark, fragments, was_hurried);
        }
        let last_sent = newest.map_or(now, |mark| mark.sent);
        self.slack.on_ack(now, ack, (now - last_sent).saturating_sub(round_trip + ACK_DELAY));
        delivered
    }

    /// Sends what the windows allow, lost fragments first.
    pub fn pump(&mut self, sender: &mut Sender) {
        let (now, round_trip) = (sender.now, sender.link.delay.round_trip());
        while self.next_loss(&sender.link.delay).is_some_and(|at| at <= now) {
            let Some((counter, Sent { at, class, message, index, .. })) = self.in_flight.pop_first() else { break };
            let lane = &mut self.lanes[class as usize];
            lane.window.lost(now, at);
            lane.last_lost = Some(counter);
            if self.messages.contains_key(&message) {
                lane.queue.push_front((message, index..index + 1));
            }
        }
        for lane in &mut self.lanes {
            for _ in 0..MAX_BURST {
                let Some((id, index)) = lane.queue.front().map(|(id, run)| (*id, run.start)) else { break };
                let Some((message, _)) = self.messages.get(&id) else { break };
                if lane.spaced_until > now {
                    break;
                }
                let leave;
                (leave, lane.hurry_at) = lane.window.leave_for(message, now, sender.link).unzip();
                if leave.is_some() {
                    lane.window.forget_if_idle();
                }
                let is_thumbnail = message.class == Class::Bulk && message.fragments() <= MOST_STARTING_FREELY;
                if index == 0 && is_thumbnail && sender.link.is_free {
                    lane.window.start_freely(now, round_trip);
                }
                if let Some(wan) = &sender.link.wan
                    && lane.ready_at().is_some_and(|at| at <= now)
                    && *lane.booked.get_or_insert_with(|| wan.book(now, message.class)) > now
                {
                    break;
                }
                let hurried = match &sender.link.wan {
                    _ if lane.window.admit(now, round_trip) => None,
                    Some(wan) if lane.hurry_at.is_some_and(|at| at <= now) => {
                        Some(lane.window.hurry(now, wan.is_at_limit(now)))
                    }
                    _ => break,
                };
                let (counter, before) = (sender.link.cipher.next(), sender.link.traffic.sent);
                sender.send_fragment(message, index);
                let bytes = sender.link.traffic.sent - before;
                let on_line = sender.link.wan.as_mut().map_or(0, |wan| wan.on_sent(now, (message.class, bytes), leave));
                self.in_flight
                    .insert(counter, Sent { at: now, class: message.class, message: id, index, hurried, on_line });
                let gap = sender.link.wan.as_ref().map_or(Duration::ZERO, |wan| wan.gap(now, message.class));
                let gap = if message.class == Class::Bulk && index >= BLIND_FRAGMENTS { gap / 2 } else { gap };
                lane.spaced_until = lane.spaced_until.max(now.checked_sub(BURST).unwrap_or(now)) + gap;
                sender.expect_answer();
                lane.advance();
            }
        }
    }

    /// When [`Flow::pump`] next has something to do.
    pub fn deadline(&self, delay: &Delay) -> Option<Instant> {
        let waiting = self.lanes.iter().filter(|lane| !lane.queue.is_empty());
        waiting.filter_map(|lane| lane.booked.max(Some(lane.ready_at()?))).chain(self.next_loss(delay)).min()
    }

    /// When the oldest fragment in flight counts as lost: sooner if a later packet is known to have arrived.
    fn next_loss(&self, delay: &Delay) -> Option<Instant> {
        let (counter, sent) = self.in_flight.first_key_value()?;
        let slack = if *counter < self.newest_acknowledged { ACK_DELAY } else { ACK_DELAY + self.slack.at(sent.at) };
        Some(sent.at + delay.overdue() + delay.round_trip() / 16 + slack)
    }
}
