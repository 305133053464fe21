//! What the cluster remembers of the time. It outlasts a restart of all sites, which the [steady time](crate::clock)
//! does not.
//!
//! Invariant: the **proven** time never runs faster than real time, whatever the wall clocks do. Nothing is dated before
//! it, and lifecycle rules delete by it. So an object has lived for all its days when it expires.
//!
//! It begins at the time on which most sites' clocks first agree. From then on only the machines' oscillators move it,
//! while most sites hear each other. Nobody can tell a blackout from clocks that were set ahead, so the length of one
//! counts only once an operator has [confirmed](Calendar::confirm) the time. `journal/bugs/bug-23-clocks-ahead.md` has
//! the reasons.

use std::time::Duration;

use cobble_model::Date;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How far the proven time may run on while the reached one waits for the clocks. Otherwise it would lose a little
/// whenever their median wavers.
const SLACK: Duration = Duration::from_secs(60);

/// How far behind the calendar things end, since the nodes' calendars differ by up to this.
const DIFFERENCE: Duration = Duration::from_secs(1);

/// What a node stores, and tells the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CalendarNote {
    /// How often an operator has confirmed the time. A note with more replaces one with fewer.
    confirmations: u64,
    /// The latest time on which most clocks have agreed, carried on by the oscillators. What ran out before it stays so.
    pub(crate) reached: Date,
    proven: Date,
}

impl CalendarNote {
    pub(crate) fn proven(self) -> Date {
        self.proven.min(self.reached)
    }

    /// How often an operator has confirmed the time.
    pub fn confirmations(self) -> u64 {
        self.confirmations
    }

    /// A node that starts with this note refuses whatever has run out by then, whatever its clocks say.
    pub fn ended(self) -> Date {
        self.reached - DIFFERENCE
    }

    /// Whether that covers `end`, and is not from before a confirmation that `current` has had.
    pub fn keeps_ended(self, end: Date, current: Self) -> bool {
        self.confirmations == current.confirmations && self.ended() >= end
    }

    fn merge(self, other: Self) -> Self {
        // The count goes round, so that no forged note is beyond an operator's reach.
        match other.confirmations.wrapping_sub(self.confirmations).cast_signed() {
            ..0 => self,
            0 => Self { reached: self.reached.max(other.reached), proven: self.proven.max(other.proven), ..self },
            1.. => other,
        }
    }
}

/// What the sites' clocks say at one tick.
pub(crate) struct Outlook {
    /// The time that most sites' clocks agree on, unless they have jumped there.
    pub agreed: Option<Date>,
    /// The latest time that half of them bear out. The calendar stands still while it is ahead of that.
    pub limit: Date,
    /// Whether most sites are heard. Those that are back first from a blackout then know nearly all that was proven.
    pub hears_most: bool,
}

#[derive(Default)]
pub struct Calendar(Mutex<CalendarState>);

#[derive(Default)]
struct CalendarState {
    note: Option<CalendarNote>,
    /// What others have told since the last tick. It has come after some of that tick's span, which must not count twice.
    heard: Option<CalendarNote>,
    /// What the store is known to say.
    saved: Option<CalendarNote>,
    /// The oscillator's reading at the last tick.
    ticked: Option<Duration>,
}

impl Calendar {
    /// How far an idle node's store may fall behind.
    pub const SAVE_EVERY: Duration = Duration::from_secs(5 * 60);

    /// `None` until most sites' clocks have agreed for the first time.
    pub fn note(&self) -> Option<CalendarNote> {
        self.0.lock().note
    }

    /// Takes in another node's note, or the store's, at the next tick.
    pub fn hear(&self, other: CalendarNote) {
        let heard = &mut self.0.lock().heard;
        *heard = Some(heard.map_or(other, |earlier| earlier.merge(other)));
    }

    pub fn saved(&self) -> Option<CalendarNote> {
        self.0.lock().saved
    }

    pub fn mark_saved(&self, note: CalendarNote) {
        self.0.lock().saved = Some(note);
    }

    /// The note, if the store's is at least `lag` behind it.
    pub fn unsaved(&self, lag: Duration) -> Option<CalendarNote> {
        let state = self.0.lock();
        let is_recent = |saved: CalendarNote, note: &CalendarNote| {
            saved.confirmations == note.confirmations
                && note.reached.since(saved.reached).max(note.proven.since(saved.proven)) < lag
        };
        state.note.filter(|note| !state.saved.is_some_and(|saved| is_recent(saved, note)))
    }

    /// Starts again from a time that an operator vouches for.
    pub(crate) fn confirm(&self, time: Date) {
        let note = &mut self.0.lock().note;
        let confirmations = note.map_or(0, |note| note.confirmations).wrapping_add(1);
        *note = Some(CalendarNote { confirmations, reached: time, proven: time });
    }

    pub(crate) fn tick(
        &self,
        oscillator: Duration,
        Outlook { agreed, limit, hears_most }: Outlook,
    ) -> Option<CalendarNote> {
        let state = &mut *self.0.lock();
        let span = state.ticked.replace(oscillator).map_or(Duration::ZERO, |last| oscillator.saturating_sub(last));
        let own = state.note.map(|note| {
            let reached = note.reached.max((note.reached + span).min(limit));
            let proven = if hears_most { (note.proven + span).min(reached + SLACK) } else { note.proven };
            CalendarNote { reached, proven: proven.max(note.proven), ..note }
        });
        let known = own.into_iter().chain(state.heard.take()).reduce(CalendarNote::merge);
        state.note = match (known, agreed) {
            (Some(note), Some(time)) => Some(CalendarNote { reached: note.reached.max(time), ..note }),
            (None, Some(time)) => Some(CalendarNote { confirmations: 0, reached: time, proven: time }),
            (known, None) => known,
        };
        state.note
    }
}
