//! One core, on which tasks take turns in the order in which they were woken, as on a real runtime.
//!
//! Work costs no time unless a scenario says so. Then each **step** of a task, from one wait to the next, costs the same.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::time::{Instant, Sleep, sleep_until};

/// Timers are no finer, so the steps of one tick run together.
const TICK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Processor(Mutex<State>);

#[derive(Default)]
struct State {
    step: Duration,
    busy_until: Option<Instant>,
    steps: u64,
}

/// A task's place in the queue, while it has one.
#[derive(Default)]
pub(super) struct Place(Option<Pin<Box<Sleep>>>);

impl Processor {
    pub fn set_step(&self, step: Duration) {
        self.0.lock().step = step;
    }

    pub fn steps(&self) -> u64 {
        self.0.lock().steps
    }

    /// Ready once the task may take a step.
    pub fn poll_turn(&self, place: &mut Place, context: &mut Context<'_>) -> Poll<()> {
        if place.0.is_none() {
            let (mut state, now) = (self.0.lock(), Instant::now());
            state.steps += 1;
            if !state.step.is_zero() {
                let turn = state.busy_until.map_or(now, |until| until.max(now));
                state.busy_until = Some(turn + state.step);
                place.0 = (turn > now + TICK).then(|| Box::pin(sleep_until(turn - TICK)));
            }
        }
        if let Some(turn) = &mut place.0 {
            ready!(turn.as_mut().poll(context));
        }
        place.0 = None;
        Poll::Ready(())
    }
}
